package faults

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/known"
)

var lateReads = flag.Bool("late-reads", false, "repeat the two runs that have had late reads on busy cores")

// Any breach skips it, so read the report.
//
//	go test -v -timeout 1h -run TestKnownReads ./test/faults -late-reads
func TestKnownReadsAreOnTimeOnBusyCores(t *testing.T) {
	for _, run := range []struct{ bug, program, fault, seed, herd string }{
		{"K17", "fanout-tiny", "subtle-medley", "179003", "600"},
		{"K18", "fanout-tiny", "medley", "179001", "600"},
	} {
		t.Run(run.bug, func(t *testing.T) {
			if !*lateReads {
				t.Skipf("known issue %s: give -late-reads to look for it", run.bug)
			}
			report, err := harness.Run(t, harness.Program("fanout-lab"), "faults", "--program", harness.Program(run.program),
				"--fault", run.fault, "--seed", run.seed, "--herd", run.herd)
			t.Log(report)
			known.Race(t, run.bug, func(t known.T) { require.NoError(t, err) })
		})
	}
}
