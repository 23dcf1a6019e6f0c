package planner

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A ring says which triple has each hash. A triple is the shards that are on the same three stores. A query pays for each
// store that it calls, so a window is made of whole triples.
//
// The topology gives each store an equal part of the ring. So the stores are even if each triple's load is in proportion to its width.
type ring struct {
	triples []float64 // the width of each, where 1 is the mean
	plots   []plot    // in rising order
}

type plot struct {
	topology.Range
	triple int
}

// A set has triples by their numbers.
type set = topology.ShardSet

func union(a, b set) set {
	both := a.Clone()
	both.Union(b)
	return both
}

// fewestTriples is the least that can be shared out. In a smaller cluster, each shard stands for a triple.
const fewestTriples = 4

func ringOf(t *topology.Topology) (r ring) {
	ranges, err := t.Ranges()
	if err != nil {
		panic(err) // A topology is checked as it is read.
	}
	numbers := map[string]int{}
	for shard, stores := range t.Shards {
		name := strings.Join(slices.Sorted(slices.Values(stores)), "\x00")
		if _, found := numbers[name]; !found {
			numbers[name] = len(numbers)
		}
		r.plots = append(r.plots, plot{ranges[shard], numbers[name]})
	}
	r.triples = make([]float64, len(numbers))
	if len(numbers) < fewestTriples {
		r.triples = make([]float64, len(r.plots))
		for shard := range r.plots {
			r.plots[shard].triple = shard
		}
	}
	for _, p := range r.plots {
		r.triples[p.triple] += p.Share() * float64(len(r.triples))
	}
	slices.SortFunc(r.plots, func(a, b plot) int { return cmp.Compare(a.First, b.First) })
	return r
}

// width returns that of a window, in triples of mean width.
func (r ring) width(w placement.Window) float64 { return w.Share() * float64(len(r.triples)) }

// level returns the load that a triple of mean width would have, if it were as full as this one.
func (r ring) level(loads []float64, triple int) float64 { return loads[triple] / r.triples[triple] }

// parts yields the triples of a window, some of them several times, each with a part of the window that it has.
func (r ring) parts(w placement.Window) iter.Seq2[int, float64] {
	if len(w) == 0 {
		w = placement.Window{{Last: 1<<64 - 1}}
	}
	return func(yield func(int, float64) bool) {
		whole := w.Share()
		for _, part := range w {
			for _, p := range r.plots[sort.Search(len(r.plots), func(i int) bool { return r.plots[i].Last >= part.First }):] {
				if p.First > part.Last {
					break
				}
				if !yield(p.triple, topology.Range{First: max(p.First, part.First), Last: min(p.Last, part.Last)}.Share()/whole) {
					return
				}
			}
		}
	}
}

// spreadOver adds a load, which may be negative, to the triples of a window.
func (r ring) spreadOver(loads []float64, w placement.Window, load float64) {
	for triple, part := range r.parts(w) {
		loads[triple] += load * part
	}
}

func (r ring) touched(w placement.Window) (triples set) {
	for triple := range r.parts(w) {
		triples.Add(triple)
	}
	return triples
}

// window returns that of some triples. That of all, or of none, is the whole ring.
func (r ring) window(triples set) (w placement.Window) {
	if triples.Len() == len(r.triples) {
		return nil
	}
	for _, p := range r.plots {
		switch n := len(w); {
		case !triples.Has(p.triple):
		case n > 0 && w[n-1].Last+1 == p.First:
			w[n-1].Last = p.Last
		default:
			w = append(w, p.Range)
		}
	}
	return w
}
