package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

// lastChance is how long a request is still decoded once its sender has left. So an ordinary one
// is stored all the same, as it is in Prometheus, and a sender may shut its half of the connection.
const lastChance = 250 * time.Millisecond

// RefusedHeader lists why samples were refused, and how many, as in "conflict=3". The reasons are the metric's.
const RefusedHeader = "Fanout-Refused"

const (
	samplesWrittenHeader    = "X-Prometheus-Remote-Write-Samples-Written"
	histogramsWrittenHeader = "X-Prometheus-Remote-Write-Histograms-Written"
	exemplarsWrittenHeader  = "X-Prometheus-Remote-Write-Exemplars-Written"
)

var errFull = errors.New("too many samples are waiting for their shards, so send these again: if no shard is down, raise --memory-limit")

// ServeWrite serves Prometheus's remote write, 1.0 and 2.0.
func (r *Router) ServeWrite(w http.ResponseWriter, req *http.Request) {
	r.tellSeal(r.serve(w, req, decode.RemoteWrite, false))
}

// ServeOTLP serves OTLP over HTTP, under the same rules.
func (r *Router) ServeOTLP(w http.ResponseWriter, req *http.Request) {
	r.tellSeal(r.serve(w, req, r.otlp.Protocol, false))
}

// ServeOTLPAsMimir is ServeOTLP with the names of otlp.Receiver.AsMimir.
func (r *Router) ServeOTLPAsMimir(w http.ResponseWriter, req *http.Request) {
	r.tellSeal(r.serve(w, req, r.otlp.AsMimir().Protocol, false))
}

// ServeBackfill serves remote write, for samples of any age inside retention. It is an operator's, so no tenant's limit applies.
func (r *Router) ServeBackfill(w http.ResponseWriter, req *http.Request) {
	_, _ = r.serve(w, req, decode.RemoteWrite, true)
}

// serve answers a request, and returns its status with the cause of any refusal.
func (r *Router) serve(w http.ResponseWriter, req *http.Request, choose func(http.Header) (decode.Protocol, error), backfill bool) (int, error) {
	began, status := time.Now(), http.StatusUnsupportedMediaType
	p, err := choose(req.Header)
	if err == nil {
		status, err = r.handle(w, req, p, backfill)
	}
	r.metrics.requests.WithLabelValues(strconv.Itoa(status)).Observe(time.Since(began).Seconds())
	switch {
	case err == nil:
		p.Acknowledge(w, status)
	case status == http.StatusUnsupportedMediaType:
		r.turnaway.Refuse(w, req, turnaway.ContentType, err.Error())
	case status == http.StatusRequestEntityTooLarge && turnaway.IsSender(req):
		r.turnaway.Refuse(w, req, turnaway.BatchSize, err.Error())
	default:
		turnaway.Reply(w, req, status, err.Error())
	}
	return status, err
}

func (r *Router) handle(w http.ResponseWriter, req *http.Request, p decode.Protocol, backfill bool) (status int, err error) {
	sent := r.pulse.sendingOf(req.Context())
	sender, err := r.tenants.SenderOf(req)
	if err == nil && !backfill {
		defer r.noteAnswer(sender, &status)
	}
	if sent.isAbandoned() {
		return http.StatusServiceUnavailable, sendersFault{errUnread} // as it may be: a request can be sent behind a slow one
	}
	if err == nil && !backfill {
		err = r.admitRate(w.Header(), sender, 0) // so that a flood is not even decoded
	}
	if err != nil {
		return http.StatusServiceUnavailable, err
	}
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	defer context.AfterFunc(req.Context(), func() { time.AfterFunc(lastChance, giveUp) })()
	account := r.pool.OpenBesideLasting().Until(ctx)
	defer account.Close()
	if req.ContentLength > min(decode.MaxMessageBytes, account.Spare()) {
		return refuse(decode.ErrTooLarge)
	}
	in := arrival{
		Protocol: p, ctx: ctx, body: arriving{r.bodies.Body(w, req, account)}, bytes: req.ContentLength,
		tenant: sender, address: req.RemoteAddr, backfill: backfill, account: account, header: w.Header(), sent: sent,
	}
	if helper := r.handoff.choose(in); helper != "" {
		return r.handoff.pass(helper, req.Header, in)
	}
	return r.take(in)
}

// An arrival is a request whose body has yet to be read.
type arrival struct {
	decode.Protocol
	ctx      context.Context // ends once nobody waits for the answer
	body     io.Reader
	bytes    int64 // of the body, if its sender has told this node
	tenant   tenant.Scope
	address  string // of the sender
	backfill bool
	account  *budget.Account
	header   http.Header // of the reply

	sent      sending
	handedOff context.Context // as in request
}

// take decodes a request, and has its shards store the samples.
func (r *Router) take(in arrival) (status int, err error) {
	unknown := r.learnVersion()
	began := time.Now()
	if in.bytes >= leastHandOffBytes && !in.backfill && r.strain.coreWaits != nil {
		r.noteStrain(1)
		defer r.noteStrain(-1)
	}
	var samples *request
	body := &turnTaker{Reader: in.body, router: r, ctx: in.ctx}
	defer body.endTurn()
	err = in.Read(body, in.account, func() *decode.Decoder {
		samples = newRequest(r.leaders.Splits.Layout(), in.account)
		samples.tenant, samples.sent, samples.handedOff = in.tenant, in.sent, in.handedOff
		samples.metadataTable, samples.body = r.metadata, body
		return decode.New(r.sinkOf(samples, in.backfill), decode.Source{HA: r.ha, HASites: r.haSites, Version: r.version(), Owner: in.tenant.Stored(), Backfill: in.backfill})
	})
	if samples != nil {
		defer samples.release()
	}
	if err == nil {
		err = samples.completeCopies()
	}
	if err != nil {
		return refuseBody(err)
	}
	samples.flow = samples.flowKey(in.address)
	if !r.hasRoomFor(samples) || samples.exemplars.crowdedOut { // only now, since 503 asks for a resend, which a bad or oversized body must not get
		return http.StatusServiceUnavailable, errFull
	}
	if unknown != nil {
		return http.StatusServiceUnavailable, unknown
	}
	if in.backfill {
		err = r.backfill(samples)
	} else {
		err = r.deliverWithinLimits(in.header, samples)
	}
	if !in.backfill && !samples.flow.backlog {
		r.strain.noteTimely(time.Since(began))
	}
	if err != nil {
		return refuse(err)
	}
	r.report(in.header, samples)
	if err := cmp.Or(samples.resend, samples.refusals.err()); err != nil {
		return refuse(err)
	}
	if samples.standby.floats+samples.standby.histograms > 0 {
		return http.StatusAccepted, nil
	}
	return http.StatusNoContent, nil
}

// refuse chooses the status for an error. A sender drops what gets 400 or 413, so those need proof, in the form of an error that only
// its holder makes. Any other gets 503, and never 429, on which Prometheus drops the samples too.
func refuse(err error) (int, error) {
	_, ofSamples := errors.AsType[refusedSamples](err)
	switch {
	case ofSamples, decode.IsMalformed(err):
		return http.StatusBadRequest, err
	case errors.Is(err, decode.ErrTooLarge):
		return http.StatusRequestEntityTooLarge, decode.ErrTooLarge
	}
	return http.StatusServiceUnavailable, err
}

// refuseBody is refuse for a request that has not been decoded to its end.
func refuseBody(err error) (int, error) {
	if kind := failure.KindOf(err); kind == failure.Unavailable || kind == failure.Canceled { // Its sender broke off, or left.
		err = sendersFault{err}
	}
	return refuse(err)
}

// report counts what became of the samples, in metrics and in the headers of version 2.0. The headers
// count a standby's samples and those that relabelling drops as written, since a sender treats a lower count as a failure.
func (r *Router) report(header http.Header, samples *request) {
	var floats, histograms int
	for i := range samples.parts {
		f, h := samples.parts[i].tally()
		floats, histograms = floats+f, histograms+h
	}
	if !samples.backfill {
		r.roster.note(samples.tenant.String(), samples.senderReports(time.Now()))
	}
	if samples.hasCopies() && floats+histograms > 0 {
		r.watchLeads()
	}
	if dropped := samples.dropped.Floats + samples.dropped.Histograms; dropped > 0 {
		r.tenants.NoteDropped(samples.tenant, dropped)
	}
	r.keepMetadata(samples)
	r.held.keep(samples)
	header.Set(samplesWrittenHeader, strconv.Itoa(floats+samples.standby.floats+samples.dropped.Floats))
	header.Set(histogramsWrittenHeader, strconv.Itoa(histograms+samples.standby.histograms+samples.dropped.Histograms))
	header.Set(exemplarsWrittenHeader, strconv.Itoa(samples.writtenExemplars()))
	r.metrics.accepted.Add(float64(floats + histograms))
	r.metrics.standby.Add(float64(samples.standby.floats + samples.standby.histograms))
	for reason, count := range samples.counts {
		if count > 0 {
			header.Add(RefusedHeader, fmt.Sprintf("%s=%d", reasonNames[reason], count))
			r.metrics.refused.WithLabelValues(reasonNames[reason]).Add(float64(count))
		}
	}
}

// An arriving body marks the errors of its connection, after which a request should be sent again.
type arriving struct{ io.Reader }

func (a arriving) Read(b []byte) (int, error) {
	n, err := a.Reader.Read(b)
	if err != nil && err != io.EOF && failure.KindOf(err) != failure.Busy {
		err = failure.New(failure.Unavailable, "the body did not arrive whole, so send it again: %v", err)
	}
	return n, err
}
