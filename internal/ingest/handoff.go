package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

const (
	methodStrain, methodHandOff = "ingest.strain", "ingest.handoff"
	// methodHandOffAny is for what methodHandOff cannot say: a tenant, or OTLP. It needs cluster version 3.
	methodHandOffAny = "ingest.handoff.any"

	// A smaller body is not worth the trip, and a larger one would hold up the link.
	leastHandOffBytes, mostHandOffBytes = 4 << 10, 1 << 20
	// After each spell the share of requests that are handed off falls by so much, or rises by up to three times so much. The rest show how this node fares.
	shareRise, shareFall, mostShare = 0.1, 0.01, 0.9
	// A request is done here after all if its helper has not answered within handOffPatience. That helper then gets none for shunFor.
	handOffPatience, shunFor = 3 * time.Second, 5 * time.Second
	// Each report of a peer's strain is waited for so long.
	strainPatience = time.Second
)

var errHelperLost = errors.New("another query node was given these samples and did not answer, so send them again")

// errGivenBack ends a helper's work on a request that has new series of a tenant with a limit, which is exact only through one node. The
// helper has stored the rest by then, and its reply is empty.
var errGivenBack = errors.New("only the node that the sender has reached may grant its new series")

// handedHeaders are those of a reply that come from the helper. No value of theirs has a space.
var handedHeaders = [...]string{samplesWrittenHeader, histogramsWrittenHeader, exemplarsWrittenHeader, RefusedHeader}

// A handoff passes write requests from a query node that is short of cores to helpers that are not, as they came.
// That costs it little beside decoding and routing them. The helper treats a request as a load balancer's choice, and
// needs no state of this node's. A helper takes senders' writes itself, so a node that is kept for reads never is one.
type handoff struct {
	router    *Router
	name      string
	topology  func() *topology.Topology
	flags     string    // those that decide what becomes of a request, and the form of the calls. A helper has the same
	began     time.Time // by package monotonic. Other nodes count from this when they say how old a request is
	reviewing atomic.Bool

	mu         sync.Mutex
	helpers    []string
	beganBy    map[string]time.Time // each helper, at the latest, by this node's clock
	reviewedAt time.Time
	shunned    map[string]time.Time // until then
	share      float64
	owed       float64 // requests, by that share
	turn       int
}

func newHandoff(r *Router, config Config) *handoff {
	if config.Server == nil {
		return nil
	}
	h := &handoff{
		router: r, name: config.Name, topology: config.Topology, flags: fmt.Sprint("dated ", config.HA),
		began: monotonic.Now(), beganBy: map[string]time.Time{}, shunned: map[string]time.Time{},
	}
	if len(config.HASites) > 0 {
		h.flags += fmt.Sprint(" at sites ", config.HASites)
	}
	if config.Tenants != nil {
		h.flags += " with tenants"
	}
	config.Server.Handle(methodStrain, h.serveStrain)
	config.Server.Handle(methodHandOff, h.serve)
	config.Server.Handle(methodHandOffAny, h.serveAny)
	return h
}

// hasFarMoreRoomThan reports whether a node's goroutines get cores much sooner than another's. Slow stores slow all nodes alike.
func (s strain) hasFarMoreRoomThan(other strain) bool {
	return 2*s.coreWait+500*time.Microsecond < other.coreWait
}

// isStarved reports whether a node has no core to spare, however much worse off another is. A request would only wait there too, after a trip that costs both.
func (s strain) isStarved() bool { return s.took > slowWrite && s.coreWait > longCoreWait }

// isQuickerThan reports whether a request gains more on one node than the trip from another costs.
func (s strain) isQuickerThan(other strain) bool {
	return s.took+s.took/10+10*time.Millisecond < other.took
}

// review asks the other query nodes how they fare, and chooses the helpers and their share.
func (h *handoff) review(own strain) {
	if h.reviewing.Swap(true) {
		return
	}
	defer h.reviewing.Store(false)
	var helpers []string
	change := -shareFall
	for name, s := range h.askPeers(own) {
		if s.took <= 0 || s.isStarved() || s.coreWait+s.coreWait/3 >= own.coreWait || own.isQuickerThan(s) {
			continue
		}
		helpers = append(helpers, name)
		if s.hasFarMoreRoomThan(own) && s.isQuickerThan(own) {
			change = max(change, shareRise*float64(min(own.took/s.took, 3)))
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.helpers = slices.DeleteFunc(helpers, func(name string) bool { return time.Now().Before(h.shunned[name]) })
	h.share, h.reviewedAt = min(max(h.share+change, 0), mostShare), time.Now()
}

// askPeers returns the strains of those that answer. It asks nobody if none could have far more room than this node.
func (h *handoff) askPeers(own strain) map[string]strain {
	if idle := (strain{}); !idle.hasFarMoreRoomThan(own) {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.router.ctx, strainPatience)
	defer cancel()
	var calls sync.WaitGroup
	strains := map[string]strain{}
	for _, node := range h.topology().WithRole(topology.Query) {
		if node.Name == h.name || h.router.leaders.Peers.Apart(node.Name).Probe() >= transport.Silent {
			continue
		}
		calls.Go(func() {
			reply, err := h.router.leaders.Peers.Apart(node.Name).Call(ctx, methodStrain, []byte(h.flags))
			d := wire.NewDecoder(reply)
			s := strain{time.Duration(d.Varint()), time.Duration(d.Varint())}
			if began := monotonic.Now().Add(-time.Duration(d.Varint())); err == nil && d.Err() == nil {
				h.mu.Lock()
				defer h.mu.Unlock()
				strains[node.Name], h.beganBy[node.Name] = s, began
			}
		})
	}
	calls.Wait()
	return strains
}

func (h *handoff) checkFlags(flags string) error {
	if flags != h.flags {
		return failure.New(failure.BadData, "%s has other flags for HA pairs or tenants", h.name)
	}
	return nil
}

func (h *handoff) serveStrain(_ context.Context, flags []byte) ([]byte, error) {
	if err := h.checkFlags(string(flags)); err != nil {
		return nil, err
	}
	var reply wire.Encoder
	s := h.router.strain.current()
	reply.Varint(int64(s.took))
	reply.Varint(int64(s.coreWait))
	reply.Varint(int64(monotonic.Since(h.began)))
	return reply.B, nil
}

// isPlain reports whether methodHandOff can carry a request.
func (in arrival) isPlain() bool { return in.tenant.IsZero() && in.Translation == "" }

// choose returns the helper for a request, or "" if this node should do the work.
func (h *handoff) choose(in arrival) string {
	switch {
	case h == nil, in.backfill, in.bytes < leastHandOffBytes, in.bytes > mostHandOffBytes, h.router.full():
		return ""
	case h.router.tenants.NearsRate(in.tenant): // A helper's refusal would count against the helper.
		return ""
	case h.router.tenants.LimitsSeries(in.tenant) && h.router.version() < version.V4: // An earlier release gives nothing back.
		return ""
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.helpers) == 0 || time.Since(h.reviewedAt) > longestSpell {
		return ""
	}
	h.owed += h.share
	if h.owed < 1 {
		return ""
	}
	h.owed--
	h.turn++
	return h.helpers[h.turn%len(h.helpers)]
}

func (h *handoff) shun(helper string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.shunned[helper] = time.Now().Add(shunFor)
	h.helpers = slices.DeleteFunc(h.helpers, func(name string) bool { return name == helper })
}

// pass is Router.take by way of a helper. Unless that answers for good, this node does the work after all.
func (h *handoff) pass(helper string, header http.Header, in arrival) (status int, err error) {
	var call wire.Encoder
	method := methodHandOff
	if !in.isPlain() {
		method = methodHandOffAny
		call.String(in.tenant.Key())
		call.String(in.Translation)
		call.String(header.Get("Content-Encoding"))
	}
	call.String(h.flags)
	call.String(header.Get("Content-Type"))
	call.String(in.address)
	h.mu.Lock()
	call.Varint(int64(in.sent.earliest().Sub(h.beganBy[helper])))
	h.mu.Unlock()
	held := int64(len(call.B)) + in.bytes
	if in.account.Spare() < 16*held || in.account.Reserve(held) != nil { // or the copy could make the request too large for this node
		return h.router.take(in)
	}
	head := len(call.B)
	call.B = append(call.B, make([]byte, in.bytes)...)
	if _, err := io.ReadFull(in.body, call.B[head:]); err != nil {
		return refuseBody(failure.New(failure.Unavailable, "the body did not arrive whole, so send it again: %v", err))
	}
	in.body = bytes.NewReader(call.B[head:])
	h.router.waiting.Add(held)
	reply, err := h.call(helper, method, call.B)
	h.router.waiting.Add(-held)
	status, refusal := parseHandedReply(reply, in.header)
	unproven := status == http.StatusBadRequest && in.header.Get(RefusedHeader) == "" // Earlier releases blame the body for their own timeout.
	if err == nil && status != 0 && !unproven {
		h.router.metrics.handedOff.WithLabelValues("answered").Inc()
		return status, refusal
	}
	if err == nil && (len(reply) == 0 || unproven) {
		h.router.metrics.handedOff.WithLabelValues("given_back").Inc()
		return h.router.take(in)
	}
	h.router.metrics.handedOff.WithLabelValues("taken_back").Inc()
	h.shun(helper)
	status, err = h.router.take(in)
	if status == http.StatusBadRequest { // The helper may yet store what has been refused here.
		return http.StatusServiceUnavailable, errHelperLost
	}
	return status, err
}

// call gives up on a helper as soon as it is silent.
func (h *handoff) call(helper, method string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(h.router.ctx, handOffPatience)
	defer cancel()
	peer := h.router.leaders.Peers.Apart(helper)
	go func() {
		defer cancel()
		for ctx.Err() == nil && peer.Probe() < transport.Silent {
			sleep.For(ctx, leader.ProbeInterval)
		}
	}()
	return peer.Call(ctx, method, request)
}

// isFinal reports whether a helper's status goes to the sender. Any other may be the helper's own trouble.
func isFinal(status int) bool {
	return status == http.StatusNoContent || status == http.StatusAccepted || status == http.StatusBadRequest
}

// serve takes a request that another query node has handed off. It is never handed on.
func (h *handoff) serve(ctx context.Context, request []byte) ([]byte, error) {
	return h.serveAs(ctx, wire.NewDecoder(request), tenant.Scope{}, decode.RemoteWrite, "")
}

func (h *handoff) serveAny(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	key, translation, encoding := d.String(), d.String(), d.String()
	sender, err := tenant.FromKey(key)
	if err != nil {
		return nil, err
	}
	switch translation {
	case "":
		return h.serveAs(ctx, d, sender, decode.RemoteWrite, encoding)
	case h.router.otlp.Translation:
		return h.serveAs(ctx, d, sender, h.router.otlp.Protocol, encoding)
	case h.router.otlp.AsMimir().Translation:
		return h.serveAs(ctx, d, sender, h.router.otlp.AsMimir().Protocol, encoding)
	}
	return nil, failure.New(failure.BadData, "%s has other flags for OTLP", h.name)
}

func (h *handoff) serveAs(ctx context.Context, d *wire.Decoder, sender tenant.Scope, choose func(http.Header) (decode.Protocol, error), encoding string) ([]byte, error) {
	flags, contentType, address := d.String(), d.String(), d.String()
	sent := sending{arrived: earlier(h.began.Add(time.Duration(d.Varint())), h.router.pulse.beat())}
	p, err := choose(http.Header{"Content-Type": {contentType}, "Content-Encoding": {encoding}})
	if err := errors.Join(d.Err(), h.checkFlags(flags), err); err != nil {
		return nil, failure.New(failure.BadData, "a write that was handed off: %w", err)
	}
	if h.router.turns.longestWait() > slowWrite { // By the time that it had a turn, it might have been taken back, and be done twice.
		return nil, failure.New(failure.Busy, "%s has no core to spare either", h.name)
	}
	ctx, cancel := context.WithTimeout(ctx, handOffPatience) // in case this node does not hear that the other has given up
	defer cancel()
	account := h.router.pool.OpenBesideLasting().Until(ctx)
	defer account.Close()
	header := http.Header{}
	status, err := h.router.take(arrival{Protocol: p, ctx: ctx, body: bytes.NewReader(d.B), tenant: sender, address: address, account: account, header: header, sent: sent, handedOff: ctx})
	if errors.Is(err, errGivenBack) {
		return nil, nil
	}
	if !isFinal(status) {
		return nil, failure.New(failure.Unavailable, "%s did not take the write: %v", h.name, err)
	}
	var reply wire.Encoder
	reply.Uvarint(uint64(status))
	for _, name := range handedHeaders {
		reply.String(strings.Join(header.Values(name), " "))
	}
	if err != nil {
		reply.B = append(reply.B, err.Error()...)
	}
	return reply.B, nil
}

// parseHandedReply returns a status of 0, and leaves the header alone, if the reply is unusable.
func parseHandedReply(reply []byte, header http.Header) (status int, refusal error) {
	d := wire.NewDecoder(reply)
	status = int(d.Uvarint())
	var values [len(handedHeaders)][]string
	for i := range values {
		values[i] = strings.Fields(d.String())
	}
	if d.Err() != nil || !isFinal(status) {
		return 0, nil
	}
	for i, name := range handedHeaders {
		for _, value := range values[i] {
			header.Add(name, value)
		}
	}
	if status == http.StatusBadRequest {
		return status, refusedSamples(d.B)
	}
	return status, nil
}
