package eval

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/broadcast"
	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

// A side of more bytes than this is worth a round of questions to the shards, to
// learn which of its rows they can use. Tests lower it.
var narrowAbove int64 = 8 << 10

const (
	// A shard with more series than this does not list their signatures: the
	// join will use most of the side anyway.
	mostSignatures = 512
	// largestSide is far beyond what can be sent to every store.
	largestSide = 1 << 30
)

// side evaluates the side of a Join that is looked up, and reserves it.
func (r *root) side(ctx context.Context, join *plan.Node, g steps.Grid) (input, error) {
	in, err := r.gatherSide(ctx, join, g)
	if err != nil || join.Matching().Card == parser.CardManyToMany {
		return in, err
	}
	if conflicts := in.side.Conflicts(g.Len); conflicts != nil {
		if err := r.manyToMany(ctx, join, g, conflicts); err != nil {
			r.release(in)
			return input{}, err
		}
	}
	return in, nil
}

func (r *root) gatherSide(ctx context.Context, join *plan.Node, g steps.Grid) (input, error) {
	_, i := join.Sides()
	if one := join.Inputs[i]; one.Place != plan.Root && g.Len > 0 && one.Pushes(r.partition) {
		program := &plan.Program{Task: plan.SendSide, Root: one, Lookback: r.lookback, Matching: join.Matching()}
		merged, notes, err := r.scatter(ctx, program, g)
		if err == nil {
			defer merged.Release()
			notes.Add(shiftNotes(&steps.Table{Notes: merged.Notes}, one.First).Notes...)
			return r.newSide(g, notes, merged.Records()...)
		}
		if !errors.Is(err, errDoubt) {
			return input{}, err
		}
	}
	t, err := r.eval(ctx, join.Inputs[i], g)
	if err != nil {
		return input{}, err
	}
	defer r.release(input{Table: t})
	var rows []byte
	for _, row := range t.Rows {
		rows = broadcast.AppendRow(rows, join.Matching(), row)
	}
	return r.newSide(g, t.Notes, rows)
}

func (r *root) newSide(g steps.Grid, notes steps.Notes, rows ...[]byte) (input, error) {
	size := 0
	for _, b := range rows {
		size += len(b)
	}
	if size > largestSide {
		return input{}, failure.New(failure.Execution, `the "one" side of a join has over 1 GiB: select fewer series or steps`)
	}
	side := broadcast.New(rows...)
	if err := r.account.Reserve(side.Size()); err != nil {
		return input{}, err
	}
	return input{Table: &steps.Table{Grid: g, Notes: notes}, side: side}, nil
}

// manyToMany is for steps at which a join's side has a signature twice.
// Prometheus fails at such a step if the other side has any sample at all, even
// one that matches nothing.
func (r *root) manyToMany(ctx context.Context, join *plan.Node, g steps.Grid, conflicts []bool) error {
	many, one := join.Sides()
	present, err := r.evalUnsplit(ctx, join.Inputs[many].Presence(), asPresence, g)
	if err != nil {
		return err
	}
	defer r.release(input{Table: present})
	for step, conflict := range conflicts {
		if !conflict || len(present.Rows) == 0 || !present.Rows[0].Has(step) {
			continue
		}
		// The message names the two series, whose labels the side has not kept.
		if join.Inputs[one].Divisible {
			g = g.Slice(step, step+1)
		}
		inputs := make([]input, 2)
		inputs[many].Table = present
		if join.Splits(one, r.partition.Key) {
			inputs[one].Table, err = r.eval(ctx, join.Inputs[one], g)
		} else {
			inputs[one].Table, err = r.evalUnsplit(ctx, join.Inputs[one], asRows, g)
		}
		if err != nil {
			return err
		}
		defer r.release(inputs[one])
		if _, err = r.apply(ctx, join, g, inputs, nil); err == nil {
			err = failure.New(failure.Unavailable, "the series of a join changed while they were read: try again")
		}
		return err
	}
	return nil
}

// narrow swaps a large side for the rows that the other side's series can match.
// A series that arrives after the shards were asked finds no match, which is the
// same as its arriving after the query.
func (r *root) narrow(ctx context.Context, join *plan.Node, g steps.Grid, in input) (input, error) {
	if !join.Narrows || in.side.Size() <= narrowAbove {
		return in, nil
	}
	many, _ := join.Sides()
	lookup := join.Inputs[many].Selects(join.Steps(g), r.lookback)
	lookup.Limit = mostSignatures
	f := plan.NewLookup(plan.SendSignatures, lookup)
	f.Matching = join.Matching()
	merged, err := r.cluster.Scatter(ctx, f)
	if err != nil {
		return in, err
	}
	defer merged.Release()

	var hashes []uint32
	for _, record := range merged.Records() {
		if len(record) == 0 { // too many
			return in, nil
		}
		for b := range slices.Chunk(record, 4) {
			hashes = append(hashes, binary.LittleEndian.Uint32(b))
		}
	}
	narrowed := in.side.Narrow(hashes)
	r.account.Release(in.side.Size() - narrowed.Size())
	return input{Table: in.Table, side: narrowed}, nil
}

// join evaluates a Join, giving the engine only those rows of the side that match.
func (m *machine) join(ctx context.Context, n *plan.Node, g steps.Grid, inputs []input) (*steps.Table, error) {
	many, one := n.Sides()
	matching, matches := n.Matching(), &steps.Table{Grid: g}
	defer m.release(input{Table: matches})

	var signature []byte
	seen := map[string]bool{}
	b := labels.NewBuilder(labels.EmptyLabels())
	for _, row := range inputs[many].Rows {
		if signature = broadcast.Signature(signature[:0], matching, row.Labels); seen[string(signature)] {
			continue
		}
		seen[string(signature)] = true
		for match := range inputs[one].side.Match(signature) {
			if b.Reset(row.Labels); matching.On {
				b.Keep(matching.MatchingLabels...)
			} else {
				schema.Metadata{}.SetToLabels(b.Del(matching.MatchingLabels...))
			}
			b.Reset(b.Labels())
			match.Include(matching, b)
			dense := expand(match, b.Labels(), g)
			if err := m.account.Reserve((&steps.Table{Rows: []steps.Row{dense}}).Size()); err != nil {
				return nil, err
			}
			matches.Rows = append(matches.Rows, dense)
		}
	}
	inputs = slices.Clone(inputs)
	inputs[one] = input{Table: matches}
	return m.apply(ctx, n, g, inputs, nil)
}

func expand(match broadcast.Row, series labels.Labels, g steps.Grid) steps.Row {
	row := steps.Row{Labels: series, Floats: steps.Blank(g.Len)}
	for run := range match.Runs() {
		for step := run.From; step < run.To; step++ {
			row.Floats[step] = run.Float
		}
		if run.Histogram != nil {
			setHistogram(&row, run.From, run.Histogram)
		}
	}
	return row
}
