package planted

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var tornRatios = map[string]edit{
	"each replica reads its latest state": {"store/vouch.go", "cmp.Or(s.Pin.Index, status.Applied)", "status.Applied"},
	"a side of a ratio may be stale":      {"query/root/root.go", "reader.Role = r.plan.RoleOf(n)", "reader.Role = plan.Alone"},
}

// costly is no flaw. It has cheap steps served stale for as long as costly ones.
var costly = edit{"query/cache/version.go", "stalenessFactor = 200", "stalenessFactor = 200_000"}

// staggered is none either. It spreads the fragments of a query over time, as a full queue does.
var staggered = edit{"query/dispatch/read.go", "	started := time.Now()\n", "	started := time.Now()\n	time.Sleep(time.Duration(started.UnixMicro()%200) * time.Millisecond)\n"}

func TestTheFaultCheckerCatchesTornRatios(t *testing.T) {
	for name, flaw := range tornRatios {
		t.Run(name, func(t *testing.T) {
			output, err := runFault(t, []edit{flaw, busy, costly, staggered}, "--fault=pins", "--late-window=2h", "--hold=20s")
			if !*plant {
				return
			}
			require.Regexp(t, "(?m)^VIOLATION one state: ", output)
			require.Error(t, err)
			t.Log(regexp.MustCompile(`(?m)^BROKEN .*`).FindAllString(output, -1))
		})
	}
}
