// Package faults runs the fault checker on real processes.
package faults

import (
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/faults"
	"github.com/fanoutdb/fanout/test/harness"
)

var all = flag.Bool("all", os.Getenv("CI") != "", "deal every plain fault, and hold each for its full time")

func TestMain(m *testing.M) { harness.Main(m) }

func TestPromisesHold(t *testing.T) {
	for i, f := range faults.Plain {
		if !*all && !slices.Contains([]string{"kill-all", "pause-zone"}, f.Name) {
			continue
		}
		t.Run(f.Name, func(t *testing.T) {
			program := harness.Program("fanout")
			if f.ShiftsClocks {
				program = harness.Program("fanout-shifted")
			}
			if err := f.Unavailable(t.TempDir(), program); err != nil {
				require.Empty(t, os.Getenv("CI"), "CI skips nothing, but %v", err)
				t.Skip(err)
			}
			lateWindow := []string{"30s", "2h"}[i%2]
			if f.Name == "long-calm" {
				lateWindow = "2h" // so that samples can be minutes late
			}
			argv := []string{
				harness.Program("fanout-lab"), "faults", "--program", program, "--fault", f.Name,
				"--late-window", lateWindow, "--series=300", "--rate=40",
			}
			if !*all {
				argv = append(argv, "--hold=3s")
			}
			t.Parallel()
			t.Log(harness.MustRun(t, argv...))
		})
	}
}
