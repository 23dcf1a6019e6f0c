package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

var amid = flag.String("amid", "", "bring each small cluster into this state of growth first: retired or behind")

// statesOfGrowth can last for any time, and no answer may depend on them.
var statesOfGrowth = map[string]func(*testing.T, *harness.Cluster){"retired": retireAllHolders, "behind": splitBehindTheQueryNode}

// enterStateOfGrowth brings a cluster into the state that a parent test, or else -amid, names.
func enterStateOfGrowth(t *testing.T, c *harness.Cluster) {
	for _, name := range append(strings.Split(t.Name(), "/"), "amid-"+*amid) {
		if state, named := strings.CutPrefix(name, "amid-"); named && state != "" {
			require.Contains(t, statesOfGrowth, state)
			statesOfGrowth[state](t, c)
			return
		}
	}
}

// retireAllHolders gives every shard to stores that never start.
func retireAllHolders(t *testing.T, c *harness.Cluster) {
	rebalance := fanout("rebalance", "--topology", filepath.Join(c.Dir, launch.TopologyFile))
	for i, zone := range "abc" {
		rebalance = append(rebalance, "--retire", fmt.Sprint("store-", i), "--add", fmt.Sprintf("new-%d,%c,%s,%s", i, zone, harness.FreeAddress(t), harness.FreeAddress(t)))
	}
	harness.MustRun(t, rebalance...)
	for _, n := range c.Nodes {
		awaitLogged(t, c, n.Name, "following a new topology")
	}
}

// splitBehindTheQueryNode splits a shard by a file of which the query node gets no copy.
func splitBehindTheQueryNode(t *testing.T, c *harness.Cluster) {
	path, query := filepath.Join(c.Dir, launch.TopologyFile), c.Node("query-0")
	first := loadTopology(t, path)
	query.Argv[slices.Index(query.Argv, "--topology")+1] = file(t, "%s", first.Text())
	c.Signal(syscall.SIGKILL, query.Name)
	c.Restart(query.Name)
	split, err := first.SplitTo(len(c.Shards) + 1)
	require.NoError(t, err)
	require.NoError(t, split.Save(path))
	awaitPlacement(t, c, split)
	harness.MustRun(t, fanout("status", "--wait", "2m", "--url", c.URL)...)
	c.Shards = split.Shards
}

func awaitLogged(t *testing.T, c *harness.Cluster, node, text string) {
	harness.Eventually(t, func() error {
		log, err := os.ReadFile(filepath.Join(c.Dir, "logs", node+".log"))
		if err == nil && !strings.Contains(string(log), text) {
			err = fmt.Errorf("%s has not logged %q", node, text)
		}
		return err
	})
}

// amidGrowth runs tests that start a small cluster, with that in a state of growth.
func amidGrowth(t *testing.T, state string, tests map[string]func(*testing.T)) {
	t.Run("amid-"+state, func(t *testing.T) {
		for name, test := range tests {
			t.Run(name, func(t *testing.T) { t.Run("test", test) }) // one at a time, though each is parallel
		}
	})
}

// Backfills and deletions get 503 during a move.
func TestAllHoldersMayBeRetired(t *testing.T) {
	t.Parallel()
	amidGrowth(t, "retired", map[string]func(*testing.T){
		"reads":       TestAverageOverUnequalShards,
		"exemplars":   TestExemplarsOutliveARestart,
		"rule groups": TestAnEditOfRuleGroupsReachesOnlyWhatItNames,
	})
}

func TestAQueryNodeMayBeASplitBehind(t *testing.T) {
	t.Parallel()
	amidGrowth(t, "behind", map[string]func(*testing.T){
		"replicas":    TestEveryReplicaGivesTheSameAnswer,
		"remote read": TestRemoteReadReturnsRawSamples,
		"deletion":    TestADeletionTakesOnlyWhatItClearlyNames,
		"rule groups": TestAnEditOfRuleGroupsReachesOnlyWhatItNames,
	})
}
