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
