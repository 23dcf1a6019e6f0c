package shuffle

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
)

func FuzzTasksAndRuns(f *testing.F) {
	g := steps.Grid{Step: 1, Len: 3}
	run, err := NewRun(&steps.Table{Grid: g, Rows: []steps.Row{{Labels: labels.FromStrings("a", "b"), Floats: []float64{1, steps.Absent, 2}}}}, nil)
	require.NoError(f, err)
	f.Add(run.Records()[0], run.Records()[1])
	f.Fuzz(func(t *testing.T, header, rows []byte) {
		DecodeTask(wire.NewDecoder(header))
		cardinality.DecodeCount(wire.NewDecoder(rows))
		run := partial.New(partial.Spec{Op: partial.Records}, nil)
		require.NoError(t, run.AddRecord(header))
		require.NoError(t, run.AddRecord(rows))
		if runs := (&Runs{Grid: g}); runs.Add(run) == nil {
			_, _ = runs.Table(nil)
		}
	})
}
