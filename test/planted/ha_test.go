package planted

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// handoverFlaws each have what the fault ha-handover must print about them.
var handoverFlaws = map[string]struct {
	symptom string
	edit
}{
	"no query node hears of a pending sweep": {`count\(held_bucket\).* is \d+ at`, edit{
		"store/shard/rulings.go", "	if request.WantsSweeps {", "	reply.SweepsPending = reply.SweepsPending && request.WantsSweeps\n	if request.WantsSweeps {",
	}},
	"a sweep leaves out one shard": {`count\(held_bucket\).* is \d+ at`, edit{
		"store/shard/sweep.go", "if !shows || ", "if !shows || m.config.Shard == 1 || ",
	}},
	"a leader keeps what it need not log": {`by \(instance\).* is \d+ at|took the turns`, edit{
		"cluster/ha/book.go", "ruling.Verdicts[i] = verdict", "ruling.Verdicts[i] = Verdict_KEEP",
	}},
}

func TestTheFaultCheckerCatchesFlawedHandovers(t *testing.T) {
	for name, f := range handoverFlaws {
		t.Run(name, func(t *testing.T) {
			output, err := runFault(t, []edit{f.edit}, "--fault=ha-handover")
			if *plant {
				require.Error(t, err)
				require.Regexp(t, f.symptom, output)
			}
		})
	}
}

func TestFlawsAboutUnrelatedSendersAreCaught(t *testing.T) {
	requireCaught(t, "ingest", "StrangersThat|TwoPairs|SmallPair|OnlyVersions", map[string]edit{
		"no senders are strangers":     {"cluster/ha/strangers.go", "case areMany(own):", "case false:"},
		"any senders are strangers":    {"cluster/ha/strangers.go", "case areMany(own):", "case true:"},
		"nothing is kept in doubt":     {"cluster/ha/doubted.go", "|| !p.isDoubted() ||", "|| true ||"},
		"any state divides a target":   {"cluster/ha/watch.go", ">= 2*pace.reach()", ">= 0"},
		"a large claim is not divided": {"ingest/parcels.go", "len(p.hashes) > 1", "false"},
		"no strangers may be a pair":   {"cluster/ha/strangers.go", "t.OwnTargets <= fewOwn", "false"},
		"a first up makes no standby":  {"cluster/ha/parcel.go", "h.now.Stamp < h.sender.RoundEnds", "false"},
	})
}
