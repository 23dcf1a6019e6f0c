package e2e

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

var amid = flag.String("amid", "", "bring each small cluster into this state of growth first: retired or behind")

// statesOfGrowth can last for any time, and no answer may depend on them.
var statesOfGrowth = map[string]func(*testing.T, *harness.Cluster){"retired": retireAllHolders, "behind": splitBehindTheQueryNode}

// stateOfGrowth returns the one that a parent test, or else -amid, names.
func stateOfGrowth(t *testing.T) string {
	for name := range strings.SplitSeq(t.Name(), "/") {
		if state, named := strings.CutPrefix(name, "amid-"); named {
			return state
		}
	}
	return *amid
}

func enterStateOfGrowth(t *testing.T, c *harness.Cluster) {
	if state := stateOfGrowth(t); state != "" {
		require.Contains(t, statesOfGrowth, state)
		statesOfGrowth[state](t, c)
	}
}

// The fault model has this case.
const newQueryNodeWaits = "a query node on an empty folder waits for one of the new stores"

// skipAmid skips a test whose premise cannot hold in a state of growth.
func skipAmid(t *testing.T, state, reason string) {
	t.Helper()
	if stateOfGrowth(t) == state {
		t.Skipf("not amid %s: %s", state, reason)
	}
}

// retireAllHolders gives every shard to stores that never start. Backfills and deletions get 503
// during a move, so c's client calls the move off for each of them, and then begins it again.
func retireAllHolders(t *testing.T, c *harness.Cluster) {
	path := filepath.Join(c.Dir, launch.TopologyFile)
	settled, rebalance := loadTopology(t, path), fanout("rebalance", "--topology", path)
	for i, zone := range "abc" {
		rebalance = append(rebalance, "--retire", fmt.Sprint("store-", i), "--add", fmt.Sprintf("new-%d,%c,%s,%s", i, zone, harness.FreeAddress(t), harness.FreeAddress(t)))
	}
	retire := func() {
		harness.MustRun(t, rebalance...)
		awaitTopology(t, c, settled.Version+1)
	}
	retire()
	var turn sync.Mutex
	c.HTTP.Transport = promhttp.RoundTripperFunc(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path != "/api/v1/backfill" && !strings.HasPrefix(r.URL.Path, "/api/v1/admin/tsdb/") {
			return http.DefaultTransport.RoundTrip(r)
		}
		turn.Lock()
		defer turn.Unlock()
		settled.Version += 2
		require.NoError(t, settled.Save(path))
		awaitTopology(t, c, settled.Version)
		defer retire()
		return http.DefaultTransport.RoundTrip(r)
	})
}

func awaitTopology(t *testing.T, c *harness.Cluster, version int) {
	for _, n := range c.Nodes {
		awaitLogged(t, c, n.Name, fmt.Sprintf("\"following a new topology\" node=%s version=%d\n", n.Name, version))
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

// Backfills and deletions get 503 during a move that lasts.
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
