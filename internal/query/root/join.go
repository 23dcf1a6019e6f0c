package root

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

const (
	// A shard with more series than this does not list their signatures: the
	// join will use most of the build side anyway.
	mostSignatures = 512
	// largestSide is far beyond what can be sent to every store.
	largestSide = 1 << 30
)

// buildSide evaluates the build side of a Join that is looked up, and reserves it.
func (r *root) buildSide(ctx context.Context, join *plan.Node, g steps.Grid) (operator.Input, error) {
	in, err := r.gatherBuildSide(ctx, join, g)
	if err != nil || join.Matching().Card == parser.CardManyToMany {
		return in, err
	}
	if conflicts := in.BuildSide.Conflicts(g.Len); conflicts != nil {
		if err := r.manyToMany(ctx, join, g, conflicts); err != nil {
			r.Release(in)
			return operator.Input{}, err
		}
	}
	return in, nil
}

func (r *root) gatherBuildSide(ctx context.Context, join *plan.Node, g steps.Grid) (operator.Input, error) {
	_, i := join.Sides()
	if one := join.Inputs[i]; one.Place != plan.Root && g.Len > 0 && r.pushes(one) {
		if t, err := r.fromSharedRows(ctx, one, g); err != nil {
			return operator.Input{}, err
		} else if t != nil {
			return r.buildSideOf(join, t)
		}
		program := &plan.Program{Output: plan.SendBuildSide, Root: one, Lookback: r.Lookback, Matching: join.Matching()}
		merged, annos, err := r.scatter(ctx, program, g)
		if err == nil {
			defer merged.Release()
			if err := r.annotate(&annos, merged.Annotations.Renumber(one.First)); err != nil {
				return operator.Input{}, err
			}
			return r.newBuildSide(g, annos, len(merged.Records()), merged.Records()...)
		}
		if !errors.Is(err, evidence.ErrUnsafe) {
			return operator.Input{}, err
		}
	}
	t, err := r.eval(ctx, join.Inputs[i], g)
	if err != nil {
		return operator.Input{}, err
	}
	defer r.releaseTables(t)
	return r.buildSideOf(join, t)
}

func (r *root) buildSideOf(join *plan.Node, t *steps.Table) (operator.Input, error) {
	var rows []byte
	for _, row := range t.Rows {
		rows = broadcast.AppendRow(rows, join.Matching(), row)
	}
	return r.newBuildSide(t.Grid, t.Annotations, len(t.Rows), rows)
}

func (r *root) newBuildSide(g steps.Grid, annos steps.Annotations, count int, rows ...[]byte) (operator.Input, error) {
	size := 0
	for _, b := range rows {
		size += len(b)
	}
	if size > largestSide {
		return operator.Input{}, failure.New(failure.Execution, `the "one" side of a join has over 1 GiB: select fewer series or steps`)
	}
	scratch := int64(count) * broadcast.ScratchBytes
	if err := r.Account.Reserve(scratch); err != nil {
		return operator.Input{}, err
	}
	side := broadcast.New(rows...)
	r.Account.Release(scratch)
	in := operator.Input{Table: &steps.Table{Grid: g, Annotations: annos}, BuildSide: side}
	if err := r.Account.Reserve(in.Size()); err != nil {
		return operator.Input{}, err
	}
	return in, nil
}

// pack returns a build side as it is sent, and reserves that.
func pack(side *broadcast.BuildSide, account *budget.Account) (*broadcast.Packed, error) {
	most := 2 * side.Size() // a plain copy, and a compressed one
	if err := account.Reserve(most); err != nil {
		return nil, err
	}
	packed := side.Pack()
	account.Release(max(most-packed.Size(), 0))
	return packed, nil
}

// manyToMany is for steps at which a join's build side has a signature twice.
// Prometheus fails at such a step if the other side has any sample at all, even
// one that matches nothing.
func (r *root) manyToMany(ctx context.Context, join *plan.Node, g steps.Grid, conflicts []bool) error {
	many, one := join.Sides()
	present, err := r.evalUnsplit(ctx, join.Inputs[many].Presence(), asPresence, g)
	if err != nil {
		return err
	}
	defer r.releaseTables(present)
	for step, conflict := range conflicts {
		if !conflict || len(present.Rows) == 0 || !present.Rows[0].Has(step) {
			continue
		}
		// The message names the two series, whose labels the build side has not kept.
		if join.Inputs[one].Divisible {
			g = g.Slice(step, step+1)
		}
		inputs := make([]operator.Input, 2)
		inputs[many].Table = present.Pick(g)
		if join.Splits(one, r.partition.Key) {
			inputs[one].Table, err = r.eval(ctx, join.Inputs[one], g)
		} else {
			inputs[one].Table, err = r.evalUnsplit(ctx, join.Inputs[one], asRows, g)
		}
		if err != nil {
			return err
		}
		defer r.Release(inputs[one])
		if _, err = r.ApplyToRows(ctx, join, g, operator.Operands{Inputs: inputs}); err == nil {
			err = failure.New(failure.Unavailable, "the series of a join changed while they were read: try again")
		}
		return err
	}
	return nil
}

// narrow swaps a large build side for the rows that the other side's series can match.
// A series that arrives after the shards were asked finds no match, which is the
// same as its arriving after the query.
func (r *root) narrow(ctx context.Context, join *plan.Node, g steps.Grid, in operator.Input) (operator.Input, error) {
	if !join.Narrows || in.BuildSide.Size() <= r.Account.Limits().NarrowBytes {
		return in, nil
	}
	many, _ := join.Sides()
	lookup := join.Inputs[many].Selects(join.Steps(g), r.Lookback)
	lookup.Limit = mostSignatures
	f := plan.NewLookup(plan.SendSignatures, lookup)
	f.Matching = join.Matching()
	merged, err := r.received(r.stores.run(ctx, f, r.hasRoom))
	if err != nil {
		return in, err
	}
	defer merged.Release()

	var hashes []uint32
	for _, record := range merged.Records() {
		if len(record) == 0 { // too many
			return in, nil
		}
		if len(record)%4 != 0 {
			return in, fmt.Errorf("decoding signatures: %w", wire.ErrMalformed)
		}
		for b := range slices.Chunk(record, 4) {
			hashes = append(hashes, binary.LittleEndian.Uint32(b))
		}
	}
	narrowed := in.BuildSide.Narrow(hashes)
	r.Account.Release(in.BuildSide.Size() - narrowed.Size())
	return operator.Input{Table: in.Table, BuildSide: narrowed}, nil
}
