package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/test/harness"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
)

var smallCluster = []string{"store-0", "store-1", "store-2", "query-0"}

func smallShifted(t *testing.T, flags ...string) *harness.Cluster {
	return harness.UpShifted(t, append([]string{"--stores", "3", "--queries", "1"}, flags...)...)
}

// onEveryShard returns enough samples at one time to reach all shards of a small cluster.
func onEveryShard(at time.Time) (series []prompb.TimeSeries) {
	for i := range 30 {
		series = append(series, harness.Sample(at, 1, "x", "n", strconv.Itoa(i)))
	}
	return series
}

func countAt(c harness.Client, at time.Time) harness.Response {
	return c.Query("sum(count_over_time(x[1ms])) or vector(0)", at)
}

func sealOf(t *testing.T, r harness.Response) time.Time {
	t.Helper()
	ms, err := strconv.ParseInt(r.OK().Header.Get("Fanout-Sealed-Through"), 10, 64)
	require.NoError(t, err)
	return time.UnixMilli(ms)
}

// awaitSeal allows the 3 minutes in which the seal must be back in step after an outage.
func awaitSeal(t *testing.T, c harness.Client, at time.Time) {
	t.Helper()
	harness.EventuallyWithin(t, 3*time.Minute, func() error {
		r := countAt(c, at)
		if r.Err() == nil && sealOf(t, r).Before(at) {
			return fmt.Errorf("the seal is at %s, short of %s", sealOf(t, r), at)
		}
		return r.Err()
	})
}

// requireService writes samples at a time, and waits until a query that is not strong shows them.
func requireService(t *testing.T, c harness.Client, at time.Time) {
	t.Helper()
	harness.Eventually(t, func() error {
		r := c.Write(onEveryShard(at)...)
		require.NotEqual(t, http.StatusBadRequest, r.Code, r.Body)
		return r.Err()
	})
	harness.Eventually(t, func() error {
		r := countAt(c, at)
		if r.Err() == nil && r.Vector()[0].Value != 30 {
			return fmt.Errorf("it shows %s", r.Body)
		}
		return r.Err()
	})
}

// The seal leaps over a write that the replica has missed.
func TestAShorterLateWindowSealsNothingBehindAReplicasBack(t *testing.T) {
	t.Parallel()
	c := small(t)
	old, missed := time.Now().Add(-time.Hour), time.Now().Add(-10*time.Minute)
	requireService(t, c.Client, old)
	sealed := old.Add(-2 * time.Hour)
	c.Backfill(onEveryShard(sealed)...).OK()
	time.Sleep(time.Second) // for every replica to apply it
	// A paused follower would not be away: what its leader sends waits in its socket.
	harness.Eventually(t, func() error {
		if out, _ := harness.Run(t, fanout("status", "--url", c.URL)...); !regexp.MustCompile(fmt.Sprintf(`( \d\*){%d}\nstore-1`, len(c.Shards))).MatchString(out) {
			return fmt.Errorf("store-0 does not lead all shards:\n%s", out)
		}
		return nil
	})
	c.Signal(syscall.SIGSTOP, "store-0")
	requireService(t, c.Client, missed)
	changeSettings(t, c.Client, "--late-window", "30s")
	time.Sleep(4 * time.Second)
	require.Equal(t, http.StatusBadRequest, c.Write(onEveryShard(missed.Add(time.Second))...).Code)
	require.True(t, sealOf(t, countAt(c.Client, missed)).Before(old), "the replica may still answer without these writes")
	awaitSeal(t, c.Client, missed)

	kill(t, c, "store-1", "store-2", "query-0")
	c.Signal(syscall.SIGCONT, "store-0")
	c.Restart("query-0")
	require.EqualValues(t, 30, countAt(c.Client, sealed).Vector()[0].Value, "one replica is enough for what it had sealed")
	require.Equal(t, http.StatusServiceUnavailable, countAt(c.Client, missed).Code)
	require.Equal(t, http.StatusServiceUnavailable, c.Query("count_over_time(x[3h])", old).Code)

	c.Restart("store-1", "store-2")
	awaitSeal(t, c.Client, missed)
}

// The sender knows only query-1, whose topology has wrong addresses for all stores.
func TestTheSealWaitsForTheSenderOfANodeThatReachesNoStore(t *testing.T) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) { sendThroughANodeThatReachesNoStore(t, "") })
	t.Run("with a tenant", func(t *testing.T) { sendThroughANodeThatReachesNoStore(t, "a") })
}

func sendThroughANodeThatReachesNoStore(t *testing.T, tenant string) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "2", "--single-tenant")
	layout, err := topology.Load(filepath.Join(c.Dir, "topology.yaml"))
	require.NoError(t, err)
	for i := range 3 {
		layout.Nodes[i].RPC = harness.FreeAddress(t)
	}
	own, node := file(t, ""), c.Node("query-1")
	require.NoError(t, layout.Save(own))
	node.Argv[slices.Index(node.Argv, "--topology")+1] = own
	c.Signal(syscall.SIGKILL, node.Name)
	harness.Start(t, node.Argv...)
	awaitUnready(t, c, node.Name, "not been heard from")

	message, err := (&prompb.WriteRequest{Timeseries: onEveryShard(time.Now())}).Marshal()
	require.NoError(t, err)
	send := func(to harness.Client) *http.Response {
		request, err := http.NewRequest(http.MethodPost, to.URL+"/api/v1/write", bytes.NewReader(snappy.Encode(nil, message)))
		require.NoError(t, err)
		request.Header.Set("X-Scope-OrgID", tenant)
		r, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, r.Body.Close())
		return r
	}
	var stood time.Time
	since := time.Now()
	harness.EventuallyWithin(t, 2*time.Minute, func() error {
		r := send(c.Via(node.Name))
		require.Equal(t, http.StatusServiceUnavailable, r.StatusCode)
		require.True(t, r.Close, "a balancer moves only new connections")
		if seal := sealOf(t, countAt(c.Client, time.Now())); !seal.Equal(stood) {
			stood, since = seal, time.Now()
		}
		if time.Since(since) < 7*time.Second {
			return errors.New("the seal moves on")
		}
		return nil
	})
	harness.Eventually(t, func() error {
		if send(c.Client).Close {
			return errors.New("a node that is well ends its senders' connections")
		}
		return nil
	})
}

func TestALastingCorrectionOfTheClocks(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{time.Hour, 2 * day, -time.Hour} {
		t.Run(by.String(), func(t *testing.T) {
			t.Parallel()
			c := smallShifted(t)
			c.ShiftClocks(by, smallCluster...)
			time.Sleep(2 * time.Second) // for the stores to hear of each other's clocks
			requireService(t, c.Client, time.Now().Add(by))
			requireService(t, c.Client, time.Now().Add(by+9*time.Minute))
			require.Equal(t, http.StatusBadRequest, c.Write(onEveryShard(time.Now().Add(max(by, 0)+11*time.Minute))...).Code)
			awaitWhole(t, c)
			require.True(t, sealOf(t, countAt(c.Client, time.Now())).Before(time.Now().Add(-2*time.Hour)))
			if by < 0 {
				return
			}
			require.Contains(t, changeSettings(t, c.Client), "--confirm-gap")
			changeSettings(t, c.Client, "--confirm-gap")
			harness.Eventually(t, func() error {
				if gap := settingsOf(c.Client).UnconfirmedGapSeconds; gap > 0 {
					return fmt.Errorf("%d s are still unconfirmed", gap)
				}
				return nil
			})
			changeSettings(t, c.Client, "--late-window", "30s") // so as not to wait an hour for the seal to catch up
			awaitSeal(t, c.Client, time.Now().Add(by-time.Minute))
		})
	}
}

// The shards' clocks are an hour ahead of the client's here, so by stamps alone the last replica would seem fresh.
func TestAStaleReplicaIsNotFreshAfterTheClocksWereSetBack(t *testing.T) {
	t.Parallel()
	c := smallShifted(t)
	c.ShiftClocks(-time.Hour, smallCluster...)
	time.Sleep(2 * time.Second)
	kill(t, c, "store-1", "store-2")
	cutOff := time.Now()
	countAt(c.Client, cutOff.Add(-time.Hour)).OK()
	time.Sleep(time.Until(cutOff.Add(26 * time.Second))) // after 30 s it would refuse all that is not sealed
	require.Equal(t, http.StatusServiceUnavailable, countAt(c.Client, time.Now().Add(-time.Hour)).Code)
	countAt(c.Client, cutOff.Add(-4*time.Hour)).OK()
}

func TestAClusterThatWasStoppedForAWeekServesAtOnce(t *testing.T) {
	t.Parallel()
	c := smallShifted(t, "--late-window", "30s")
	stopped := time.Now()
	requireService(t, c.Client, stopped)
	leap(t, c, 7*day)
	requireService(t, c.Client, time.Now().Add(7*day))
	require.EqualValues(t, 30, countAt(c.Client, stopped).Vector()[0].Value)
	awaitSeal(t, c.Client, stopped.Add(7*day-time.Minute))
}

func TestARestartWithAllClocksAYearAheadCanBeUndone(t *testing.T) {
	t.Parallel()
	c := smallShifted(t, "--late-window", "30s")
	stopped := time.Now()
	requireService(t, c.Client, stopped)
	leap(t, c, year)
	time.Sleep(3 * time.Second) // in which the seal could gain weeks
	c.ShiftClocks(0, smallCluster...)
	time.Sleep(2 * time.Second)
	requireService(t, c.Client, time.Now())
	require.EqualValues(t, 30, countAt(c.Client, stopped).Vector()[0].Value)
	require.Equal(t, http.StatusBadRequest, c.Write(onEveryShard(time.Now().Add(time.Hour))...).Code)
	require.Zero(t, settingsOf(c.Client).UnconfirmedGapSeconds)
	awaitSeal(t, c.Client, stopped.Add(-20*time.Second))
}

func TestAfterARestartOfTheWholeClusterTheSealWaitsForATimelyWrite(t *testing.T) {
	t.Parallel()
	rules := filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(rules, []byte("groups: [{name: g, interval: 1s, query_offset: 1s, rules: [{record: beat, expr: vector(1)}]}]"), 0o644))
	c := smallShifted(t, "--rule-files", rules)
	seal := func() time.Time { return sealOf(t, countAt(c.Client, time.Now())) }
	requireInStep := func() { awaitSeal(t, c.Client, time.Now().Add(-2*time.Hour)) }
	requireInStep() // A new cluster waits for nothing, nor does one in which some node has kept running.
	for _, names := range [][]string{smallCluster[:3], smallCluster[3:]} {
		kill(t, c, names...)
		c.Restart(names...)
		requireInStep()
	}

	kill(t, c, smallCluster...)
	c.Restart(smallCluster...)
	awaitWhole(t, c)
	stood, restarted := seal(), time.Now()
	requireService(t, c.Client, time.Now().Add(-time.Hour))
	c.Backfill(onEveryShard(time.Now())...).OK()
	harness.Eventually(t, func() error {
		if len(c.Query(fmt.Sprint("timestamp(beat) > ", restarted.Unix()+15), time.Now()).Vector()) == 0 {
			return errors.New("the rule has not run for 15 s")
		}
		return nil
	})
	require.Equal(t, stood, seal())
	requireService(t, c.Client, time.Now())
	requireInStep()
}
