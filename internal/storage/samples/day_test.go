package samples

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// BenchmarkDay writes 26 hours of 7,500 series of the full fleet, so that one day settles. It counts what flushes, merges and cells take
// of CPU and of the disk for each sample, and what reads take for each series, at times that have nothing to do with the cuts.
func BenchmarkDay(b *testing.B) {
	for b.Loop() {
		d := newSimulatedDay(b)
		for hour := range 26 {
			d.generate()
			for scrape := range len(d.scrapes) {
				d.write(d.scrapes[scrape])
				if d.now += dataset.Interval; (hour*len(d.scrapes)+scrape)%37 == 0 && hour > 0 {
					d.read()
				}
			}
		}
		for name, s := range d.figures {
			b.ReportMetric(s.total/s.count, name)
		}
	}
}

type simulatedDay struct {
	*testing.B
	db      *DB
	now     int64
	series  []dataset.Series // by id
	isGauge []bool
	scrapes [hourMillis / dataset.Interval][]generatedSample
	files   map[string]bool // that have been counted
	figures map[string]*mean
	other   []byte // for emptying the processor's caches
}

type generatedSample struct {
	id ID
	t  int64
	v  float64
}

type mean struct{ total, count float64 }

func newSimulatedDay(b *testing.B) *simulatedDay {
	d := &simulatedDay{B: b, now: start, files: map[string]bool{}, figures: map[string]*mean{}, other: make([]byte, 64<<20)}
	fleet, err := dataset.New(dataset.Spec{Size: "full", Seed: 1, End: d.now, History: hourMillis})
	require.NoError(b, err)
	d.db = openTest(b, b.TempDir(), Options{HeadBytes: func() int64 { return 64 << 20 }})
	d.db.quietFlushes, d.series = typicalQuietFlushes, slices.Concat(fleet.Draw(500, 15)...)
	for _, s := range d.series {
		_, err := d.db.Create(AppendKey(nil, s.Labels()))
		require.NoError(b, err)
		_, vs := s.Append(nil, nil, d.now, d.now+hourMillis)
		d.isGauge = append(d.isGauge, !slices.IsSorted(slices.DeleteFunc(vs, math.IsNaN)))
	}
	checkpoint(b, d.db, 0)
	d.db.writer.head.fill = 9 // not drawn at random, so that runs compare
	return d
}

func (d *simulatedDay) add(name string, total float64, count int) {
	if d.figures[name] == nil {
		d.figures[name] = new(mean)
	}
	d.figures[name].total += total
	d.figures[name].count += float64(count)
}

// cpuOf returns the nanoseconds that some work takes of its own thread.
func cpuOf(work func()) float64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
	work()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return float64(after.Nano() - before.Nano())
}

// generate makes the next hour's samples.
func (d *simulatedDay) generate() {
	for i := range d.scrapes {
		d.scrapes[i] = d.scrapes[i][:0]
	}
	var ts []int64
	var vs []float64
	for id, s := range d.series {
		ts, vs = s.Append(ts[:0], vs[:0], d.now, d.now+hourMillis-1)
		for i, t := range ts {
			scrape := &d.scrapes[(t-d.now)/dataset.Interval]
			*scrape = append(*scrape, generatedSample{ID(id), t, vs[i]})
		}
	}
}

func (d *simulatedDay) write(scrape []generatedSample) {
	db := d.db
	for _, s := range scrape {
		if outcome, err := db.Append(s.id, s.t, s.v); outcome != Stored {
			d.Fatal(outcome, err)
		}
	}
	d.add("head-B/series", float64(db.Stats().HeadBytes), len(scrape))
	d.add("blocks", float64(db.Stats().Blocks), 1)
	var flush, compact, written float64
	if db.Due() {
		flush = cpuOf(func() {
			db.Cut(Checkpoint{})
			db.Hurry()
			require.NoError(d, db.Flush())
		})
		written = d.newBytes()
		db.mergePacer.on.Store(false)
		compact = cpuOf(func() { require.NoError(d, db.compact(d.Context())) })
		written += d.newBytes()
		d.add("scrapes/flush", 0, 1)
	}
	d.add("scrapes/flush", 1, 0)
	d.add("flush-ns/sample", flush, len(scrape))
	d.add("merge+cells-ns/sample", compact, len(scrape))
	d.add("written-B/sample", written, len(scrape))
}

func (d *simulatedDay) newBytes() (bytes float64) {
	l := d.db.layout.Load()
	for _, f := range append(l.spanFile.files(), l.files()...) {
		if !d.files[f.Path()] {
			d.files[f.Path()] = true
			bytes += float64(f.Size())
		}
	}
	return bytes
}

// read finds the windows of some counters' rate(m[5m]) at an instant and at the few steps of a refresh, and evaluates it at the steps of panels over several times.
func (d *simulatedDay) read() {
	const width, batch = 5 * 60_000, 128
	v := d.db.View()
	defer v.Close()
	all := slices.Collect(index.ByMetric(readSegments(v.segments, &v.lease), v.present(d.now-width, d.now)))
	all = slices.DeleteFunc(all, func(id ID) bool { return d.isGauge[id] })
	var r Reader
	timeBatches := func(name string, after int64, read func(ids []ID) error) {
		ids := all[rand.IntN(len(all)/2):][:len(all)/4]
		copy(d.other, d.other[len(d.other)/2:])
		d.add(name+"-ns/series", cpuOf(func() {
			r.Reset(v, after+1, d.now)
			for ids := range slices.Chunk(ids, batch) {
				require.NoError(d, read(ids))
			}
		}), len(ids))
	}
	var ends chunk.Ends
	for name, c := range map[string]struct{ width, steps int64 }{"instant": {width, 1}, "instant[15m]": {3 * width, 1}, "refresh": {width, 4}} {
		grid := steps.Grid{Start: d.now - (c.steps-1)*dataset.Interval, Step: dataset.Interval, Len: int(c.steps)}
		timeBatches(name, grid.Start-c.width, func(ids []ID) error {
			ends.Reset(len(ids), grid, c.width, math.MinInt64, chunk.NeedRising)
			return r.Ends(ids, &ends)
		})
	}
	var scratch kernel.Scratch
	rate := kernel.Lookup("rate")
	for _, panel := range []struct {
		name         string
		length, step int64
	}{{"1h", hourMillis, 15_000}, {"6h", 6 * hourMillis, 60_000}, {"24h", dayMillis, 300_000}} {
		grid := steps.Grid{Start: floorTo(d.now-panel.length, panel.step), Step: panel.step, Len: int(panel.length/panel.step) + 1}
		reach, at, out := kernel.ReachOf("rate", grid, width), &kernel.Windows{Grid: grid, Width: width}, make([]float64, grid.Len)
		timeBatches(panel.name, grid.Start-width, func(ids []ID) error {
			r.PrefetchCells(ids, reach)
			for _, id := range ids {
				if err := r.ReadCells(id, reach); err != nil {
					return err
				}
				rate(&scratch, &r.Series, at, out)
			}
			return nil
		})
	}
}
