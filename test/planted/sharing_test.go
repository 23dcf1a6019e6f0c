package planted

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

var sharingFlaws = map[string]struct {
	test, in string // that catches it, and its package
	edit
}{
	"a result is newer than its census": {"TestANewSeriesShowsInTimeOnAShardThatWasSkipped", "query", edit{"query/root/census.go", "read.Add(version)", "_ = version"}},
	"a census misses later writes":      {"TestSkippingShardsChangesNoByte", "query/root", edit{"query/cache/cache.go", "key, g); ok {\n		return", "key, g); ok || n.old != nil {\n		return"}},
	"subtotals are rounded":             {"TestSubtotalsAreNotRounded", "query/root", edit{"promql/partial/terms.go", "if slices.ContainsFunc(low,", "if false && slices.ContainsFunc(low,"}},
}

func TestFlawsInSharedReadsAreCaught(t *testing.T) {
	for name, flaw := range sharingFlaws {
		t.Run(name, func(t *testing.T) {
			planted := overlayOf(t, []edit{flaw.edit})
			if *plant {
				output, _ := exec.Command("go", "test", "-vet=off", "-overlay", planted, "-run", flaw.test, "../../internal/"+flaw.in).CombinedOutput()
				require.Contains(t, string(output), "--- FAIL: "+flaw.test)
			}
		})
	}
}
