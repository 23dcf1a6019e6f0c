package planted

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const unreserved, runsOn = "memory was not reserved", "ran on without its client"

// boundsFlaws each name the scaled requests of cmd/fanout that must fail, and how.
var boundsFlaws = map[string]struct {
	requests, symptom string
	edit
}{
	"dropped labels are kept":          {"labels that are dropped", unreserved, edit{"base/steps/labels.go", "return built.Copy()", "return built"}},
	"a join copies histograms freely":  {"a histogram in the engine", unreserved, edit{"promql/upstream/memory.go", "2 * many.series", "0 * many.series"}},
	"a window is sorted, then counted": {"windows to sort", unreserved, edit{"promql/operator/window.go", "bytesPerSample = 48", "bytesPerSample = 0"}},
	"encoding ignores its client":      {"buckets to encode", runsOn, edit{"api/response/spool.go", "s.ctx.Err(); err != nil", "s.ctx.Err(); false"}},
	"a kernel gets all its windows":    {"^windows", runsOn, edit{"promql/operator/selector.go", "quicker = 8", "quicker = 512"}},
	"empty windows ignore the context": {"^empty windows", runsOn, edit{"promql/upstream/stop.go", "it.ctx.Err())", "nil)"}},
	"a scan waits for itself":          {"a scan and its reply", "got 429", edit{"cluster/scatter/serve.go", "err = account.FitsBeside(", "_ = account.FitsBeside("}},
	"decoding ignores its sender":      {"bad histograms", runsOn, edit{"ingest/request.go", "return r.account.Err()", "return nil"}},
	"remote read copies labels freely": {"of labelled as SAMPLES", unreserved, edit{"api/remote_read.go", "if err := c.account.Reserve(copies *", "defer func([]prompb.Label) {}(prompb.FromLabels(s.Metric, nil))\nif err := c.account.Reserve(0 *"}},
	"any cached query goes on":         {"^cached: windows", runsOn, edit{"query/cache/flight.go", "!f.grid.Aligned() || cause", "cause"}},
	"a refresh is not reserved":        {"^cached: .*, ask", unreserved, edit{"query/cache/flight.go", "made := f.reader.Account.Scope()", "made := (*budget.Account)(nil).Scope()"}},
}

func TestTheScaleCatchesFlawsInBounds(t *testing.T) {
	for name, f := range boundsFlaws {
		t.Run(name, func(t *testing.T) {
			planted := overlayOf(t, []edit{f.edit})
			if !*plant {
				return
			}
			output, _ := exec.Command("go", "test", "-vet=off", "-overlay", planted, "../../cmd/fanout", "-run", "TestRequestsHold", "-scaled.only", f.requests).CombinedOutput()
			require.Contains(t, string(output), f.symptom)
		})
	}
}
