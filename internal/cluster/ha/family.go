package ha

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// This file finds the target of a claim. Remote write does not say which of a series' labels are its
// target's, and a job and an instance are not enough: the endpoints of a kubelet share both, and so may two
// Kubernetes clusters. Where there are up series, each is a target, and the labels in which they differ
// assign the other series. Elsewhere every label tells targets apart, until one sender's write shows that it does not.
// A target is also only for senders that are known to scrape the same thing. See rivals.go for the others.

const (
	// mostTargetsV2 bounds a family in cluster version 2.
	mostTargetsV2 = 1024
	// mostCompared is among how many of the newest ups the nearest is sought, for a claim that agrees with none in full.
	mostCompared = 1024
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

func (c *Claim) last() int64 { return c.Times[len(c.Times)-1] }

// find returns a claim's target, if it has one, or else whether the claim spans several. It changes nothing.
// Unless settled, the family must first learn from the claim: see hearing.identify.
func (h *hearing) find(f *Family, c *Claim) (tg *Target, split, settled bool) {
	if c.Target != 0 {
		tg = f.withID(c.Target)
		return tg, false, tg != nil
	}
	if slices.ContainsFunc(c.Varying, func(name []byte) bool { return named(f.Apart, string(name)) }) {
		return nil, true, false
	}
	homes := h.homes(f, c)
	if len(homes) != 1 || c.Up && !homes[0].HasUp || len(h.newInner(f, c, homes[0].HasUp)) > 0 {
		return nil, false, false
	}
	return homes[0], false, true
}

// homes returns the sender's own targets that a claim belongs to. If there are several, they have turned out to be the same.
func (h *hearing) homes(f *Family, c *Claim) []*Target {
	var up *Target
	upLabels := c.Labels
	if c.Up {
		up = firstOf(h.withLabels(f, c.Labels), func(tg *Target) bool { return tg.HasUp && bytes.Equal(tg.Labels, c.Labels) })
	} else if up = h.nearestUp(f, c, h.fitting(f, true, c.Labels), func(tg *Target) bool { return h.isOwn(tg, c) && h.fits(f, tg.Labels, c.Labels, c.Varying) }); up != nil {
		upLabels = up.Labels
	} else {
		return h.withoutStrangers(h.homesWithoutUp(f, c))
	}
	// The other series of a first scrape may have come before their up.
	homes := allOf(h.fitting(f, false, upLabels), func(tg *Target) bool { return !tg.HasUp && h.isOwn(tg, c) && h.fits(f, upLabels, tg.Labels, nil) })
	if up != nil {
		homes = union([]*Target{up}, homes)
	}
	return h.withoutStrangers(homes)
}

// homesWithoutUp is homes for a claim that fits no up. A request of one series starts no target merely by having more labels than an up.
func (h *hearing) homesWithoutUp(f *Family, c *Claim) []*Target {
	outer := f.outer(c.Labels)
	homes := allOf(h.withLabels(f, outer), func(tg *Target) bool { return !tg.HasUp && bytes.Equal(tg.Labels, outer) && h.isOwn(tg, c) })
	if len(homes) == 0 && h.report.Lone {
		if up := h.nearestUp(f, c, h.ofKind(f, true), func(tg *Target) bool { return h.isOwn(tg, c) && h.includes(f, c.Labels, tg.Labels, nil) }); up != nil {
			return []*Target{up}
		}
	}
	return homes
}

// isOwn reports whether a target is known to be one that the sender of a claim scrapes.
func (h *hearing) isOwn(tg *Target, c *Claim) bool {
	if tg.isDivided() {
		return false
	}
	m := tg.member(h.report.Sender)
	if _, sentUp := tg.lastUp(m); sentUp || tg.Owner == h.report.Sender {
		return true
	}
	kinship := h.kinship(tg.Owner, c.last())
	return kinship == sharesUp || kinship == unproven && m != nil && !m.Guest
}

// mayGrow reports whether a family may have another target. Only memory bounds it, since a standby gets 503 for samples that have no target to wait in.
func (b *Book) mayGrow(f *Family) bool {
	return b.roomy() && (!b.asV2() || len(f.Targets) < mostTargetsV2)
}

// identify is find for a claim that is not settled. It returns nil if the claim needs a new target, and there is no room.
func (h *hearing) identify(f *Family, c *Claim) *Target {
	if h.roomy() {
		h.learn(f, h.newInner(f, c, c.Up || slices.ContainsFunc(h.homes(f, c), (*Target).GetHasUp)))
	}
	var tg *Target
	switch same := h.homes(f, c); {
	case len(same) > 0:
		tg = h.merge(f, same)
	case h.mayGrow(f):
		h.compareSoon()
		tg = &Target{Owner: h.report.Sender, Labels: f.outer(c.Labels)}
		if !h.asV2() {
			tg.Common = &Common{Hashes: appendLabelHashes(nil, c.Labels)}
		}
		if c.Up && firstOf(f.Targets, func(other *Target) bool { return other.Written > h.now.Stamp-minute }) != nil {
			tg.Strays = min(c.Times[0], h.now.Newest) + gap
		}
		h.addTarget(f, tg)
		if len(f.Targets) > 1 {
			f.Contested = h.now.Stamp + minute
		}
	default:
		return nil
	}
	if c.Up && !tg.HasUp {
		h.addUp(f, tg, bytes.Clone(c.Labels))
	}
	if tg.HasUp && len(f.Targets) == 1 {
		tg.Census = nil
	}
	return tg
}

// addUp gives a target an up that is new to its family. The other ups are marked again only if it differs from them in a new way.
func (b *Book) addUp(f *Family, tg *Target, labels []byte) {
	other := firstOf(b.ofKind(f, true), (*Target).GetHasUp)
	b.indexes[f].remove(tg)
	tg.gainUp(labels)
	common := func(name string) bool { return !named(f.Apart, name) }
	if other != nil && bytes.Equal(filter(labels, common), filter(other.Labels, common)) {
		tg.Mark = f.mark(labels)
		b.indexes[f].add(tg)
		return
	}
	b.tab.touch(f.Targets...)
	f.tellApart()
	b.reindex(f)
}

// gainUp gives a target the up with those labels, which is then its only witness.
func (tg *Target) gainUp(labels []byte) {
	if tg.HasUp {
		return
	}
	tg.HasUp, tg.Labels = true, labels
	for _, m := range tg.Members {
		m.Witnesses = nil
	}
}

// merge makes one of several targets that have turned out to be the same. The turns of the oldest
// stand, since its series were stored by them, and a sweep ends what only another holder had.
func (h *hearing) merge(f *Family, same []*Target) *Target {
	slices.SortFunc(same, func(a, b *Target) int { return cmp.Compare(a.Id, b.Id) })
	best := same[max(slices.IndexFunc(same, func(tg *Target) bool { return len(tg.Live) > 0 }), 0)]
	h.tab.touch(same...)
	for _, tg := range same {
		h.indexes[f].remove(tg)
	}
	if up := slices.IndexFunc(same, (*Target).GetHasUp); up >= 0 {
		for _, tg := range same {
			tg.gainUp(same[up].Labels)
		}
		best.Mark, best.Colons = same[up].Mark, same[up].Colons
	}
	for _, tg := range same {
		if tg == best {
			continue
		}
		for _, m := range tg.Members {
			if known := best.member(m.Sender); known != nil {
				known.Guest = known.Guest && m.Guest
			} else {
				best.Members = newest(append(best.Members, m), mostMembers)
			}
		}
		for _, u := range tg.Live {
			if m := best.member(u.Sender); m != nil && !h.asV2() {
				m.Merged = &Span{From: u.From, Through: u.Last}
			}
		}
		best.mergeCommon(tg.Common)
		best.Strays = max(best.Strays, tg.Strays)
		best.Sweeps = newest(append(best.Sweeps, tg.Sweeps...), mostSweeps)
		best.Doubted = append(best.Doubted, tg.Doubted...)
		if lost := lastOf(tg.Live); lost != nil && lost.Sender != lastOf(best.Live).GetSender() {
			best.Doubted = append(best.Doubted, tg.Parcels...)
			best.Strays = max(best.Strays, lost.Last)
			f.Contested = h.now.Stamp + minute
		} else { // Parcels stand or fall with the turns that kept them.
			best.Parcels, best.ParcelsDue = append(best.Parcels, tg.Parcels...), max(best.ParcelsDue, tg.ParcelsDue)
		}
	}
	if len(same) > 1 {
		f.Targets = slices.DeleteFunc(f.Targets, func(tg *Target) bool { return tg != best && slices.Contains(same, tg) })
	}
	h.indexes[f].add(best)
	return best
}

// nearestUp returns the eligible target whose up agrees best with some labels. With honor_labels, a series may agree with none in full.
// All that are eligible must be among the candidates.
func (h *hearing) nearestUp(f *Family, c *Claim, candidates []*Target, eligible func(*Target) bool) (best *Target) {
	mark := f.mark(c.Labels)
	if tg := firstOf(h.withMark(f, mark), func(tg *Target) bool { return tg.HasUp && bytes.Equal(tg.Mark, mark) && eligible(tg) }); tg != nil {
		return tg
	}
	least, ups := 0, h.ofKind(f, true)
	for _, tg := range slices.Backward(candidates) {
		if best != nil && tg.Id < ups[max(len(ups)-mostCompared, 0)].Id && !h.asV2() {
			break
		}
		if !tg.HasUp || !eligible(tg) {
			continue
		}
		n := 2 * (disagreements(tg.Mark, mark) + disagreements(mark, tg.Mark))
		if !h.asV2() && tg.scrapesAt(h.report.Sender, c.Times[0]) {
			n--
		}
		if best == nil || n < least {
			best, least = tg, n // Of equals the newest wins, since it may have replaced the others.
		}
	}
	return best
}

// newInner returns the names that a claim shows to be inner, and that the family does not know as such.
// Beside an up it is enough that the group knows them.
func (h *hearing) newInner(f *Family, c *Claim, besideUp bool) (names [][]byte) {
	for _, name := range c.Varying {
		if !named(f.Inner, string(name)) && !(besideUp && h.isPartial(string(name))) {
			names = append(names, bytes.Clone(name))
		}
	}
	if besideUp {
		return names
	}
	for name := range samples.KeyPairs(c.Labels) {
		if !named(f.Inner, name) && named(h.report.Partial, name) {
			names = append(names, []byte(name))
		}
	}
	return names
}

func (b *Book) learn(f *Family, inner [][]byte) {
	if len(inner) == 0 {
		return
	}
	b.tab.touch(f.Targets...)
	defer b.reindex(f)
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
	ups := allOf(f.Targets, (*Target).GetHasUp)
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

// disagreements counts the labels of a key that another key lacks or has another value for.
func disagreements(key, other []byte) (n int) {
	for name, value := range samples.KeyPairs(key) {
		if samples.KeyValue(other, name) != value {
			n++
		}
	}
	return n
}
