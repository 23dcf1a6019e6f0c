package retention

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// Floors are horizons that are ready to be tested against series. nil stands for none. They are safe for concurrent use.
type Floors struct {
	horizons Horizons
	matchers [][][]*labels.Matcher // by horizon and filter
	latest   int64
}

// Compile returns the horizons' floors.
func (hs Horizons) Compile() (*Floors, error) {
	f := &Floors{horizons: hs, latest: hs.Latest(), matchers: make([][][]*labels.Matcher, len(hs))}
	if f.latest == None {
		return nil, nil
	}
	for i, h := range hs {
		for _, b := range h.Filters {
			matchers, err := parseSelector(b.Selector)
			if err != nil {
				return nil, err
			}
			f.matchers[i] = append(f.matchers[i], matchers)
		}
	}
	return f, nil
}

// Horizons is the inverse of Compile.
func (f *Floors) Horizons() Horizons {
	if f == nil {
		return nil
	}
	return f.horizons
}

// Latest returns the latest time of any series. No series need be looked at for later samples.
func (f *Floors) Latest() int64 {
	if f == nil {
		return None
	}
	return f.latest
}

// Classifier returns a function that gives a series' time. label returns a function that gives a series' value of one stored label.
func Classifier[Series any](f *Floors, label func(name string) func(Series) string) func(Series) int64 {
	if f == nil {
		return func(Series) int64 { return None }
	}
	type test struct {
		matcher *labels.Matcher
		value   func(Series) string
	}
	tenantOf, tests := label(tenant.StoredLabel), make([][][]test, len(f.horizons))
	for i, h := range f.horizons {
		tests[i] = make([][]test, len(h.Filters))
		for j, matchers := range f.matchers[i] {
			for _, m := range matchers {
				value := func(s Series) string { return cmp.Or(tenantOf(s), h.Heir) }
				if m.Name != tenant.ShownLabel {
					value = label(m.Name)
				}
				tests[i][j] = append(tests[i][j], test{m, value})
			}
		}
	}
	return func(s Series) int64 {
		floor := int64(None)
		matches := func(filter []test) bool {
			return !slices.ContainsFunc(filter, func(t test) bool { return !t.matcher.Matches(t.value(s)) })
		}
		for i := range f.horizons {
			switch h, j := &f.horizons[i], slices.IndexFunc(tests[i], matches); {
			case j >= 0:
				floor = max(floor, h.Filters[j].Before)
			case len(h.Tenants) > 0:
				floor = max(floor, h.ofTenant(tenantOf(s)))
			default:
				floor = max(floor, h.Others)
			}
		}
		return floor
	}
}
