package shard

import (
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
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
)

// kindsOf returns those of a metric that has no tenant and no job.
func kindsOf(metric string) feed.Kinds {
	kinds := feed.Gathering{Detail: feed.Fine}
	kinds.Add(feed.KindOf("", "", metric))
	return kinds.Kinds()
}

func TestALateChangeHasTheLabelsThatItsSeriesShare(t *testing.T) {
	limits := testLimits
	limits.LateWindow = 2 * time.Hour
	l := newLeader(t, limits)
	const cell = 15 * second
	at := l.now/cell*cell + 1
	send := func(region, host string) labels.Labels {
		l.now++
		series := labels.FromStrings("__name__", "up", "host", host, "region", region)
		require.Empty(t, l.write(write.Record{Labels: samples.AppendKey(nil, series), T: at}))
		changes := slices.DeleteFunc(l.changes.Since(l.now), func(c changes.Change) bool { return c.MinT != at })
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
	changes := slices.DeleteFunc(l.changes.Since(l.now), func(c changes.Change) bool { return c.Lateness == 0 })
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
		records = append(records, float("late"+strconv.FormatInt(i, 10), epoch-20*minute-i*15*second, 1))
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
