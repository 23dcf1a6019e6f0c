package samples

import (
	"context"
	"math"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// SelectWithFamilies returns, in no order, what must go with a selector's series when those are deleted from [mint, maxt]. v shows series as they are stored.
//
//   - All their copies, and the stand-ins for those.
//   - A rival or a counterpart that shows nowhere, since it would then appear in their place. One that shows is a series to users, and stays.
//   - The stand-ins that hid their copies, if those lie within the times. They have the deleted labels.
func (v *View) SelectWithFamilies(selector []*labels.Matcher, mint, maxt int64, account *budget.Account) (ids []ID, err error) {
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	if ids, err = v.For(selector).Select(selector, 0, account); err != nil || v.turns == nil {
		return ids, err
	}
	var more []ID
	for _, name := range pairs.Varying {
		if !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == name }) {
			continue
		}
		some, err := v.selectHiddenBy(selector, name, account)
		if err != nil {
			return nil, err
		}
		if more, err = budget.Grow(account, more, len(some)); err != nil {
			return nil, err
		}
		more = append(more, some...)
	}
	sourceOf := v.sources()
	ids = slices.DeleteFunc(ids, func(id ID) bool {
		first, last, _ := v.spans.get(id)
		return (first < mint || last > maxt) && sourceOf(id).StandIn
	})
	ids, err = budget.Grow(account, ids, len(more))
	return append(ids, more...), err
}

// selectHiddenBy returns the stand-ins for a selector's series, and their rivals or counterparts that show nowhere. Those differ in one label.
func (v *View) selectHiddenBy(selector []*labels.Matcher, name string, account *budget.Account) (ids []ID, _ error) {
	wider, own := []*labels.Matcher{{Type: labels.MatchNotEqual, Name: name}}, []*pattern.Matcher(nil)
	for _, m := range selector {
		if m.Name == name {
			own = append(own, &pattern.Matcher{Matcher: m})
		} else {
			wider = append(wider, m)
		}
	}
	takes := func(value string) bool {
		return !slices.ContainsFunc(own, func(m *pattern.Matcher) bool { return !m.Matches(value) })
	}
	all, err := v.For(nil).Select(wider, 0, account)
	const seriesBytes = 64 // in the lists and the map below
	if err == nil {
		err = account.Reserve(seriesBytes * int64(len(all)))
	}
	if err != nil {
		return nil, err
	}
	var key []byte
	var others []ID
	bereaved := map[[2]uint64]bool{} // the families from which a hiding series goes
	familyOfID := func(id ID) (family [2]uint64) {
		key, family, _ = familyOf(v.index().AppendKey(key[:0], id))
		return family
	}
	for _, id := range all {
		if err := account.Err(); err != nil {
			return nil, err
		}
		key = v.index().AppendKey(key[:0], id)
		label := func(name string) string { return index.KeyValue(key, name) }
		source, isTaken := pairs.ParseSource(label(pairs.StoredLabel)), takes(label(name))
		differs, counterpart, ok := pairs.Counterpart(label)
		switch {
		case source.Sender == "":
		case source.StandIn && ok && differs == name && takes(counterpart):
			ids, bereaved[familyOfID(id)] = append(ids, id), true
		case !isTaken && !source.StandIn:
			others = append(others, id)
		case isTaken && name == labels.BucketLabel:
			bereaved[familyOfID(id)] = true
		}
	}
	if others = slices.DeleteFunc(others, func(id ID) bool { return !bereaved[familyOfID(id)] }); len(others) == 0 {
		return ids, nil
	}
	search := v.For(nil).Search([][]*labels.Matcher{wider}, math.MinInt64, math.MaxInt64, account)
	if _, err := search.Candidates(context.Background()); err != nil {
		return nil, err
	}
	// One that has expired whole is unknown to the search, and may yet come back.
	others = slices.DeleteFunc(others, func(id ID) bool {
		return search.view.kin.place(id, 0) < 0 || search.hasSample(context.Background(), id)
	})
	return append(ids, others...), search.err
}
