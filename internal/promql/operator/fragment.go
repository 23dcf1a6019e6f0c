package operator

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Pipeline runs a fragment's operators on a store: batches go in, and their rows into a partial.
// It is for one goroutine. The partials of several merge into what one would have made of all batches.
type Pipeline struct {
	*program
	fragment *plan.Fragment
	source   operator
	rewrites bool // some operator overwrites or ignores a hashed label

	out     *partial.Partial
	groupOf func(series labels.Labels) labels.Labels
	handles memo[partial.Handle]
	ranks   bool // the partial needs a row's labels beside its group's
	record  []byte
	direct  *direct // nil unless the source is a selector, whose floats are all that the partial needs
}

// NewPipeline compiles f. The operators take their memory from account, and the partial from room.
// selectorOf says where in a Batch the series of a Scan are. The caller must close the pipeline.
func NewPipeline(ctx context.Context, f *plan.Fragment, selectorOf func(*plan.Node) int, account, room *budget.Account) (_ *Pipeline, err error) {
	p := &Pipeline{program: newProgram(ctx, f.Lookback, account), fragment: f}
	if p.out, err = NewPartial(f, room); err == nil {
		p.chooseGroups()
		p.evidence = &evidence.Collector{Partial: p.out, Account: room}
		p.source, err = p.compileTree(f.Source(), f.Grid)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	if m, ok := p.source.(*matcher); ok {
		m.grouping = f.GroupsJoinBy()
	}
	if s, ok := p.source.(*selector); ok && f.Output == plan.SendState && !p.ranks {
		p.direct = &direct{Pipeline: p, leaf: s}
	}
	for _, s := range p.selectors {
		s.index = selectorOf(s.node)
		s.summed = p.source == operator(s) && (p.out.Spec().Op == partial.Sum || p.out.Spec().Op == partial.Avg)
	}
	return p, nil
}

// NewPartial returns f's partial before any series is added. Its memory comes from room.
func NewPartial(f *plan.Fragment, room *budget.Account) (*partial.Partial, error) {
	switch f.Output {
	case plan.SendBuildSide:
		return partial.New(partial.Spec{Op: partial.Records, Grid: f.Grid}, room), nil
	case plan.SendRows:
		return partial.New(partial.Spec{Op: partial.Rows, Grid: f.Grid, Tiered: f.Root.Tiered}, room), nil
	}
	var param []float64
	if len(f.Root.Inputs) > 1 {
		param = f.Inputs[0].Scalar
	}
	spec, annos, err := SpecOf(f.Root, f.Grid, param)
	if err != nil {
		return nil, err
	}
	out := partial.New(spec, room)
	if out.Annotations = annos; len(f.Brackets) > 0 {
		if err := out.MergeEncoded(f.Brackets); err != nil {
			out.Release()
			return nil, err
		}
	}
	return out, nil
}

// chooseGroups says to which of the partial's groups a row goes.
func (p *Pipeline) chooseGroups() {
	switch f := p.fragment; f.Output {
	case plan.SendRows:
		p.groupOf = func(series labels.Labels) labels.Labels { return series }
	case plan.SendState:
		p.ranks = f.Root.Ranks()
		b := labels.NewBuilder(labels.EmptyLabels())
		p.groupOf = func(series labels.Labels) labels.Labels { return f.Root.Group(series, b) }
	}
	p.handles.compute = func(series labels.Labels) (partial.Handle, error) { return p.out.Group(p.groupOf(series)) }
}

// compileTree returns the operator for n and all beneath it.
func (p *Pipeline) compileTree(n *plan.Node, g steps.Grid) (_ operator, err error) {
	if g.Len == 0 {
		return none{}, nil
	}
	if err := p.keep(int(budget.Bound(8 * float64(g.Len)))); err != nil { // a subquery can have any number of steps
		return nil, err
	}
	inputs := make([]operand, len(n.Inputs))
	for i, in := range n.Inputs {
		if in.Kind == plan.Broadcast {
			inputs[i], err = p.received(p.fragment.Inputs[in.InputIndex])
		} else {
			inputs[i].vector, err = p.compileTree(in, n.InputGrid(i, g))
		}
		if err != nil {
			return nil, err
		}
	}
	p.rewrites = p.rewrites || len(n.Rewrites()) > 0 || n.MatchesOnSome()
	o, err := p.compile(n, n.Steps(g), inputs)
	if n.Steps(g).Len < g.Len {
		o = (&base{program: p.program, node: n, grid: g}).repeated(o)
	}
	return o, err
}

// received returns an input that the root has sent. A scan's pipelines share one unpacked
// build side, for which the first pays: they are all closed together.
func (p *Pipeline) received(in plan.Input) (o operand, err error) {
	if o.scalar = in.Scalar; in.BuildSide != nil {
		o.side, err = in.BuildSide.Unpack(p.keep)
	}
	return o, err
}

// Share lets the selectors of some pipelines reuse the rows of an equal one, of the same pipeline or
// an earlier. Until the next call, each batch must be run on one goroutine, in the pipelines' order.
func Share(pipelines ...*Pipeline) {
	var leaders []*selector
	for _, p := range pipelines {
		for _, s := range p.selectors {
			s.twin, s.reusable = nil, false
			if len(pipelines) == 1 && len(p.selectors) == 1 {
				return
			}
			if i := slices.IndexFunc(leaders, func(t *selector) bool { return t.index == s.index && t.equal(s) }); i >= 0 {
				s.twin = leaders[i]
			} else {
				leaders = append(leaders, s)
			}
		}
	}
}

// Prefetch makes it cheaper to run the batches that have these series of one of a Batch's Selected.
func (p *Pipeline) Prefetch(view *samples.View, selected int, ids []samples.ID) {
	for _, s := range p.selectors {
		if s.index == selected && s.twin == nil && s.across == nil {
			s.reader.PrefetchCells(ids[:s.aim(view, ids)], s.reach)
		}
	}
}

// HasOnlyFloats reports whether each selector has read some series, and none of those has had native histograms.
func (p *Pipeline) HasOnlyFloats() bool {
	return !slices.ContainsFunc(p.selectors, func(s *selector) bool { return s.keptRows == 0 || s.native != nil || s.slider != nil })
}

// Run adds a batch to the partial. After an error the pipeline runs no more, and the error goes to Finish.
func (p *Pipeline) Run(b *Batch) error {
	p.held = 0
	var rows []row
	var err error
	if p.direct != nil && p.direct.suits(b) {
		rows, err = p.direct.eval(b)
	} else {
		rows, err = p.source.eval(b)
	}
	if upstream.IsPromQLError(err) {
		return p.inFull(b, err)
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		err = p.add(&rows[i])
	}
	return err
}

// inFull runs a failed batch again with all the labels of its series, and returns the error, whose
// message may quote them.
func (p *Pipeline) inFull(b *Batch, err error) error {
	full := *b
	full.Selected = slices.Clone(b.Selected)
	for i := range full.Selected {
		full.Selected[i].Labels = nil
	}
	if _, again := p.source.eval(&full); upstream.IsPromQLError(again) {
		return again
	}
	return err
}

func (p *Pipeline) add(r *row) error {
	if p.fragment.Output == plan.SendBuildSide {
		p.record = broadcast.AppendRow(p.record[:0], p.fragment.Matching, r.whole())
		return p.out.AddRecord(p.record)
	}
	if p.fragment.Root.Tiered {
		return p.out.AddRows([]steps.Row{r.whole()}, p.groupOf)
	}
	group, err := p.handles.of(p.program, r)
	switch {
	case err != nil:
		return err
	case p.ranks || r.Histograms != nil:
		return p.out.Add(*group, r.whole())
	}
	return p.out.AddFloats(*group, r.from, r.span())
}

// Finish hands over the partial. It takes the error with which the scan has stopped, if any, and
// returns the one to report. If an operator overwrote a hashed label, this store may have only some of
// the samples of a resulting series. An error of PromQL's may then be false, so it is left for the
// root to decide.
func (p *Pipeline) Finish(err error) (*partial.Partial, error) {
	if p.rewrites && upstream.IsPromQLError(err) || errors.Is(err, evidence.ErrUnsafe) {
		err = p.evidence.Doubt()
	} else if upstream.IsPromQLError(err) && len(p.fragment.Source().Inputs) > 0 { // Another shard may fail further in.
		err = p.evidence.Fail(err)
	} else if err == nil {
		err = p.evidence.Flush()
	}
	if err != nil {
		return nil, err
	}
	if len(p.raised) > 0 {
		made := p.account.Scope()
		defer made.Close()
		annos, err := p.annotationsOfTree(made, p.fragment.Source(), p.fragment.Grid)
		if err := cmp.Or(err, p.out.Annotate(annos)); err != nil {
			return nil, err
		}
	}
	out := p.out
	p.out = nil
	return out, nil
}

func (p *Pipeline) annotationsOfTree(account *budget.Account, n *plan.Node, g steps.Grid) (steps.Annotations, error) {
	if g.Len == 0 {
		return nil, nil
	}
	annos := p.annotations(n)
	for i, in := range n.Inputs {
		below := account.Scope()
		raised, err := p.annotationsOfTree(below, in, n.InputGrid(i, g))
		if err == nil {
			err = LiftAnnotations(account, &annos, n, i, n.Steps(g), raised)
		}
		if below.Close(); err != nil {
			return nil, err
		}
	}
	if n.Once {
		return annos.Repeat(account, g.Len)
	}
	return annos, nil
}

// Close gives back the pipeline's memory, and its partial's unless Finish has handed that over.
func (p *Pipeline) Close() {
	if p.close(); p.out != nil {
		p.out.Release()
		p.out = nil
	}
}
