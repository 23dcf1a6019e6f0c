package partial

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// ranking is topk (sign 1), bottomk (sign -1) and limitk (sign 0, so that all
// values tie). Each cell keeps its best k samples, in a heap with the worst on top.
type ranking struct {
	p     *Partial
	sign  float64
	heaps [][]ranked
	bars  []float64 // no value that times sign is below its cell's bar can enter the heap
}

type ranked struct {
	series    labels.Labels
	value     float64
	histogram *histogram.FloatHistogram // limitk only
}

// compare is negative if a ranks before b. NaN ranks last.
func (r *ranking) compare(a, b ranked) int {
	if r.sign != 0 {
		switch x, y := r.sign*a.value, r.sign*b.value; {
		case x > y, math.IsNaN(y) && !math.IsNaN(x):
			return -1
		case x < y, math.IsNaN(x) && !math.IsNaN(y):
			return 1
		}
	}
	return labels.Compare(a.series, b.series)
}

func (r *ranking) grow(cells int) {
	r.heaps = extend(&r.p.meter, r.heaps, cells, nil)
	r.bars = extend(&r.p.meter, r.bars, cells, math.Inf(-1))
}

// k is a float, and at least 1 if anything is wanted at the step. A heap is
// full when one more sample would exceed it.
func (r *ranking) k(cell int) float64 { return r.p.spec.param(r.p.step(cell)) }

func (r *ranking) add(first int, values []float64, series labels.Labels) {
	step, kept := r.p.step(first), false
	beatenBy := series // the last series that won a tie. It often does so at many steps
	for i := 0; ; i++ {
		if i += untilContender(r.bars[first+i:], values[i:], r.sign); i == len(values) {
			break
		}
		if bar := r.bars[first+i]; r.sign*values[i] == bar && bar > math.Inf(-1) {
			if worst := r.heaps[first+i][0].series; worst == beatenBy || labels.Compare(worst, series) < 0 {
				beatenBy = worst
				continue
			}
		}
		k := r.p.spec.param(step + i)
		kept = r.offer(first+i, ranked{series: series, value: values[i]}, k) || kept
		if heap := r.heaps[first+i]; len(heap) > 0 && float64(len(heap)+1) > k {
			r.bars[first+i] = r.sign * heap[0].value
		}
	}
	if kept {
		r.p.meter.take(int64(series.ByteSize()))
	}
}

// untilContender counts the values before the first that is present, and not below its bar.
//
//go:noinline // inlined, its loop spills registers
func untilContender(bars, values []float64, sign float64) int {
	bars = bars[:len(values)]
	for i, v := range values {
		if !(sign*v < bars[i]) && !steps.IsAbsent(v) {
			return i
		}
	}
	return len(values)
}

func (r *ranking) addHistogram(cell int, h *histogram.FloatHistogram, series labels.Labels) {
	if k := r.k(cell); r.sign != 0 && k >= 1 {
		r.p.ignore(cell)
	} else if r.offer(cell, ranked{series: series, histogram: steps.CopyHistogram(nil, h)}, k) {
		r.p.meter.take(int64(series.ByteSize()) + int64(h.Size()))
	}
}

// offer reports whether the heap grew. A sample that only replaces another is
// taken to need as much memory as that did.
func (r *ranking) offer(cell int, s ranked, k float64) bool {
	heap := r.heaps[cell]
	if heap == nil && k >= 1 {
		const firstRoom = 4 // k may be far above the series there are
		heap = extend(&r.p.meter, heap, int(min(k, firstRoom)), ranked{})[:0]
	}
	if float64(len(heap)+1) <= k {
		heap = push(&r.p.meter, heap, s)
		r.heaps[cell] = heap
		for i := len(heap) - 1; i > 0 && r.compare(heap[(i-1)/2], heap[i]) < 0; i = (i - 1) / 2 {
			heap[i], heap[(i-1)/2] = heap[(i-1)/2], heap[i]
		}
		return true
	}
	if len(heap) > 0 && r.compare(s, heap[0]) < 0 {
		i := 0
		for child := 1; child < len(heap); child = 2*i + 1 {
			if child+1 < len(heap) && r.compare(heap[child], heap[child+1]) < 0 {
				child++
			}
			if r.compare(s, heap[child]) >= 0 {
				break
			}
			heap[i], i = heap[child], child
		}
		heap[i] = s
	}
	return false
}

// encode writes a series' labels the first time, and its number afterwards.
func (r *ranking) encode(e *wire.Encoder, from, to int) {
	numbers := map[labels.Labels]int{}
	for _, heap := range r.heaps[from:to] {
		e.Count(len(heap))
		for _, s := range heap {
			n := numbers[s.series]
			if e.Int(n); n == 0 {
				e.Labels(s.series)
				numbers[s.series] = len(numbers) + 1
			}
			if e.Bool(s.histogram != nil); s.histogram != nil {
				e.Histogram(s.histogram)
			} else {
				e.Float(s.value)
			}
		}
	}
}

func (r *ranking) merge(d *decoder, from, to int) {
	var known []labels.Labels
	var counted []bool // whether the meter has the labels
	for cell := from; cell < to; cell++ {
		for range d.Count() {
			n := d.Int()
			if n == 0 {
				known, counted = append(known, d.Labels()), append(counted, false)
				n = len(known)
			}
			if n > len(known) || d.Err() != nil {
				d.Fail(wire.ErrMalformed)
				return
			}
			series := known[n-1]
			if d.Bool() {
				r.addHistogram(cell, d.Histogram(), series)
			} else if r.offer(cell, ranked{series: series, value: d.Float()}, r.k(cell)) && !counted[n-1] {
				counted[n-1] = r.p.meter.take(int64(series.ByteSize()))
			}
		}
	}
}

// finish adds rows best first, which is the order that an instant query keeps.
func (r *ranking) finish(out *result, _ labels.Labels, from, to int) {
	rows := map[labels.Labels]int{}
	var sorted []ranked
	for step, heap := range r.heaps[from:to] {
		sorted = append(sorted[:0], heap...)
		slices.SortFunc(sorted, r.compare)
		for _, s := range sorted {
			i, ok := rows[s.series]
			if !ok {
				if out.row(s.series) == nil {
					return
				}
				i = len(out.rows) - 1
				rows[s.series] = i
			}
			switch row := &out.rows[i]; {
			case row.Has(step):
				out.err = errDuplicate
			case s.histogram != nil:
				out.setHistogram(row, step, s.histogram)
			default:
				row.Floats[step] = s.value
			}
		}
	}
}
