package partial

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// An Op is an aggregator. Its number is part of the wire format.
type Op uint8

const (
	// Rows gathers series as they are: each is its own group. Series with
	// equal labels become one if they share no step, and are an error if they do.
	Rows Op = iota
	// Strings is a sorted set of label names or values, without groups: see AddString.
	Strings
	Sum
	Avg
	Count
	Min // of equal zeros, -0
	Max // of equal zeros, +0
	Group
	Stddev
	Stdvar
	TopK    // of equal values, the least labels
	BottomK // likewise
	LimitK  // the least labels
	// CountValues sets Spec.ValueLabel on each group's labels.
	CountValues
	Quantile
	// Scalar is the one float at a step, or NaN where there are more or none.
	Scalar
	// Records is a bag of byte strings, without groups: see AddRecord.
	Records
	// LabelSets is a sorted set of series, without groups: see AddLabelSet.
	LabelSets
)

// A state holds an aggregator's cells, one for each group and step. It takes
// its memory from its partial's meter, and may drop input once that has failed.
type state interface {
	// grow makes room for so many cells in all.
	grow(cells int)
	// add adds values to consecutive cells of one group, skipping absent ones.
	add(first int, values []float64, series labels.Labels)
	addHistogram(cell int, h *histogram.FloatHistogram, series labels.Labels)
	// encode writes the cells [from, to), which are one group.
	encode(e *wire.Encoder, from, to int)
	// merge adds what encode wrote to the cells [from, to).
	merge(d *decoder, from, to int)
	// finish adds the rows of the group whose cells are [from, to).
	finish(out *result, group labels.Labels, from, to int)
}

var aggregators = [...]struct {
	name      string
	token     parser.ItemType
	param     bool
	cellBytes int
	state     func(*Partial) state
}{
	Rows:        {"rows", 0, false, 8, func(p *Partial) state { return &gathered{p: p} }},
	Strings:     {"strings", 0, false, 0, func(*Partial) state { return noCells{} }},
	Sum:         {"sum", parser.SUM, false, 16, func(p *Partial) state { return newTotal(p, false) }},
	Avg:         {"avg", parser.AVG, false, 24, func(p *Partial) state { return newTotal(p, true) }},
	Count:       {"count", parser.COUNT, false, 8, func(p *Partial) state { return &counter{p: p, most: math.MaxInt64} }},
	Min:         {"min", parser.MIN, false, 8, func(p *Partial) state { return &extreme{p: p, sign: -1} }},
	Max:         {"max", parser.MAX, false, 8, func(p *Partial) state { return &extreme{p: p, sign: 1} }},
	Group:       {"group", parser.GROUP, false, 8, func(p *Partial) state { return &counter{p: p, most: 1} }},
	Stddev:      {"stddev", parser.STDDEV, false, 56, func(p *Partial) state { return newSpread(p, true) }},
	Stdvar:      {"stdvar", parser.STDVAR, false, 56, func(p *Partial) state { return newSpread(p, false) }},
	TopK:        {"topk", parser.TOPK, true, 32, func(p *Partial) state { return &ranking{p: p, sign: 1} }},
	BottomK:     {"bottomk", parser.BOTTOMK, true, 32, func(p *Partial) state { return &ranking{p: p, sign: -1} }},
	LimitK:      {"limitk", parser.LIMITK, true, 32, func(p *Partial) state { return &ranking{p: p} }},
	CountValues: {"count_values", parser.COUNT_VALUES, false, 8, newValueCounter},
	Quantile:    {"quantile", parser.QUANTILE, true, 72, func(p *Partial) state { return &quantile{p: p} }},
	Scalar:      {"scalar", 0, false, 8, func(p *Partial) state { return &single{p: p} }},
	Records:     {"records", 0, false, 0, func(*Partial) state { return noCells{} }},
	LabelSets:   {"label sets", 0, false, 0, func(*Partial) state { return noCells{} }},
}

// OpOf returns the Op for one of the parser's aggregators. limit_ratio has
// none, since it judges each series alone.
func OpOf(token parser.ItemType) Op {
	for op, a := range aggregators {
		if token != 0 && a.token == token {
			return Op(op)
		}
	}
	panic("partial: no state for " + token.String())
}

func (op Op) String() string { return aggregators[op].name }
