package shard

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func TestChangeLogCoversEveryWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var log changeLog
	var all []Change
	stamp := epoch
	for range 3000 {
		stamp += random.Int64N(3) // some entries share a stamp
		backfill := random.IntN(4) == 0
		for range 3 {
			at := stamp - random.Int64N(24*hour)
			log.note(at, backfill)
			all = append(all, Change{MinT: at, Stamp: stamp, Backfill: backfill})
		}
		log.commit(stamp)
	}
	require.Len(t, log.kept, maxChanges)

	var loaded changeLog
	loaded.set(log.proto())

	for _, since := range []int64{0, log.forgotten, log.forgotten + 1, stamp - 100, stamp} {
		changes := log.since(since)
		require.Equal(t, changes, loaded.since(since))
		for _, w := range all {
			covers := func(s Change) bool {
				return s.MinT <= w.MinT && w.MinT <= s.MaxT && s.Stamp >= w.Stamp && (s.Backfill || !w.Backfill)
			}
			if w.Stamp >= since && !slices.ContainsFunc(changes, covers) {
				t.Fatalf("since %d: nothing covers %+v", since, w)
			}
		}
	}
	require.Empty(t, log.since(stamp+1))
}

func TestLateSenderLeavesTheTimeBetweenAlone(t *testing.T) {
	var log changeLog
	for stamp := epoch; stamp <= epoch+10*minute; stamp += tick {
		log.note(stamp, false)
		log.note(stamp-20*minute, false)
		log.commit(stamp)
	}
	var covered int64
	for _, change := range log.since(epoch + 10*minute - second) {
		covered += change.MaxT - change.MinT
	}
	require.LessOrEqual(t, covered, int64(4*writeCellMillis))
}

func TestALateChangeHasTheLabelsThatItsSeriesShare(t *testing.T) {
	limits := testLimits
	limits.LateWindow = 2 * time.Hour
	l := newLeader(t, limits)
	at := l.now/writeCellMillis*writeCellMillis + 1
	send := func(region, host string) labels.Labels {
		l.now++
		series := labels.FromStrings("__name__", "up", "host", host, "region", region)
		require.Empty(t, l.write(write.Record{Labels: samples.AppendKey(nil, series), T: at}))
		changes := slices.DeleteFunc(l.changes.since(l.now), func(c Change) bool { return c.MinT != at })
		require.Len(t, changes, 1)
		return changes[0].Shared
	}
	require.Empty(t, send("near", "a").Map(), "it is on time")
	l.wait(2*minute + 20*second)
	send("far", "a")
	require.Equal(t, `{__name__="up", region="far"}`, send("far", "b").String())
	l.wait(2 * minute)
	send("farther", "a")
	require.Equal(t, `{__name__="up", region="farther"}`, send("farther", "b").String(), "it is twice as late")
	require.Equal(t, `{__name__="up"}`, send("far", "c").String())
}

func TestWritesAfterAStepDoNotTouchIt(t *testing.T) {
	var log changeLog
	step := epoch / minute * minute
	log.note(step, false)
	log.commit(step)
	log.note(step+1, false)
	log.commit(step + 1)
	require.Equal(t, []Change{{MinT: step + 1, MaxT: step + 1, Stamp: step + 1}}, log.since(step+1))
}

// A view costs many allocations, and each opens the index anew.
func TestTheLateSamplesOfAnEntryShareAView(t *testing.T) {
	const series = 522
	limits := testLimits
	limits.LateWindow = 2 * time.Hour
	l := newLeader(t, limits)
	records := make([]write.Record, series)
	for i := range records {
		region := map[bool]string{true: "other", false: "far"}[i == series-1]
		records[i].Labels = samples.AppendKey(nil, labels.FromStrings("__name__", "up", "host", strconv.Itoa(i), "region", region))
	}
	allocations := func(age int64) float64 {
		return testing.AllocsPerRun(3, func() {
			l.now++
			for i := range records {
				records[i].T = l.now - age
			}
			require.Empty(t, l.write(records...))
		})
	}
	late := allocations(20 * minute)
	changes := slices.DeleteFunc(l.changes.since(l.now), func(c Change) bool { return c.Lateness == 0 })
	require.Len(t, changes, 1)
	require.Equal(t, `{__name__="up"}`, changes[0].Shared.String(), "the last sample counts too")
	require.Less(t, (late-allocations(0))/series, 0.5, "for each late sample")
}

// The second try finds the late samples stored.
func TestCachesHearOfTheLateSamplesOfAnEntryThatFailedHalfway(t *testing.T) {
	limits := testLimits
	limits.LateWindow = 2 * time.Hour
	l := newLeader(t, limits)
	l.wait(second)
	var records []write.Record
	for i := range int64(266) {
		records = append(records, float("late"+strconv.FormatInt(i, 10), epoch-20*minute-i*writeCellMillis, 1))
	}
	whole := l.entry(false, append(records, float("last", epoch, 0.5))...)
	_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now, Data: whole[:len(whole)-1]})
	require.Error(t, err)
	checkpoint(t, l.Machine)
	require.NoError(t, l.load()) // as after a restart
	require.Equal(t, len(records), l.commit(whole).duplicates)
	for _, r := range records {
		requireWritten(t, l.Machine, l.now, r.T)
	}
}

func TestLateSeriesAreReadOnlyUntilTheyAreKnownToShareTheLabels(t *testing.T) {
	const ofRegion, ofTarget = 200, 10
	common := func(ids []samples.ID) (shared labels.Labels) {
		for i, id := range ids {
			own := labels.FromStrings("env", "prod", "region", strconv.Itoa(int(id/ofRegion)), "target", strconv.Itoa(int(id/ofTarget)))
			if i == 0 {
				shared = own
			}
			shared = feed.Common(shared, own)
		}
		return shared
	}
	random := rand.New(rand.NewPCG(1, 2))
	var log changeLog
	written, read := 0, 0
	for cell := range int64(40) {
		var all []samples.ID
		for entry := range 30 {
			ids := []samples.ID{samples.ID(random.IntN(ofRegion)), samples.ID(random.IntN(ofRegion))}
			if cell%10 == 9 && entry == 20 {
				ids = append(ids, ofRegion)
			}
			for _, id := range ids {
				log.noteLate(epoch+cell*writeCellMillis, 5, id)
			}
			log.nameLate(func(ids []samples.ID) labels.Labels {
				read += len(ids)
				return common(ids)
			})
			log.commit(epoch)
			all, written = append(all, ids...), written+len(ids)
			require.Equal(t, common(all).String(), log.kept[len(log.kept)-1].Shared.String())
		}
	}
	require.Less(t, read, written/5)
}
