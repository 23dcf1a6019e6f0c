package witness

import "slices"

// A gap is the samples that an answer selected and lacked, though they had been sent and were not yet due.
type gap []*fact

// noteShown records that an answer had a sample.
func (f *fact) noteShown(r *Read) {
	if f.shown == nil || r.Done < f.shown.Done {
		f.shown = r
	}
}

// checkUnseen holds answers about the past to this: what one reply had, each later reply has.
// Unless the record is strict, it only counts those that do not and that had not caught up.
func (j *judge) checkUnseen() {
	asked := map[twinKey][]*Read{}
	for _, r := range j.Reads {
		if _, decoded := j.gaps[r]; decoded {
			asked[r.twinKey(0)] = append(asked[r.twinKey(0)], r)
		}
	}
	for _, r := range j.Reads {
		if r.End > r.Sent {
			continue
		}
		rule, sample, earlier := j.unseenIn(r, asked[r.twinKey(0)])
		if rule == "" {
			continue
		}
		if j.Seen["answers that break the rule "+string(rule)]++; j.Strict || j.caughtUp[r] {
			j.Violate(rule, "%s, acknowledged at %s, was in %s, and is missing from %s", sample.Cell, clock(sample.acked), earlier, r)
		}
	}
}

// unseenIn finds a sample that r lacks and an earlier reply had: one of its repeats, if it can.
func (j *judge) unseenIn(r *Read, repeats []*Read) (rule Rule, sample *fact, earlier *Read) {
	for _, f := range j.gaps[r] {
		if f.shown == nil || f.shown.Done >= r.Sent {
			continue
		}
		for _, other := range repeats {
			if other.Done < r.Sent && other.Done >= f.shown.Done && !slices.Contains(j.gaps[other], f) {
				return Unseen, f, other
			}
		}
		rule, sample, earlier = UnseenElsewhere, f, f.shown
	}
	return rule, sample, earlier
}
