package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

const (
	// One call to a deciding shard has about petitionBytes at most, and one claim scrapesPerClaim timestamps.
	petitionBytes, scrapesPerClaim = 512 << 10, 4096
	// callsAtOnce is how many shards one request or one sweep calls at a time.
	callsAtOnce = 16
	// sweepPoll is how often a deciding shard is asked for sweeps while it has any pending.
	sweepPoll = time.Second
)

// A decider is what this node knows of one shard for the calls of package ha. Nothing is lost with it.
type decider struct {
	leader   atomic.Value // a string, which is empty if the leader is unknown
	sweeping atomic.Bool  // a goroutine is carrying out the shard's sweeps
}

// deciders has a *decider for each shard id that has been called.
type deciders struct{ sync.Map }

func (d *deciders) of(shard int) *decider {
	found, ok := d.Load(shard)
	if !ok {
		found, _ = d.LoadOrStore(shard, new(decider))
	}
	return found.(*decider)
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
	return nil
}

// rule gets a verdict on each scrape of each HA sender in a request.
func (r *Router) rule(samples *request) error {
	r.waiting.Add(samples.reserved)
	defer r.waiting.Add(-samples.reserved)
	ctx, cancel := context.WithTimeout(r.ctx, writeTimeout)
	defer cancel()
	pieces := samples.cut()
	samples.notePartial(pieces)
	for {
		byShard := map[int][]*piece{}
		for _, p := range pieces {
			shard := samples.senders[p.sender-1].groupHash.Shard(len(r.writeQueues))
			byShard[shard] = append(byShard[shard], p)
		}
		var calls errgroup.Group
		calls.SetLimit(callsAtOnce)
		for shard, own := range byShard {
			calls.Go(func() error { return r.petition(ctx, shard, samples, own) })
		}
		if err := calls.Wait(); err != nil || !slices.ContainsFunc(pieces, func(p *piece) bool { return p.split != nil }) {
			return err
		}
		pieces = samples.cut()
	}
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
func (r *Router) petition(ctx context.Context, shard int, samples *request, pieces []*piece) error {
	var call petition
	send := func() error {
		request := &ha.Request{Reports: call.reports, Backfill: samples.backfill}
		reply, err := r.callLeader(ctx, shard, ha.MethodRule, request)
		for reply.GetAskAgainAfter() > 0 {
			sleep(ctx, time.Duration(reply.AskAgainAfter)*time.Millisecond)
			reply, err = r.callLeader(ctx, shard, ha.MethodRule, request)
		}
		if err != nil {
			return err
		}
		if reply.SweepsPending && r.deciders.of(shard).sweeping.CompareAndSwap(false, true) {
			go r.sweepFor(shard)
		}
		return call.take(reply.Rulings)
	}
	for _, p := range pieces {
		for scrapes := range slices.Chunk(p.scrapes, scrapesPerClaim) {
			if call.bytes >= petitionBytes {
				if err := send(); err != nil {
					return err
				}
				call = petition{}
			}
			call.add(&samples.senders[p.sender-1], p, scrapes)
		}
	}
	return send()
}

func (c *petition) add(s *sender, p *piece, scrapes []scrape) {
	const claimBytes = 256 // of its struct
	if len(c.asked) == 0 || c.asked[len(c.asked)-1].piece.sender != p.sender {
		report := &ha.Report{Sender: uint64(s.id), Group: uint64(s.groupHash), Partial: s.partial}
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
func (c *petition) take(rulings []*ha.Ruling) error {
	if len(rulings) != len(c.asked) {
		return errRulingsDoNotFit
	}
	for i, asked := range c.asked {
		switch ruling := rulings[i]; {
		case ruling.FromRules:
			asked.piece.fromRules, asked.piece.split = true, ruleFamilyLabels
		case len(ruling.Split) > 0:
			asked.piece.split = ruling.Split
		case len(ruling.Verdicts) != len(asked.scrapes):
			return errRulingsDoNotFit
		default:
			asked.piece.contested = ruling.Contested
			for j, verdict := range ruling.Verdicts {
				asked.scrapes[j].verdict = verdict
			}
		}
	}
	return nil
}

// verdictReasons gives the reason for which a sample with each verdict is not sent to its shard.
var verdictReasons = map[ha.Verdict]write.Reason{ha.Verdict_PUT_OFF: write.TakeoverWaits, ha.Verdict_NO_ROOM: write.HALimit}

// ruledOut returns why a sample of an HA sender is not to be stored, or write.Accepted.
func (r *request) ruledOut(s *sample) write.Reason {
	switch verdict := r.pieceOf[s.series].verdictAt(s.t); verdict {
	case ha.Verdict_KEEP:
		return write.Accepted
	case ha.Verdict_DROP:
		return write.Standby
	default:
		return verdictReasons[verdict]
	}
}

// sweepFor carries out the sweeps of a deciding shard until it has none pending. They stay in that shard's
// log until all shards have done them, so if this node dies, the next that writes for any of its groups goes on.
func (r *Router) sweepFor(shard int) {
	defer r.deciders.of(shard).sweeping.Store(false)
	var swept []*ha.Order
	for r.ctx.Err() == nil {
		if len(swept) == 0 {
			sleep(r.ctx, sweepPoll)
		}
		ctx, cancel := context.WithTimeout(r.ctx, backfillTimeout)
		reply, err := r.callLeader(ctx, shard, ha.MethodRule, &ha.Request{WantsSweeps: true, Swept: swept})
		swept = reply.GetOrders()
		if len(swept) > 0 {
			err = r.sweep(ctx, swept)
		}
		cancel()
		if err != nil {
			swept = nil
			r.complain.Do(func() {
				r.logger.Warn("series of an HA group cannot be swept after a takeover, so they may count twice until they are", "err", err)
			})
		} else if !reply.SweepsPending {
			return
		}
	}
}

// sweep has every shard carry out some orders.
func (r *Router) sweep(ctx context.Context, orders []*ha.Order) error {
	var calls errgroup.Group
	calls.SetLimit(4 * callsAtOnce)
	for shard := range r.writeQueues {
		calls.Go(func() error {
			_, err := r.callLeader(ctx, shard, ha.MethodSweep, &ha.Orders{Orders: orders})
			return err
		})
	}
	return calls.Wait()
}

// callLeader makes a call of package ha, again and again until a shard's leader answers it or ctx ends.
func (r *Router) callLeader(ctx context.Context, shard int, method string, request proto.Message) (*ha.Reply, error) {
	var e wire.Encoder
	e.Int(shard)
	e.Message(request)
	l, known := link{r, shard}, &r.deciders.of(shard).leader
	leader, _ := known.Load().(string)
	var problem error
	for ctx.Err() == nil {
		reply := &ha.Reply{}
		problem = l.attempt(ctx, &leader, func(ctx context.Context) error {
			body, err := l.hedge(ctx, leader, method, e.B)
			if err = cmp.Or(err, wire.Unmarshal(body, reply)); err != nil {
				return err
			}
			return cmp.Or(l.checkHistory(leader, reply.History), l.checkEra(ctx, leader, reply.Era, reply.InEra))
		})
		known.Store(leader)
		if problem == nil {
			return reply, nil
		}
		sleep(ctx, retryPause)
	}
	return nil, cmp.Or(problem, ctx.Err())
}
