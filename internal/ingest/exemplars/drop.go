package exemplars

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// Drop forgets the series that have an exemplar which q picks, but for those that stored returns, by the labels that the tenants see.
func (t *Table) Drop(q Query, stored func([]labels.Labels) (map[labels.Labels]bool, error), account *budget.Account) error {
	defer t.Purge()
	matches, err := t.match(q, account)
	if err != nil || len(matches) == 0 {
		return err
	}
	shown := make([]labels.Labels, len(matches))
	for i, m := range matches {
		shown[i] = q.Tenants.Show(m.Labels)
	}
	kept, err := stored(shown)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	losses := map[*Series]int{}
	for i, m := range matches {
		if kept[shown[i]] {
			continue
		}
		losses[m.of] = len(m.of.Exemplars)
		if own := t.shelves[m.Labels.Get(tenant.StoredLabel)]; q.Undated && own != nil {
			isDated := func(e Exemplar) bool { return own.came[m.of.digest(e)].Next != 0 }
			if first := slices.IndexFunc(m.of.Exemplars, isDated); first >= 0 {
				losses[m.of] = first
			}
		}
	}
	t.remove(losses)
	return nil
}

// Series returns the labels of all that have exemplars, as they are stored.
func (t *Table) Series() (all []labels.Labels) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, own := range t.shelves {
		for _, series := range own.metrics {
			for ls := range series {
				all = append(all, ls)
			}
		}
	}
	return all
}

// DropBefore forgets the exemplars that some series had got before they were created at the given dates.
func (t *Table) DropBefore(series []labels.Labels, created []write.Date) {
	t.mu.Lock()
	defer t.mu.Unlock()
	losses := map[*Series]int{}
	for i, ls := range series {
		own := t.shelves[ls.Get(tenant.StoredLabel)]
		if own == nil {
			continue
		}
		s := own.metrics[metricOf(ls)][ls]
		isOld := func(e Exemplar) bool {
			came := own.came[s.digest(e)]
			return came.Next != 0 && came.Precedes(created[i])
		}
		if s == nil || !slices.ContainsFunc(s.Exemplars, isOld) {
			continue
		}
		old := slices.DeleteFunc(slices.Clone(s.Exemplars), func(e Exemplar) bool { return !isOld(e) })
		s.Exemplars, losses[s] = append(old, slices.DeleteFunc(slices.Clone(s.Exemplars), isOld)...), len(old)
	}
	t.remove(losses)
}

// remove takes so many of their first exemplars from some series.
func (t *Table) remove(losses map[*Series]int) {
	byShelf := map[*shelf]map[*Series]int{}
	for s, n := range losses {
		if n == 0 { // It may have been evicted.
			continue
		}
		own := t.shelves[s.Labels.Get(tenant.StoredLabel)]
		if byShelf[own] == nil {
			byShelf[own] = map[*Series]int{}
		}
		byShelf[own][s] = n
	}
	for own, lost := range byShelf {
		// dump may be reading the old list. The second copy frees the room of those that go.
		own.arrivals = slices.Clone(slices.DeleteFunc(slices.Clone(own.arrivals), func(s *Series) bool {
			if losses[s] == 0 {
				return false
			}
			losses[s]--
			return true
		}))
		t.shorten(own, lost)
	}
}
