package planted

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// leadFlaws each name the fault in which writes must then stall.
var leadFlaws = map[string]struct {
	fault string
	edit
}{
	"a replica is ready once it has the log": {"returning-zone", edit{"replica/lag.go", "g.applied >= min(", "g.log.last().index >= min("}},
	"a leader that lags keeps the lead":      {"slow-leader", edit{"replica/handover.go", "urgent := !own.fit() ||", "urgent := !own.fit() && own != rankLagging ||"}},
}

func TestTheFaultCheckerCatchesLeadersThatLag(t *testing.T) {
	for name, f := range leadFlaws {
		t.Run(name, func(t *testing.T) {
			output, err := runFault(t, withShiftedClock(f.edit), "--fault", f.fault)
			if !*plant {
				return
			}
			require.Error(t, err)
			require.Regexp(t, `VIOLATION \w+: .* samples had waited since`, output)
			t.Log(regexp.MustCompile(`(?m)^BROKEN .*`).FindAllString(output, -1))
		})
	}
}
