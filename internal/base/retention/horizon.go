package retention

import (
	"iter"
	"math"
	"slices"
)

// None is the time of a series that a horizon leaves alone.
const None = math.MinInt64

// A Horizon gives each series a time, in Unix milliseconds: that of the first of Filters which matches it, or else its
// entry in Tenants, or else Others. It is never changed once it is made.
type Horizon struct {
	Filters []Bound
	Tenants map[string]int64 // by the value of tenant.StoredLabel
	Others  int64
	Heir    string // the name under which Filters see the tenant that has none in storage, if they look at it
}

// A Bound is the time of the series that a selector matches.
type Bound struct {
	Selector string
	Before   int64
}

// IsLike reports whether two horizons have the same filters in the same order. Only then can their times be compared one by one.
func (h Horizon) IsLike(other Horizon) bool {
	return h.Heir == other.Heir && slices.EqualFunc(h.Filters, other.Filters, func(a, b Bound) bool { return a.Selector == b.Selector })
}

func (h Horizon) ofTenant(stored string) int64 {
	if t, listed := h.Tenants[stored]; listed {
		return t
	}
	return h.Others
}

// beside yields the two times that two horizons which are alike give to each kind of series.
func (h Horizon) beside(other Horizon) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		more := true
		h.combined(other, func(a, b int64) int64 {
			more = more && yield(a, b)
			return None
		})
	}
}

// combined returns the horizon that gives each series some function of its times in two that are alike.
func (h Horizon) combined(other Horizon, f func(a, b int64) int64) Horizon {
	both := Horizon{Tenants: map[string]int64{}, Others: f(h.Others, other.Others), Heir: h.Heir}
	for i, b := range h.Filters {
		both.Filters = append(both.Filters, Bound{b.Selector, f(b.Before, other.Filters[i].Before)})
	}
	for _, tenants := range [...]map[string]int64{h.Tenants, other.Tenants} {
		for stored := range tenants {
			if t := f(h.ofTenant(stored), other.ofTenant(stored)); t != both.Others {
				both.Tenants[stored] = t
			}
		}
	}
	return both
}

// Earlier returns the horizon that gives each series the earlier of its times in two that are alike.
func (h Horizon) Earlier(other Horizon) Horizon {
	return h.combined(other, func(a, b int64) int64 { return min(a, b) })
}

// Latest returns the latest of the horizon's times.
func (h Horizon) Latest() int64 {
	latest := h.Others
	for _, b := range h.Filters {
		latest = max(latest, b.Before)
	}
	for _, t := range h.Tenants {
		latest = max(latest, t)
	}
	return latest
}

// only returns a horizon that is the same for some tenants, and lists just those.
func (h Horizon) only(stored []string) Horizon {
	own := Horizon{Filters: h.Filters, Tenants: make(map[string]int64, len(stored)), Others: None, Heir: h.Heir}
	for _, one := range stored {
		own.Tenants[one] = h.ofTenant(one)
	}
	return own
}

// Horizons give each series the latest of its times in them.
type Horizons []Horizon

// With returns the horizons with more. Those that are alike become one.
func (hs Horizons) With(more ...Horizon) Horizons {
	hs = slices.Clone(hs)
	for _, h := range more {
		if i := slices.IndexFunc(hs, h.IsLike); i >= 0 {
			hs[i] = hs[i].combined(h, func(a, b int64) int64 { return max(a, b) })
		} else if h.Latest() > None {
			hs = append(hs, h)
		}
	}
	return hs
}

// Beyond returns what hs adds to earlier horizons: the times that are later than theirs. It is empty if there is none.
func (hs Horizons) Beyond(earlier Horizons) (added Horizons) {
	for _, h := range hs {
		if i := slices.IndexFunc(earlier, h.IsLike); i >= 0 {
			h = h.combined(earlier[i], func(now, before int64) int64 {
				if now > before {
					return now
				}
				return None
			})
		}
		added = added.With(h)
	}
	return added
}

// After leaves out the horizons that give no series a time after t.
func (hs Horizons) After(t int64) Horizons {
	return slices.DeleteFunc(slices.Clone(hs), func(h Horizon) bool { return h.Latest() <= t })
}

// Latest returns the latest of the horizons' times.
func (hs Horizons) Latest() int64 {
	latest := int64(None)
	for _, h := range hs {
		latest = max(latest, h.Latest())
	}
	return latest
}

func (hs Horizons) only(stored []string) (own Horizons) {
	for _, h := range hs {
		own = append(own, h.only(stored))
	}
	return own
}
