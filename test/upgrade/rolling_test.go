package upgrade

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/overlay"
)

var plant = flag.Bool("plant", false, "upgrade to a next release with each planted flaw, which takes minutes")

const repository = "../.."

// upgrade runs the fault checker's upgrade from one build to another.
func upgrade(t *testing.T, from, to string, flags ...string) (report string, err error) {
	return harness.Run(t, append([]string{
		harness.Program("fanout-lab"), "faults", "--fault=upgrade", "--program", from, "--next-program", to,
		"--late-window=30s", "--series=300", "--rate=40", "--dir", t.TempDir(),
	}, flags...)...)
}

// upgradeTo upgrades this build to a made-up next release.
func upgradeTo(t *testing.T, next string) (report string, err error) {
	return upgrade(t, harness.Program("fanout-quick"), next, "--changed-function", overlay.ChangedInNext)
}

func TestAnUpgradeFromVersion3FailsNoRequest(t *testing.T) {
	t.Parallel()
	upgradeFrom(t, harness.Version3)
}

func TestAnUpgradeFromVersion4FailsNoRequest(t *testing.T) {
	t.Parallel()
	upgradeFrom(t, harness.Version4)
}

func upgradeFrom(t *testing.T, from harness.Release) {
	report, err := upgrade(t, from.Program(t), harness.Program("fanout-quick"))
	t.Log(report)
	require.NoError(t, err)
}

func TestARollingUpgradeFailsNoRequest(t *testing.T) {
	t.Parallel()
	report, err := upgradeTo(t, harness.Program("fanout-next"))
	t.Log(report)
	require.NoError(t, err)
}

func TestUpFinishesAnUpgrade(t *testing.T) {
	t.Parallel()
	old, now := harness.UpWith(t, "fanout-quick", t.TempDir(), "--stores=3"), time.Now()
	old.Write(harness.Sample(now, 1, "kept")).OK()
	old.Stop()
	for _, dir := range []string{t.TempDir(), old.Dir} { // A new cluster starts at the newest version.
		c := harness.UpWith(t, "fanout-next", dir, "--stores=3")
		require.Contains(t, harness.MustRun(t, harness.Program("fanout-next"), "upgrade", "--url", c.URL),
			fmt.Sprintf("at version %d. There is no upgrade left", version.Newest+1))
		require.Equal(t, dir == old.Dir, len(c.Strong().Query("kept", now).Vector()) == 1)
		c.Stop()
	}
}

// flawInCI is planted even without -plant, if CI is set.
const flawInCI = "it applies old entries by a new rule"

// flaws are mistakes that a next release could make, and what the checker must then say.
var flaws = map[string]struct{ file, old, new, finding string }{
	"it sends new messages too soon": {
		"cluster/transport/call.go", "c.link.peer.peers.Version().Get() == version.Newest", "version.Newest > 0", "still, after",
	},
	"it writes new checkpoints too soon": {
		"store/shard/state.go", "encodeVersion(&e, m.Version())", "encodeVersion(&e, version.Newest)", "it has format version",
	},
	flawInCI: {
		"store/shard/command.go", "a.version == version.Newest", "a.version <= version.Newest", "applied the log differently",
	},
	"its stores evaluate for an old query node": {
		"promql/plan/version.go", "if !agree {", "if !agree && false {", "not that of the node's own program",
	},
	"it fills the cache of an old query node": {
		"query/encode.go", "d.Uint64() != thisBuild", "d.Uint64() == 0", "not that of the node's own program",
	},
	"it finishes beside an old node": {
		"cluster/upgrade/upgrade.go", "return n.Newest < s.Target()", "return false", `should have failed with "cannot run`,
	},
	"it leaves the old version on a query node's folder": {
		"query/version.go", "inForce.Resume(mark.Version, save)", "inForce.Resume(mark.Version, nil)", `should have failed with "run the build`,
	},
}

func TestPlantedFlawsAreCaught(t *testing.T) {
	t.Parallel()
	for name, flaw := range flaws {
		t.Run(name, func(t *testing.T) {
			edits := append(slices.Clone(overlay.Next), overlay.Edit{File: "internal/" + flaw.file, Old: flaw.old, New: flaw.new})
			_, err := overlay.Write(t.TempDir(), repository, edits) // even without -plant, so that the edits keep up with the source
			require.NoError(t, err)
			if !*plant && (name != flawInCI || os.Getenv("CI") == "") {
				return
			}
			t.Parallel()
			next := filepath.Join(t.TempDir(), "fanout-next")
			require.NoError(t, overlay.Build(next, repository, edits))
			report, err := upgradeTo(t, next)
			require.Error(t, err, report)
			require.Contains(t, report, flaw.finding)
		})
	}
}
