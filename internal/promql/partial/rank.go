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
//
// Dashboards pick one info series for each pod in this way, so there may be millions of cells. None has a pointer or an allocation of its own.
type ranking struct {
	p       *Partial
	sign    float64
	heaps   []heapPlace
	bars    []float64 // no value that times sign is below its cell's bar can enter the heap
	samples []ranked  // of all heaps. One that outgrows its room moves to the end
	owners  []owner
	unowned int32 // the first of a chain of owners that are free, plus one
}

type heapPlace struct {
	at        int
	len, room int32
}

type ranked struct {
	value float64
	owner int32
}

// An owner is the series of some samples. In a limitk, each histogram has its own.
type owner struct {
	series    labels.Labels
	histogram *histogram.FloatHistogram
	uses      int32
	next      int32 // see unowned
	metered   int64 // the most bytes that this place has stood for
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
	return labels.Compare(r.owners[a.owner].series, r.owners[b.owner].series)
}

func (r *ranking) grow(cells int) {
	r.heaps = extend(&r.p.meter, r.heaps, cells, heapPlace{})
	r.bars = extend(&r.p.meter, r.bars, cells, math.Inf(-1))
}

func (r *ranking) heap(cell int) []ranked {
	h := r.heaps[cell]
	return r.samples[h.at:][:h.len]
}

// own returns a new owner, which the caller must release; or -1 if the meter refuses.
func (r *ranking) own(series labels.Labels, h *histogram.FloatHistogram) int32 {
	if r.unowned == 0 {
		if r.owners = push(&r.p.meter, r.owners, owner{}); r.p.meter.err != nil {
			return -1
		}
		r.unowned = int32(len(r.owners))
	}
	i := r.unowned - 1
	o := &r.owners[i]
	o.series, o.histogram, o.uses, r.unowned = series, h, 1, o.next
	return i
}

// release ends the use that own began. If some heap has kept the owner, its memory counts from now on.
func (r *ranking) release(i int32) {
	if i < 0 {
		return
	}
	if o := &r.owners[i]; o.uses > 1 {
		size := int64(o.series.ByteSize())
		if o.histogram != nil {
			size += int64(steps.HistogramSize(o.histogram))
		}
		r.p.meter.take(max(size-o.metered, 0))
		o.metered = max(o.metered, size)
	}
	r.drop(i)
}

func (r *ranking) drop(i int32) {
	o := &r.owners[i]
	o.uses--
	if o.uses == 0 {
		o.series, o.histogram, o.next, r.unowned = labels.EmptyLabels(), nil, r.unowned, i+1
	}
}

// k is a float, and at least 1 if anything is wanted at the step. A heap is
// full when one more sample would exceed it.
func (r *ranking) k(cell int) float64 { return r.p.spec.param(r.p.step(cell)) }

func (r *ranking) add(first int, values []float64, series labels.Labels) {
	step, owner := r.p.step(first), r.own(series, nil)
	defer r.release(owner)
	beatenBy := owner // the last that won a tie. It often does so at many steps
	for i := 0; ; i++ {
		if i += untilContender(r.bars[first+i:], values[i:], r.sign); i == len(values) {
			break
		}
		if bar := r.bars[first+i]; r.sign*values[i] == bar && bar > math.Inf(-1) {
			if worst := r.heap(first + i)[0].owner; worst == beatenBy || labels.Compare(r.owners[worst].series, series) <= 0 {
				beatenBy = worst
				continue
			}
		}
		k := r.p.spec.param(step + i)
		r.offer(first+i, ranked{values[i], owner}, k)
		if heap := r.heap(first + i); len(heap) > 0 && float64(len(heap)+1) > k {
			r.bars[first+i] = r.sign * heap[0].value
		}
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
	k := r.k(cell)
	if r.sign != 0 && k >= 1 {
		r.p.ignore(cell)
		return
	}
	owner := r.own(series, steps.CopyHistogram(nil, h))
	r.offer(cell, ranked{owner: owner}, k)
	r.release(owner)
}

func (r *ranking) offer(cell int, s ranked, k float64) {
	switch heap := r.heap(cell); {
	case r.p.meter.err != nil:
	case float64(len(heap)+1) <= k:
		r.insert(&r.heaps[cell], s, k)
	case len(heap) > 0 && r.compare(s, heap[0]) < 0:
		r.drop(heap[0].owner)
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
		r.owners[s.owner].uses++
	}
}

// insert adds to a heap that has fewer than k.
func (r *ranking) insert(h *heapPlace, s ranked, k float64) {
	if h.len == h.room {
		const firstRoom = 8 // k may be far above the series there are
		at, room := len(r.samples), int(min(k, max(firstRoom, 2*float64(h.room))))
		if at+room <= cap(r.samples) {
			r.samples = r.samples[:at+room]
		} else if r.samples = extend(&r.p.meter, r.samples, at+room, ranked{}); r.p.meter.err != nil {
			return
		}
		if h.len > 0 {
			copy(r.samples[at:], r.samples[h.at:][:h.len])
		}
		h.at, h.room = at, int32(room)
	}
	h.len++
	heap := r.samples[h.at:][:h.len]
	i := len(heap) - 1
	for ; i > 0 && r.compare(heap[(i-1)/2], s) < 0; i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = s
	r.owners[s.owner].uses++
}

// A numbering numbers the series of one group from 1 on. Several owners may have one series.
type numbering struct {
	numbers    map[labels.Labels]int
	last       int32 // owner; most often the next is the same
	lastNumber int
}

func (n *numbering) of(r *ranking, owner int32) (number int, isNew bool) {
	if n.lastNumber > 0 && owner == n.last {
		return n.lastNumber, false
	}
	series := r.owners[owner].series
	if number = n.numbers[series]; number == 0 {
		number, isNew = len(n.numbers)+1, true
		n.numbers[series] = number
	}
	n.last, n.lastNumber = owner, number
	return number, isNew
}

// encode writes a series' labels the first time, and its number afterwards.
func (r *ranking) encode(e *wire.Encoder, from, to int) {
	numbers := numbering{numbers: map[labels.Labels]int{}}
	for cell := from; cell < to; cell++ {
		e.Count(int(r.heaps[cell].len))
		for _, s := range r.heap(cell) {
			o := &r.owners[s.owner]
			if n, isNew := numbers.of(r, s.owner); isNew {
				e.Int(0)
				e.Labels(o.series)
			} else {
				e.Int(n)
			}
			if e.Bool(o.histogram != nil); o.histogram != nil {
				e.Histogram(o.histogram)
			} else {
				e.Float(s.value)
			}
		}
	}
}

func (r *ranking) merge(d *decoder, from, to int) {
	var known []int32 // owners
	defer func() {
		for _, owner := range known {
			r.release(owner)
		}
	}()
	for cell := from; cell < to; cell++ {
		for range d.Count() {
			n := d.Int()
			if n == 0 {
				known = append(known, r.own(d.Labels(), nil))
				n = len(known)
			}
			if n > len(known) || d.Err() != nil {
				d.Fail(wire.ErrMalformed)
				return
			}
			if owner := known[n-1]; !d.Bool() {
				r.offer(cell, ranked{d.Float(), owner}, r.p.spec.param(cell-from))
			} else if h := d.Histogram(); owner >= 0 {
				r.addHistogram(cell, h, r.owners[owner].series)
			}
		}
	}
}

// finish adds rows best first, which is the order that an instant query keeps.
func (r *ranking) finish(out *result, _ labels.Labels, from, to int) {
	numbers, before := numbering{numbers: map[labels.Labels]int{}}, len(out.rows)
	var sorted []ranked
	for step := range to - from {
		heap := r.heap(from + step)
		if len(heap) > 1 {
			sorted = append(sorted[:0], heap...)
			slices.SortFunc(sorted, r.compare)
			heap = sorted
		}
		for _, s := range heap {
			o := &r.owners[s.owner]
			n, isNew := numbers.of(r, s.owner)
			if isNew && out.row(o.series) == nil {
				return
			}
			switch row := &out.rows[before+n-1]; {
			case row.Has(step):
				out.err = ErrDuplicate
			case o.histogram != nil:
				out.setHistogram(row, step, o.histogram)
			default:
				row.Floats[step] = s.value
			}
		}
	}
}
