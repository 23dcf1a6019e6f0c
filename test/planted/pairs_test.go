package planted

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheModelCatchesFlawsOfTheRuleForHAGroups(t *testing.T) {
	requireCaught(t, "storage/pairs", "EqualsTheModel", map[string]edit{
		"senders' samples may be near each other": {"storage/pairs/merge.go", "e.T-newest.from < Spacing", "e.T-newest.from < 0"},
		"a counter may fall":                      {"storage/pairs/merge.go", "return rises", "return false"},
		"a run is not dated back":                 {"storage/pairs/holds.go", "from: max(r.since, t-runBack)", "from: t"},
		"a late pulse undoes no takeover":         {"storage/pairs/ledger.go", "first = before + 1", "first = max(first, before+1)"},
		"too many pulses are forgotten":           {"storage/pairs/pulses.go", "from = first - memory", "from = first"},
	})
	requireCaught(t, "store", "EqualTheModelOfHAGroups", map[string]edit{
		"a checkpoint has no turns": {"storage/pairs/ledger.go", "l.turns = append(l.turns, turn)", "_ = turn"},
		"nothing stands in":         {"ingest/copies.go", "if err == nil && standIn != 0 {", "if err == nil && standIn < 0 {"},
	})
}

// Each flaw has what the fault ha-handover must print about it.
func TestTheFaultCheckerCatchesFlawedTakeovers(t *testing.T) {
	for name, f := range map[string]struct {
		symptom string
		edit
	}{
		"the old leader's series do not end": {`count\(held_bucket\).* is \d+ at`, edit{
			"storage/pairs/merge.go", "end < min(until, h.timeOf(n)) {", "end < earliest {",
		}},
		"the leader never dies": {`took the turns|is \d+ at`, edit{"storage/pairs/ledger.go", "if one.lives(t, l.InVersion4) {", "if true {"}},
	} {
		t.Run(name, func(t *testing.T) {
			output, err := runFault(t, []edit{f.edit}, "--fault=ha-handover")
			if *plant {
				require.Error(t, err)
				require.Regexp(t, f.symptom, output)
			}
		})
	}
}
