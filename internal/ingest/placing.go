package ingest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/route"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// This file joins package route to a request. A series is lost if there is no guess at its shard, if the guess proves wrong,
// or if the shard turns it back. Its samples are then parked while a search runs, and the request's other samples go on.
// So no queue waits for another shard.

const (
	// searchGrace is how long a request's other samples wait for a search, so that mostly all leave in one round.
	searchGrace = 100 * time.Millisecond
	// A search goes through soughtAtOnce series at a time, and takes about soughtBytes for each. It keeps resultBytes for all.
	soughtAtOnce, soughtBytes, resultBytes = 4096, 256, 28
)

// A placeState says whether a series' samples can be dealt into parts.
type placeState uint8

const (
	placed placeState = iota
	lost              // it needs a search
	sought            // it has one, or that has failed
)

// placing is what a request has for the series that cannot simply go by their digests.
type placing struct {
	routes  *route.Router
	permits atomic.Pointer[[]*route.Permit] // by series; nil until one needs any
	anyLost atomic.Bool

	// Only the handler uses the rest.
	parked    part // is never submitted
	searches  int  // that are running
	ended     chan search
	crowds    route.Crowds // for the next search
	elsewhere int          // how often shards have had a later row
	unplaced  error        // why a search has failed
}

// A search is for some of a request's series. It reads only their labels.
type search struct {
	series   []int32
	results  []searchResult // beside them
	reserved int64
	err      error
}

type searchResult struct {
	place  topology.Hash
	permit *route.Permit
	absent bool
}

// A targetRun is some consecutive series of one target. Those before the first run have no job.
type targetRun struct {
	route.Target
	first int32
}

// beginRun is called before its first series is added, and returns the bytes to reserve.
func (r *request) beginRun(t route.Target, first int) int64 {
	hadJob := r.counted.target.Job != 0
	if r.counted.target = t; t.Job == 0 && !hadJob {
		return 0
	}
	if r.phase != counting {
		r.runs = append(r.runs, targetRun{t, int32(first)})
	}
	return int64(unsafe.Sizeof(targetRun{})) * 5 / 4
}

// guessPlaces comes before a request is split.
func (r *Router) guessPlaces(req *request) error {
	if err := r.routes.Await(writeTimeout); err != nil {
		return err
	}
	guesser := guessers.Get().(*route.Guesser)
	defer guessers.Put(guesser)
	if !guesser.Reset(r.routes, req.tenant.Stored(), req.layout) {
		return nil
	}
	if req.backfill { // Its roll call needs the right shards, and its fence their deletions.
		guesser.Distrust()
	}
	for _, run := range req.runs {
		guesser.Foresee(run.Target)
	}
	var probed []int
	probing := req.account.Scope()
	defer probing.Close()
	for n, run := range req.runs {
		switch series := req.seriesOfRun(n); {
		case !guesser.Begin(run.Target, req.at(series[0].key)):
		case guesser.Unseen() && !req.backfill && probing.Reserve(guesser.ProbeBytes(len(series))) == nil:
			req.digestSeries()
			guesser.Probe(run.Target, len(series), func(i int) (topology.Hash, *samples.Digest) { return series[i].place, &series[i].digest })
			probed = append(probed, n)
		default:
			req.placeRun(guesser, series)
		}
	}
	if len(probed) > 0 {
		guesser.AwaitProbes(r.ctx)
	}
	for _, n := range probed {
		if series := req.seriesOfRun(n); guesser.Begin(req.runs[n].Target, req.at(series[0].key)) {
			req.placeRun(guesser, series)
		}
	}
	return nil
}

func (r *request) seriesOfRun(n int) []requestSeries {
	if n+1 < len(r.runs) {
		return r.series[r.runs[n].first:r.runs[n+1].first]
	}
	return r.series[r.runs[n].first:]
}

var guessers = sync.Pool{New: func() any { return new(route.Guesser) }}

func (r *request) placeRun(guesser *route.Guesser, series []requestSeries) {
	var places [route.PlacedAtOnce]topology.Hash
	for some := range slices.Chunk(series, len(places)) {
		for i := range some {
			places[i] = some[i].hash
		}
		lost := guesser.Place(places[:len(some)])
		for i := range some {
			if some[i].place = places[i]; lost&(1<<i) != 0 {
				r.lose(&some[i])
			}
		}
	}
}

func (r *request) lose(s *requestSeries) {
	if s.state = lost; !r.anyLost.Load() {
		r.anyLost.Store(true)
	}
}

// partOf returns the part for a series' next sample or exemplar.
func (r *request) partOf(s *requestSeries) *part {
	if s.state != placed {
		r.parked.request = r
		return &r.parked
	}
	return r.openPart(s.bundle, r.layout.Owner(s.place))
}

// permitOf returns where a series' permit is kept.
func (r *request) permitOf(series int32) **route.Permit {
	if r.permits.Load() == nil {
		r.permits.CompareAndSwap(nil, new(make([]*route.Permit, len(r.series))))
	}
	return &(*r.permits.Load())[series]
}

// mayName reports whether a series that the part's shard lacks may go there by its labels. If not, it is lost.
func (p *part) mayName(series int32) bool {
	r := p.request
	s, permit := &r.series[series], r.permitOf(series)
	if *permit == nil || (*permit).To != p.Owner {
		*permit = r.routes.Permit(r.at(s.key), s.hash, p.Owner, p.lastPermit)
	}
	if p.lastPermit = *permit; *permit == nil {
		r.lose(s)
		p.strayed = true
	}
	return *permit != nil
}

// placementOf returns the write.Origin.Placement of a batch.
func placementOf(parts []*part) *write.Placement {
	var all route.Permits
	for _, p := range parts {
		if p.request.permits.Load() == nil {
			continue
		}
		for _, s := range p.samples() {
			if p.request.series[s.series].unknown {
				all.Add(*p.request.permitOf(s.series))
			}
		}
	}
	return all.Placement()
}

// noteTurnedBack follows a round of parts.
func (r *request) noteTurnedBack(parts []part) {
	elsewhere := false
	for i := range parts {
		if p := &parts[i]; p.receipt.Fence != nil {
			r.routes.Learn(p.receipt.Fence)
			elsewhere = p.parkTurnedBack() || elsewhere
		}
	}
	if elsewhere {
		r.elsewhere++
	}
	r.keepStandInsInStep()
}

// parkTurnedBack leaves a finished part with the samples that its shard has stored or refused. It reports whether the shard had a later row.
func (p *part) parkTurnedBack() (elsewhere bool) {
	r, rest := p.request, p.receipt.Refusals
	kept := part{Owner: p.Owner, request: r, bundle: p.bundle, exemplars: p.exemplars, receipt: p.receipt}
	kept.receipt.Refusals = nil
	for n, next := 0, p.first; n < p.records; n++ {
		i, reason := next, write.Accepted
		s := &r.samples[i]
		if next = s.next; len(rest) > 0 && rest[0].Record == n {
			reason, rest = rest[0].Reason, rest[1:]
		}
		if reason.TurnsBack() {
			r.crowds, elsewhere = r.crowds.With(*r.permitOf(s.series), reason, p.receipt.Fence), elsewhere || reason == write.Elsewhere
			r.lose(&r.series[s.series])
			r.partOf(&r.series[s.series]).link(i)
			continue
		}
		if reason != write.Accepted {
			kept.receipt.Refusals = append(kept.receipt.Refusals, write.Refusal{Record: kept.records, Reason: reason})
		}
		kept.link(i)
	}
	*p = kept
	return elsewhere
}

// keepStandInsInStep loses those whose series are, so that neither is granted before the other.
func (r *request) keepStandInsInStep() {
	standIns := r.series[len(r.series)-len(r.standsFor):]
	for i, of := range r.standsFor {
		if s := &standIns[i]; s.grant == wanted && r.series[of].state != placed {
			s.grant = 0
			r.lose(s)
		}
	}
}

// seek begins a search for the lost series, and waits a little for all searches. No part of the request is in a queue.
func (r *Router) seek(req *request) {
	if req.anyLost.Swap(false) {
		req.loseExemplars()
		var alone, decided []int32
		for i := range req.series {
			switch s := &req.series[i]; {
			case s.state != lost:
				continue
			case r.routes.NeedsDecider(req.at(s.key), req.crowds):
				decided = append(decided, int32(i))
			default:
				alone = append(alone, int32(i))
			}
			req.series[i].state = sought
		}
		r.startSearch(req, alone)
		r.startSearch(req, decided)
		req.crowds = nil
	}
	if req.searches == 0 {
		return
	}
	for grace := time.After(searchGrace); req.searches > 0; req.searches-- {
		select {
		case s := <-req.ended:
			req.endSearch(s)
		case <-grace:
			return
		}
	}
}

// loseExemplars has exemplars follow their lost series, which a message may name anew for them. Stores of the last release report no strays.
func (r *request) loseExemplars() {
	if len(r.exemplars.list) == 0 {
		return
	}
	followed := map[uint64]bool{}
	for i := range r.series {
		if r.series[i].state == lost {
			followed[r.sentAs(&r.series[i])] = true
		}
	}
	for i, e := range r.exemplars.list {
		if s := &r.series[e.series]; followed[r.sentAs(s)] && s.state != sought {
			s.state, r.parked.exemplars = lost, append(r.parked.exemplars, int32(i))
		}
	}
}

func (r *Router) startSearch(req *request, series []int32) {
	if len(series) == 0 {
		return
	}
	s := search{series: series, reserved: int64(min(len(series), soughtAtOnce)*soughtBytes + resultBytes*len(series))}
	if err := req.account.Reserve(s.reserved); err != nil {
		req.unplaced = errFull
		return
	}
	if req.searches++; req.ended == nil {
		req.ended = make(chan search)
	}
	crowds, pause := req.crowds, time.Duration(max(req.elsewhere-1, 0))*leader.RetryPause
	go func() {
		ctx, cancel := context.WithDeadline(r.ctx, req.deadline)
		defer cancel()
		sleep.For(ctx, pause)
		for s.results = make([]searchResult, 0, len(series)); len(s.results) < len(series) && s.err == nil; {
			s.err = r.findMore(ctx, req, &s, crowds)
		}
		req.ended <- s
	}()
}

func (r *Router) findMore(ctx context.Context, req *request, s *search, crowds route.Crowds) error {
	rest := s.series[len(s.results):]
	series := make([]route.Series, min(len(rest), soughtAtOnce))
	for n := range series {
		series[n].Labels = req.at(req.series[rest[n]].key)
	}
	findings, err := r.routes.Find(ctx, series, crowds, req.backfill)
	if err != nil {
		return err
	}
	for n := range series {
		s.results = append(s.results, searchResult{series[n].Place, series[n].Permit, series[n].Absent})
	}
	if !findings.New && !req.sent.isHeldUp() {
		return nil
	}
	return r.checkNotOvertaken(ctx, req.sent, series, findings.Deletions)
}

// checkNotOvertaken is the fence of the candidates that a request's series will not go to: see markOvertaken.
func (r *Router) checkNotOvertaken(ctx context.Context, sent sending, series []route.Series, deletions map[int]route.Deletion) error {
	for shard, d := range deletions {
		from := clockReading{d.Stamp, d.By}.at(sent.earliest())
		if from > d.At {
			continue
		}
		deleted, heard, err := r.leaders.Histories.LastDeletion(ctx, shard, d.At)
		if err != nil {
			return err
		}
		if deleted != 0 && sent.earliest().Before(heard) && r.mayHaveDeleted(ctx, shard, from, d.At, series) {
			return errOvertaken
		}
	}
	return nil
}

// mayHaveDeleted reports false only if a shard says that it has deleted none of some series between two stamps.
func (r *Router) mayHaveDeleted(ctx context.Context, shard int, from, through int64, series []route.Series) bool {
	ctx, cancel := context.WithTimeout(ctx, leader.RollCallTimeout)
	defer cancel()
	var store string
	var recent deletion.Changes
	err := r.leaders.To(shard).Attempt(ctx, &store, func(ctx context.Context) (err error) {
		recent, err = deletion.Recent(ctx, r.leaders.To(shard).At(store), shard, from, through)
		return err
	})
	return err != nil || slices.ContainsFunc(series, func(s route.Series) bool { return recent.HasDeleted(samples.DigestOf(s.Labels)) })
}

func (r *request) endSearch(s search) {
	r.account.Release(s.reserved)
	if s.err == nil && r.sent.isGivenUp() { // Another shard's limit may have refused its resend.
		s.err = errOvertaken
	}
	if r.unplaced = cmp.Or(r.unplaced, s.err); s.err == nil {
		for n, i := range s.series {
			series, result := &r.series[i], s.results[n]
			permit := r.permitOf(i)
			// If the shard has said that it lacks the series, a digest would be sent in vain.
			series.unknown = series.unknown && *permit != nil && (*permit).To == result.permit.To || result.absent && (!r.needsGrants || series.grant == granted)
			series.state, series.place, *permit = placed, result.place, result.permit
		}
	}
}

// placeAll ends all searches of a request that has yet to be committed.
func (r *Router) placeAll(req *request, timeout time.Duration) error {
	req.deadline = time.Now().Add(timeout)
	for r.seek(req); req.searches > 0; {
		r.seek(req)
	}
	if req.unplaced != nil {
		return errUnplaced(req.unplaced)
	}
	req.cutAgain(r.leaders.Splits.Layout())
	return nil
}

func errUnplaced(cause error) error {
	return fmt.Errorf("the shards of some series could not be found, so send the write again: %w", cause)
}
