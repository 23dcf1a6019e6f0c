package shard

import (
	"maps"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// All of these are in milliseconds.
const (
	// tenureLead is how far a tenure reaches past its sender's newest sample, so that
	// query nodes rarely have to wait for a ruling.
	tenureLead = 10_000
	// tenureGap lies between two tenures. A scrape reads its counters some time after its
	// timestamp, and senders' clocks differ. Without a gap, the first value of the new sender
	// could be older than the last of the old one, which would look like a counter reset.
	tenureGap = 5_000
	// takeoverSilence is how long the elected sender may be silent before a standby can take over.
	takeoverSilence = tenureLead + tenureGap
	// A standby's challenge begins when the elected sender has been silent for challengeAfter. To win,
	// the standby must then send samples that span challengeSpan. So a sender that writes only once a
	// minute is not deposed between two of its scrapes.
	challengeAfter, challengeSpan = 5_000, 5_000
	// A standby whose samples are over behindAfter old may have been cut off together with the elected sender.
	// If some shard has taken no writes for that long, the elected sender may only be pausing between tries.
	// In both cases the standby waits for comebackWait, twice Prometheus's longest such pause.
	behindAfter, comebackWait = 10_000, 10_000
	// forgetAfter is how far behind the seal a group's last activity must be, for it to be forgotten.
	forgetAfter = 24 * 3_600_000
)

// elections decide, for the HA groups whose names hash to this shard, whose samples are kept.
//
// They divide sample time, not the time of arrival. So a sample gets the same ruling
// however late it comes and however often, and two senders' samples never interleave.
type elections map[string]*election

// An election is the state of one group. Its elected sender is that of its last tenure.
type election struct {
	tenures write.Tenures
	heard   int64  // the stamp of the elected sender's last claim
	standby string // the last other sender that was heard from

	// These are 0 again whenever the elected sender is heard.
	challenged int64 // the standby's newest sample when its challenge began
	heldSince  int64 // the stamp from which a standby's wait counts
}

// A claimContext is what an election needs to know of the log entry that brings a claim.
type claimContext struct {
	stamp    int64
	latest   int64 // samples after this time are refused as too new
	writable int64 // every shard took writes through this time; 0 if unknown
}

// rule takes in a claim. It also returns the sender that the claim has deposed, if any.
func (es elections) rule(c write.Claim, at claimContext) (r write.Ruling, deposed string) {
	e := es[c.Group]
	switch {
	case c.Newest > at.latest: // a tenure that reached so far would keep every other sender out
		return write.Ruling{Verdict: write.ClaimTooNew}, ""
	case e == nil && len(es) >= write.MaxGroups:
		return write.Ruling{Verdict: write.TooManyGroups}, ""
	case e == nil:
		e = &election{tenures: write.Tenures{{Sender: c.Sender, From: math.MinInt64, Through: c.Newest}}}
		es[c.Group] = e
	}
	if elected := e.last().Sender; c.Sender != elected {
		switch wins, waits := e.challenge(c, at); {
		case waits:
			r.Verdict = write.Undecided
		case wins:
			e.tenures = append(e.tenures, write.Tenure{Sender: c.Sender, From: e.last().Through + tenureGap + 1, Through: c.Newest})
			e.tenures = e.tenures[max(0, len(e.tenures)-write.MaxTenures):]
			e.standby, deposed = elected, elected
		}
	}
	if last := e.last(); c.Sender == last.Sender {
		last.Through = max(last.Through, c.Newest+tenureLead)
		e.heard, e.challenged, e.heldSince = at.stamp, 0, 0
	}
	r.Tenures = slices.Clone(e.tenures)
	return r, deposed
}

func (e *election) last() *write.Tenure { return &e.tenures[len(e.tenures)-1] }

// challenge takes in the claim of a sender that is not elected.
func (e *election) challenge(c write.Claim, at claimContext) (wins, waits bool) {
	// A sender that has not been seen before, such as the elected one under a new name, need not wait
	// out challengeSpan.
	newcomer, silence := c.Sender != e.standby, at.stamp-e.heard
	if e.standby = c.Sender; e.challenged == 0 && silence >= challengeAfter {
		e.challenged = c.Newest
	}
	if silence < takeoverSilence {
		return false, false
	}
	behind, outage := c.Newest < at.stamp-behindAfter, at.writable != 0 && at.writable < at.stamp-behindAfter
	if outage || behind && e.heldSince == 0 {
		e.heldSince = at.stamp
	}
	if at.stamp-e.heldSince < comebackWait {
		return false, !e.tenures.Cover(c.Newest)
	}
	proven := newcomer || e.heldSince != 0 || c.Newest-e.challenged >= challengeSpan
	return proven && c.Newest > e.last().Through+tenureGap, false
}

// forget drops the groups whose last claim and last tenure both lie forgetAfter behind the seal.
func (es elections) forget(seal int64) {
	maps.DeleteFunc(es, func(_ string, e *election) bool { return max(e.heard, e.last().Through)+forgetAfter < seal })
}

func (es elections) encode(out *wire.Encoder) {
	out.Count(len(es))
	for _, group := range slices.Sorted(maps.Keys(es)) {
		e := es[group]
		out.String(group)
		e.tenures.Encode(out)
		out.Varint(e.heard)
		out.String(e.standby)
		out.Varint(e.challenged)
		out.Varint(e.heldSince)
	}
}

func decodeElections(d *wire.Decoder) elections {
	es := elections{}
	for range d.CountUpTo(write.MaxGroups) {
		group := d.String()
		e := &election{tenures: write.DecodeTenures(d), heard: d.Varint(), standby: d.String(), challenged: d.Varint(), heldSince: d.Varint()}
		if es[group] = e; len(e.tenures) == 0 {
			d.Fail(wire.ErrMalformed)
		}
	}
	return es
}
