package plan

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// Encode appends f. The matchers of its selectors go apart from its program, which is then alike in
// thousands of queries, and which a store decodes once.
func (f *Fragment) Encode(e *wire.Encoder) {
	var program, selectors wire.Encoder
	f.Program.encode(&program)
	if f.Root != nil {
		f.Root.Walk(steps.Grid{}, func(n *Node, _ steps.Grid) {
			if n.Kind == Scan {
				encodeMatchers(&selectors, f.Matchers(n))
			}
		})
	}
	f.encodeEvaluators(e)
	e.Bytes(program.B)
	e.Bytes(selectors.B)
	f.Grid.Encode(e)
	f.Lookup.encode(e)
	f.Tenants.Encode(e)
	f.Partition.Encode(e)
	e.Varint(f.Cap.Series)
	e.Float(f.Cap.CPU)
	e.Varint(f.Cap.Bytes)
	e.Varint(f.Cap.Candidates)
	f.encodeFlags(e)
	e.Bytes(f.Brackets)
	for _, in := range f.Inputs {
		if e.Bool(in.BuildSide != nil); in.BuildSide != nil {
			in.BuildSide.Encode(e)
		} else {
			e.Floats(in.Scalar)
		}
	}
}

// DecodeFragment reads what Encode wrote. The fragment points into b.
func DecodeFragment(b []byte) (*Fragment, error) {
	d := wire.NewDecoder(b)
	decodeEvaluators(d) // see CheckEvaluator
	program, err := programOf(d.Bytes())
	if err != nil {
		return nil, fmt.Errorf("decoding a fragment: %w", err)
	}
	f := &Fragment{Program: program, selectors: make([][]*labels.Matcher, program.scans)}
	selectors := wire.NewDecoder(d.Bytes())
	for i := range f.selectors {
		f.selectors[i] = decodeMatchers(selectors)
	}
	f.Grid, f.Lookup, f.Tenants = steps.DecodeGrid(d), decodeLookup(d), tenant.Decode(d)
	f.Partition, f.Cap = DecodePartition(d), Cap{d.Varint(), d.Float(), d.Varint(), d.Varint()}
	f.decodeFlags(d)
	if f.Brackets = d.Bytes(); !f.SizeOnly {
		for range program.inputs {
			if d.Bool() {
				f.Inputs = append(f.Inputs, Input{BuildSide: broadcast.Decode(d)})
			} else {
				f.Inputs = append(f.Inputs, Input{Scalar: d.Floats()})
			}
		}
	}
	if err = cmp.Or(selectors.Finish(), d.Finish()); err == nil {
		err = f.check()
	}
	if err != nil {
		return nil, fmt.Errorf("decoding a fragment: %w", err)
	}
	return f, nil
}

// A fragment has one byte of these. If it has hasFirst, that shard follows.
const (
	isSizeOnly = 1 << iota
	hasFirst
)

func (f *Fragment) encodeFlags(e *wire.Encoder) {
	var flags byte
	if f.SizeOnly {
		flags = isSizeOnly
	}
	if f.First == 0 {
		e.Byte(flags)
		return
	}
	e.Byte(flags | hasFirst)
	e.Int(f.First)
}

func (f *Fragment) decodeFlags(d *wire.Decoder) {
	flags := d.Byte()
	if flags > isSizeOnly|hasFirst {
		d.Fail(wire.ErrMalformed)
	}
	if f.SizeOnly = flags&isSizeOnly != 0; flags&hasFirst != 0 {
		f.First = d.Int()
	}
}

func (p *Program) encode(e *wire.Encoder) {
	e.Byte(byte(p.Output))
	if p.Output == SendBuildSide || p.Output == SendSignatures {
		e.Bool(p.Matching.On)
		encodeStrings(e, p.Matching.MatchingLabels)
		encodeStrings(e, p.Matching.Include)
	}
	if p.Output < SendSamples {
		e.Varint(int64(p.Lookback))
		p.Root.encode(e, p.Root.First)
	}
}

func decodeProgram(b []byte) (*Program, error) {
	d := wire.NewDecoder(b)
	p := &Program{Output: Output(d.Byte())}
	if p.Output == SendBuildSide || p.Output == SendSignatures {
		p.Matching = &parser.VectorMatching{On: d.Bool(), MatchingLabels: decodeStrings(d), Include: decodeStrings(d)}
	}
	if p.Output < SendSamples {
		p.Lookback = time.Duration(d.Varint())
		p.Root = p.decodeNode(d, 0)
	}
	if p.Output >= outputs {
		d.Fail(wire.ErrMalformed)
	}
	if err := d.Finish(); err != nil || p.Root == nil {
		return p, err
	}
	if err := p.check(); err != nil {
		return nil, err
	}
	p.Root.Walk(steps.Grid{}, func(n *Node, _ steps.Grid) { n.rememberReach(p.Lookback) })
	needed, projects := p.neededLabels()
	p.needs = &needs{needed, projects}
	return p, nil
}

// encode writes n as PromQL, with IDs that count from first, so that a
// subexpression has the same bytes in every query.
func (n *Node) encode(e *wire.Encoder, first int) {
	e.Byte(byte(n.Kind))
	e.Int(n.ID - first)
	e.Bool(n.Once)
	e.Bool(n.Divisible)
	e.Bool(n.Approximate)
	e.Bool(n.Replays)
	e.Bool(n.Tiered)
	e.Varint(n.LaterTier)
	bare := upstream.Clone(n.Expr, func(original, copied *parser.VectorSelector) {
		if original == n.Selector {
			copied.Name, copied.LabelMatchers = "_", nil
		}
	})
	lists, fills := modifiers(bare)
	var apart wire.Encoder
	for _, list := range lists {
		encodeStrings(&apart, *list)
		*list = nil
	}
	for _, fill := range fills {
		if apart.Bool(*fill != nil); *fill != nil {
			apart.Float(**fill)
		}
		*fill = nil
	}
	// The printer leaves this one character as it is, and the parser refuses it.
	e.String(strings.ReplaceAll(bare.String(), "\ufffd", `\ufffd`))
	e.B = append(e.B, apart.B...)
	if n.Kind == Scan {
		e.Bool(n.Selector.SkipHistogramBuckets)
	}
	e.Count(len(n.Inputs))
	for i, in := range n.Inputs {
		if n.Receives(i) {
			e.Byte(byte(Broadcast))
		} else {
			in.encode(e, first)
		}
	}
}

// modifiers returns the parts of an operator that travel apart from its text. The printer does not quote
// a label such as "inf", which the parser then refuses, and it prints the fills 0 and -0 as one.
func modifiers(op parser.Expr) (lists []*[]string, fills []**float64) {
	switch e := op.(type) {
	case *parser.AggregateExpr:
		return []*[]string{&e.Grouping}, nil
	case *parser.BinaryExpr:
		if m := e.VectorMatching; m != nil {
			return []*[]string{&m.MatchingLabels, &m.Include}, []**float64{&m.FillValues.LHS, &m.FillValues.RHS}
		}
	}
	return nil, nil
}

// decodeNode calls every operator Together: a store need not know more.
func (p *Program) decodeNode(d *wire.Decoder, depth int) *Node {
	n := &Node{Kind: Kind(d.Byte())}
	if n.Kind == Broadcast {
		n.InputIndex = p.inputs
		p.inputs++
		return n
	}
	n.Place, n.ID, n.Once, n.Divisible, n.Approximate = Together, d.Int(), d.Bool(), d.Bool(), d.Bool()
	n.Replays, n.Tiered, n.LaterTier = d.Bool(), d.Bool(), d.Varint()
	text := d.String()
	expr, err := AllFeatures.unmeasured().ParseExpr(text)
	if err != nil || n.Kind > Broadcast || depth > 2*maxDepth {
		d.Fail(fmt.Errorf("%w: operator %q", wire.ErrMalformed, text))
		return n
	}
	lists, fills := modifiers(expr)
	for _, list := range lists {
		*list = decodeStrings(d)
	}
	for _, fill := range fills {
		if d.Bool() {
			*fill = new(d.Float())
		}
	}
	numberOperands(expr)
	if n.Expr = expr; n.Kind == Scan {
		if n.Selector = selectorOf(n.Expr); n.Selector == nil {
			d.Fail(wire.ErrMalformed)
			return n
		}
		n.Selector.SkipHistogramBuckets, n.Selector.Name, n.scanIndex = d.Bool(), "_", p.scans
		p.scans++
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
	e.Int(min(l.Limit, math.MaxInt32-1)) // A store looks for one more.
	e.Bool(l.RuleState)
	e.Count(len(l.Matchers))
	for _, matchers := range l.Matchers {
		encodeMatchers(e, matchers)
	}
}

func decodeLookup(d *wire.Decoder) Lookup {
	l := Lookup{Name: d.String(), MinT: d.Varint(), MaxT: d.Varint(), Limit: d.Int(), RuleState: d.Bool()}
	for range d.Count() {
		l.Matchers = append(l.Matchers, decodeMatchers(d))
	}
	return l
}

func encodeMatchers(e *wire.Encoder, matchers []*labels.Matcher) {
	e.Count(len(matchers))
	for _, m := range matchers {
		e.Byte(byte(m.Type))
		e.String(m.Name)
		e.String(m.Value)
	}
}

func decodeMatchers(d *wire.Decoder) []*labels.Matcher {
	matchers := make([]*labels.Matcher, d.Count())
	plain := make([]labels.Matcher, len(matchers))
	for i := range matchers {
		m := &plain[i]
		var err error
		if m.Type, m.Name, m.Value = labels.MatchType(d.Byte()), d.String(), d.String(); m.Type != labels.MatchEqual && m.Type != labels.MatchNotEqual {
			m, err = newPattern(m.Type, m.Name, m.Value)
		}
		if err != nil || m.Type > labels.MatchNotRegexp || d.Err() != nil {
			d.Fail(wire.ErrMalformed)
			return nil
		}
		matchers[i] = m
	}
	return matchers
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

// DecodeWithin is DecodeFragment, once it has reserved the memory for that.
func DecodeWithin(b []byte, account *budget.Account) (*Fragment, error) {
	if err := account.Reserve(DecodedBytes(b)); err != nil {
		return nil, err
	}
	return DecodeFragment(b)
}

// DecodedBytes bounds the memory that DecodeFragment takes for b.
func DecodedBytes(b []byte) int64 {
	d := wire.NewDecoder(b)
	decodeEvaluators(d)
	program, _ := d.Bytes(), d.Bytes()
	text := b[:len(b)-len(d.B)] // with the selectors
	if len(program) > 0 && Output(program[0]) >= SendSamples {
		text = b
	}
	return int64(BytesPerChar*len(text) + len(b))
}
