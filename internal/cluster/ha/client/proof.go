package client

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// This file is the only place that drops an HA sender's sample. It asks the series' own shard for another sender's, and pleads for those that have none.

// A doubt is a sample that is out of its sender's turn, or that may have to wait for a sweep.
type doubt struct {
	terms    *ha.Terms
	group    topology.Hash
	hash     uint64 // see ha.SeriesHash
	sample   int32
	evidence ha.Evidence
	barred   bool // see ha.Stored
	isNew    bool // its shard lacks the series
}

// doubtBytes is what a doubt takes, with its probe and the answer.
const doubtBytes = 384

// prove gives each sample of an HA sender its last verdict, once the pieces have theirs.
func (r *Batch) prove(call leaderCall) error {
	r.verdicts = make([]ha.Verdict, len(r.Samples))
	var doubts []doubt
	atOnce := int(min(max(r.Account.Spare()/4/doubtBytes, 1), mostInPiece))
	for i := range r.Samples {
		s := &r.Samples[i]
		p := r.pieceOf[s.Series]
		if p == nil {
			continue
		}
		verdict := p.verdictAt(s.T)
		if p.terms != nil || len(p.taken) > 0 {
			hash, terms := ha.SeriesHash(r.Series[s.Series].Key), p.terms
			if verdict == ha.Verdict_KEEP && p.taken[hash].Has(s.T) {
				verdict = ha.Verdict_DROP
			}
			if terms != nil && p.taken[hash].Has(s.T) {
				if p.ceded == nil {
					p.ceded = terms.ForTaken()
				}
				terms = p.ceded
			}
			if verdict = terms.Overrule(verdict, hash, s.T); verdict == ha.Verdict_KEEP {
				terms = terms.Awaiting(s.T)
			}
			if (verdict == ha.Verdict_DROP || verdict == ha.Verdict_KEEP) && terms != nil && !r.Backfill {
				doubts = append(doubts, doubt{terms: terms, group: r.Senders[p.sender-1].groupHash, hash: hash, sample: int32(i)})
			}
		}
		if r.verdicts[i] = verdict; len(doubts) == atOnce {
			if err := r.try(doubts, 0, call); err != nil {
				return err
			}
			doubts = doubts[:0]
		}
	}
	return r.try(doubts, 0, call)
}

// try gives verdicts to some doubts, which are new or else from a parcel.
func (r *Batch) try(doubts []doubt, parcel uint64, call leaderCall) error {
	if len(doubts) == 0 {
		return nil
	}
	size := doubtBytes * int64(len(doubts))
	if err := r.Account.Reserve(size); err != nil {
		return err
	}
	defer r.Account.Release(size)
	open := make([]*doubt, len(doubts))
	for i := range doubts {
		open[i] = &doubts[i]
	}
	seriesHash := func(d *doubt) topology.Hash { return r.Series[r.Samples[d.sample].Series].Hash }
	if err := leader.ByOwner(r.Layout, open, seriesHash, func(to leader.Owner, own []*doubt) error { return r.weigh(to, own, call) }); err != nil {
		return err
	}
	// A series that a limit refuses never has proof, and would fill the book. Its shard gets the sample, to refuse it.
	// A new holder is the first to bring its series, so no refusal of another sender has shown that the tenant is full.
	inTurn := slices.ContainsFunc(open, func(d *doubt) bool { return d.isNew && d.terms.SweepAt != 0 })
	full := r.TenantIsFull != nil && slices.ContainsFunc(open, func(d *doubt) bool { return d.isNew }) && r.TenantIsFull(inTurn)
	open = slices.DeleteFunc(open, func(d *doubt) bool {
		if d.barred = d.barred || full && d.isNew; d.barred {
			r.verdicts[d.sample] = ha.Verdict_KEEP
		}
		return d.barred || d.evidence.Proven && (d.terms.SweepAt == 0 || !r.isStale(&r.Samples[d.sample]))
	})
	if err := r.weighOtherStates(open, call); err != nil {
		return err
	}
	groupHash := func(d *doubt) topology.Hash { return d.group }
	return leader.ByOwner(r.Layout, open, groupHash, func(to leader.Owner, own []*doubt) error { return r.plead(to, own, parcel, call) })
}

func (r *Batch) timeOf(d *doubt) int64 { return r.Samples[d.sample].T }

func (r *Batch) keyOf(d *doubt) []byte { return r.Series[r.Samples[d.sample].Series].Key }

// weigh gives some doubts the evidence that their series' shard has.
func (r *Batch) weigh(to leader.Owner, doubts []*doubt, call leaderCall) error {
	q := inquiry{keyOf: r.keyOf, take: func(d *doubt, from int64, stored *ha.Stored) {
		d.evidence, d.barred, d.isNew = d.terms.Weigh(d.hash, r.timeOf(d), from, stored), stored.Barred, stored.Newest == 0
	}}
	if err := r.inquire(to, doubts, q, call); err != nil {
		return err
	}
	q.withKeys = true
	return r.inquire(to, slices.DeleteFunc(slices.Clone(doubts), func(d *doubt) bool { return !d.barred }), q, call)
}

// An inquiry names the series to probe for a doubt, and takes the answer.
type inquiry struct {
	keyOf    func(*doubt) []byte
	take     func(d *doubt, from int64, stored *ha.Stored)
	withKeys bool // only then can the shard tell whether a limit bears on them
}

func (r *Batch) inquire(to leader.Owner, doubts []*doubt, q inquiry, call leaderCall) error {
	doubtsAtOnce := 2048
	if q.withKeys {
		doubtsAtOnce = 256
	}
	for some := range slices.Chunk(doubts, doubtsAtOnce) {
		probe := ha.Probe{Exact: true, Digests: make([][]byte, len(some)), Spans: make([]*ha.Span, len(some))}
		digests, spans := make([]samples.Digest, len(some)), make([]ha.Span, len(some))
		for i, d := range some {
			digests[i] = samples.DigestOf(q.keyOf(d))
			spans[i].From, spans[i].Through = d.terms.Around(r.timeOf(d))
			probe.Digests[i], probe.Spans[i] = digests[i][:], &spans[i]
			if q.withKeys {
				probe.Keys = append(probe.Keys, q.keyOf(d))
			}
		}
		reply, err := call(to, ha.MethodProbe, &probe)
		if err != nil || len(reply.Stored) != len(some) {
			return cmp.Or(err, errRulingsDoNotFit)
		}
		for i, d := range some {
			q.take(d, spans[i].From, reply.Stored[i])
		}
	}
	return nil
}

// plead has a shard rule on some doubts of the groups that it decides for.
func (r *Batch) plead(to leader.Owner, doubts []*doubt, parcel uint64, call leaderCall) error {
	slices.SortStableFunc(doubts, func(a, b *doubt) int {
		return cmp.Or(a.terms.Compare(b.terms), cmp.Compare(r.timeOf(a), r.timeOf(b)))
	})
	for len(doubts) > 0 {
		request := &ha.Request{Pleas: r.firstPleas(doubts, parcel)}
		size := 3 * int64(proto.Size(request)) // with the slack of its lists, and encoded
		if err := r.Account.Reserve(size); err != nil {
			return err
		}
		reply, err := call(to, ha.MethodRule, request)
		if r.Account.Release(size); err != nil || len(reply.Answers) != len(request.Pleas) {
			return cmp.Or(err, errRulingsDoNotFit)
		}
		for i, answer := range reply.Answers {
			n := len(request.Pleas[i].Times)
			for _, d := range doubts[:n] {
				r.verdicts[d.sample] = answer.Verdict(d.hash, r.timeOf(d))
			}
			doubts = doubts[n:]
		}
	}
	return nil
}

// firstPleas returns one call's worth of pleas, for the first of some doubts.
func (r *Batch) firstPleas(doubts []*doubt, parcel uint64) (pleas []*ha.Plea) {
	const listedBytes = 64
	var plea *ha.Plea
	left := min(petitionBytes, r.Account.Spare()/8) // or the copies could make the request too large for this node
	for i, d := range doubts {
		if i == 0 || d.terms.Compare(doubts[i-1].terms) != 0 {
			plea = d.terms.NewPlea()
			plea.Parcel, pleas = parcel, append(pleas, plea)
			if parcel == 0 && r.SentAfter != nil {
				plea.SentAfter = r.SentAfter(d.terms.Stamp)
			}
		}
		s, before := &r.Samples[d.sample], len(plea.Samples)
		plea.Add(d.hash, s.T, r.isStale(s), d.evidence)
		if parcel == 0 {
			plea.Samples = r.appendSample(plea.Samples, s)
		}
		if left -= int64(listedBytes + len(plea.Samples) - before); left <= 0 {
			break
		}
	}
	return pleas
}
