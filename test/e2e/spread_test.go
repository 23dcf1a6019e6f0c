package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/spread"
	"github.com/fanoutdb/fanout/test/harness"
)

func awaitTopologyVersion(t *testing.T, version int, nodes ...topology.Node) {
	t.Helper()
	for _, n := range nodes {
		harness.Eventually(t, func() error {
			if !strings.Contains(harness.NewClient(t, "http://"+n.HTTP).Get("/metrics").Body, fmt.Sprintf("\nfanout_topology_version %d\n", version)) {
				return fmt.Errorf("%s is not at version %d", n.Name, version)
			}
			return nil
		})
	}
}

func failsWith(t *testing.T, cause string, argv ...string) {
	t.Helper()
	out, err := harness.Run(t, argv...)
	require.Error(t, err, out)
	require.Contains(t, out, cause)
}

func loadTopology(t *testing.T, path string) *topology.Topology {
	layout, err := topology.Load(path)
	require.NoError(t, err)
	return layout
}

// Nobody copies a file after the first start, and the stores that come later never have one.
func TestATopologySpreadsFromOneNodeAndNewStoresJoin(t *testing.T) {
	t.Parallel()
	layout, path := machines(t)
	issued, dir, firstDay := issue(t, path), t.TempDir(), file(t, "%s", layout.Text())
	running := map[string]*launch.Process{}
	argv := func(n topology.Node, flags ...string) []string {
		return append(fanout(string(n.Role), "--name", n.Name, "--data", filepath.Join(dir, n.Name), "--credentials", string(certs.FileIn(issued, n.Name)), "--memory-limit", "1GiB"), flags...)
	}
	start := func(n topology.Node, flags ...string) { running[n.Name] = harness.Start(t, argv(n, flags...)...) }
	kill := func(nodes ...topology.Node) {
		for _, n := range nodes {
			running[n.Name].Signal(syscall.SIGKILL)
			<-running[n.Name].Done()
		}
	}
	for _, n := range layout.Nodes {
		if n.Role == topology.Store {
			harness.MustRun(t, fanout("init", "--name", n.Name, "--topology", firstDay, "--data", filepath.Join(dir, n.Name))...)
		}
		start(n, "--topology", firstDay)
	}
	c := harness.NewClient(t, "http://"+layout.Nodes[3].HTTP)
	const series = 50
	for i := range series {
		sample := harness.Sample(time.Now(), 1, "x", "i", fmt.Sprint(i))
		harness.Eventually(t, func() error { return c.Write(sample).Err() })
	}
	whole := fanout("status", "--url", c.URL, "--wait", "3m")
	harness.MustRun(t, whole...)

	away := layout.Nodes[2]
	kill(away)
	rebalance := fanout("rebalance", "--topology", path, "--url", c.URL)
	for i, zone := range []string{"a", "b", "c"} {
		rebalance = append(rebalance, "--add", fmt.Sprintf("store-%d,%s,%s,%s", 3+i, zone, harness.FreeAddress(t), harness.FreeAddress(t)))
	}
	signedBy := func(authority string) []string { return slices.Concat(rebalance, []string{"--authority", authority}) }
	failsWith(t, "give --authority", rebalance...)
	failsWith(t, "not of an authority", signedBy(string(certs.FileIn(issued, "store-0")))...)
	failsWith(t, "not that of an authority that this node trusts", signedBy(certs.AuthorityIn(issue(t, path)))...)
	require.Equal(t, 1, loadTopology(t, path).Version, "a refusal leaves the file as it was")

	out := harness.MustRun(t, signedBy(certs.AuthorityIn(issued))...)
	require.Contains(t, out, "4 nodes have taken version 2.\nstore-2 has not")
	grown := loadTopology(t, path)
	require.NotEmpty(t, grown.Splits)
	harness.MustRun(t, fanout("certs", "--topology", path, "--out", issued)...)
	added := grown.Nodes[len(layout.Nodes):]
	failsWith(t, "give --topology, or --join", argv(added[0])...)
	failsWith(t, "--join "+away.RPC, argv(added[0], "--join", away.RPC)...)
	join := []string{"--join", away.RPC, "--join", layout.Nodes[4].RPC}
	for _, n := range added {
		start(n, join...)
	}
	awaitTopologyVersion(t, 2, added...)
	start(away, "--topology", firstDay)
	awaitTopologyVersion(t, 2, grown.Nodes...)
	awaitPlacement(t, &harness.Cluster{Dir: dir}, grown)
	awaitValue(t, c.Strong(), "count(last_over_time(x[1h]))", series)

	rival := file(t, "%s", layout.WithNodes(layout.Nodes).Text())
	for outdated, cause := range map[string]string{firstDay: "version 1 is older than version 2", rival: "two different topologies have version 2"} {
		for _, command := range []string{"rebalance", "spread"} {
			failsWith(t, cause, fanout(command, "--topology", outdated, "--url", c.URL, "--authority", certs.AuthorityIn(issued))...)
		}
	}

	// With no peer to ask, a node has only what it saved.
	kill(grown.Nodes...)
	failsWith(t, "two different topologies have version 2", argv(away, "--topology", rival)...)
	for n, flags := range map[topology.Node][]string{away: {"--topology", firstDay}, added[0]: join} {
		start(n, flags...)
		awaitTopologyVersion(t, 2, n)
		kill(n)
	}

	// This store starts with a topology from before its shards split.
	damaged := filepath.Join(dir, "store-0")
	require.NoError(t, os.Truncate(spread.SavedIn(damaged), 300))
	start(layout.Nodes[0], "--topology", firstDay)
	awaitTopologyVersion(t, 1, layout.Nodes[0])
	for _, n := range layout.Nodes[1:] {
		start(n, "--topology", firstDay)
	}
	for _, n := range added {
		start(n, join...)
	}
	awaitTopologyVersion(t, 2, grown.Nodes...)
	saved, err := spread.Saved(damaged)
	require.NoError(t, err)
	require.Equal(t, grown, saved.Topology)
	harness.MustRun(t, whole...)
	awaitValue(t, c.Strong(), "count(last_over_time(x[1h]))", series)
}

func TestUpKeepsATopologyThatWasHandedToItsNodes(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3")
	path := file(t, "%s", harness.MustRun(t, fanout("topology", "--url", c.URL)...))
	stop := witness(t, c)
	harness.MustRun(t, fanout("rebalance", "--topology", path, "--url", c.URL, "--retire", "store-0", "--add", fmt.Sprintf("store-3,a,%s,%s", harness.FreeAddress(t), harness.FreeAddress(t)))...)
	store := fanout("store", "--data", filepath.Join(c.Dir, "store-3"), "--memory-limit", "1GiB", "--join", c.Node("store-1").RPC, "--name")
	failsWith(t, `has no store node named "store-4"`, append(store, "store-4")...)
	joined := harness.Start(t, append(store, "store-3")...)
	handed := loadTopology(t, path)
	awaitPlacement(t, c, handed)
	stop()

	// Nothing signs a topology here, so a query node takes one only if it is told to.
	c.Signal(syscall.SIGKILL, "query-1")
	closed := harness.Start(t, slices.DeleteFunc(slices.Clone(c.Node("query-1").Argv), func(arg string) bool { return arg == "--enable-topology" })...)
	harness.Eventually(t, func() error { return c.Via("query-1").Get("/api/v1/topology").Err() })
	failsWith(t, "--enable-topology", fanout("spread", "--topology", path, "--url", c.Via("query-1").URL)...)
	require.Equal(t, fmt.Sprintf("6 nodes have taken version %d.\n", handed.Version), harness.MustRun(t, fanout("spread", "--topology", path, "--url", c.URL)...))

	joined.Stop(time.Minute)
	closed.Stop(time.Minute)
	c.Stop()
	require.Equal(t, handed.Shards, harness.UpIn(t, c.Dir).Shards)
}

func TestAFirstStartWaitsForEveryStoreAndNamesIt(t *testing.T) {
	t.Parallel()
	const stores = 9
	layout, err := topology.New(stores, 1)
	require.NoError(t, err)
	for i := range layout.Nodes {
		layout.Nodes[i].HTTP, layout.Nodes[i].RPC = harness.FreeAddress(t), harness.FreeAddress(t)
	}
	path := file(t, "%s", layout.Text())
	start := func(n topology.Node) *launch.Process {
		id := []string{"--name", n.Name, "--topology", path, "--data", filepath.Join(t.TempDir(), n.Name)}
		if n.Role == topology.Store {
			harness.MustRun(t, append(fanout("init"), id...)...)
		}
		return harness.Start(t, append(fanout(string(n.Role), "--memory-limit", "1GiB"), id...)...)
	}
	await := func(want string, get func() string) {
		harness.Eventually(t, func() error {
			if got := get(); !strings.Contains(got, want) {
				return fmt.Errorf("%q is not in: %s", want, got)
			}
			return nil
		})
	}
	began := time.Now()
	first := start(layout.Nodes[0])
	whyNotReady := func() string { return harness.NewClient(t, "http://"+layout.Nodes[0].HTTP).Get("/-/ready").Body }
	for _, n := range layout.Nodes[1 : stores-1] {
		await("compare logs with "+n.Name, whyNotReady)
		start(n)
	}
	await("with store-8", whyNotReady)
	start(layout.Nodes[stores])
	status := fanout("status", "--url", "http://"+layout.Nodes[stores].HTTP)
	await("compare logs with store-8", func() string {
		out, _ := harness.Run(t, status...)
		return out
	})
	log := first.Tail(1000)
	require.LessOrEqual(t, strings.Count(log, "compare logs"), topology.Replicas*(1+int(time.Since(began)/(30*time.Second))), log)

	start(layout.Nodes[stores-1])
	harness.MustRun(t, append(status, "--wait", "3m")...)
}
