package planted

import (
	"os/exec"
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

func TestFlawedRoutingAcrossSplitsIsCaught(t *testing.T) {
	for name, flaw := range flawedRouting {
		t.Run(name, func(t *testing.T) {
			planted := overlayOf(t, []edit{flaw})
			if !*plant {
				return
			}
			output, _ := exec.Command("go", "test", "-vet=off", "-overlay", planted, "-run", "Split|Children", "../../internal/query").CombinedOutput()
			require.Regexp(t, failed, string(output))
			t.Log(failed.FindAllString(string(output), -1))
		})
	}
}
