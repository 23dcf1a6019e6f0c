package shuffle

import (
	"container/heap"
	"fmt"
	"iter"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/partial"
)

// Runs are the rows of a table that was made as tasks. They stay encoded, in a
// sorted run for each task, which takes a third of a table's memory or less.
type Runs struct {
	Grid  steps.Grid
	parts []*partial.Partial // each has a header and a run, as records
	rows  int64
	json  int64
}

// NewRun encodes a sorted table. A row is its labels, then its samples, each led
// by twice the steps since the last, plus one for a histogram; then a 0.
func NewRun(t *steps.Table, account *budget.Account) (*partial.Partial, error) {
	// The least JSON for a row, a label and a point, apart from names and values.
	const rowJSON, labelJSON, pointJSON = len(`{"metric":{},"value":}`), len(`"":"",`) - 2, len(`[1700000000,"0"],`)
	var header, e wire.Encoder
	json := 0
	for _, row := range t.Rows {
		e.Labels(row.Labels)
		json += rowJSON + int(row.Labels.ByteSize()) + labelJSON*row.Labels.Len()
		last := -1
		for step, v := range row.Floats {
			switch {
			case !steps.IsAbsent(v):
				e.Int(2 * (step - last))
				e.Float(v)
			case row.Has(step):
				e.Int(2*(step-last) + 1)
				e.Histogram(row.Histograms[step])
			default:
				continue
			}
			last, json = step, json+pointJSON
		}
		e.Int(0)
	}
	header.Int(len(t.Rows))
	header.Varint(int64(json))

	out := partial.New(partial.Spec{Op: partial.Records, Grid: t.Grid}, account)
	_ = out.Annotate(t.Annotations) // a refusal sticks
	_ = out.AddRecord(header.B)
	if err := out.AddRecord(e.B); err != nil {
		out.Release()
		return nil, err
	}
	return out, nil
}

// Add takes over a run from NewRun.
func (r *Runs) Add(run *partial.Partial) error {
	r.parts = append(r.parts, run)
	if len(run.Records()) != 2 {
		return fmt.Errorf("decoding rows: %w", wire.ErrMalformed)
	}
	d := wire.NewDecoder(run.Records()[0])
	r.rows, r.json = r.rows+int64(d.Int()), r.json+d.Varint()
	return d.Finish()
}

// Len returns the number of rows.
func (r *Runs) Len() int { return int(r.rows) }

// LeastJSON returns a size that the JSON of so many runs like these is all but
// sure to reach.
func (r *Runs) LeastJSON(of int) int64 {
	margin := 1 - 6/math.Sqrt(float64(r.rows+1))
	return max(r.json, int64(float64(r.json)*margin*float64(of)/float64(len(r.parts))))
}

// Annotations returns the annotations of all runs.
func (r *Runs) Annotations(account *budget.Account) (annos steps.Annotations, _ error) {
	for _, part := range r.parts {
		if err := annos.Add(account, part.Annotations...); err != nil {
			return nil, err
		}
	}
	return annos, nil
}

// Release gives back the runs' memory.
func (r *Runs) Release() {
	for _, part := range r.parts {
		part.Release()
	}
}

// Table decodes and reserves all rows, and releases the runs.
func (r *Runs) Table(account *budget.Account) (*steps.Table, error) {
	defer r.Release()
	made := account.Scope()
	defer made.Close()
	annos, err := r.Annotations(made)
	if err != nil {
		return nil, err
	}
	t := &steps.Table{Grid: r.Grid, Annotations: annos}
	for row, err := range r.All() {
		size := (&steps.Table{Rows: []steps.Row{row}}).Size()
		if err == nil {
			err = made.Reserve(size)
		}
		if err != nil {
			return nil, err
		}
		t.Rows = append(t.Rows, row)
	}
	made.Close()
	return t, account.Reserve(t.Size())
}

// All yields the rows in the order of their labels. An error is the last thing yielded.
func (r *Runs) All() iter.Seq2[steps.Row, error] {
	return func(yield func(steps.Row, error) bool) {
		var open cursors
		for _, part := range r.parts {
			if c := (&cursor{Decoder: wire.Decoder{B: part.Records()[1]}}); len(c.B) > 0 {
				c.labels = c.Labels()
				open = append(open, c)
			}
		}
		for heap.Init(&open); len(open) > 0; {
			c := open[0]
			if row := c.row(r.Grid.Len); !yield(row, c.Err()) || c.Err() != nil {
				return
			}
			if len(c.B) == 0 {
				heap.Pop(&open)
			} else {
				c.labels = c.Labels()
				heap.Fix(&open, 0)
			}
		}
	}
}

// A cursor has read the labels of a run's next row.
type cursor struct {
	wire.Decoder
	labels labels.Labels
}

func (c *cursor) row(length int) steps.Row {
	row, step := steps.Row{Labels: c.labels, Floats: steps.Blank(length)}, -1
	for lead := c.Int(); lead > 0; lead = c.Int() {
		switch step += lead / 2; {
		case step < 0 || step >= length:
			c.Fail(wire.ErrMalformed)
		case lead%2 == 0:
			row.Floats[step] = c.Float()
		default:
			row.SetHistogram(step, c.Histogram())
		}
	}
	return row
}

type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return labels.Compare(h[i].labels, h[j].labels) < 0 }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
