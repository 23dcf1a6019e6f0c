package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// One call to a deciding shard has about petitionBytes at most, and one claim scrapesPerClaim timestamps.
	petitionBytes, scrapesPerClaim = 512 << 10, 4096
	// sweepPoll is how often a deciding shard is asked for sweeps while it has any pending.
	sweepPoll = time.Second
)

// A decider is what this node knows of one shard for the calls of package ha. Nothing is lost with it.
type decider struct {
	sweeping atomic.Bool // a goroutine is carrying out the shard's sweeps
}

func (r *Router) deciderOf(shard int) *decider {
	return r.deciders.of(shard, func() *decider { return new(decider) })
}

// prepare deals a request's samples into parts, but for those of HA senders whose scrapes are not kept.
func (r *Router) prepare(samples *request) error {
	if len(samples.senders) > 0 {
		if err := r.rule(samples); err != nil {
			err = fmt.Errorf("no ruling could be had on the scrapes of an HA group, so send them again: %w", err)
			r.complain.Do(func() { r.logger.Warn("writes are failing", "err", err) })
			return err
		}
	}
	samples.split()
	if slices.Contains(samples.verdicts, ha.Verdict_FENCED) && !slices.Contains(samples.verdicts, ha.Verdict_PUT_OFF) {
		samples.resend = errOvertaken // No takeover waits, so neither the seal nor rules do.
	}
	return nil
}

// rule gets a verdict on each scrape of each HA sender in a request.
func (r *Router) rule(samples *request) error {
	r.waiting.Add(samples.reserved)
	defer r.waiting.Add(-samples.reserved)
	// A new sender's request is held while it is put off, and that time does not count towards its timeout.
	start := time.Now()
	var held atomic.Int64
	ask := func(to leader.Owner, method string, request proto.Message) (*ha.Reply, error) {
		ctx, cancel := context.WithDeadline(r.ctx, start.Add(writeTimeout+time.Duration(held.Load())*time.Millisecond))
		defer cancel()
		return r.callLeader(ctx, to, method, request)
	}
	if samples.needsGrants {
		samples.tenantIsFull = func(suspected bool) bool { return r.isFull(samples, suspected) }
		defer func() {
			if slices.Contains(samples.verdicts, ha.Verdict_PUT_OFF) {
				r.maybeFull.Store(samples.tenant.Stored(), true)
			}
		}()
	}
	return samples.settle(func(to leader.Owner, method string, request proto.Message) (*ha.Reply, error) {
		reply, err := ask(to, method, request)
		for reply.GetAskAgainAfter() > 0 && held.Load() <= ha.LongestHold && !r.crowded() {
			held.Add(reply.AskAgainAfter)
			sleep.For(r.ctx, time.Duration(reply.AskAgainAfter)*time.Millisecond)
			reply, err = ask(to, method, request)
		}
		if reply.GetSweepsPending() {
			r.startSweeping(to)
		}
		return reply, err
	})
}

// isFull reports whether a request's tenant would be refused a new series. Asking takes room for one for a moment, so it needs a reason.
func (r *Router) isFull(samples *request, suspected bool) bool {
	if _, refused := r.maybeFull.Load(samples.tenant.Stored()); !refused && !suspected {
		return false
	}
	ctx, cancel := context.WithTimeout(r.ctx, leader.RollCallTimeout)
	defer cancel()
	t := samples.samples[0].t
	grant, err := r.tenants.GrantSeries(ctx, samples.tenant, []Life{{t, t}})
	if err != nil {
		return false
	}
	if grant.Settle(); !grant.Denied[0] {
		r.maybeFull.Delete(samples.tenant.Stored())
	}
	return grant.Denied[0]
}

// A leaderCall makes a call of package ha to a shard's leader.
type leaderCall func(to leader.Owner, method string, request proto.Message) (*ha.Reply, error)

// settle asks for rulings until every piece has its verdicts. In between, it divides, probes and packs the pieces as it is told to.
func (r *request) settle(call leaderCall) error {
	pieces := r.cut()
	r.notePartial(pieces)
	for len(pieces) > 0 {
		groupHash := func(p *piece) topology.Hash { return r.senders[p.sender-1].groupHash }
		if err := leader.ByOwner(r.layout, pieces, groupHash, func(to leader.Owner, own []*piece) error { return r.petition(to, own, call) }); err != nil {
			return err
		}
		pieces = slices.DeleteFunc(pieces, func(p *piece) bool { return p.probe == nil && p.packing != toPack && p.split == nil })
		if err := r.pack(pieces); err != nil {
			return err
		}
		isSplit := func(p *piece) bool { return p.split != nil }
		splits := slices.ContainsFunc(pieces, isSplit)
		pieces = slices.DeleteFunc(pieces, isSplit)
		if err := r.probe(pieces, call); err != nil {
			return err
		}
		if splits {
			pieces = append(pieces, r.cut()...)
		}
	}
	return r.prove(call)
}

// probe asks the shards of some pieces' series which of those they have.
func (r *request) probe(pieces []*piece, call leaderCall) error {
	const seriesAtOnce = petitionBytes / 32
	if len(pieces) == 0 {
		return nil
	}
	var asked []int
	for i, p := range r.pieceOf {
		if p != nil && p.probe != nil {
			asked = append(asked, i)
		}
	}
	held, hash := make([]bool, len(r.series)), func(i int) topology.Hash { return r.series[i].hash }
	err := leader.ByOwner(r.layout, asked, hash, func(to leader.Owner, own []int) error {
		for some := range slices.Chunk(own, seriesAtOnce) {
			var probe ha.Probe
			for _, i := range some {
				digest := samples.DigestOf(r.at(r.series[i].key))
				probe.Digests, probe.Spans = append(probe.Digests, digest[:]), append(probe.Spans, r.pieceOf[i].probe)
			}
			reply, err := call(to, ha.MethodProbe, &probe)
			if err != nil || len(reply.Held) != len(some) {
				return cmp.Or(err, errRulingsDoNotFit)
			}
			for j, i := range some {
				held[i] = reply.Held[j]
			}
		}
		return nil
	})
	for i, p := range r.pieceOf {
		if held[i] {
			p.held = append(p.held, ha.SeriesHash(r.at(r.series[i].key)))
		}
	}
	for _, p := range pieces {
		slices.Sort(p.held)
		p.probe, p.probed = nil, p.probed || p.probe != nil
	}
	return err
}

// A petition is one call's worth of claims.
type petition struct {
	reports []*ha.Report
	asked   []pieceOfTime // for each claim
	bytes   int
}

type pieceOfTime struct {
	piece   *piece
	scrapes []scrape
}

// petition has a shard rule on pieces of the groups that it decides for.
func (r *request) petition(to leader.Owner, pieces []*piece, callLeader leaderCall) error {
	var call petition
	send := func() error {
		reply, err := callLeader(to, ha.MethodRule, &ha.Request{Reports: call.reports, Backfill: r.backfill})
		if err != nil {
			return err
		}
		return call.take(reply.Rulings, r.senders)
	}
	for _, p := range pieces {
		for scrapes := range slices.Chunk(p.scrapes, scrapesPerClaim) {
			if call.bytes >= petitionBytes {
				if err := send(); err != nil {
					return err
				}
				call = petition{}
			}
			call.add(&r.senders[p.sender-1], p, scrapes)
		}
	}
	return send()
}

func (c *petition) add(s *sender, p *piece, scrapes []scrape) {
	const claimBytes = 256 // of its struct
	if len(c.asked) == 0 || c.asked[len(c.asked)-1].piece.sender != p.sender {
		report := &ha.Report{Sender: uint64(s.id), Former: uint64(s.former), Latter: uint64(s.latter), Group: uint64(s.groupHash), Partial: s.partial, Lone: s.lone}
		c.reports, c.bytes = append(c.reports, report), c.bytes+proto.Size(report)
	}
	report, claim := c.reports[len(c.reports)-1], p.claim(s.groupLabel, scrapes)
	report.Claims = append(report.Claims, claim)
	c.asked, c.bytes = append(c.asked, pieceOfTime{p, scrapes}), c.bytes+claimBytes+proto.Size(claim)
}

var errRulingsDoNotFit = errors.New("the rulings do not fit the claims")

// ruleFamilyLabels tell the families of one sender's rules apart.
var ruleFamilyLabels = [][]byte{[]byte(model.MetricNameLabel), []byte(model.JobLabel)}

// take gives the pieces their rulings.
func (c *petition) take(rulings []*ha.Ruling, senders []sender) error {
	if len(rulings) != len(c.asked) {
		return errRulingsDoNotFit
	}
	for i, asked := range c.asked {
		switch ruling := rulings[i]; {
		case ruling.FromRules:
			asked.piece.fromRules, asked.piece.split, asked.piece.scrapedIn = true, ruleFamilyLabels, ruling.ScrapedIn
		case len(ruling.Split) > 0:
			asked.piece.split = ruling.Split
		case ruling.Probe != nil:
			asked.piece.probe = ruling.Probe
		case ruling.Pack:
			asked.piece.packing, asked.piece.taken = toPack, ruling.Taken
		case len(ruling.Verdicts) != len(asked.scrapes):
			return errRulingsDoNotFit
		default:
			asked.piece.contested, asked.piece.taken = ruling.Contested, ruling.Taken
			if ruling.Terms != nil {
				asked.piece.terms, ruling.Terms.ScrapedIn = ruling.Terms, asked.piece.scrapedIn
			}
			if ruling.CollidesWith != 0 {
				senders[asked.piece.sender-1].collidesWith = write.Sender(ruling.CollidesWith)
			}
			for j, verdict := range ruling.Verdicts {
				asked.scrapes[j].verdict = verdict
			}
		}
	}
	return nil
}

// verdictReasons gives the reason for which a sample with each verdict is not sent to its shard.
var verdictReasons = map[ha.Verdict]write.Reason{
	ha.Verdict_DROP: write.Standby, ha.Verdict_PUT_OFF: write.TakeoverWaits, ha.Verdict_FENCED: write.TakeoverWaits, ha.Verdict_NO_ROOM: write.HALimit,
}

// ruledOut returns why a sample of an HA sender is not to be stored, or write.Accepted.
func (r *request) ruledOut(sample int) write.Reason {
	if r.verdicts[sample] == ha.Verdict_KEEP {
		return write.Accepted
	}
	return verdictReasons[r.verdicts[sample]]
}

// startSweeping calls sweepFor in the background, unless that is under way. If the shard splits, it goes on for both halves.
func (r *Router) startSweeping(deciding leader.Owner) {
	sweeping := &r.deciderOf(deciding.Shard).sweeping
	if !sweeping.CompareAndSwap(false, true) {
		return
	}
	go func() {
		after := r.sweepFor(deciding)
		sweeping.Store(false)
		if after != nil {
			_ = leader.EveryOwner(after, deciding.Hashes, func(half leader.Owner) error { r.startSweeping(half); return nil })
		}
	}()
}

// resumeSweeping sees to the orders of groups whose senders have gone silent, since no write reminds this node of those.
func (r *Router) resumeSweeping(pending func() []int) {
	for sleep.For(r.ctx, 2*sweepPoll); r.ctx.Err() == nil; sleep.For(r.ctx, 2*sweepPoll) {
		if shards := pending(); len(shards) > 0 {
			_ = leader.EveryOwner(r.leaders.Splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to leader.Owner) error {
				if slices.Contains(shards, to.Shard) {
					r.startSweeping(to)
				}
				return nil
			})
		}
	}
}

// sweepFor carries out the sweeps of a deciding shard until it has none pending. They stay in that shard's
// log until all shards have done them, so if this node dies, another goes on.
// If the shard splits first, it returns the layout after that.
func (r *Router) sweepFor(deciding leader.Owner) *topology.Layout {
	var orders, swept []*ha.Order
	for r.ctx.Err() == nil {
		if len(orders) == 0 {
			sleep.For(r.ctx, sweepPoll)
		}
		ctx, cancel := context.WithTimeout(r.ctx, backfillTimeout)
		reply, err := r.callLeader(ctx, deciding, ha.MethodRule, &ha.Request{WantsSweeps: true, Swept: swept, Finished: len(orders) > 0})
		if orders, swept = reply.GetOrders(), nil; len(orders) > 0 {
			swept, err = r.carryOut(ctx, orders)
		}
		cancel()
		if split, ok := errors.AsType[leader.SplitError](err); ok {
			return split.Layout
		}
		if err != nil {
			orders = nil
			r.complain.Do(func() {
				r.logger.Warn("series of an HA group cannot be swept after a takeover, so they may count twice until they are", "err", err)
			})
		} else if !reply.SweepsPending {
			break
		}
	}
	return nil
}

// carryOut carries out some orders, and returns what the deciding shard needs to hear of those that are done.
func (r *Router) carryOut(ctx context.Context, orders []*ha.Order) (swept []*ha.Order, err error) {
	var sweeps, parcels []*ha.Order
	for _, order := range orders {
		if order.Parcel == nil {
			sweeps = append(sweeps, order)
		} else {
			parcels = append(parcels, order)
		}
	}
	if len(sweeps) > 0 {
		if err := r.sweep(ctx, sweeps); err != nil {
			return nil, err
		}
	}
	stored, err := r.storeParcels(ctx, parcels)
	return append(sweeps, stored...), err
}

// sweep has every shard carry out some orders.
func (r *Router) sweep(ctx context.Context, orders []*ha.Order) error {
	return leader.EveryOwner(r.leaders.Splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to leader.Owner) error {
		_, err := r.callLeader(ctx, to, ha.MethodSweep, &ha.Orders{Orders: orders})
		return err
	})
}

// callLeader makes a call of package ha, as leader.Client.Ask does.
func (r *Router) callLeader(ctx context.Context, to leader.Owner, method string, request proto.Message) (*ha.Reply, error) {
	reply := &ha.Reply{}
	if err := r.leaders.Ask(ctx, to, method, request, reply); err != nil {
		return nil, err
	}
	return reply, nil
}
