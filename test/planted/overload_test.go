package planted

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// overloadFlaws each name the cases of test/overload that must fail, and how.
var overloadFlaws = map[string]struct {
	cases, symptom string
	edits          []edit
}{
	"everything is admitted at once": {"AtTheCapacity/medium,named,4x", "goodput has fallen", []edit{
		{"query/admit/admit.go", "(l.running == 0 || ", "(true || "},
		{"cluster/scatter/hedge.go", "paid := g.halfway == 0 &&", "paid := false &&"}, // or the simulation's two idle zones take the excess
	}},
	"nothing is refused until its time is up": {"AtTheCapacity/heavy,bare,4x", "refusals are late", []edit{
		{"query/admit/refuse.go", "&& tooLong ||", "&& tooLong && false ||"},
	}},
	"everything that waits is refused": {"RoomToSpare", "heavier panels do not hold", []edit{
		{"query/admit/refuse.go", "&& tooLong ||", "&& (tooLong || true) ||"},
	}},
	"clients do not take turns": {"Greedy/^heavy$", "modest clients do not hold", []edit{
		{"query/admit/order.go", "turn.After(g.rank) {", "turn.After(g.rank) && false {"},
	}},
	"a heavy instant query passes for a rule": {"Greedy/heavy,_instant", "rules do not hold", []edit{
		{"cluster/scatter/class.go", "return size <= [", "return c == Rule || size <= ["},
	}},
	"heavy jobs stay in one zone": {"EveryZone", "goodput has fallen", []edit{
		{"cluster/scatter/room.go", "ticket.Class >= Heavy {", "ticket.Class >= Classes {"},
	}},
	"a computation ends with its clients": {"LongerThanItsClientWaits", "slow panels do not hold", []edit{
		{"query/cache/flight.go", "if f.waiters == 0 && (", "if f.waiters == 0 && (true || "},
	}},
	"each client computes for itself": {"ColdCache/named", "dashboards do not hold", []edit{
		{"query/cache/flight.go", "other.serves(f) &&", "false &&"},
	}},
}

func TestTheSimulationCatchesFlawsUnderOverload(t *testing.T) {
	for name, f := range overloadFlaws {
		t.Run(name, func(t *testing.T) {
			planted := overlayOf(t, f.edits)
			if !*plant {
				return
			}
			output, _ := exec.Command("go", "test", "-vet=off", "-overlay", planted, "../overload", "-run", f.cases).CombinedOutput()
			require.Contains(t, string(output), f.symptom)
		})
	}
}
