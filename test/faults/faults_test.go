// Package faults runs the fault checker on real processes.
package faults

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/faults"
	"github.com/fanoutdb/fanout/test/harness"
)

var all = flag.Bool("all", os.Getenv("CI") != "", "deal every plain fault and those of a sick store, and hold each for its full time")

var names = flag.Bool("names", false, "only print the names of the faults that would be dealt")

func TestMain(m *testing.M) { harness.Main(m) }

// sickStore has the subtle faults that run here, and the program for each. None has the race detector: with it,
// the slow query of stutter takes over a minute beside no fault, and the tiny build needs most of its cores.
var sickStore = map[string]string{
	"hung-syncs": "fanout-quick",
	"cut-peer":   "fanout-quick",
	"stutter":    "fanout-quick",
	"rot":        "fanout-tiny", // only it has blocks on disk so soon
	"hung-reads": "fanout-tiny",
}

// withWindows has the faults whose cluster places series by windows under the race detector. A thorough run
// repeats them without it, and the six stores then go by the plain hash.
var withWindows = []string{
	"kill-all", "kill-query", "rolling-restart", "restart-in-outage", "killed-beside-silent", "three-down", "minority", "cut-leader",
	"empty-disk", "old-disk", "old-majority", "torn-log", "flipped-bit", "full-disk", "reshape", "growth", "deletions",
}

func TestPromisesHold(t *testing.T) {
	sick := slices.DeleteFunc(slices.Clone(faults.Subtle), func(f faults.Fault) bool { return sickStore[f.Name] == "" })
	require.Len(t, sick, len(sickStore))
	for i, f := range slices.Concat(faults.Plain, sick) {
		if !*all && !slices.Contains([]string{"kill-all", "pause-zone"}, f.Name) {
			continue
		}
		if *names {
			fmt.Println("fault", f.Name, slices.Contains(withWindows, f.Name))
			continue
		}
		t.Run(f.Name, func(t *testing.T) {
			program := harness.Program(cmp.Or(sickStore[f.Name], "fanout"))
			if f.ShiftsClocks {
				program = harness.Program("fanout-shifted")
			}
			if f.Name == "long-calm" { // which is about how stale a step may be
				program = harness.Program("fanout-busy")
			}
			if f.Name == "pins" { // which needs busy query nodes, and flushes
				program = harness.Program("fanout-tiny")
			}
			if f.Name == "growth" { // which has too many stores for the race detector
				program = harness.Program("fanout-quick")
			}
			if err := f.Unavailable(t.TempDir(), program); err != nil {
				require.Empty(t, os.Getenv("CI"), "CI skips nothing, but %v", err)
				t.Skip(err)
			}
			lateWindow := []string{"30s", "2h"}[i%2]
			if f.Name == "long-calm" || f.Name == "pins" || sickStore[f.Name] != "" {
				lateWindow = "2h" // so that samples can be minutes late, and whatever the number of plain faults
			}
			if f.Name == "turned-away" || f.Name == "restart-ahead" || f.Name == "growth" {
				lateWindow = "30s" // so that the seal catches up within the run
			}
			argv := []string{
				harness.Program("fanout-lab"), "faults", "--program", program, "--fault", f.Name,
				"--late-window", lateWindow, "--series=300", "--rate=40",
			}
			if slices.Contains(withWindows, f.Name) && harness.Race() {
				argv = append(argv, "--windows")
			}
			if !*all {
				argv = append(argv, "--hold=3s")
			}
			t.Parallel()
			report := harness.MustRun(t, argv...)
			t.Log(report)
			requireCatchingUp(t, f.Name, report)
		})
	}
}

// requireCatchingUp fails if reads have ceased to catch up. They may where stores are slow, so it judges only a run in which none was.
func requireCatchingUp(t *testing.T, fault, report string) {
	count := func(what string) (n int) {
		for _, found := range regexp.MustCompile(`(?m)^ *(\d+) `+what+`$`).FindAllStringSubmatch(report, -1) {
			each, _ := strconv.Atoi(found[1])
			n += each
		}
		return n
	}
	const slow = 500 // ms
	switch answers := count("answers"); {
	case fault == "pause-query" && count("ms for the slowest write") < slow:
		require.Greater(t, count("answers that had caught up"), answers/2)
	case slices.Contains([]string{"kill-store", "pause-zone", "cut-zone"}, fault) && count("ms for the slowest answer") < slow:
		require.LessOrEqual(t, count("answers that break the rule unseen.*"), answers/100)
	}
}
