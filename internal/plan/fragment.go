package plan

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/broadcast"
	"github.com/fanoutdb/fanout/internal/steps"
	"github.com/fanoutdb/fanout/internal/wire"
)

// A Task says what shards send back. Its number is part of the wire format.
type Task uint8

const (
	// These evaluate a program's Root.
	SendState Task = iota // the partial state of an Aggregate
	SendRows              // the rows
	SendSide              // the rows, as the side of a join

	// These read what a Lookup selects.
	SendSamples    // raw samples
	SendSignatures // the hashes of the series' signatures in a join
	SendSeries
	SendLabelNames
	SendLabelValues

	tasks
)

// A Program is the part of a fragment that is the same whenever a query is
// asked. A store decodes it once, and fragments share it: it is read only.
type Program struct {
	Task     Task
	Root     *Node // nil for a task that reads a Lookup
	Lookback time.Duration
	Matching *parser.VectorMatching // the join's, for SendSide and SendSignatures

	inputs int // how many Broadcast nodes it has
}

// A Lookup selects series without evaluating anything.
type Lookup struct {
	Name       string              // the label whose values are wanted
	Matchers   [][]*labels.Matcher // a series must match one list; none means every series
	MinT, MaxT int64
	Limit      int // 0: none
}

// An Input is what the root has computed for a Broadcast node.
type Input struct {
	Scalar []float64 // one a step
	Side   *broadcast.Side
}

// An Allowance is the most that a fragment may take on each shard; beyond that it
// fails with budget.ErrOversize. A zero sets no bound.
type Allowance struct {
	Series, Points int64
	Bytes          int64 // of its partial
}

// With returns a copy of f that has another allowance.
func (f *Fragment) With(a Allowance) *Fragment {
	return &Fragment{Program: f.Program, Grid: f.Grid, Inputs: f.Inputs, Lookup: f.Lookup, Partition: f.Partition, Allowance: a, Brackets: f.Brackets}
}

// A Fragment is the work that every shard does for one exchange. It must not
// change once it has been encoded.
type Fragment struct {
	*Program
	Grid   steps.Grid
	Inputs []Input // by Slot: in the order of the program's inputs, depth first
	Lookup Lookup  // a program has only its times

	Partition Partition // the series that a program's selectors see
	Allowance Allowance
	// Brackets is an encoded partial that each store's partial starts from.
	Brackets []byte
	// Estimate asks for a Records partial that says what the fragment would
	// cost, from the index alone.
	Estimate bool
	// Wave is the most shards to ask at once, or 0 for all. It is not encoded.
	Wave int
	// Heavy says that it will keep the stores busy for long. Like Wave, it is not sent.
	Heavy bool

	encode  sync.Once
	encoded []byte
}

// NewFragment returns the fragment that runs a program on g.
func NewFragment(p *Program, g steps.Grid, inputs []Input) *Fragment {
	f := &Fragment{Program: p, Grid: g, Inputs: inputs}
	f.Lookup.MinT, f.Lookup.MaxT = p.Root.Selects(g, p.Lookback).Window()
	return f
}

// NewLookup returns the fragment that reads what l selects.
func NewLookup(task Task, l Lookup) *Fragment {
	return &Fragment{Program: &Program{Task: task}, Grid: steps.Grid{Len: 1}, Lookup: l}
}

// Selects returns all that n, and what runs on the shards with it, reads for g.
func (n *Node) Selects(g steps.Grid, lookback time.Duration) Lookup {
	l := Lookup{MinT: math.MaxInt64, MaxT: math.MinInt64}
	n.Walk(g, func(n *Node, g steps.Grid) {
		if n.Kind == Scan && g.Len > 0 {
			mint, maxt := n.Window(g, lookback)
			l.Matchers = append(l.Matchers, n.Selector.LabelMatchers)
			l.MinT, l.MaxT = min(l.MinT, mint), max(l.MaxT, maxt)
		}
	})
	if l.Matchers == nil { // a subquery without a step
		l.MinT, l.MaxT = g.Start, g.Start
	}
	return l
}

func (l Lookup) Window() (mint, maxt int64) { return l.MinT, l.MaxT }

// Window returns the times of the samples that f can read.
func (f *Fragment) Window() (mint, maxt int64) { return f.Lookup.Window() }

// String says what f asks for, in a line.
func (f *Fragment) String() string {
	if f.Estimate {
		return "cost of " + f.With(Allowance{}).String()
	}
	if f.Root == nil {
		return fmt.Sprintf("%s of %v", [...]string{"samples", "signatures", "series", "label names", "label values"}[f.Task-SendSamples], f.Lookup.Matchers)
	}
	return f.Root.name()
}

func (n *Node) name() string {
	if n.source != nil {
		return n.source.String()
	}
	return n.Expr.String()
}

// Encode appends f. It does the work only once.
func (f *Fragment) Encode(e *wire.Encoder) {
	f.encode.Do(func() {
		var e, program wire.Encoder
		f.Program.encode(&program)
		e.Bytes(program.B)
		f.Grid.Encode(&e)
		f.Lookup.encode(&e)
		f.Partition.Encode(&e)
		for _, most := range [...]int64{f.Allowance.Series, f.Allowance.Points, f.Allowance.Bytes} {
			e.Varint(most)
		}
		e.Bool(f.Estimate)
		e.Bytes(f.Brackets)
		for _, in := range f.Inputs {
			if e.Bool(in.Side != nil); in.Side != nil {
				in.Side.Encode(&e)
			} else {
				e.Floats(in.Scalar)
			}
		}
		f.encoded = e.B
	})
	e.B = append(e.B, f.encoded...)
}

// DecodeFragment reads what Encode wrote, and keeps no reference to b.
func DecodeFragment(b []byte) (*Fragment, error) {
	d := wire.NewDecoder(b)
	program, err := cachedProgram(d.Bytes())
	if err != nil {
		return nil, fmt.Errorf("decoding a fragment: %w", err)
	}
	f := &Fragment{Program: program, Grid: steps.DecodeGrid(d), Lookup: decodeLookup(d)}
	f.Partition, f.Allowance = DecodePartition(d), Allowance{d.Varint(), d.Varint(), d.Varint()}
	if f.Estimate, f.Brackets = d.Bool(), bytes.Clone(d.Bytes()); f.Estimate { // it has no inputs
		return f, d.Finish()
	}
	d.B = bytes.Clone(d.B) // sides point into it
	for range program.inputs {
		if d.Bool() {
			f.Inputs = append(f.Inputs, Input{Side: broadcast.Decode(d)})
		} else {
			f.Inputs = append(f.Inputs, Input{Scalar: d.Floats()})
		}
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decoding a fragment: %w", err)
	}
	return f, nil
}

// programs spares a store from parsing what dashboards ask again and again.
// Long programs are left out, as they may hold large regular expressions.
var programs, _ = lru.New[string, *Program](4096)

const longestCachedProgram = 1024

// expands finds the repeats and classes that can make a short expression large.
var expands = regexp.MustCompile(`[0-9,]\}|\\[pP]`)

func cachedProgram(b []byte) (*Program, error) {
	key := string(b)
	if p, ok := programs.Get(key); ok {
		return p, nil
	}
	d := wire.NewDecoder(b)
	p := decodeProgram(d)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	if len(b) <= longestCachedProgram && !expands.Match(b) {
		programs.Add(key, p)
	}
	return p, nil
}

func (p *Program) encode(e *wire.Encoder) {
	e.Byte(byte(p.Task))
	if p.Task == SendSide || p.Task == SendSignatures {
		e.Bool(p.Matching.On)
		encodeStrings(e, p.Matching.MatchingLabels)
		encodeStrings(e, p.Matching.Include)
	}
	if p.Task < SendSamples {
		e.Varint(int64(p.Lookback))
		p.Root.encode(e, p.Root.First)
	}
}

func decodeProgram(d *wire.Decoder) *Program {
	p := &Program{Task: Task(d.Byte())}
	if p.Task == SendSide || p.Task == SendSignatures {
		p.Matching = &parser.VectorMatching{On: d.Bool(), MatchingLabels: decodeStrings(d), Include: decodeStrings(d)}
	}
	if p.Task < SendSamples {
		p.Lookback = time.Duration(d.Varint())
		p.Root = p.decodeNode(d, 0)
	}
	if p.Task >= tasks {
		d.Fail(wire.ErrMalformed)
	}
	return p
}

// encode writes n as PromQL, with IDs that count from first, so that a
// subexpression has the same bytes in every query.
func (n *Node) encode(e *wire.Encoder, first int) {
	e.Byte(byte(n.Kind))
	e.Int(n.ID - first)
	e.Bool(n.Once)
	e.Bool(n.Divisible)
	e.Bool(n.Kind == Scan && n.Selector.SkipHistogramBuckets)
	// The printer leaves this one character as it is, and the parser refuses it.
	e.String(strings.ReplaceAll(n.Expr.String(), "\ufffd", `\ufffd`))
	e.Count(len(n.Inputs))
	for i, in := range n.Inputs {
		if n.Receives(i) {
			e.Byte(byte(Broadcast))
		} else {
			in.encode(e, first)
		}
	}
}

// decodeNode calls every operator Together: a store need not know more.
func (p *Program) decodeNode(d *wire.Decoder, depth int) *Node {
	n := &Node{Kind: Kind(d.Byte())}
	if n.Kind == Broadcast {
		n.Slot = p.inputs
		p.inputs++
		return n
	}
	n.Place, n.ID, n.Once, n.Divisible = Together, d.Int(), d.Bool(), d.Bool()
	skipBuckets, text := d.Bool(), d.String()
	expr, err := AllFeatures.unmeasured().ParseExpr(text)
	if err != nil || n.Kind > Broadcast || depth > 2*maxDepth {
		d.Fail(fmt.Errorf("%w: operator %q", wire.ErrMalformed, text))
		return n
	}
	n.Expr = expr
	numberOperands(expr)
	if n.Kind == Scan {
		if n.Selector = selectorOf(expr); n.Selector == nil {
			d.Fail(wire.ErrMalformed)
			return n
		}
		n.Selector.SkipHistogramBuckets = skipBuckets
	}
	for i := d.Count(); i > 0 && d.Err() == nil; i-- {
		n.Inputs = append(n.Inputs, p.decodeNode(d, depth+1))
	}
	return n
}

func (l Lookup) encode(e *wire.Encoder) {
	e.String(l.Name)
	e.Varint(l.MinT)
	e.Varint(l.MaxT)
	e.Int(min(l.Limit, math.MaxInt32))
	e.Count(len(l.Matchers))
	for _, matchers := range l.Matchers {
		e.Count(len(matchers))
		for _, m := range matchers {
			e.Byte(byte(m.Type))
			e.String(m.Name)
			e.String(m.Value)
		}
	}
}

func decodeLookup(d *wire.Decoder) Lookup {
	l := Lookup{Name: d.String(), MinT: d.Varint(), MaxT: d.Varint(), Limit: d.Int()}
	for range d.Count() {
		var matchers []*labels.Matcher
		for range d.Count() {
			m, err := labels.NewMatcher(labels.MatchType(d.Byte()), d.String(), d.String())
			if err != nil || m.Type > labels.MatchNotRegexp || d.Err() != nil {
				d.Fail(wire.ErrMalformed)
				return l
			}
			matchers = append(matchers, m)
		}
		l.Matchers = append(l.Matchers, matchers)
	}
	return l
}

func encodeStrings(e *wire.Encoder, list []string) {
	e.Count(len(list))
	for _, s := range list {
		e.String(s)
	}
}

func decodeStrings(d *wire.Decoder) []string {
	list := make([]string, d.Count())
	for i := range list {
		list[i] = d.String()
	}
	return list
}
