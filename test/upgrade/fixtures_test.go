// Package upgrade checks that this build opens what earlier releases have stored, and can be upgraded to a later one.
package upgrade

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/upgrade/fixture"
)

func TestMain(m *testing.M) { harness.Main(m) }

// forEachRelease runs a test with the folder of each release's fixtures.
func forEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	releases, err := filepath.Glob("testdata/*")
	require.NoError(t, err)
	require.NotEmpty(t, releases)
	for _, release := range releases {
		t.Run(filepath.Base(release), func(t *testing.T) { test(t, release) })
	}
}

// An unpacked is a fixture in a folder of the test's own.
type unpacked struct {
	fixture.Fixture
	t   *testing.T
	dir string
}

func unpack(t *testing.T, release, name string) unpacked {
	dir := t.TempDir()
	f, err := fixture.Load(filepath.Join(release, name), dir)
	require.NoError(t, err)
	return unpacked{f, t, dir}
}

func (u unpacked) topology() *topology.Topology {
	layout, err := topology.Load(filepath.Join(u.dir, launch.TopologyFile))
	require.NoError(u.t, err)
	return layout
}

// takeFreeAddresses lets nodes be started without `fanout up`.
func (u unpacked) takeFreeAddresses() {
	layout := u.topology()
	for i := range layout.Nodes {
		layout.Nodes[i].HTTP, layout.Nodes[i].RPC = harness.FreeAddress(u.t), harness.FreeAddress(u.t)
	}
	require.NoError(u.t, layout.Save(filepath.Join(u.dir, launch.TopologyFile)))
}

func (u unpacked) up(flags ...string) *harness.Cluster {
	return harness.UpWith(u.t, "fanout-shifted", u.dir, append(flags, "--enable-rules-api")...)
}

func (u unpacked) startStore(name string) *launch.Process {
	return harness.Start(u.t, harness.Program("fanout-shifted"), "store", "--name", name,
		"--topology", filepath.Join(u.dir, launch.TopologyFile), "--data", filepath.Join(u.dir, name), "--memory-limit", "1GiB")
}

// setClocks has the nodes start so long after the fixture was made, whatever today's date is. It returns the shift.
func (u unpacked) setClocks(after time.Duration) time.Duration {
	harness.Program("fanout-shifted") // The first call builds it, which must not count as time.
	shift := time.Until(u.Time.Add(after))
	for _, node := range u.topology().Nodes {
		require.NoError(u.t, os.WriteFile(filepath.Join(u.dir, node.Name+".clock"), []byte(shift.String()), 0o600))
	}
	return shift
}

// checkAnswers asks until each query succeeds. The first answer must have the fixture's bytes.
func (u unpacked) checkAnswers(c *harness.Cluster, uncached bool) {
	api := client.New(c.URL)
	defer api.Close()
	for _, want := range u.Answers {
		want.Query.NoStore = uncached
		harness.Eventually(u.t, func() error {
			got, err := fixture.Ask(u.t.Context(), api, want.Query)
			if err == nil {
				require.Equal(u.t, want.Data, got, want.Query.String())
			}
			return err
		})
	}
}

// checkWhole checks the answers of each replica by itself, the settings and other replies, and that the upgrade is over.
func (u unpacked) checkWhole(c *harness.Cluster) {
	t, api := u.t, client.New(c.URL)
	defer api.Close()
	u.checkAnswers(c, false)
	settings, err := fixture.Settings(t.Context(), api)
	require.NoError(t, err)
	require.Subset(t, settings, u.Settings)
	for path, want := range u.Replies {
		harness.Eventually(t, func() error {
			got, err := fixture.Get(t.Context(), api, path)
			if err == nil && got != want {
				return fmt.Errorf("%s gives %s, and gave %s", path, got, want)
			}
			return err
		})
	}
	require.Contains(t, harness.MustRun(t, harness.Program("fanout-shifted"), "upgrade", "--url", c.URL),
		fmt.Sprintf("at version %d. There is no upgrade left", version.Newest))

	for _, others := range [][]string{{"a", "b"}, {"a", "c"}, {"b", "c"}} {
		paused := slices.Concat(c.Zone(others[0]), c.Zone(others[1]))
		c.Signal(syscall.SIGSTOP, paused...)
		u.checkAnswers(c, true)
		c.Signal(syscall.SIGCONT, paused...)
		harness.Eventually(t, func() error { return c.Strong().Get("/api/v1/query", "query", "up").Err() })
	}
	for _, store := range c.Role(topology.Store) {
		require.Contains(t, c.Via(store.Name).Get("/metrics").Body, "\nfanout_shard_disagreements_total 0\n")
		require.NoDirExists(t, filepath.Join(store.Data, "set-aside"))
	}
}

func TestAStoppedFolderOpensYearsLater(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(t *testing.T, release string) {
		u := unpack(t, release, fixture.Stopped)
		u.setClocks(10 * 365 * 24 * time.Hour)
		delete(u.Replies, "/api/v1/metadata") // It is kept for 30 days.
		c := u.up()
		u.checkWhole(c)
		c.Stop()
		u.checkAnswers(u.up(), true)
	})
}

func TestWindowsAndColdDaysOpenYearsLater(t *testing.T) {
	t.Parallel()
	fixtures, err := filepath.Glob(filepath.Join("testdata", "*", fixture.Cold+".zip"))
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	for _, path := range fixtures {
		u := unpack(t, filepath.Dir(path), fixture.Cold)
		u.setClocks(10 * 365 * 24 * time.Hour)
		delete(u.Replies, "/api/v1/metadata")
		bucket, err := fixture.BucketFlags(u.dir)
		require.NoError(t, err)
		c := u.up(bucket...)
		u.checkWhole(c)
		c.Stop()
	}
}

func TestABackupIsRestored(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(t *testing.T, release string) {
		u, restored := unpack(t, release, fixture.Backup), t.TempDir()
		harness.MustRun(t, harness.Program("fanout-shifted"), "restore", "--from", u.dir, "--dir", restored)
		u.dir = restored
		u.setClocks(40 * 24 * time.Hour)
		u.checkWhole(u.up())
	})
}

// One store catches up from its peers' logs, and another from their archives.
func TestAKilledClusterGoesOn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the path of the rule file needs /proc")
	}
	t.Parallel()
	forEachRelease(t, func(t *testing.T, release string) {
		u := unpack(t, release, fixture.Killed)
		shift := u.setClocks(time.Second)
		c := u.up("--rule-files", fixture.RulesPath)
		api := client.New(c.URL)
		defer api.Close()

		// The shards remember whose scrapes they have, so a standby's resend adds none to the answers.
		harness.Eventually(t, func() error {
			reply, err := api.Write(t.Context(), u.Standby)
			require.NoError(t, err)
			return reply.Err()
		})
		u.checkWhole(c)
		for _, name := range []string{fixture.BehindTheLog, fixture.BehindTheArchive} {
			require.False(t, tookSnapshot(t, c, name), name)
		}

		harness.Eventually(t, func() error {
			activeAt, err := fixture.ActiveAt(t.Context(), api)
			if err != nil || len(activeAt) < len(u.ActiveAt) {
				return fmt.Errorf("the alerts are %v: %v", activeAt, err)
			}
			require.Equal(t, u.ActiveAt, activeAt)
			return nil
		})

		// The handover ends.
		harness.Eventually(t, func() error {
			time.Sleep(time.Second)
			now := time.Now().Add(shift)
			c.Write(harness.Sample(now, 'b', "paired", "cluster", "shop", "__replica__", "b", "job", "paired", "instance", "moving", "worker", "0"))
			if r := c.Strong().Query(fmt.Sprintf(`paired{instance="moving"} == %d`, 'b'), now); !strings.Contains(r.Body, `"moving"`) {
				return fmt.Errorf("the standby has not taken over: %s", r.Body)
			}
			return nil
		})
	})
}

func TestALaggingStoreCatchesUpBySnapshot(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(t *testing.T, release string) {
		u := unpack(t, release, fixture.Killed)
		archived, err := filepath.Glob(filepath.Join(u.dir, "*", "raft", "archive", "*"))
		require.NoError(t, err)
		require.NotEmpty(t, archived)
		for _, path := range append(archived, filepath.Join(u.dir, fixture.BehindTheLog)) {
			require.NoError(t, os.RemoveAll(path))
		}
		u.setClocks(time.Hour)
		c := u.up()
		u.checkWhole(c)
		require.True(t, tookSnapshot(t, c, fixture.BehindTheArchive))
	})
}

func tookSnapshot(t *testing.T, c *harness.Cluster, store string) bool {
	log, err := os.ReadFile(c.Node(store).Log)
	require.NoError(t, err)
	return strings.Contains(string(log), "snapshot")
}

func TestKillsDuringTheMigrationLoseNothing(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(t *testing.T, release string) {
		u := unpack(t, release, fixture.Killed)
		u.setClocks(time.Minute)
		u.takeFreeAddresses()
		// Each round gets further: into opening the folder, replaying the log, catching up, and the first checkpoint.
		for life := 20 * time.Millisecond; life < 5*time.Second; life += life/8 + rand.N(life/2) {
			t.Log("the stores run for", life)
			var stores []*launch.Process
			for _, node := range u.topology().WithRole(topology.Store) {
				stores = append(stores, u.startStore(node.Name))
			}
			for _, i := range rand.Perm(len(stores)) {
				time.Sleep(life / time.Duration(len(stores)))
				stores[i].Stop(0)
			}
		}
		u.checkWhole(u.up())
	})
}

func TestQueryNodesStillRefuseStoresThatHaveGoneBack(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(t *testing.T, release string) {
		u, later := unpack(t, release, fixture.Stopped), unpack(t, release, fixture.Killed)
		for _, node := range u.topology().WithRole(topology.Query) {
			require.NoError(t, os.RemoveAll(filepath.Join(u.dir, node.Name)))
			require.NoError(t, os.Rename(filepath.Join(later.dir, node.Name), filepath.Join(u.dir, node.Name)))
		}
		u.setClocks(time.Hour)
		address := harness.FreeAddress(t)
		harness.Start(t, harness.Program("fanout-shifted"), "up", "--dir", u.dir, "--listen", address)
		harness.Eventually(t, func() error {
			r := harness.NewClient(t, "http://"+address).Get("/-/ready")
			require.NotEqual(t, http.StatusOK, r.Code)
			if !strings.Contains(r.Body, "accept the loss") {
				return r.Err()
			}
			return nil
		})
	})
}
