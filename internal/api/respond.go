package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/api/deflate"
	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// callBytes is what any request takes in stacks and buffers. Reserving it is what
// bounds the number of light queries.
const callBytes = 32 << 10

// A call is one request, and what it holds until its response is spooled.
type call struct {
	*http.Request
	header   http.Header  // the response's, if the call succeeds
	tenants  tenant.Scope // zero without --tenants, and for an operator
	client   string
	sent     time.Time      // when it reached this machine
	payer    *running.Query // for its reads, if it has any
	account  *budget.Account
	body     *response.Spool
	err      error     // the first bad parameter
	deadline time.Time // once it reads from the stores
}

// An endpoint writes a call's whole body, or returns an error.
type endpoint func(*call) error

func (s *server) serve(e endpoint) http.HandlerFunc { return s.serveAs(budget.Bulk, e) }

func (s *server) serveAs(class budget.Class, e endpoint) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		tenants, err := s.tenantsOf(r)
		unread, givenUp := ingest.Unread(r.Context())
		if err == nil && givenUp { // as most have that a node finds after a pause
			err = context.Canceled
		}
		if err != nil {
			writeFailure(w, err)
			return
		}
		c := &call{Request: r, sent: time.Now().Add(-unread), tenants: tenants, header: http.Header{}, client: s.clientOf(r), payer: new(running.Query), account: s.Pool.OpenAs(class), body: s.spooler.Open(r.Context(), class)}
		defer c.body.Close()
		r.Body = http.MaxBytesReader(w, s.forms.Body(w, r, c.account), maxForm)
		arrived := monotonic.Now()
		err = c.run(e)
		text := abridge(r.Form.Get("query"))
		r.Form, r.PostForm, r.MultipartForm = nil, nil, nil // They are no longer reserved, and the client may be slow.
		if err != nil {
			c.body.FreeMemory()
			s.fail(w, r, text, s.lossOr(c, arrived, err))
			return
		}
		for name, values := range c.header {
			w.Header()[name] = append(w.Header()[name], values...)
		}
		c.body.Send(w)
	}
}

// lossOr puts the 503 for a lost shard before a read's 429. The call holds no memory by now.
func (s *server) lossOr(c *call, arrived time.Time, err error) error {
	if kind := failure.KindOf(err); c.deadline.IsZero() || kind != failure.Shed && kind != failure.Busy {
		return err
	}
	ctx, stop := context.WithDeadline(c.Context(), c.deadline)
	defer stop()
	return s.Query.Refusal(ctx, arrived, err)
}

// clientOf returns the name under which a request gets its fair share of the stores. Nothing checks
// the name, so this is no defence against an attacker.
func (s *server) clientOf(r *http.Request) string {
	const longest = 64 // it goes to other query nodes
	user, _, _ := r.BasicAuth()
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	name := cmp.Or(r.Header.Get(s.ClientHeader), r.Header.Get("X-Dashboard-Uid"), user, host)
	return name[:min(len(name), longest)]
}

// run gives back the query's memory before the client starts to read.
func (c *call) run(e endpoint) error {
	defer c.account.Close()
	if err := c.account.Reserve(callBytes); err != nil {
		return err
	}
	c.Body = reservedBody{c.Body, c.account}
	if err := c.parseForm(); err != nil {
		return err
	}
	text := len(c.Form.Get("query"))
	for _, selector := range c.Form["match[]"] {
		text += len(selector)
	}
	depth := plan.Depth(c.Form.Get("query"))
	if err := c.account.Reserve(plan.TextBytes(text, depth)); err != nil {
		return err
	}
	if depth > plan.Shallow {
		return c.runOnOwnStack(e)
	}
	return e(c)
}

// runOnOwnStack is for a call that recurses deeply. A stack is freed when its goroutine ends, but otherwise
// only halved by each garbage collection. So the connection's would keep megabytes that nothing reserves.
func (c *call) runOnOwnStack(e endpoint) error {
	done := make(chan error)
	go func() {
		defer func() {
			if cause := recover(); cause != nil { // as net/http does for its own goroutines
				done <- fmt.Errorf("the request panicked: %v\n%s", cause, debug.Stack())
			}
		}()
		done <- e(c)
	}()
	return <-done
}

// A reservedBody reserves memory for bytes as they arrive, and not for the Content-Length. So a client
// cannot hold memory without sending that much.
type reservedBody struct {
	io.ReadCloser
	account *budget.Account
}

func (r reservedBody) Read(b []byte) (int, error) {
	const copies = 4 // as the buffer grows, as a string, and unescaped
	n, err := r.ReadCloser.Read(b)
	return n, cmp.Or(r.account.Reserve(copies*int64(n)), err)
}

const shortText = 4096 // bytes

// abridge keeps a hostile query from filling a log or a list.
func abridge(text string) string {
	if len(text) <= shortText {
		return text
	}
	return strings.ToValidUTF8(text[:shortText], "") + "…"
}

func (c *call) setSealed(through int64) {
	c.header.Set("Fanout-Sealed-Through", strconv.FormatInt(through, 10))
}

var compressors = sync.Pool{New: func() any { return new(deflate.Writer) }}

// reply spools a successful response in JSON.
func (c *call) reply(data func(*response.Encoder), warnings, infos []string) error {
	c.header.Set("Content-Type", "application/json")
	return c.compress(func(w io.Writer) error { return response.Success(w, c.account, data, warnings, infos) })
}

// compress spools a body, through gzip if the client accepts that. It is best written in large pieces.
func (c *call) compress(write func(io.Writer) error) error {
	c.header.Set("Vary", "Accept-Encoding")
	if !acceptsGzip(c.Header.Get("Accept-Encoding")) {
		return write(c.body)
	}
	c.header.Set("Content-Encoding", "gzip")
	z := compressors.Get().(*deflate.Writer)
	defer compressors.Put(z)
	z.Reset(c.body)
	if err := write(z); err != nil {
		return err
	}
	return z.Close()
}

// replyWith is reply for data that encoding/json can write.
func (c *call) replyWith(data any) error {
	return c.reply(func(e *response.Encoder) { e.Marshal(data) }, nil, nil)
}

func constant(data any) endpoint { return func(c *call) error { return c.replyWith(data) } }

func acceptsGzip(header string) bool {
	for coding := range strings.SplitSeq(header, ",") {
		name, weight, _ := strings.Cut(coding, ";")
		if strings.TrimSpace(name) == "gzip" {
			q, err := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(weight), "q="), 64)
			return err != nil || q > 0
		}
	}
	return false
}
