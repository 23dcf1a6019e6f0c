package overload

import (
	"flag"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

var oneMachine = flag.Bool("one-machine", false, "run the week mix over 20 million series, which takes 32 cores and 125 GiB for a quarter of an hour")

// A quicker machine may pass.
//
//	go test -v -timeout 30m -run OneMachine ./test/overload -one-machine
func TestKnownTheWeekMixHoldsOnOneMachine(t *testing.T) {
	if !*oneMachine {
		t.Skip("known issue PX3: give -one-machine to see it")
	}
	if cores, memory := runtime.NumCPU(), memoryBytes(); cores < 32 || memory < 120<<30 { // A smaller one would miss without the bug.
		t.Skipf("known issue PX3: it takes Linux, 32 cores and 120 GiB to see it, and this has %d and %d", cores, memory>>30)
	}
	run := exec.CommandContext(t.Context(), "sh", "-c", `make build && REPORT="$0" scripts/measure.sh one-machine --late-region --checks=10`, filepath.Join(t.TempDir(), "report"))
	requireHolds(t, "PX3", run)
}

var fullLoad = flag.String("full-load", "", "a shell command that runs `fanout-lab load` against 150 million series, and cuts a zone off meanwhile")

// It needs the machines of docs/benchmarks.md, so the caller says how to load them.
func TestKnownTheDayMixHoldsAtFullSizeWithoutAZone(t *testing.T) {
	if *fullLoad == "" {
		t.Skip("known issue K15: give -full-load to see it")
	}
	requireHolds(t, "K15", exec.CommandContext(t.Context(), "sh", "-c", *fullLoad+" --mix=day --checks=10"))
}

// requireHolds runs a load, whose limits a bug may miss. A wrong answer, or a run that does not end, fails the test.
func requireHolds(t *testing.T, bug string, run *exec.Cmd) {
	run.Dir = "../.."
	out, err := run.CombinedOutput()
	summary := string(out[max(len(out)-2000, 0):])
	require.Regexp(t, `[1-9]\d* answers checked, 0 wrong\. (HOLDS|MISSES)`, summary, "%v", err)
	known.Race(t, bug, func(t known.T) { require.Contains(t, summary, "wrong. HOLDS") })
	require.NoError(t, err)
}

// memoryBytes returns the machine's memory, or 0 if that is not known.
func memoryBytes() uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	memory, err := proc.Meminfo()
	if err != nil || memory.MemTotalBytes == nil {
		return 0
	}
	return *memory.MemTotalBytes
}
