package ha

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A deletion must take its labels out of the book. But without a target's turns, a late standby's samples would be stored
// beside those of any series that stays. So a target is forgotten only if no series of it stays.

// Deleted returns orders to erase the targets that some matchers of stored labels select, and that have scrapes only in a span.
func (b *Book) Deleted(selector []*labels.Matcher, span *Span) (orders []*Order) {
	matchers := make([]pattern.Matcher, len(selector))
	for i, m := range selector {
		matchers[i].Matcher = m
	}
	b.mu.RLock()
	defer b.mu.RUnlock()
	for hash, f := range b.state.Families {
		for _, tg := range f.Targets {
			first := tg.firstTurn()
			if first != nil && first.From < span.From || slices.ContainsFunc(tg.Members, func(m *Member) bool { return !span.Has(m.Heard.From) || !span.Has(m.Heard.Through) }) {
				continue
			}
			key := slices.Clip(f.Key)
			if after := tg.Common.GetAfter(); after == 0 || after <= b.now.Seal { // Any series that lacks them then needs no turns.
				key = tg.appendCommonLabels(key)
			}
			if selects(matchers, key) {
				orders = append(orders, &Order{FamilyHash: hash, Target: tg.Id})
			}
		}
	}
	return orders
}

func labelHash(name, value string) uint64 {
	return 31*xxhash.Sum64String(name) + xxhash.Sum64String(value)
}

func appendLabelHashes(hashes []uint64, key []byte) []uint64 {
	for name, value := range samples.KeyPairs(key) {
		hashes = append(hashes, labelHash(name, value))
	}
	return hashes
}

// narrow leaves a target those of its common labels that have one of some hashes. With honor_labels, a series may lack a label of its up.
func (tg *Target) narrow(shared []uint64) {
	if c := tg.Common; c != nil {
		c.Hashes = slices.DeleteFunc(c.Hashes, func(hash uint64) bool { return !slices.Contains(shared, hash) })
	}
}

func (tg *Target) mergeCommon(other *Common) {
	if tg.narrow(other.GetHashes()); tg.Common != nil {
		tg.Common.After = max(tg.Common.After, other.GetAfter())
	}
}

func (c *Common) bytes() int {
	if c == nil {
		return 0
	}
	return 128 + copies*8*len(c.Hashes)
}

// isNarrowedBy reports whether any series of a claim lacks one of a target's common labels.
func (tg *Target) isNarrowedBy(c *Claim) bool {
	if len(tg.Common.GetHashes()) == 0 {
		return false
	}
	shared := appendLabelHashes(make([]uint64, 0, 32), c.Labels)
	return slices.ContainsFunc(tg.Common.Hashes, func(hash uint64) bool { return !slices.Contains(shared, hash) })
}

func (tg *Target) appendCommonLabels(key []byte) []byte {
	for name, value := range samples.KeyPairs(tg.Labels) {
		if slices.Contains(tg.Common.GetHashes(), labelHash(name, value)) {
			key = samples.AppendLabel(key, name, value)
		}
	}
	return key
}

// selects reports whether every series with some labels is selected by one of them.
func selects(matchers []pattern.Matcher, key []byte) (byLabel bool) {
	for i := range matchers {
		m := &matchers[i]
		value, known := "", m.Name == tenant.StoredLabel
		for name, v := range samples.KeyPairs(key) {
			if name == m.Name {
				value, known, byLabel = v, true, byLabel || !known
			}
		}
		if !known || !m.Matches(value) {
			return false
		}
	}
	return byLabel
}

// eraseTargets forgets the targets of those orders that name no parcel.
func (b *Book) eraseTargets(orders []*Order) {
	for _, o := range orders {
		if f := b.state.Families[o.FamilyHash]; f != nil && o.Parcel == nil {
			if b.dropTargets(f, func(tg *Target) bool { return tg.Id == o.Target }); len(f.Targets)+len(f.Released) == 0 {
				delete(b.state.Families, o.FamilyHash)
			}
		}
	}
	b.recount()
}
