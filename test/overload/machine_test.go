package overload

import (
	"flag"
	"os/exec"
	"path/filepath"
	"testing"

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
	run := exec.CommandContext(t.Context(), "sh", "-c", `make build && REPORT="$0" scripts/measure.sh one-machine --late-region --checks=10`, filepath.Join(t.TempDir(), "report"))
	run.Dir = "../.."
	out, err := run.CombinedOutput()
	require.Contains(t, string(out), "answers checked, 0 wrong")
	known.Race(t, "PX3", func(t known.T) { require.NoError(t, err, "%s", out[max(len(out)-2000, 0):]) })
}
