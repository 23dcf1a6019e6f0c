package samples

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// A scrapeModel writes untidy scrapes as rows. Its plain version of a DB is the list of each series' samples, with the entry that stored each.
type scrapeModel struct {
	*testing.T
	rand    *rand.Rand
	db      *DB
	targets []modelTarget
	log     [][]modelRow // entry n is log[n-1]
	inRows  int          // samples that AppendRow has stored

	mu      sync.RWMutex // guards stored, and is held by readers against a crash
	stored  [modelSeries][]modelSample
	applied atomic.Uint64
	loaded  uint64 // the checkpoint that db began with
}

const modelSeries = 3*pageIDs + 10

type modelTarget struct {
	ids            []ID
	last           []float64
	next, interval int64
	jitter         int64
}

type modelRow struct {
	t      int64
	ids    []ID
	values []float64
	native bool // the values are the sums of histograms
}

type modelSample struct {
	t      int64
	bits   uint64
	native bool
	entry  uint64
}

func TestRowsAgainstAPlainLog(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := newScrapeModel(t, seed)
			defer func() { require.NoError(t, m.db.Close()) }()
			var done atomic.Bool
			var reader sync.WaitGroup
			defer reader.Wait()
			defer done.Store(true)
			reader.Go(func() {
				for random := rand.New(rand.NewPCG(seed, 2)); !done.Load() && !t.Failed(); {
					m.read(random)
				}
			})
			for n := 0; n < 1000 && !t.Failed(); n++ {
				m.step()
			}
			require.Greater(t, m.inRows, 5000)
		})
	}
}

func newScrapeModel(t *testing.T, seed uint64) *scrapeModel {
	m := &scrapeModel{T: t, rand: rand.New(rand.NewPCG(seed, 1))}
	m.open(t.TempDir())
	for id := range ID(modelSeries) {
		_, err := m.db.Create(AppendKey(nil, numbered(int(id))))
		require.NoError(t, err)
		if id == 0 || m.rand.IntN(40) == 0 {
			m.targets = append(m.targets, modelTarget{
				next: start + m.rand.Int64N(interval), interval: pick[int64](m.rand, 1, 5000, interval, interval, interval, longestInterval+1),
				jitter: pick[int64](m.rand, 1, 1, 50, 500, 100_000),
			})
		}
		target := &m.targets[len(m.targets)-1]
		target.ids, target.last = append(target.ids, id), append(target.last, 0)
	}
	checkpoint(t, m.db, 0)
	return m
}

func (m *scrapeModel) open(dir string) {
	var err error
	m.db, err = open(dir, Options{})
	require.NoError(m, err)
	m.db.KeepPins(time.Hour)
	m.db.writer.head.capacity = pick(m.rand, leastCapacity, mostCapacity)
}

func (m *scrapeModel) step() {
	var entry []modelRow
	for range 1 + m.rand.IntN(4) {
		entry = append(entry, m.rows()...)
	}
	m.log = append(m.log, entry)
	m.note(entry)
	m.apply(uint64(len(m.log)))
	switch n := m.rand.IntN(600); {
	case n < 3:
		m.db.Cut(Checkpoint{Applied: m.applied.Load()})
	case n < 9:
		require.NoError(m, m.db.Flush())
		require.NoError(m, m.db.compact(m.Context()))
	case n < 11:
		m.crash()
	case n < 15:
		m.db.EndPeriod()
	case n < 60:
		m.read(m.rand)
	}
}

// rows returns the next scrape of some target, whole or in parts, or else an old one again, or something like it.
func (m *scrapeModel) rows() []modelRow {
	if len(m.log) > 0 && m.rand.IntN(25) == 0 {
		old := pick(m.rand, pick(m.rand, m.log[max(0, len(m.log)-50):]...)...)
		old.t, old.values = old.t+pick[int64](m.rand, 0, 0, -1, 1), slices.Clone(old.values)
		old.values[m.rand.IntN(len(old.values))] = 7
		return []modelRow{old}
	}
	target := &m.targets[m.rand.IntN(len(m.targets))]
	target.next += target.interval * pick[int64](m.rand, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1+m.rand.Int64N(2))
	at, failed, queues := target.next+m.rand.Int64N(target.jitter), m.rand.IntN(100) == 0, pick(m.rand, 1, 1, 3)
	rows := make([]modelRow, queues)
	for i, id := range target.ids {
		v := m.value(id, target.last[i])
		if !math.IsNaN(v) && math.Abs(v) < 1e18 {
			target.last[i] = v
		}
		row := &rows[m.rand.IntN(queues)]
		switch n := m.rand.IntN(1000); {
		case failed:
			v = staleMarker
		case n < 2:
			continue
		case n < 4:
			rows = append(rows, modelRow{at, []ID{id}, []float64{1}, true})
			continue
		case n < 6: // which then has other times than its neighbours
			rows = append(rows, modelRow{at + 1, []ID{id}, []float64{v}, false})
			continue
		}
		row.t, row.ids, row.values = at, append(row.ids, id), append(row.values, v)
	}
	if rows = slices.DeleteFunc(rows, func(r modelRow) bool { return r.ids == nil }); len(rows) == 0 {
		return m.rows()
	}
	return rows
}

// value returns a series' next value, which now and then is at the edge of what some column holds.
func (m *scrapeModel) value(id ID, last float64) float64 {
	switch n := m.rand.IntN(500); {
	case n == 0:
		return pick(m.rand, 0, math.Copysign(0, -1), math.NaN(), math.Inf(1), 0.5, 1<<53, 1<<63, -1<<63, staleMarker)
	case n < 4:
		return last + pick[float64](m.rand, 1, -1)*(pick[float64](m.rand, 1<<7, 1<<15, 1<<31)+float64(m.rand.IntN(3)-1))
	}
	switch id % 6 {
	case 0:
		return last
	case 1:
		return last + m.rand.Float64()
	case 2:
		return last + float64(m.rand.IntN(201)-100)
	}
	return last + float64(m.rand.Int64N(1<<(id%23)))
}

// note takes the next entry into the plain version: the first value at each time stays.
func (m *scrapeModel) note(entry []modelRow) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, row := range entry {
		for i, id := range row.ids {
			if at, found := m.find(id, row.t); !found {
				m.stored[id] = slices.Insert(slices.Clip(m.stored[id]), at, modelSample{row.t, math.Float64bits(row.values[i]), row.native, uint64(len(m.log))})
			}
		}
	}
}

func (m *scrapeModel) find(id ID, t int64) (int, bool) {
	return slices.BinarySearchFunc(m.stored[id], t, func(s modelSample, t int64) int { return int(s.t - t) })
}

// apply writes an entry as a shard does. It leaves the outcomes to TestAgainstTwin, since a row has only one.
func (m *scrapeModel) apply(index uint64) {
	m.db.BeginEntry(index)
	for _, row := range m.log[index-1] {
		m.db.Prefetch(row.ids, row.values)
		for i := 0; i < len(row.ids); i++ {
			if !row.native {
				n := m.db.AppendRow(row.t, row.ids[i:], row.values[i:])
				for _, id := range row.ids[i : i+n] {
					require.NotZero(m, m.db.writer.spans.table.page(id).marks.current&bit(id), "series %d is renewed", id)
				}
				if i, m.inRows = i+n, m.inRows+n; i == len(row.ids) {
					break
				}
			}
			id, v := row.ids[i], value{float: row.values[i]}
			if row.native {
				v = value{histogram: &histogram.FloatHistogram{Count: 1, ZeroCount: 1, Sum: v.float}}
			}
			if m.db.Renew(id) {
				m.db.Activate(id)
			}
			_, err := m.db.append(id, row.t, v)
			require.NoError(m, err)
		}
	}
	m.applied.Store(index)
}

// crash loses all that is not flushed, and replays the log.
func (m *scrapeModel) crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	require.NoError(m, m.db.Close())
	m.open(m.db.dir)
	m.loaded = m.db.Checkpoint().Applied
	for index := m.loaded + 1; index <= uint64(len(m.log)); index++ {
		m.apply(index)
	}
}

// read compares a window of a few series at some pin with the plain version. The writer may be at work meanwhile.
func (m *scrapeModel) read(random *rand.Rand) {
	m.mu.RLock()
	applied, v, stored := m.applied.Load(), m.db.View(), m.stored
	defer v.Close()
	pin := applied - random.Uint64N(1+min(applied-m.loaded, pick[uint64](random, 0, 3, 100)))
	assert.NoError(m, v.Pin(pin))
	db := m.db
	m.mu.RUnlock()

	first := ID(random.IntN(modelSeries - 20))
	if len(stored[first]) == 0 {
		return
	}
	near := func() int64 {
		all := stored[first]
		return all[len(all)-1-random.IntN(min(len(all), pick(random, 1, 70, 1000)))].t + random.Int64N(3) - 1
	}
	mint, maxt := near(), near()
	mint, maxt = min(mint, maxt), max(mint, maxt)
	var ids []ID
	var want [][]modelSample
	for id := first; id < first+20; id++ {
		ids = append(ids, id)
		want = append(want, slices.DeleteFunc(slices.Clone(stored[id]), func(s modelSample) bool { return s.entry > pin || s.t < mint || s.t > maxt }))
	}
	if err := m.compare(v, ids, mint, maxt, want); err != nil {
		m.mu.RLock()
		defer m.mu.RUnlock()
		assert.True(m, errors.Is(err, ErrPinLost) && db != m.db, "pin %d of %d: %v", pin, applied, err) // A closed DB keeps no pins.
	}
}

func (m *scrapeModel) compare(v *View, ids []ID, mint, maxt int64, want [][]modelSample) error {
	var r Reader
	var ends chunk.Ends
	r.Reset(v, mint, maxt)
	ends.Reset(len(ids), steps.Grid{Start: maxt, Len: 1}, maxt-mint+1, mint, chunk.NeedRising)
	if err := r.Ends(ids, &ends); err != nil {
		return err
	}
	for i, id := range ids {
		var got []modelSample
		it := v.Series(id, mint, maxt).Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			if kind == chunkenc.ValFloat {
				t, f := it.At()
				got = append(got, modelSample{t: t, bits: math.Float64bits(f)})
			} else {
				t, h := it.AtFloatHistogram(nil)
				got = append(got, modelSample{t: t, bits: math.Float64bits(h.Sum), native: true})
			}
		}
		if it.Err() != nil {
			return it.Err()
		}
		if !slices.EqualFunc(got, want[i], func(a, b modelSample) bool { return a.t == b.t && a.bits == b.bits && a.native == b.native }) {
			return fmt.Errorf("series %d has %v, not %v", id, got, want[i])
		}
		if !ends.Skipped[i] && !endsAgree(&ends, i, maxt, got) {
			return fmt.Errorf("series %d has other ends than those of %v", id, got)
		}
	}
	return nil
}

func endsAgree(ends *chunk.Ends, i int, end int64, all []modelSample) bool {
	all = slices.DeleteFunc(all, func(s modelSample) bool { return s.bits == promvalue.StaleNaN })
	if len(all) == 0 {
		return ends.Last.Rank[i] < 0
	}
	var drops []float64
	for j, s := range all[1:] {
		if before := math.Float64frombits(all[j].bits); math.Float64frombits(s.bits) < before {
			drops = append(drops, before)
		}
	}
	resets := slices.DeleteFunc(slices.Clone(ends.Resets), func(r chunk.Reset) bool { return r.Window != i })
	is := func(found *chunk.Samples, s modelSample) bool {
		return found.T[i]+end == s.t && math.Float64bits(found.V[i]) == s.bits
	}
	return ends.Last.Rank[i] == int64(len(all)-1) && is(&ends.First, all[0]) && is(&ends.Last, all[len(all)-1]) &&
		slices.EqualFunc(resets, drops, func(r chunk.Reset, from float64) bool { return r.From == from })
}

// The ends of entries fall anywhere in a scrape, and the records must not crumble for that.
func TestTheSeriesOfAScrapeShareUndoRecords(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const series, entries, scrapes = 6000, 150, 100
		db, random := openTest(t, t.TempDir(), Options{}), rand.New(rand.NewPCG(1, 1))
		scrape(t, db, 0, series, 0)
		var index, before uint64
		for n := range int64(scrapes) {
			before = db.writer.undo.count.Load()
			for id := range ID(series) {
				if id == 0 || random.IntN(series/entries) == 0 {
					time.Sleep(interval * time.Millisecond / entries)
					index++
					db.BeginEntry(index)
				}
				_, err := db.Append(id, start+(n+1)*interval, 1)
				require.NoError(t, err)
			}
			if n == 0 {
				continue
			}
			times, err := timesOf(pinned(t, db, index-1), series-1, start+n*interval, math.MaxInt64)
			require.NoError(t, err)
			require.Len(t, times, 1)
		}
		require.Less(t, db.writer.undo.count.Load()-before, uint64(series/3))
	})
}
