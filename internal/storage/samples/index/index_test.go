package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A segment's postings and search must select what reading every key does.
func TestSegmentAgreesWithRecent(t *testing.T) {
	t.Run("from the file", func(t *testing.T) { testSegmentAgreesWithRecent(t, nil) })
	t.Run("from columns", func(t *testing.T) {
		made := 0
		testSegmentAgreesWithRecent(t, NewCache(1<<20, func() { made++ }))
		require.Equal(t, 4+3+1, made, "each column is made once, as are the dictionary of each that has several values, and the table of literals")
	})
}

func testSegmentAgreesWithRecent(t *testing.T, cache *Cache) {
	r := rand.New(rand.NewPCG(1, 2))
	const first, n = 100, 3000
	recent, dropped := NewRecent(first), map[ID]bool{}
	var b Builder
	for i := range n {
		ls := labels.NewBuilder(labels.FromStrings("unique", fmt.Sprint(i), "run", fmt.Sprint(i/500)))
		for name, values := range []int{2, 30} {
			if r.IntN(5) > 0 {
				ls.Set(fmt.Sprint("few", name), fmt.Sprint(r.IntN(values)))
			}
		}
		key := AppendKey(nil, ls.Labels())
		if id := recent.Add(key, DigestOf(key)); r.IntN(4) == 0 {
			dropped[id] = true
		} else {
			b.Add(id, key)
		}
	}
	path := filepath.Join(t.TempDir(), "index")
	require.NoError(t, b.Write(path))
	f, err := OpenSegment(path)
	require.NoError(t, err)
	defer f.Release()
	s := f.ReadWith(new(mapped.Lease), cache)

	for id := ID(first); id < first+n; id++ {
		key := recent.appendKey(nil, id)
		found, ok := Lookup([]*SegmentFile{f}, nil, new(DigestOf(key)), func(ID) bool { return true })
		require.Equal(t, !dropped[id], ok)
		if ok {
			require.Equal(t, id, found)
			require.Equal(t, key, AppendKey(nil, Index{s}.Labels(id)))
		}
	}
	names, values := []string{"few0", "few1", "run", "unique", "none"}, []string{"", "0", "1", "17", "1|2|2|29", "1|", "1.*", ".+", ".*", "[0-3]", "0|1", "none"}
	for range 2000 {
		var ms []*labels.Matcher
		for range r.IntN(4) {
			ms = append(ms, labels.MustNewMatcher(labels.MatchType(r.IntN(4)), names[r.IntN(len(names))], values[r.IntN(len(values))]))
		}
		from, to := ID(r.IntN(2)*r.IntN(n+2*first)), ID(n+2*first-r.IntN(2)*r.IntN(n+2*first))
		want, _ := recent.match(nil, ms, Bounds{From: from, To: to}, nil)
		for i, m := range ms { // as a store has them
			if pattern.IsList(m.Value) && from%2 == 0 {
				ms[i] = &labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value}
			}
		}
		got, _ := recent.match(nil, ms, Bounds{From: from, To: to}, nil)
		require.True(t, slices.Equal(want, got), "%v", ms)
		got, _ = s.match(nil, ms, Bounds{From: from, To: to}, nil)
		require.True(t, slices.Equal(slices.DeleteFunc(want, func(id ID) bool { return dropped[id] }), got), "%v in [%d, %d)", ms, from, to)
	}

	ids, x := slices.Collect(s.IDs()), Index{s}
	for _, name := range names {
		value, ofAll := x.Label(name), x.LabelOfAll(name)
		for id := range ID(n + 2*first) {
			require.Equal(t, value(id), ofAll(id))
			require.Equal(t, x.Labels(id).Get(name), value(id))
		}
	}
	part := func(name, value string) Sum { return Sum{1, xxhash.Sum64String(name + value)} }
	sumOf, sumOfRecent, some := x.Sums(part), Index{recent}.Sums(part), setOf(first+n, ids[:len(ids)/2])
	having := Having([]*Segment{s}, some, "few1", func(value string) bool { return len(value) == 1 })
	for id := range ID(n + 2*first) {
		require.Equal(t, SumOf(x.AppendKey(nil, id), part), sumOf(id))
		require.Equal(t, SumOf(recent.appendKey(nil, id), part), sumOfRecent(id))
		require.Equal(t, some.Has(id) && len(x.Labels(id).Get("few1")) == 1, having.Has(id))
	}
	require.Len(t, slices.Collect(having.between(0, first+n)), having.Len())
	for _, names := range [][]string{nil, {"few0", "none"}, {"few1", "few0", "run"}, {"unique", "few0"}} {
		calls := 0
		values := func(id ID) string {
			calls++
			return x.Labels(id).MatchLabels(true, names...).String()
		}
		got := Tabulate(nil, x, ids, names, values)
		require.Equal(t, len(slices.Compact(slices.Sorted(slices.Values(got)))), calls, "once for each combination of %v", names)
		for i, id := range ids {
			require.Equal(t, values(id), got[i])
		}
	}
}

// These paths are taken only by selections of many rows.
func TestALargeSegmentAgreesWithRecent(t *testing.T) {
	for _, droppedShare := range []float64{0, 0.3} {
		r := rand.New(rand.NewPCG(5, 6))
		const first, n = 70, 3 * manyRows
		recent, has := NewRecent(first), map[ID]bool{}
		var b Builder
		for i := range n {
			key := AppendKey(nil, labels.FromStrings("most", fmt.Sprint(r.IntN(8)/6), "some", fmt.Sprint(r.IntN(5)), "unique", fmt.Sprint(i)))
			if id := recent.Add(key, DigestOf(key)); r.Float64() >= droppedShare {
				has[id] = true
				b.Add(id, key)
			}
		}
		path := filepath.Join(t.TempDir(), "index")
		require.NoError(t, b.Write(path))
		f, err := OpenSegment(path)
		require.NoError(t, err)
		defer f.Release()
		x := Index{f.ReadWith(new(mapped.Lease), NewCache(1<<22, func() {}))}

		most, some := labels.MustNewMatcher(labels.MatchEqual, "most", "0"), labels.MustNewMatcher(labels.MatchRegexp, "some", "[0-3]")
		for _, ms := range [][]*labels.Matcher{nil, {most}, {some}, {some, most}} {
			matching, _ := recent.match(nil, ms, Bounds{To: first + n}, nil)
			for _, share := range []float64{0.001, 0.5, 1} {
				var members []ID
				for id := range ID(first + n) {
					if inGap := id/5000%3 == 1 && share < 1; !inGap && r.Float64() < share {
						members = append(members, id)
					}
				}
				wanted := setOf(first+n, members)
				unwanted := func(id ID) bool { return !has[id] || !wanted.Has(id) }
				got, err := x.Select(ms, Bounds{To: first + n, Wanted: func() *Set { return wanted }}, nil)
				require.NoError(t, err)
				got = slices.DeleteFunc(got, func(id ID) bool { return !wanted.Has(id) })
				require.True(t, slices.Equal(slices.DeleteFunc(slices.Clone(matching), unwanted), got), "%v among %v", ms, share)
				if len(ms) == 2 {
					require.True(t, maps.Equal(pairCounts(t, Index{recent}, got), pairCounts(t, x, got)))
				}
			}
		}
	}
}

func pairCounts(t *testing.T, x Index, ids []ID) map[string]int {
	counts := map[string]int{}
	require.NoError(t, x.CountPairs(ids, nil, func(name, value string, series int) error {
		counts[name+"="+value] += series
		return nil
	}))
	return counts
}

func setOf(end ID, ids []ID) *Set {
	return NewSet(end, func(yield func(ID, uint64) bool) {
		for _, id := range ids {
			yield(id&^(WordIDs-1), 1<<(id%WordIDs))
		}
	})
}

func TestACacheMakesWhatHasPaidAndKeepsToItsLimit(t *testing.T) {
	const limit = 80_000
	c := NewCache(limit, func() {})
	fetch := func(source uint64, bytes int64) *int {
		return Fetch(c, Need{Key: CacheKey{Source: source}, Bytes: bytes, Making: 10, Without: 5}, func() (*int, int64) { return new(int), bytes })
	}
	for source := range uint64(100) {
		require.Nil(t, fetch(source, limit/largestShare))
		made := fetch(source, limit/largestShare)
		require.NotNil(t, made)
		require.Same(t, made, fetch(source, limit/largestShare))
		require.LessOrEqual(t, c.Bytes(), int64(limit))
		require.Nil(t, fetch(1000, limit/2))
	}
}

// No label set has two keys, or it could become two series.
func FuzzValidKey(f *testing.F) {
	for _, key := range []string{"", "\x01a\x01b", "\x01a\x00", "\x81\x00a\x01b", "\x01b\x01x\x01a\x01x", "\x01a\x01x\x01a\x01y", "\x01a\x05b", "\x7f"} {
		f.Add([]byte(key))
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		if ValidKey(key) {
			require.Equal(t, string(key), string(AppendKey(nil, labels.FromMap(KeyLabels(key).WithoutEmpty().Map()))))
		}
	})
}

func TestSetAgreesWithAList(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		var ids []ID
		for id := ID(r.IntN(3000)); len(ids) < r.IntN(200); id += ID(1 + r.IntN([]int{2, 100, 5000}[r.IntN(3)])) {
			ids = append(ids, id)
		}
		end := ID(r.IntN(20_000))
		set := setOf(end, ids)
		first, last := ID(r.IntN(2)*r.IntN(20_000)), ID(r.IntN(30_000))
		want := slices.DeleteFunc(slices.Clone(ids), func(id ID) bool { return id < first || id > last || id >= end })
		require.True(t, slices.Equal(want, slices.Collect(set.between(first, last))))
		require.True(t, len(want) == 0 || set.atMost(first, last) >= len(want))
	}
}

// overwritable returns a segment with the series {i="a"}. overwrite gives it, in place, the bytes of "a", which
// are its own, or those of "b", whose one series is {i="b"}.
func overwritable(t *testing.T) (own *SegmentFile, overwrite func(with string)) {
	dir, contents := t.TempDir(), map[string][]byte{}
	for _, name := range []string{"a", "b"} {
		var b Builder
		b.Add(0, AppendKey(nil, labels.FromStrings("i", name)))
		require.NoError(t, b.Write(filepath.Join(dir, name)))
		var err error
		contents[name], err = os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
	}
	own, err := OpenSegment(filepath.Join(dir, "a"))
	require.NoError(t, err)
	t.Cleanup(own.Release)
	return own, func(with string) { require.NoError(t, os.WriteFile(own.Path(), contents[with], 0o644)) }
}

// The new segment would give the other file's series sound checksums.
func TestAMergeTakesNoSeriesOfAFileThatOverwritesItsInput(t *testing.T) {
	own, overwrite := overwritable(t)
	written, err := Merge(filepath.Join(t.TempDir(), "merged"), []*SegmentFile{own}, nil, 0, func(ID) bool {
		overwrite("b")
		return true
	})
	require.ErrorIs(t, err, mapped.ErrMisread)
	require.False(t, written)
}

// No check of the input, before the merge or after it, sees this.
func TestAMergeTakesNoSeriesOfAFileThatOverwritesItsInputForAWhile(t *testing.T) {
	own, overwrite := overwritable(t)
	var later Builder
	later.Add(1, AppendKey(nil, labels.FromStrings("i", "c")))
	path := filepath.Join(t.TempDir(), "later")
	require.NoError(t, later.Write(path))
	next, err := OpenSegment(path)
	require.NoError(t, err)
	defer next.Release()
	asked := 0
	_, err = Merge(filepath.Join(t.TempDir(), "merged"), []*SegmentFile{own, next}, nil, 0, func(ID) bool {
		if asked++; asked%4 == 0 { // a merge goes through its series twice, and this is the last
			overwrite("a")
		} else {
			overwrite("b")
		}
		return true
	})
	require.ErrorIs(t, err, mapped.ErrMisread)
}

// A sample of {i="b"} would be stored as one of {i="a"}.
func TestALookupFindsNoSeriesOfAFileThatOverwritesItsSegment(t *testing.T) {
	own, overwrite := overwritable(t)
	finds := func(value string) bool {
		_, _, found := own.hit(new(DigestOf(AppendKey(nil, labels.FromStrings("i", value)))))
		return found
	}
	require.True(t, finds("a"))
	overwrite("b")
	require.False(t, finds("b"))
}
