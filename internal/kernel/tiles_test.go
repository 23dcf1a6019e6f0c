//go:build linux

package kernel

// Time-major tiles: the other candidate for the block layout, and the contest between the two.
// The tiles hold only integer counters scraped every 15 s, and answer only rate.

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/chunk"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/steps"
)

const (
	tileRows = 128
	empty    = math.MinInt32 // the rise of a column with no sample
	scrape   = dataset.Interval
	origin   = now - 7*day - 3*tileRows*scrape
	tileSum  = 7*day/scrape/tileRows + 4
)

// A tile's row is one scrape of every series. A series' field in it has a residual against a line,
// then how late the scrape was, then, if the tile is odd for the series, a bit for "no sample".
type tileColumn struct {
	base, rise       int32
	bit              uint32
	odd              uint16 // a bit for each 8 rows with a hole or a reset
	width, lateWidth uint8
}

type tile struct {
	columns  []tileColumn
	rowBytes int
	rows     []byte
}

type tiles struct {
	tiles        [tileSum]tile
	phase        []int64 // row k is due at origin + phase + k*scrape
	first, last  []int32 // rows
	mostLate     []int64
	starts, ends chunk.Marks
}

func (t *tiles) cell(series, row int) (at int64, v float64, ok bool) {
	tl := &t.tiles[row/tileRows]
	c, j := &tl.columns[series], row%tileRows
	field := binary.LittleEndian.Uint64(tl.rows[j*tl.rowBytes+int(c.bit>>3):]) >> (c.bit & 7)
	v = float64(int64(c.base) + int64(c.rise)*int64(j)>>7 + int64(field&(1<<(c.width&63)-1)))
	field >>= c.width & 63
	at = origin + t.phase[series] + int64(row)*scrape + int64(field&(1<<(c.lateWidth&63)-1))
	return at, v, c.odd>>(j/8)&1 == 0 || c.rise != empty && field>>(c.lateWidth&63)&1 == 0
}

// odd reports whether rows from to to, or some near them, have a hole or a reset.
func (t *tiles) odd(series, from, to int) bool {
	for i := from / tileRows; i <= to/tileRows; i++ {
		lo, hi := max(from-i*tileRows, 0)/8, min(to-i*tileRows, tileRows-1)/8
		if uint(t.tiles[i].columns[series].odd)&(2<<hi-1<<lo) != 0 {
			return true
		}
	}
	return false
}

// rate fills out with the chosen series' rates at one step.
func (t *tiles) rate(chosen []int32, end, width int64, out []float64) {
	x := extrapolation{first: &t.starts, last: &t.ends, start: end, width: width, kind: counter | perSecond, seconds: float64(width) / 1000}
	type reset struct {
		i      int
		change float64
	}
	var resets []reset
	for i, s := range chosen {
		series := int(s)
		a, b := end-width-origin-t.phase[series], end-origin-t.phase[series]
		from, to := int(a/scrape)+1, int(b/scrape)
		if to < int(t.first[series]) || from > int(t.last[series])+1 {
			t.starts.Rank[i], t.ends.Rank[i] = 0, 0
			continue
		}
		if late := t.mostLate[series]; a%scrape >= late && b%scrape >= late && !t.odd(series, from, to) {
			t.starts.T[i], t.starts.V[i], _ = t.cell(series, from)
			t.ends.T[i], t.ends.V[i], _ = t.cell(series, to)
			t.starts.Rank[i], t.ends.Rank[i] = int64(from), int64(to)
			continue
		}
		n, dropped := int64(0), 0.0
		for row := from - 1; row <= to; row++ {
			at, v, ok := t.cell(series, row)
			if !ok || at <= end-width || at > end {
				continue
			}
			if n++; n == 1 {
				t.starts.T[i], t.starts.V[i] = at, v
			} else if v < t.ends.V[i] {
				dropped += t.ends.V[i]
			}
			t.ends.T[i], t.ends.V[i] = at, v
		}
		if t.starts.Rank[i], t.ends.Rank[i] = 1, n; dropped > 0 {
			resets = append(resets, reset{i, t.ends.V[i] - t.starts.V[i] + dropped})
		}
	}
	x.all(out[:len(chosen)])
	for _, r := range resets {
		out[r.i] = x.at(r.i, r.change, new(stretch))
	}
}

// makeTiles returns tiles, and all their bytes.
func makeTiles(all []chunk.Series) (*tiles, []byte) {
	n := len(all)
	t := &tiles{phase: make([]int64, n), mostLate: make([]int64, n), first: make([]int32, n), last: make([]int32, n)}
	for _, m := range []*chunk.Marks{&t.starts, &t.ends} {
		*m = chunk.Marks{T: make([]int64, n), V: make([]float64, n), Rank: make([]int64, n)}
	}
	var ts []int64
	var vs []float64
	for s := range all {
		ts, _ = all[s].Decode(origin, now, ts[:0], vs[:0])
		lo, hi := int64(0), int64(0)
		for _, at := range ts {
			d := (at-ts[0]+scrape/2)%scrape - scrape/2
			lo, hi = min(lo, d), max(hi, d)
		}
		t.phase[s], t.mostLate[s] = (ts[0]+lo-origin)%scrape, hi-lo
		t.first[s], t.last[s] = int32((ts[0]-origin-t.phase[s])/scrape), int32((ts[len(ts)-1]-origin-t.phase[s])/scrape)
	}
	var file []byte
	fields, prev := make([][tileRows]uint64, n), make([]int64, n)
	for i := range t.tiles {
		columns, bit := make([]tileColumn, n), uint32(0)
		for s := range all {
			due := origin + t.phase[s] + int64(i*tileRows)*scrape
			ts, vs = chunk.DropStale(all[s].Decode(due, due+tileRows*scrape-1, ts[:0], vs[:0]))
			columns[s] = fitColumn(&fields[s], ts, vs, due, &prev[s])
			columns[s].bit = bit
			if bit += uint32(columns[s].width + columns[s].lateWidth); columns[s].odd != 0 && len(ts) > 0 {
				bit++
			}
		}
		rowBytes := int(bit+7) / 8
		rows := make([]byte, (rowBytes*tileRows+16)&^7)
		for s, c := range columns {
			for j, field := range fields[s] {
				p := rows[j*rowBytes+int(c.bit>>3):]
				binary.LittleEndian.PutUint64(p, binary.LittleEndian.Uint64(p)|field<<(c.bit&7))
			}
		}
		t.tiles[i] = tile{columns, rowBytes, rows}
		file = append(append(file, unsafe.Slice((*byte)(unsafe.Pointer(&columns[0])), 16*n)...), rows...)
	}
	return t, file
}

func fitColumn(fields *[tileRows]uint64, ts []int64, vs []float64, due int64, prev *int64) (c tileColumn) {
	if clear(fields[:]); len(ts) == 0 {
		return tileColumn{rise: empty, odd: math.MaxUint16}
	}
	var xs, late [tileRows]int64
	var missing [tileRows]uint64
	for j := range xs {
		if len(ts) == 0 || ts[0] >= due+scrape {
			c.odd, missing[j] = c.odd|1<<(j/8), 1
		} else {
			if int64(vs[0]) < *prev {
				c.odd |= 1 << (j / 8)
			}
			*prev, late[j], ts, vs = int64(vs[0]), ts[0]-due, ts[1:], vs[1:]
		}
		xs[j], due = *prev, due+scrape
	}
	c.rise = int32((xs[tileRows-1] - xs[0]) * tileRows / (tileRows - 1))
	for j := range xs {
		xs[j] -= int64(c.rise) * int64(j) >> 7
	}
	c.base = int32(slices.Min(xs[:]))
	c.width, c.lateWidth = uint8(bits.Len64(uint64(slices.Max(xs[:])-int64(c.base)))), uint8(bits.Len64(uint64(slices.Max(late[:]))))
	for j, x := range xs {
		fields[j] = uint64(x-int64(c.base)) | (uint64(late[j])|missing[j]<<c.lateWidth)<<c.width
	}
	return c
}

// onDisk maps a copy of data, and returns a function that drops it from the page cache.
func onDisk(b *testing.B, data []byte) (mapped []byte, chill func()) {
	f, err := os.Create(filepath.Join(b.TempDir(), "block"))
	require.NoError(b, err)
	_, err = f.Write(append(data, make([]byte, chunk.Slack)...))
	require.NoError(b, err)
	require.NoError(b, f.Sync())
	mapped, err = unix.Mmap(int(f.Fd()), 0, len(data)+chunk.Slack, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(b, err)
	return mapped, func() {
		require.NoError(b, unix.Madvise(mapped, unix.MADV_DONTNEED))
		require.NoError(b, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
}

func BenchmarkLayouts(b *testing.B) {
	// One shard of the stand-in: a 300th of its request counters.
	fleet, err := dataset.New(dataset.Spec{Size: "standin", Seed: 1, End: now})
	require.NoError(b, err)
	var picked []dataset.Series
	i := 0
	for s := range fleet.Select(now-7*day, now-1, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total")) {
		if i++; i%301 == 0 {
			picked = append(picked, s)
		}
	}
	all, samples := make([]chunk.Series, len(picked)), 0
	var runFile []byte
	for from := int64(now - 7*day); from < now; from += day {
		for i, s := range picked {
			if ts, vs := s.Append(nil, nil, from, from+day-1); len(ts) > 0 {
				data := chunk.Encode(nil, ts, vs)
				all[i].Chunks = append(all[i].Chunks, chunk.Chunk{MinT: ts[0], MaxT: ts[len(ts)-1], Data: data})
				runFile, samples = append(runFile, data...), samples+len(ts)
			}
		}
	}
	t, tileFile := makeTiles(all)
	fmt.Printf("%d series; bytes a sample: runs %.3f, tiles %.3f\n", len(all), float64(len(runFile))/float64(samples), float64(len(tileFile))/float64(samples))

	rest, chillRuns := onDisk(b, runFile)
	for from := int64(now - 7*day); from < now; from += day {
		for i := range all {
			for j := range all[i].Chunks {
				if c := &all[i].Chunks[j]; from <= c.MinT && c.MinT < from+day {
					c.Data, rest = rest[:len(c.Data)], rest[len(c.Data):]
				}
			}
		}
	}
	rest, chillTiles := onDisk(b, tileFile)
	for i := range t.tiles {
		tl := &t.tiles[i]
		tl.columns, rest = unsafe.Slice((*tileColumn)(unsafe.Pointer(&rest[0])), len(all)), rest[16*len(all):]
		tl.rows, rest = rest[:len(tl.rows)], rest[len(tl.rows):]
	}

	wide := make([]int32, len(all))
	for i := range wide {
		wide[i] = int32(i)
	}
	aligned, odd := steps.Range(now-7*day, now-1, 10*minute), steps.Range(now-7*day+1234, now-1, 601_000)
	for _, c := range []struct {
		name   string
		chosen []int32
		grid   steps.Grid
		width  int64
		cold   bool
	}{
		{"wide_5m", wide, aligned, 5 * minute, false},
		{"wide_1h", wide, aligned, 60 * minute, false},
		{"wide_odd_step", wide, odd, 5 * minute, false},
		{"narrow_5m", wide[5000:5020], aligned, 5 * minute, false},
		{"wide_5m_cold", wide, aligned, 5 * minute, true},
		{"narrow_5m_cold", wide[5000:5020], aligned, 5 * minute, true},
	} {
		var w Scratch
		row := make([]float64, max(len(all), c.grid.Len))
		byRuns := func(visit func([]float64)) {
			for _, s := range c.chosen {
				if from, to := Span(&all[s], c.grid, c.width); from < to {
					Lookup("rate")(&w, &all[s], c.grid.Slice(from, to), c.width, row[from:to])
					visit(row[from:to])
				}
			}
		}
		byTiles := func(visit func([]float64)) {
			for step := range c.grid.Len {
				t.rate(c.chosen, c.grid.At(step), c.width, row)
				visit(row[:len(c.chosen)])
			}
		}
		digest := func(scan func(func([]float64))) (points int, sum uint64) {
			scan(func(vs []float64) {
				for _, v := range vs {
					if !steps.IsAbsent(v) {
						points, sum = points+1, sum+math.Float64bits(v)
					}
				}
			})
			return points, sum
		}
		points, want := digest(byRuns)
		_, got := digest(byTiles)
		require.Equal(b, want, got, c.name)

		for name, scan := range map[string]func(func([]float64)){"runs": byRuns, "tiles": byTiles} {
			b.Run(c.name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					if c.cold {
						b.StopTimer()
						chillRuns()
						chillTiles()
						b.StartTimer()
					}
					scan(func([]float64) {})
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*points), "ns/point")
			})
		}
	}
}
