package exemplars

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/exemplars/exemplarspb"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Query picks the exemplars in [MinT, MaxT] of some tenants' series that match any of its selectors.
type Query struct {
	Tenants    tenant.Scope
	Selectors  [][]*labels.Matcher
	MinT, MaxT int64
	// ExpiredBefore, unless it is nil, gives the time before which the series with some key has expired.
	ExpiredBefore func(key []byte) int64
}

// MostFoundBytes bounds one ring's answer to about 3,500 exemplars, which are more than a graph can show.
const MostFoundBytes = 512 << 10

// A Series has exemplars. Its labels are as the tenants see them, and the same for all HA senders' copies.
type Series struct {
	Labels    labels.Labels
	Exemplars []Exemplar
}

// Found is the answer to a query.
type Found struct {
	Series  []Series
	Thinned bool // some exemplars are left out
}

// Proto returns the answer as a message.
func (f Found) Proto() *exemplarspb.Found {
	return &exemplarspb.Found{Thinned: f.Thinned, List: ListOf(func(yield func(Item) bool) {
		for _, s := range f.Series {
			key := samples.AppendKey(nil, s.Labels)
			for _, e := range s.Exemplars {
				if !yield(Item{Series: key, Exemplar: e}) {
					return
				}
			}
		}
	})}
}

// FoundOf is the inverse of Proto.
func FoundOf(p *exemplarspb.Found) (Found, error) {
	if err := Check(p.List, samples.ValidKey); err != nil {
		return Found{}, err
	}
	f, last := Found{Thinned: p.Thinned}, []byte(nil)
	for item := range Items(p.List) {
		if len(f.Series) == 0 || !slices.Equal(item.Series, last) {
			f.Series, last = append(f.Series, Series{Labels: samples.KeyLabels(item.Series)}), item.Series
		}
		s := &f.Series[len(f.Series)-1]
		s.Exemplars = append(s.Exemplars, item.Exemplar)
	}
	return f, nil
}

// Find answers a query in about so many bytes at most. If need be it thins the exemplars out, evenly over series and time.
func (r *Ring) Find(q Query, most int64, account *budget.Account) (Found, error) {
	var all []Item
	for one := range q.Tenants.Each() {
		c := r.contentsOf(one.Stored())
		matches, err := q.match(c.series, account)
		if err != nil {
			return Found{}, err
		}
		for _, e := range c.entries {
			if matches[e.place] && q.MinT <= e.T && e.T <= q.MaxT && (q.ExpiredBefore == nil || e.T >= q.ExpiredBefore(c.series[e.place])) {
				if all, err = budget.Grow(account, all, 1); err != nil {
					return Found{}, err
				}
				all = append(all, c.item(e))
			}
		}
	}
	if len(all) == 0 {
		return Found{}, nil
	}
	if err := account.Reserve(most); err != nil {
		return Found{}, err
	}
	slices.SortStableFunc(all, func(a, b Item) int { return bytes.Compare(a.Series, b.Series) })
	for stride := 1; ; stride *= 2 {
		if series, fits := q.everyNth(all, stride, most); fits {
			return Found{series, stride > 1}, nil
		}
	}
}

// match says of each of some keys whether a selector matches it.
func (q Query) match(keys [][]byte, account *budget.Account) ([]bool, error) {
	const bytesEach = 1 + 4
	if err := account.Reserve(bytesEach * int64(len(keys))); err != nil {
		return nil, err
	}
	matches, left := make([]bool, len(keys)), make([]int32, 0, len(keys))
	for _, selector := range q.Selectors {
		left = left[:0]
		for place, matched := range matches {
			if !matched {
				left = append(left, int32(place))
			}
		}
		var err error
		for _, m := range q.Tenants.Select(selector) {
			matcher := pattern.Matcher{Matcher: m}
			wantsValue := !matcher.Matches("")
			left = slices.DeleteFunc(left, func(place int32) bool {
				passes := false
				if err == nil {
					passes, err = matcher.Match(account, valueOf(keys[place], m.Name, wantsValue))
				}
				return !passes
			})
		}
		if err != nil {
			return nil, err
		}
		for _, place := range left {
			matches[place] = true
		}
	}
	return matches, nil
}

// valueOf returns a label of a stored series as a matcher sees it. Only one that wants a value sees an HA sender's replica label.
func valueOf(key []byte, name string, wantsValue bool) string {
	if name == pairs.StoredLabel {
		return ""
	}
	value := samples.KeyValue(key, name)
	if value != "" || !wantsValue {
		return value
	}
	if source := samples.KeyValue(key, pairs.StoredLabel); source != "" {
		return pairs.ParseSource(source).Sender.Labels().Get(name)
	}
	return ""
}

// placeIn returns which of a run of n exemplars is picked. It moves from run to run, since a histogram's buckets come in turn.
func placeIn(run, n int) int {
	_, fraction := math.Modf(float64(run+1) * math.Phi)
	return int(fraction * float64(n))
}

func (q Query) everyNth(all []Item, n int, room int64) (picked []Series, fits bool) {
	var last []byte
	for i, item := range all {
		if i%n != placeIn(i/n, n) {
			continue
		}
		if len(picked) == 0 || !bytes.Equal(item.Series, last) {
			picked, last = append(picked, Series{Labels: q.Tenants.Show(pairs.Shown(samples.KeyLabels(item.Series)))}), item.Series
			room -= int64(len(last))
		}
		s := &picked[len(picked)-1]
		s.Exemplars, room = append(s.Exemplars, item.Exemplar), room-item.Size()
		if room < 0 {
			return nil, false
		}
	}
	return picked, true
}

// Merge joins the answers of several rings. The series are then in order, and each has its exemplars once, in the order of time.
func Merge(answers []Found, account *budget.Account) (merged Found, _ error) {
	var all []Series
	for _, found := range answers {
		all, merged.Thinned = append(all, found.Series...), merged.Thinned || found.Thinned
	}
	const copies = 3 // decoded, merged, and the slack of those lists
	var size int64
	for _, s := range all {
		for _, e := range s.Exemplars {
			size += e.Size()
		}
	}
	if err := account.Reserve(copies * size); err != nil {
		return Found{}, err
	}
	slices.SortFunc(all, func(a, b Series) int { return labels.Compare(a.Labels, b.Labels) })
	for i, s := range all {
		if i == 0 || !labels.Equal(s.Labels, all[i-1].Labels) {
			merged.Series = append(merged.Series, Series{Labels: s.Labels})
		}
		last := &merged.Series[len(merged.Series)-1]
		last.Exemplars = append(last.Exemplars, s.Exemplars...)
	}
	for i, s := range merged.Series {
		slices.SortFunc(s.Exemplars, func(a, b Exemplar) int {
			return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.Bits, b.Bits), labels.Compare(a.Labels, b.Labels))
		})
		merged.Series[i].Exemplars = slices.Compact(s.Exemplars)
	}
	return merged, nil
}
