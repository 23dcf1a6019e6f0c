package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// One call to a deciding shard has about petitionBytes at most, and one claim scrapesPerClaim timestamps.
const petitionBytes, scrapesPerClaim = 512 << 10, 4096

// Rule gets a verdict on each scrape of each HA sender in a batch. It calls reserve for the memory that the batch keeps.
func (r *Client) Rule(b *Batch, reserve func(bytes int64) error) error {
	b.host = r.host
	b.identify()
	if err := reserve(b.pieceBytes()); err != nil {
		return err
	}
	// A new sender's request is held while it is put off, and that time does not count towards its timeout.
	start := time.Now()
	var held atomic.Int64
	ask := func(to leader.Owner, method string, request proto.Message) (*ha.Reply, error) {
		ctx, cancel := context.WithDeadline(r.ctx, start.Add(b.Timeout+time.Duration(held.Load())*time.Millisecond))
		defer cancel()
		return r.callLeader(ctx, to, method, request)
	}
	return b.settle(func(to leader.Owner, method string, request proto.Message) (*ha.Reply, error) {
		reply, err := ask(to, method, request)
		for reply.GetAskAgainAfter() > 0 && held.Load() <= ha.LongestHold && !r.host.Crowded() {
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

// A leaderCall makes a call of package ha to a shard's leader.
type leaderCall func(to leader.Owner, method string, request proto.Message) (*ha.Reply, error)

// settle asks for rulings until every piece has its verdicts. In between, it divides, probes and packs the pieces as it is told to.
func (r *Batch) settle(call leaderCall) error {
	pieces := r.cut()
	r.notePartial(pieces)
	for len(pieces) > 0 {
		groupHash := func(p *piece) topology.Hash { return r.Senders[p.sender-1].groupHash }
		if err := leader.ByOwner(r.Layout, pieces, groupHash, func(to leader.Owner, own []*piece) error { return r.petition(to, own, call) }); err != nil {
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
func (r *Batch) probe(pieces []*piece, call leaderCall) error {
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
	held, hash := make([]bool, len(r.Series)), func(i int) topology.Hash { return r.Series[i].Hash }
	err := leader.ByOwner(r.Layout, asked, hash, func(to leader.Owner, own []int) error {
		for some := range slices.Chunk(own, seriesAtOnce) {
			var probe ha.Probe
			for _, i := range some {
				digest := samples.DigestOf(r.Series[i].Key)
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
			p.held = append(p.held, ha.SeriesHash(r.Series[i].Key))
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
func (r *Batch) petition(to leader.Owner, pieces []*piece, callLeader leaderCall) error {
	var call petition
	send := func() error {
		reply, err := callLeader(to, ha.MethodRule, &ha.Request{Reports: call.reports, Backfill: r.Backfill})
		if err != nil {
			return err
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
			call.add(&r.Senders[p.sender-1], p, scrapes)
		}
	}
	return send()
}

func (c *petition) add(s *Sender, p *piece, scrapes []scrape) {
	const claimBytes = 256 // of its struct
	if len(c.asked) == 0 || c.asked[len(c.asked)-1].piece.sender != p.sender {
		report := &ha.Report{Sender: uint64(s.ID), Former: uint64(s.former), Group: uint64(s.groupHash), Partial: s.partial, Lone: s.lone}
		c.reports, c.bytes = append(c.reports, report), c.bytes+proto.Size(report)
	}
	report, claim := c.reports[len(c.reports)-1], p.claim(s.GroupLabel, scrapes)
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
			for j, verdict := range ruling.Verdicts {
				asked.scrapes[j].verdict = verdict
			}
		}
	}
	return nil
}

// callLeader makes a call of package ha, as leader.Client.Ask does.
func (r *Client) callLeader(ctx context.Context, to leader.Owner, method string, request proto.Message) (*ha.Reply, error) {
	reply := &ha.Reply{}
	if err := r.leaders.Ask(ctx, to, method, request, reply); err != nil {
		return nil, err
	}
	return reply, nil
}
