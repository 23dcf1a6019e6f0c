package ha

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// This file finds the target of a claim. Remote write does not say which of a series' labels are its
// target's, and a job and an instance are not enough: the endpoints of a kubelet share both, and so may two
// Kubernetes clusters. Where there are up series, each is a target, and the labels in which they differ
// assign the other series. Elsewhere every label tells targets apart, until one sender's write shows that it does not.

const (
	// mostTargets bounds a family, since a claim is compared with each of its targets.
	mostTargets = 1024
	// AlertsPrefix begins the names of the series of alerting rules.
	AlertsPrefix = "ALERTS"
)

// FromRule reports whether a metric's name is that of a rule's series. Those keep to their rule's
// timing and not to their instance's, so their family goes by the metric. See scrapesColons for the exception.
func FromRule(metric string) bool {
	return strings.IndexByte(metric, ':') >= 0 || strings.HasPrefix(metric, AlertsPrefix)
}

func (c *Claim) familyHash() uint64 {
	if c.Target != 0 {
		return c.FamilyHash
	}
	return xxhash.Sum64(c.Family)
}

// find returns a claim's target, if it has one, or else whether the claim spans several. It changes nothing.
// Unless settled, the family must first learn from the claim: see hearing.identify.
func (b *Book) find(f *Family, report *Report, c *Claim) (tg *Target, split, settled bool) {
	switch {
	case c.Target != 0:
		tg = f.target(func(tg *Target) bool { return tg.Id == c.Target })
		return tg, false, tg != nil
	case c.Up:
		tg = f.target(func(tg *Target) bool { return tg.HasUp && bytes.Equal(tg.Labels, c.Labels) })
		return tg, false, tg != nil
	case slices.ContainsFunc(c.Varying, func(name []byte) bool { return named(f.Apart, string(name)) }):
		return nil, true, false
	}
	if tg = f.nearestUp(c); tg != nil && !b.isStranger(tg, report.Sender, c) {
		return tg, false, true
	}
	matches := b.withoutUp(f, report.Sender, c)
	if len(matches) != 1 || len(f.newInner(report, c)) > 0 {
		return nil, false, false
	}
	return matches[0], false, true
}

// identify is find for a claim that is not settled. It returns nil if the claim needs a new target, and there is no room.
func (h *hearing) identify(f *Family, c *Claim) *Target {
	fresh := &Target{HasUp: c.Up, Labels: bytes.Clone(c.Labels)}
	var same []*Target
	if c.Up { // The other series of its first scrape may have come before it.
		own := f.outer(c.Labels)
		same = f.targets(func(tg *Target) bool { return !tg.HasUp && disagreements(own, tg.Labels, nil) == 0 })
	} else {
		if h.roomy() {
			f.learn(f.newInner(h.report, c))
		}
		same, fresh.Labels = h.withoutUp(f, h.report.Sender, c), f.outer(c.Labels)
	}
	tg := fresh
	switch {
	case len(same) > 0:
		tg = h.merge(f, same)
		tg.HasUp, tg.Labels = fresh.HasUp, fresh.Labels
	case h.roomy() && len(f.Targets) < mostTargets:
		h.state.Serial++
		tg.Id = h.state.Serial
		if c.Up && f.target(func(other *Target) bool { return other.Written > h.now.Stamp-minute }) != nil {
			tg.Strays = min(c.Times[0], h.now.Newest) + gap
		}
		if f.Targets = append(f.Targets, tg); len(f.Targets) > 1 {
			f.Contested = h.now.Stamp + minute
		}
	default:
		return nil
	}
	if c.Up {
		tg.Sketch = nil
		for _, m := range tg.Members {
			m.Witnesses = nil
		}
		f.tellApart()
	}
	return tg
}

// merge makes one of several targets that have turned out to be the same. The turns of the preferred holder
// stand, and a sweep ends what only another holder had.
func (h *hearing) merge(f *Family, same []*Target) *Target {
	best := same[0]
	for _, tg := range same[1:] {
		ours, theirs := lastOf(best.Live), lastOf(tg.Live)
		if h.outranks(theirs.GetSender(), ours.GetSender()) || theirs.GetSender() == ours.GetSender() && theirs.GetLast() > ours.GetLast() {
			best = tg
		}
	}
	for _, tg := range same {
		if tg == best {
			continue
		}
		for _, m := range tg.Members {
			if best.member(m.Sender) == nil {
				best.Members = newest(append(best.Members, m), mostMembers)
			}
		}
		best.Strays = max(best.Strays, tg.Strays)
		best.Sweeps = newest(append(best.Sweeps, tg.Sweeps...), mostSweeps)
		if lost := lastOf(tg.Live); lost != nil && lost.Sender != lastOf(best.Live).GetSender() {
			best.Strays = max(best.Strays, lost.Last)
		}
	}
	f.Targets = slices.DeleteFunc(f.Targets, func(tg *Target) bool { return tg != best && slices.Contains(same, tg) })
	return best
}

// nearestUp returns the target whose up agrees best with a claim. With honor_labels, a series may agree with none in full.
func (f *Family) nearestUp(c *Claim) (best *Target) {
	mark := f.mark(c.Labels)
	if tg := f.target(func(tg *Target) bool { return tg.HasUp && bytes.Equal(tg.Mark, mark) }); tg != nil {
		return tg
	}
	least := 0
	for _, tg := range f.Targets {
		if !tg.HasUp {
			continue
		}
		if n := disagreements(tg.Mark, mark, nil) + disagreements(mark, tg.Mark, nil); best == nil || n <= least {
			best, least = tg, n // Of equals the newest wins, since it may have replaced the others.
		}
	}
	return best
}

// isStranger reports whether a claim is from a sender that has nothing to do with a target's up. A twin's
// series may arrive before its own first up does, so it has the benefit of the doubt until that is overdue,
// and for good once it has sent one of the target's series. See also hearing.awaitsKin.
func (b *Book) isStranger(tg *Target, sender uint64, c *Claim) bool {
	m := tg.member(sender)
	if len(m.GetWitnesses()) > 0 || b.hasTwinIn(tg, sender, c) {
		return false
	}
	t := c.Times[len(c.Times)-1]
	overdue := m != nil && !m.Shares && !tg.shares(c) && t > m.Heard.From+tg.cadence(t).patience()
	return overdue || disagreements(tg.Labels, c.Labels, c.Varying) > 0
}

func (b *Book) hasTwinIn(tg *Target, sender uint64, c *Claim) bool {
	s := b.state.Senders[sender]
	return slices.ContainsFunc(tg.Members, func(m *Member) bool { return len(m.Witnesses) > 0 && b.isTwin(s, s.twin(m.Sender), c.Times[0]) })
}

// withoutUp returns the targets that have no up, and have a claim's labels and something in common with its sender.
// Senders that share no series are unrelated, so each has a target of its own.
func (b *Book) withoutUp(f *Family, sender uint64, c *Claim) []*Target {
	outer := f.outer(c.Labels)
	return f.targets(func(tg *Target) bool {
		if tg.HasUp || !bytes.Equal(tg.Labels, outer) {
			return false
		}
		return tg.member(sender) != nil || b.hasTwinIn(tg, sender, c) || tg.shares(c)
	})
}

// newInner returns the names that a claim shows to be inner, and that the family does not know as such.
func (f *Family) newInner(report *Report, c *Claim) (names [][]byte) {
	for _, name := range c.Varying {
		if !named(f.Inner, string(name)) {
			names = append(names, bytes.Clone(name))
		}
	}
	for name := range samples.KeyPairs(c.Labels) {
		if named(report.Partial, name) && !named(f.Inner, name) {
			names = append(names, []byte(name))
		}
	}
	return names
}

func (f *Family) learn(inner [][]byte) {
	f.Inner = append(f.Inner, inner...)
	slices.SortFunc(f.Inner, bytes.Compare)
	for _, tg := range f.Targets {
		if !tg.HasUp {
			tg.Labels = f.outer(tg.Labels)
		}
	}
}

// tellApart works out the labels in which the family's up series differ.
func (f *Family) tellApart() {
	ups := f.targets((*Target).GetHasUp)
	var apart [][]byte // a new list, since replies share the old one
	differ := func(key, other []byte) {
		for name, value := range samples.KeyPairs(key) {
			if samples.KeyValue(other, name) != value {
				apart = append(apart, []byte(name))
			}
		}
	}
	for _, tg := range ups {
		differ(tg.Labels, ups[0].Labels)
		differ(ups[0].Labels, tg.Labels)
	}
	slices.SortFunc(apart, bytes.Compare)
	f.Apart = slices.Clone(slices.CompactFunc(apart, bytes.Equal))
	for _, tg := range ups {
		tg.Mark = f.mark(tg.Labels)
	}
}

func (f *Family) mark(key []byte) []byte {
	if len(f.Apart) == 0 {
		return nil
	}
	return filter(key, func(name string) bool { return named(f.Apart, name) })
}

func (f *Family) outer(key []byte) []byte {
	return filter(key, func(name string) bool { return !named(f.Inner, name) })
}

func (f *Family) target(is func(*Target) bool) *Target {
	if i := slices.IndexFunc(f.Targets, is); i >= 0 {
		return f.Targets[i]
	}
	return nil
}

func (f *Family) targets(is func(*Target) bool) (all []*Target) {
	for _, tg := range f.Targets {
		if is(tg) {
			all = append(all, tg)
		}
	}
	return all
}

// named reports whether a sorted list has a name.
func named(names [][]byte, name string) bool {
	_, found := slices.BinarySearchFunc(names, name, func(a []byte, b string) int { return strings.Compare(string(a), b) })
	return found
}

func filter(key []byte, keep func(name string) bool) (kept []byte) {
	for name, value := range samples.KeyPairs(key) {
		if keep(name) {
			kept = samples.AppendLabel(kept, name, value)
		}
	}
	return kept
}

// disagreements counts the labels of a key that another key lacks or has another value for. It skips some sorted names.
func disagreements(key, other []byte, except [][]byte) (n int) {
	for name, value := range samples.KeyPairs(key) {
		if samples.KeyValue(other, name) != value && !named(except, name) {
			n++
		}
	}
	return n
}
