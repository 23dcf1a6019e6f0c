package store_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

var coldQueries = []string{`sum by (instance) (rate(requests[1h]))`, `increase(requests[2d])`, `max_over_time(requests[50m])`, `requests`, `rate(latency[3h])`}

func (c *chilled) answers(days int) (all []string) {
	for _, text := range coldQueries {
		c.until(30, func() error {
			answer, err := c.answer(text, days)
			if err == nil {
				require.NotEmpty(c.t, answer, text)
				all = append(all, answer)
			}
			return err
		})
	}
	return all
}

func (c *chilled) restartAll() {
	for i, s := range c.Stores {
		c.Restart(c.t, i, s.Folder)
		c.awaitStores()
	}
}

func TestColdDaysReadAsBeforeAndAreNotCopiedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 10, daysAgo(9), daysAgo(0), 960), true)
		before := c.answers(9)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		require.Zero(t, c.requests("read"))
		_, err := c.answer(coldQueries[0], 9)
		require.NoError(t, err)
		require.Positive(t, c.requests("read cells"))
		require.Zero(t, c.requests("read block"), "a long rate needs only the tables")
		for reads, again := c.requests("read"), 0; again < 3; again++ {
			_, err := c.answer(coldQueries[0], 9)
			require.NoError(t, err)
			require.Equal(t, reads, c.requests("read"), "it goes to the same replicas")
		}
		require.Equal(t, before, c.answers(9))
		c.requireModel()
		keys, reads := c.awaitPruned(), c.requests("read")
		c.requireModel()
		require.Equal(t, reads, c.requests("read"), "the cache has all")

		copied := c.requests("put block") + c.requests("get block")
		c.split()
		c.move()
		time.Sleep(2 * coldDeleteDelay)
		c.awaitCold()
		require.Equal(t, before, c.answers(9))
		c.requireModel()
		require.Equal(t, keys, c.awaitPruned())
		require.Equal(t, copied, c.requests("put block")+c.requests("get block"))
	})
}

func TestAFailingBucketFailsOnlyWhatNeedsIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 10, daysAgo(6), daysAgo(0), 96), true)
		before := c.answers(6)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		gap := []coldSample{{1, daysAgo(4) + 7, 7}}
		for _, fault := range []bucketFault{refuses, damages, hangs} {
			c.setFaults(func(bucketRequest) bucketFault { return fault })
			c.store(history(20, 21, daysAgo(5)+int64(fault)*coldDay/4, daysAgo(5)+int64(fault+1)*coldDay/4, 96), true) // which is after all that its series has
			c.restartAll()                                                                                             // so that they replay that, and have empty caches
			c.until(30, func() error { _, err := c.answer("requests", 1); return err })

			began := time.Now()
			_, err := c.answer("requests", 6)
			require.Equal(t, failure.Unavailable, failure.KindOf(err), err)
			require.ErrorContains(t, err, "the bucket "+c.folder.String())
			require.Less(t, time.Since(began), 20*time.Second)
			code, text := c.post(gap, true)
			require.Equal(t, http.StatusServiceUnavailable, code, text)
			require.Contains(t, text, "the bucket "+c.folder.String())
			code, text = c.post(gap, false)
			require.Equal(t, http.StatusBadRequest, code, text)

			began = time.Now()
			c.writeNow()
			_, err = c.answer("requests", 1)
			require.NoError(t, err)
			require.Less(t, time.Since(began), time.Second)
			for _, s := range c.Stores {
				require.NoError(t, s.Ready())
			}
		}
		c.setFaults(nil)
		c.delete("20")
		require.Equal(t, before, c.answers(6))
		c.store(gap, true)
		c.requireModel()
	})
}

// labelsIn returns the instances that the files of labels among some keys name.
func (c *chilled) labelsIn(keys []string) map[string]bool {
	instances := map[string]bool{}
	for _, key := range keys {
		if strings.HasSuffix(key, ".labels.gz") {
			in, err := os.Open(c.folder.Path(key))
			require.NoError(c.t, err)
			unpacked, err := gzip.NewReader(in)
			require.NoError(c.t, err)
			for lines := bufio.NewScanner(unpacked); lines.Scan(); {
				_, rest, _ := strings.Cut(lines.Text(), `instance="`)
				instances[rest[:strings.IndexByte(rest, '"')]] = true
			}
			require.NoError(c.t, in.Close())
		}
	}
	return instances
}

func TestAPurgeTakesDeletedSeriesOutOfObjectsThatShardsShare(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 60, daysAgo(5), daysAgo(1), 24), true)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		c.split()
		time.Sleep(10 * time.Second)
		keys := c.awaitPruned()
		c.delete("7")
		time.Sleep(time.Minute)
		c.awaitCold()
		require.Equal(t, keys, c.awaitPruned(), "one series is not worth a rewrite")
		require.True(t, c.labelsIn(keys)["7"])
		c.requireModel()

		c.purge()
		require.NoError(t, c.unsettled())
		left := c.labelsIn(c.awaitPruned())
		require.Len(t, left, 59)
		require.False(t, left["7"])

		c.delete("[1-5].")
		time.Sleep(time.Minute)
		c.awaitCold()
		require.Len(t, c.labelsIn(c.awaitPruned()), 9, "most are worth it")
		c.requireModel()
	})
}

func TestThePrunerDeletesOnlyOnProof(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 10, daysAgo(4), daysAgo(3), 24), true)
		time.Sleep(time.Minute) // for the leaders to spread, since a new one uploads again
		// Each check outlasts the delay, while the pruner fences the shards to delete strays.
		slow := map[string]bool{}
		c.setFaults(func(r bucketRequest) bucketFault {
			if r.kind() == "get block" && !slow[r.store] {
				slow[r.store] = true
				return answersLate
			}
			return noFault
		})
		stray := c.Layout.Cluster + "/shard-0/2000-01-01/0123456789abcdef.block"
		require.NoError(t, c.folder.Put(t.Context(), stray, strings.NewReader("x"), 1))
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		require.Equal(t, 1, c.requests("remove block"))
		require.Equal(t, len(c.Layout.Shards), c.requests("put block"), "the fence spares the upload that is under way")
		c.setFaults(nil)
		c.awaitPruned()

		// An upload that the pruner was not told of may have lost its objects.
		for _, s := range c.Stores {
			if r := s.Shard(0); r.Status().Leader {
				listed := r.Cold().Periods[0]
				late := &shardpb.ColdPeriod{Start: listed.Start, Through: listed.Through, AsOf: r.Status().Applied}
				for _, spared := range []uint64{2, 1} {
					_, err := r.SurveyObjects(t.Context(), true, spared)
					require.NoError(t, err)
					require.NoError(t, r.Offload(t.Context(), r.Samples().Contents(), 1, []*shardpb.ColdPeriod{late}))
					require.Equal(t, listed.ListedAt, r.Cold().Periods[0].ListedAt)
				}
			}
		}
		c.requireModel()

		others := []string{stray, "other/shard-0/2000-01-01/0123456789abcdef.block", c.Layout.Cluster + "/notes.txt"}
		var claim bytes.Buffer
		packed := gzip.NewWriter(&claim)
		fmt.Fprintf(packed, `{"Keys": [%q]}`, stray)
		require.NoError(t, packed.Close())
		require.NoError(t, c.folder.Put(t.Context(), "claims/other-1.json.gz", &claim, 0))
		for _, key := range others {
			require.NoError(t, c.folder.Put(t.Context(), key, strings.NewReader("x"), 1))
		}
		time.Sleep(3 * coldDeleteDelay)
		require.FileExists(t, c.folder.Path(stray))
		c.forgetOtherClaims()
		time.Sleep(3 * coldDeleteDelay)
		require.NoFileExists(t, c.folder.Path(stray))
		require.FileExists(t, c.folder.Path(others[1]))
		require.FileExists(t, c.folder.Path(others[2]))
	})
}

func TestAnObjectStaysWhileAnyReplicaHasItsStub(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 10, daysAgo(4), daysAgo(3), 24), true)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		c.setFaults(func(r bucketRequest) bucketFault {
			if r.kind() == "get cold.block" && r.store == c.Stores[1].Name() {
				return refuses
			}
			return noFault
		})
		c.store(history(0, 10, daysAgo(4), daysAgo(3), 48), true)
		time.Sleep(5 * coldDeleteDelay)
		require.Error(t, c.unsettled())
		c.requireModel()
		c.setFaults(nil)
		c.awaitCold()
		c.awaitPruned()
	})
}

// Each replica thins a standby's samples in its own time, and the objects must pass the check all the same.
func TestAnHAPairsDaysAreThinnedOnTheirWayToTheBucket(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.set("late-window", 2)
		time.Sleep(5 * time.Second)
		c.passDays(2)
		const step, takeover = 30_000, 10 * 3_600_000
		for from := daysAgo(1); from < daysAgo(0); from += coldDay / 8 {
			var some []routedSample
			for _, sender := range []string{"a", "b"} {
				for instance := range 3 {
					for at := from; at < from+coldDay/8 && (sender == "b" || at < daysAgo(1)+takeover || at > daysAgo(1)+takeover+coldDay/6); at += step {
						some = append(some, routedSample{labels.FromStrings("__name__", "up", "__replica__", sender, "cluster", "one", "instance", fmt.Sprint(instance), "job", "api"), at})
					}
				}
			}
			reply := c.node(0).post(t.Context(), bodyOf(some), false)
			require.Equal(t, http.StatusNoContent, reply.Code, reply.Body.String())
		}
		c.setTo("late-window", settings.MinLateWindow)
		c.passDays(1)
		answers := func() (all []string) {
			for _, text := range []string{"count_over_time(up[1h])", "rate(up[5h])", "timestamp(up)"} {
				answer, err := c.answer(text, 3)
				require.NoError(t, err)
				require.NotEmpty(t, answer)
				all = append(all, answer)
			}
			return all
		}
		before := answers()
		c.set(settings.LocalRetentionName, 1)
		c.awaitCold()
		require.Equal(t, before, answers())
		require.Positive(t, c.requests("read"))
		require.LessOrEqual(t, c.requests("put block"), len(c.Layout.Shards), "no check has failed")
	})
}

func TestAShorterRetentionLeavesColdDays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 30, daysAgo(8), daysAgo(0), 24), true)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		filter := func(keep time.Duration) {
			change := retention.Change{Filters: []retention.Filter{{Selector: `{instance=~"[12]."}`, Keep: keep}}}
			_, err := c.node(0).router.Admin().ChangeSettings(t.Context(), c.node(0).Watcher, admin.SettingsChange{Retentions: change})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			c.node(0).router.Admin().KeepCutting(ctx, c.node(0).Watcher)
		}
		filter(4 * 24 * time.Hour)
		cut := daysAgo(4)
		c.passDays(1)
		filter(4 * 24 * time.Hour)
		for series := coldSeries(10); series < 30; series++ {
			maps.DeleteFunc(c.model[series], func(t int64, _ float64) bool { return t < cut })
		}
		filter(0)
		c.requireModel()

		code, text := c.post([]coldSample{{10, cut - coldDay + 1, 1}}, true)
		require.Equal(t, http.StatusBadRequest, code, text)
		c.store([]coldSample{{1, cut - coldDay + 7, 1}}, true)
		c.requireModel()
		c.purge()
		c.awaitCold()
		old := slices.DeleteFunc(c.awaitPruned(), func(key string) bool {
			return strings.Split(key, "/")[2] >= time.UnixMilli(cut).UTC().Format(time.DateOnly)
		})
		require.Len(t, c.labelsIn(old), 10)
		c.requireModel()
	})
}

func TestTheStoresAndTheBucketStayLevelAsDaysPass(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.set(settings.RetentionName, 5)
		c.set(settings.LocalRetentionName, 1)
		for day := range 9 {
			c.store(history(coldSeries(day), coldSeries(day+10), daysAgo(1), daysAgo(0), 96), true)
			c.passDays(1)
			time.Sleep(30 * time.Second)
			c.awaitCold()
			for _, r := range c.Stores[0].Shards() {
				require.LessOrEqual(t, r.Samples().LocalDays(daysAgo(0)), 2)
				require.LessOrEqual(t, len(r.Samples().Stubs()), 7, "the retention, its day of grace, and a part of a day at each end, less the local day")
			}
		}
		c.requireModel()
		for _, key := range c.awaitPruned() {
			require.GreaterOrEqual(t, strings.Split(key, "/")[2], time.UnixMilli(daysAgo(8)).UTC().Format(time.DateOnly))
		}
	})
}
