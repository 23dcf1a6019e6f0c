// Package planted shows that the tests of PromQL, the search of the replication protocol, the simulation of
// overload and the fault checker can fail. It lays one bug at a time over the source, which stays as it is on disk.
package planted

import (
	"flag"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/overlay"
)

var plant = flag.Bool("plant", false, "run the tests with each bug, which takes minutes")

// An edit is an overlay.Edit of a file under internal/, which vet lets a table write without field names.
type edit struct{ file, old, new string }

const covered = "	for _, shard := range s.shards {\n		out.Shards.Add("

var bugs = map[string][]edit{
	"a replica counts twice": {{"store/scan/scan.go", "	*s = Scan{", `	if len(shards) > 0 && shards[0].ID == 1 { shards = append(shards[:1:1], shards...) }
	*s = Scan{`}},
	"averages are averaged": {{"store/scan/scan.go", covered, `	if out.Spec().Op == partial.Avg {
		means, _ := out.Finish()
		again := partial.New(out.Spec(), s.account)
		again.Annotations, again.Evidence, out.Evidence = means.Annotations, out.Evidence, nil
		out.Release()
		out = again
		for _, row := range means.Rows { g, _ := out.Group(row.Labels); out.Add(g, row) }
	}
` + covered}},
	"a window is cut at a time split": {
		{"promql/plan/plan.go", "	whole := Span{", "	QueryStart = start\n	whole := Span{"},
		{"promql/plan/plan.go", "// New plans a query.", "var QueryStart int64\n\n// New plans a query."},
		{"promql/operator/selector.go", "	leaf.reader.ReserveFrom(", "	if s.grid.Start > plan.QueryStart { leaf.kernel, leaf.mint = nil, max(leaf.mint, s.grid.Start-s.grid.Step) }\n	leaf.reader.ReserveFrom("},
		{"promql/operator/native.go", "s.view.Series(id, mint, maxt)", "s.view.Series(id, max(mint, s.mint), maxt)"},
		{"promql/operator/selector.go", "import (\n", "import (\n	\"github.com/fanoutdb/fanout/internal/promql/plan\"\n"},
	},
	"a mean is a last bit short": {{"promql/partial/total.go", "= t.meanOf(cell)", "= t.meanOf(cell) * (1 - 0x1p-53)"}},
	"a variance is slightly off": {{"promql/partial/total.go", "return deviations/n + 0", "return deviations/n*(1+1e-8) + 0"}},
	"a tie loses both series": {{"promql/partial/rank.go", "		for _, s := range heap {\n", `		for j, s := range heap {
			if r.sign != 0 && j > 0 && heap[j-1].value == s.value { continue }
`}},
	"limitk keeps one too few":                   {{"promql/partial/rank.go", "	switch heap := r.heap(cell); {\n", "	if r.sign == 0 && k >= 2 { k-- }\n	switch heap := r.heap(cell); {\n"}},
	"a mixed sum does not warn":                  {{"promql/partial/clash.go", "		out.raise(step, annotations.NewMixedFloatsHistogramsAggWarning(nowhere))", "		_ = annotations.PromQLInfo"}},
	"a rare error has the wrong text":            {{"promql/operator/match.go", `"grouping labels must ensure unique matches"`, `"no"`}},
	"two metrics of one unit never meet":         {{"promql/plan/unit.go", "return combines || mixed", "return combines"}},
	"a class lacks a label that is read":         {{"promql/plan/unit.go", "(i == 1 || i == 3 || ", "(i == 1 || "}},
	"the cache misses a late write":              {{"query/cache/extent.go", "view.Changes.Since(since)", "view.Changes.Since(since + 1)"}},
	"a cached value forgets its inputs' version": {{"query/root/root.go", "	r.read.Add(result.Version)\n", ""}},
	"stored histograms are all gauges":           {{"storage/native/layout.go", "return h.CounterResetHint == histogram.GaugeType }", "return true }"}},
	"evidence is ignored":                        {{"promql/evidence/evidence.go", "	if len(merged.Evidence) == 0 {", "	if true {"}},
	"a match on some labels sends no evidence":   {{"promql/operator/match.go", "a.evidence != nil && ", "false && "}},
	"every shard makes vector(0)":                {{"store/scan/program.go", " && shard.ID == s.fragment.First", ""}},
	"a subquery's gaps are skipped":              {{"promql/plan/build.go", "&& !gaps &&", "&& (true || gaps) &&"}},
	"a join on some labels is local":             {{"promql/plan/build.go", "right.Place == Placed && !m.On &&", "right.Place == Placed &&"}},
	"a cached annotation keeps its position":     {{"base/steps/annotation.go", "shifted[i].Site.Operator += shift", "shifted[i].Site.Operator += max(shift, 0) * 0"}},
}

var failed = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

func TestPlantedBugsAreCaught(t *testing.T) {
	for name, edits := range bugs {
		t.Run(name, func(t *testing.T) {
			planted := overlayOf(t, edits) // even without -plant, so that the edits keep up with the source
			if !*plant {
				return
			}
			var catchers []string
			for _, test := range []string{"TestPrometheusSuite", "TestCases", "TestAgainstPrometheus"} {
				output, _ := exec.Command("go", "test", "-vet=off", "-overlay", planted, "-run", "^"+test+"$", "../../internal/query/root").CombinedOutput()
				require.NotContains(t, string(output), "[build failed]")
				if failed.Match(output) {
					catchers = append(catchers, test)
				}
			}
			require.NotEmpty(t, catchers)
			t.Log("caught by", strings.Join(catchers, ", "))
		})
	}
}

func overlayOf(t *testing.T, bug []edit) string {
	var edits []overlay.Edit
	for _, e := range bug {
		edits = append(edits, overlay.Edit{File: e.file, Old: e.old, New: e.new})
	}
	path, err := overlay.Write(t.TempDir(), "../../internal", edits)
	require.NoError(t, err)
	return path
}
