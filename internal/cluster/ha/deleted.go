package ha

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A deletion must take its labels out of the book. But without a target's turns, a late standby's samples would be stored
// beside those of any series that stays. So a target is forgotten only if no series of it stays, or if no sender is late.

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
			if selects(matchers, f.Key, false) || selects(matchers, slices.Concat(f.Key, tg.Labels), true) && b.isOver(tg) {
				orders = append(orders, &Order{FamilyHash: hash, Target: tg.Id})
			}
		}
	}
	return orders
}

// selects reports whether every series with some labels is selected by one of them. With anyMetric, that may depend on its name.
func selects(matchers []pattern.Matcher, key []byte, anyMetric bool) (byLabel bool) {
	for i := range matchers {
		m := &matchers[i]
		value, known := "", m.Name == tenant.StoredLabel
		for name, v := range samples.KeyPairs(key) {
			if name == m.Name {
				value, known, byLabel = v, true, byLabel || !known
			}
		}
		if known && !m.Matches(value) || !known && (!anyMetric || m.Name != model.MetricNameLabel) {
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

// isOver reports whether all senders of a target have delivered it up to the same scrape, and then stopped.
func (b *Book) isOver(tg *Target) bool {
	var last int64
	for _, m := range tg.Members {
		last = max(last, m.Heard.Through)
	}
	pace := tg.cadence(last)
	isLate := func(m *Member) bool { return m.Heard.Through < last-pace.reach() }
	return !tg.isBusy() && !b.recovering() && b.state.Stamp > tg.Written+pace.patience() && !slices.ContainsFunc(tg.Members, isLate)
}
