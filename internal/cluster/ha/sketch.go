package ha

import (
	"bytes"
	"slices"
)

// A sender's queues may be far apart, so a new standby's series may come long before its first up, or before the rest of
// their target. This file tells such a standby from an unrelated sender, by a sample of the hashes of each target's series.

const (
	// SketchSize is how many hashes a claim's sketch should have.
	SketchSize = 16
	// kinWait is how long a new sender's other queues get to show that it is a twin.
	kinWait = 3 * comebackWait
)

// shares reports whether a target is known to have had one of a claim's series.
func (tg *Target) shares(c *Claim) bool {
	return slices.ContainsFunc(c.Sketch, func(hash uint64) bool { return slices.Contains(tg.Sketch, hash) })
}

// provesKin reports whether a claim is the first to show that a member, whose up has yet to come, scrapes the target.
func (tg *Target) provesKin(m *Member, c *Claim) bool {
	return tg.HasUp && len(m.Witnesses) == 0 && !m.Shares && tg.shares(c)
}

// sketchTakes reports whether one of a claim's hashes would be added to the target's sketch. A target with an up keeps only the least,
// so that its sketch settles and needs no more log entries. It takes none from a sender without that up, which could be unrelated.
func (tg *Target) sketchTakes(m *Member, c *Claim, hash uint64) bool {
	if tg.HasUp && (c.Up || len(m.Witnesses) == 0 || len(tg.Sketch) == SketchSize && hash > tg.Sketch[SketchSize-1]) {
		return false
	}
	return !slices.Contains(tg.Sketch, hash)
}

func (tg *Target) addToSketch(m *Member, c *Claim) {
	for _, hash := range c.Sketch {
		switch {
		case !tg.sketchTakes(m, c, hash):
		case tg.HasUp:
			at, _ := slices.BinarySearch(tg.Sketch, hash)
			tg.Sketch = slices.Insert(tg.Sketch[:min(len(tg.Sketch), SketchSize-1)], at, hash)
		default:
			tg.Sketch = newest(append(tg.Sketch, hash), 4*SketchSize)
		}
	}
}

// mayHide reports whether a target could have all of a claim's series, though its sketch has none of them.
func (tg *Target) mayHide(c *Claim) bool {
	return len(tg.Sketch) >= SketchSize && len(c.Sketch) > 0 && c.Sketch[0] > slices.Sorted(slices.Values(tg.Sketch))[SketchSize-1]
}

// awaitsKin reports whether a claim that would start a target of its own is put off, because its sender may yet prove to be
// a twin in another. The wait goes by stamps, since a backlog passes any span of sample time at once. No scrape waits until it is sealed.
func (h *hearing) awaitsKin(f *Family, c *Claim) bool {
	sender, now, first := h.report.Sender, h.now.Stamp, slices.IndexFunc(c.Times, h.isTimely)
	if c.Up || h.backfill || first < 0 || c.Times[first] <= h.now.Seal+comebackWait || len(h.withoutUp(f, sender, c)) > 0 {
		return false
	}
	isNew, outer := now < h.sender.Joined+kinWait, f.outer(c.Labels)
	return slices.ContainsFunc(f.Targets, func(tg *Target) bool {
		if !tg.HasUp {
			return isNew && bytes.Equal(tg.Labels, outer) && tg.mayHide(c)
		}
		m := tg.member(sender)
		return m != nil && disagreements(tg.Labels, c.Labels, c.Varying) == 0 && (isNew || now < m.Joined+tg.cadence(c.Times[first]).patience())
	})
}
