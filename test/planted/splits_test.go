package planted

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A query node would lose or double some series at a split, or refuse a query.
var flawedRouting = map[string]edit{
	"a parent answers without its children":   {"store/vouch.go", "; len(unknown) > 0; ", "; false; "},
	"a child is read beyond the pin":          {"store/vouch.go", "scatter.Shard{ID: b.Child, Pin: s.Pin}", "scatter.Shard{ID: b.Child}"},
	"a split drops the cache":                 {"cluster/feed/splits.go", "		w.setLayout(next)\n		w.placeUnlisted()", "		w.forget(time.Now())\n		w.setLayout(next)\n		w.placeUnlisted()"},
	"a part that has moved counts as stored":  {"ingest/splits.go", "return p.receipt.Moved", "return false"},
	"a query gives up when a child has moved": {"query/pin.go", "if !ok ||", "if !ok || splits > 0 ||"},
}

// A store would lose or double some series at a split, or hold up their senders. They are by the package whose tests must notice.
var flawedDivisions = map[string]map[string]edit{
	"storage/samples": {
		"a child cannot be pinned before its birth": {"storage/samples/inherit.go", "		db.writer.undo = parent.writer.undo.clone(&db.options)\n", ""},
		"both halves write to one undo page":        {"storage/samples/inherit.go", "records != nil && i+1 == len(old.pages)", "i < 0"},
		"a purge does not wait for a checkpoint":    {"storage/samples/purge.go", "live := v.spanFile.living()", "live := v.spans.freeze()\n	live.forgetting = v.spanFile.forgetting\n	for _, b := range v.blocks {\n		b.purged = 0\n	}"},
		"the series hashed beforehand are dropped":  {"storage/samples/inherit.go", "0, earlier.Words(yield);", "0, true;"},
	},
	"store/shard": {
		"a parent keeps its child's series":     {"store/shard/split.go", "m.db.Forget(upper.Set)", "_ = upper"},
		"a batch from before a split is stored": {"store/shard/apply.go", "err == nil && !a.receipt.Moved", "err == nil"},
		"a child never gets some pulses":        {"store/shard/apply.go", "len(d.B)+len(a.Pulses) > 0", "len(d.B) > 0"},
	},
	"store": {
		"a child waits for its turn to campaign": {"replica/split.go", "g.eagerCampaigns = silenceTicks", "g.eagerCampaigns = 0"},
	},
}

func TestFlawedRoutingAcrossSplitsIsCaught(t *testing.T) {
	requireCaughtAtSplits(t, "query", flawedRouting)
}

func TestFlawedDivisionsOfSamplesAreCaught(t *testing.T) {
	for by, flaws := range flawedDivisions {
		requireCaughtAtSplits(t, by, flaws)
	}
}

func requireCaughtAtSplits(t *testing.T, by string, flaws map[string]edit) {
	requireCaught(t, by, "Split|Children|Halves|Purge", flaws)
}

// requireCaught plants each flaw, and runs some tests of a package under internal/.
func requireCaught(t *testing.T, by, tests string, flaws map[string]edit) {
	for name, flaw := range flaws {
		t.Run(name, func(t *testing.T) {
			planted := overlayOf(t, []edit{flaw})
			if !*plant {
				return
			}
			output, _ := exec.Command("go", "test", "-vet=off", "-overlay", planted, "-run", tests, "../../internal/"+by).CombinedOutput()
			require.Regexp(t, failed, string(output))
			t.Log(failed.FindAllString(string(output), -1))
		})
	}
}

func TestTheFaultGrowthCatchesFlawedSplits(t *testing.T) {
	for name, flaw := range map[string]edit{
		"a parent keeps its child's series":      flawedDivisions["store/shard"]["a parent keeps its child's series"],
		"a part that has moved counts as stored": flawedRouting["a part that has moved counts as stored"],
	} {
		t.Run(name, func(t *testing.T) {
			output, err := runFault(t, []edit{flaw}, "--fault=growth", "--late-window=30s")
			if !*plant {
				return
			}
			require.Regexp(t, "(?m)^VIOLATION ", output)
			require.Error(t, err)
			t.Log(regexp.MustCompile(`(?m)^BROKEN .*`).FindAllString(output, -1))
		})
	}
}
