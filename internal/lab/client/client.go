// Package client speaks the Prometheus HTTP API and remote write 1.0 to any
// server.
//
// It retries only as a balancer, and it leaves a reply's body as it arrived until
// someone asks, so that a load generator measures the server and not itself.
package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A Client sends requests to its servers in turn. It is safe for concurrent use.
type Client struct {
	urls   []string
	next   *atomic.Uint64
	http   *http.Client
	tenant string

	backends []backend // nil until Balance
}

// New returns a client of one or more base URLs, such as http://127.0.0.1:9090.
func New(urls ...string) *Client {
	c := &Client{next: new(atomic.Uint64), http: &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 4096,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true, // Reply.Body inflates on demand
	}}}
	for _, u := range urls {
		c.urls = append(c.urls, strings.TrimSuffix(u, "/"))
	}
	return c
}

// As returns a client that names a tenant, and shares c's connections.
func (c *Client) As(tenant string) *Client {
	return &Client{c.urls, c.next, c.http, tenant, c.backends}
}

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// A Query is an instant or a range query. Times are Unix milliseconds.
type Query struct {
	Text       string
	Start, End int64
	Step       int64 // zero for an instant query, whose Start and End are equal
	// Lookup makes it a request for metadata, with Text, if any, as its selector: "series",
	// "labels" or "label/NAME/values".
	Lookup string

	User      string // sent as X-Grafana-User, unless empty
	Dashboard string // sent as X-Dashboard-Uid, unless empty
	NoStore   bool   // bypass every cache
	Strong    bool   // see every acknowledged write
	Stats     bool   // ask for Fanout's statistics
}

// Instant returns the query that evaluates text at one time.
func Instant(text string, at int64) Query { return Query{Text: text, Start: at, End: at} }

// Steps returns the number of times at which the query is evaluated.
func (q Query) Steps() int { return int((q.End-q.Start)/max(q.Step, 1)) + 1 }

// Time returns the time of step i.
func (q Query) Time(i int) int64 { return q.Start + int64(i)*q.Step }

func (q Query) String() string {
	if q.Lookup != "" {
		return fmt.Sprintf("%s of %s from %s to %s", q.Lookup, q.Text, seconds(q.Start), seconds(q.End))
	}
	if q.Step == 0 {
		return fmt.Sprintf("%s at %s", q.Text, seconds(q.End))
	}
	return fmt.Sprintf("%s from %s to %s by %s", q.Text, seconds(q.Start), seconds(q.End), seconds(q.Step))
}

func seconds(ms int64) string { return strconv.FormatFloat(float64(ms)/1000, 'f', -1, 64) }

// Query asks the next server. An error means that no whole reply came.
func (c *Client) Query(ctx context.Context, q Query) (*Reply, error) {
	path, form := "/api/v1/query", url.Values{"query": {q.Text}}
	if q.Step == 0 {
		form.Set("time", seconds(q.End))
	} else {
		path = "/api/v1/query_range"
		form["start"], form["end"], form["step"] = []string{seconds(q.Start)}, []string{seconds(q.End)}, []string{seconds(q.Step)}
	}
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Accept-Encoding": {"gzip"}}
	if q.NoStore {
		header.Set("Cache-Control", "no-store")
		form.Set("nocache", "1") // the same, to VictoriaMetrics
	}
	if q.Strong {
		header.Set("X-Read-Consistency", "strong")
	}
	if q.User != "" {
		header.Set("X-Grafana-User", q.User)
	}
	if q.Dashboard != "" {
		header.Set("X-Dashboard-Uid", q.Dashboard)
	}
	if q.Stats {
		form.Set("stats", "all")
	}
	if q.Lookup != "" {
		form = url.Values{"start": {seconds(q.Start)}, "end": {seconds(q.End)}}
		if q.Text != "" {
			form.Set("match[]", q.Text)
		}
		return c.do(ctx, http.MethodGet, "/api/v1/"+q.Lookup+"?"+form.Encode(), header, nil)
	}
	return c.do(ctx, http.MethodPost, path, header, []byte(form.Encode()))
}

// Get asks the next server for any path.
func (c *Client) Get(ctx context.Context, path string) (*Reply, error) {
	return c.do(ctx, http.MethodGet, path, http.Header{"Accept-Encoding": {"gzip"}}, nil)
}

// Post sends the next server a form.
func (c *Client) Post(ctx context.Context, path string, form url.Values) (*Reply, error) {
	return c.do(ctx, http.MethodPost, path, http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Accept-Encoding": {"gzip"}}, []byte(form.Encode()))
}

// Send posts any body to the next server.
func (c *Client) Send(ctx context.Context, path string, header http.Header, body []byte) (*Reply, error) {
	return c.do(ctx, http.MethodPost, path, header, body)
}

func (c *Client) do(ctx context.Context, method, path string, header http.Header, body []byte) (*Reply, error) {
	if c.backends != nil {
		return c.sendBalanced(ctx, method, path, header, body)
	}
	return c.send(ctx, int(c.next.Add(1)%uint64(len(c.urls))), method, path, header, body)
}

func (c *Client) send(ctx context.Context, server int, method, path string, header http.Header, body []byte) (*Reply, error) {
	base := c.urls[server]
	req, err := http.NewRequestWithContext(ctx, method, base+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if req.Header = header; c.tenant != "" {
		header.Set(tenant.Header, c.tenant)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	var raw bytes.Buffer
	raw.Grow(int(max(resp.ContentLength, 0)) + bytes.MinRead)
	if _, err := raw.ReadFrom(resp.Body); err != nil {
		return nil, fmt.Errorf("reading the reply of %s: %w", base, err)
	}
	return &Reply{Server: base, Status: resp.StatusCode, Header: resp.Header, Raw: raw.Bytes()}, nil
}

// A Reply is what a server sent back.
type Reply struct {
	Server string
	Status int
	Header http.Header
	Raw    []byte // perhaps compressed
}

// Body returns the reply's body, inflated.
func (r *Reply) Body() ([]byte, error) {
	if r.Header.Get("Content-Encoding") != "gzip" {
		return r.Raw, nil
	}
	inflater, err := gzip.NewReader(bytes.NewReader(r.Raw))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(inflater)
}

// Err describes a reply that is not a 2xx, and is nil for one that is.
func (r *Reply) Err() error {
	if r.Status/100 == 2 {
		return nil
	}
	body, _ := r.Body()
	return fmt.Errorf("%s answered %d: %.300s", r.Server, r.Status, bytes.TrimSpace(body))
}
