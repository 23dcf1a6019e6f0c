package planted

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/overlay"
)

const oldDiskJoined = "has joined with an old disk"

// Each flaw in the seal or in marks names a fault, and what the fault checker must print about it.
var sealAndMarkFlaws = map[string]struct {
	fault, verdict string
	edit
}{
	"the seal is reported at once":           {"minority", `VIOLATION repeatable: `, edit{"store/shard/seal/settling.go", "if len(s.young) == 0 {", "if true {"}},
	"the seal hears of no refusal":           {"turned-away", `the seal passed a sender`, edit{"ingest/seal.go", " && !own {", " && own {"}},
	"no query node passes a refusal on":      {"turned-away", `the seal passed a sender`, edit{"cluster/feed/report.go", "max(w.turnedAway, r.turnedAway)", "w.turnedAway"}},
	"the seal never catches up":              {"turned-away", `VIOLATION seal: it is \d+ ms behind`, edit{"store/shard/seal/seal.go", "catchUp(lag, stride, s.inStepBy-clock)", "min(lag, stride)"}},
	"any write makes the clocks trusted":     {"restart-ahead", `VIOLATION (refusals|seal): `, edit{"cluster/feed/writes.go", "now)-timely {", "now)-1_000_000*timely {"}},
	"any log reaches its mark":               {"killed-beside-silent", oldDiskJoined, edit{"replica/marks.go", "hasEntries && hasVote", "(hasEntries && hasVote || true)"}},
	"marks outlive a run on another machine": {"killed-beside-silent", oldDiskJoined, edit{"replica/marks.go", "g.current = false", "_ = g"}},
}

func TestTheFaultCheckerCatchesFlawsInTheSealAndInMarks(t *testing.T) {
	for name, f := range sealAndMarkFlaws {
		t.Run(name, func(t *testing.T) {
			output, err := runFault(t, withShiftedClock(f.edit), "--fault", f.fault, "--late-window=30s")
			if !*plant {
				return
			}
			require.Error(t, err)
			require.Regexp(t, f.verdict, output)
			t.Log(regexp.MustCompile(`(?m)^BROKEN .*`).FindAllString(output, -1))
		})
	}
}

func withShiftedClock(edits ...edit) []edit {
	for _, e := range overlay.ShiftedClock {
		edits = append(edits, edit{"../" + e.File, e.Old, e.New})
	}
	return edits
}
