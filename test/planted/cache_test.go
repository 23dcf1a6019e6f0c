package planted

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// slowly is no flaw. It lets a computation outlast a backfill, as on so little data it otherwise seldom does.
var slowly = []edit{
	{"query/cache/flight.go", "	f.err = err\n", "	f.err = err\n	time.Sleep(time.Second)\n"},
}

// apart is no flaw either. It has a late sender's series read apart from the others, though they are few.
var apart = edit{"query/cache/ontime.go", "FewSeries = 250", "FewSeries = 0"}

// ahead, likewise, has the next step of any popular panel computed early.
var ahead = edit{"query/cache/version.go", "stepAhead = 5 * time.Minute", "stepAhead = time.Second"}

// busy has no read catch up, as under a heavy load. Only then are steps served stale.
var busy = edit{"query/catchup.go", "500 * time.Microsecond", "time.Second"}

// Each has a line that the fault checker must print about it.
var staleCaches = map[string]struct {
	verdict string
	edits   []edit
}{
	"timely samples may be as stale as late ones": {`VIOLATION fresh: .*kind="(on_time|crowd|churn|late|once|rival|native)"`, []edit{
		{"query/cache/version.go", "(late || r.Pressed)", "(late || true)"},
	}},
	"late samples may be 28 s stale": {`VIOLATION fresh: .*kind="(overdue|edge)"`, []edit{
		{"query/cache/version.go", "20 * time.Second", "28 * time.Second"},
		{"query/cache/extent.go", "!s.inFlux(c, r)", "c.Lateness == 0 && !s.inFlux(c, r)"}, // no sender here stays in one step for that long
	}},
	"a computation from before a backfill answers a client from after it": {`VIOLATION backfill: `, append([]edit{
		{"query/cache/cache.go", "if leads || ", "if leads || f.grid == n.grid && f.err == nil || "},
	}, slowly...)},
	"the late series are among those on time too": {`VIOLATION exact: .*kind="straggler"`, []edit{
		apart, {"query/root/late.go", "some.read, some.only = cache.NewDependencies(), onTime.Matcher(is)\n", "if some.read = cache.NewDependencies(); is == labels.MatchEqual {\n some.only = onTime.Matcher(is)\n}\n"},
	}},
	"a late change names the labels of its first series": {`VIOLATION fresh: .*kind="(overdue|straggler|edge)"`, []edit{
		apart, {"cluster/feed/changes.go", "if differ == nil {", "if differ == nil || !b.IsEmpty() {"},
	}},
	"a read that has caught up takes stale steps": {`VIOLATION caught up: `, []edit{
		{"query/cache/version.go", "v.watermark < r.Watermark", "false"},
		{"query/catchup.go", "level < full", "true"}, // however busy
	}},
	"slow computations, late series read apart and early steps break no promise": {` *\d+ answers that read the straggling series apart(?s:.*)^ok: long-calm`, append([]edit{apart, ahead}, slowly...)},
}

// runFault checks that some edits fit the source. With -plant, it also runs the fault checker on the program that they make.
func runFault(t *testing.T, edits []edit, flags ...string) (output string, err error) {
	planted := overlayOf(t, edits)
	if !*plant {
		return "", nil
	}
	t.Parallel()
	program := filepath.Join(t.TempDir(), "fanout")
	harness.MustRun(t, "go", "build", "-ldflags=-checklinkname=0", "-overlay", planted, "-o", program, "../../cmd/fanout")
	command := []string{harness.Program("fanout-lab"), "faults", "--program", program, "--dir", t.TempDir(), "--series=300", "--rate=40"}
	return harness.Run(t, append(command, flags...)...)
}

func TestTheFaultCheckerCatchesStaleCaches(t *testing.T) {
	for name, c := range staleCaches {
		t.Run(name, func(t *testing.T) {
			output, err := runFault(t, append(c.edits, busy), "--fault=long-calm", "--late-window=2h")
			if !*plant {
				return
			}
			require.Regexp(t, "(?m)^"+c.verdict, output)
			require.Equal(t, strings.HasPrefix(c.verdict, "VIOLATION"), err != nil, "a violation, and nothing else, fails the command: %v", err)
			t.Log(regexp.MustCompile(`(?m)^(BROKEN|ok:) .*`).FindAllString(output, -1))
		})
	}
}
