package shard

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func TestATallyIsKeptOnlyIfAPairsSeriesAreNearALimitWhenCountedOnce(t *testing.T) {
	const limit, p = 3000, samples.ActiveSeries
	db, err := samples.Open(t.TempDir(), samples.Options{})
	require.NoError(t, err)
	defer db.Close()
	// Now and then a period of the first replica ends, and the second restarts. The third never drops its tally.
	replicas := [3]limiter{}
	reset := func(l *limiter) { l.db, l.hasCopies = db, true; l.reset(p, settings.Settings{MaxSeries: limit}) }
	for i := range replicas {
		reset(&replicas[i])
	}
	replicas[2].tallies[p] = &tally{identities: &identities{counted: map[identity]struct{}{}}}
	for n := 0; ; n++ {
		source := pairs.Source{Group: 1, Sender: []pairs.Sender{"a", "b"}[n%2]}
		key := samples.AppendKey(nil, labels.FromStrings("__name__", "m", "job", "j", "n", fmt.Sprint(n/2), pairs.StoredLabel, source.Value()))
		o := jobMetricOfKey(key)
		if o.identity = identifier(0).of(key); n%50 == 0 {
			reset(&replicas[0])
			replicas[1] = limiter{}
			reset(&replicas[1])
		}
		reason := replicas[2].check(p, o, excess{})
		require.Equal(t, [2]write.Reason{reason, reason}, [2]write.Reason{replicas[0].check(p, o, excess{}), replicas[1].check(p, o, excess{})}, "copy %d", n)
		if reason != write.Accepted {
			require.Equal(t, limit/2, n/2)
			return
		}
		if n/2 < limit/4 {
			require.Zero(t, replicas[0].bytes()+replicas[1].bytes())
		}
		if n == limit/2-1 {
			require.EqualValues(t, n-limit/6, replicas[0].atMost, "it has been counted just once, at a third of the limit")
		}
		id, err := db.Create(key)
		require.NoError(t, err)
		db.Activate(id)
		for i := range replicas {
			replicas[i].added(p, o)
		}
	}
}

// BenchmarkPausesOfAPair times the two passes over all of a pair's series for which a shard's writes wait.
func BenchmarkPausesOfAPair(b *testing.B) {
	const now = 1_800_000_000_000
	fleet, err := dataset.New(dataset.Spec{Size: "medium", Seed: 1, End: now})
	require.NoError(b, err)
	db, err := samples.Open(b.TempDir(), samples.Options{})
	require.NoError(b, err)
	defer db.Close()
	senders := []pairs.Sender{"__replica__=a", "__replica__=b"}
	db.SetTurns(&samples.Turns{Groups: map[pairs.Group]pairs.Turns{1: {{Order: senders}}}})
	var ids []samples.ID
	var series int64
	for s := range fleet.Select(now, now) {
		if s.Labels().Hash()%3 != 0 {
			continue
		}
		series++
		for _, sender := range senders {
			id, err := db.Create(samples.AppendKey(nil, labels.NewBuilder(s.Labels()).Set(pairs.StoredLabel, pairs.Source{Group: 1, Sender: sender}.Value()).Labels()))
			require.NoError(b, err)
			db.Activate(id)
			ids = append(ids, id)
		}
	}
	db.Cut(samples.Checkpoint{Applied: 1})
	require.NoError(b, db.Flush())

	b.Run("count", func(b *testing.B) {
		for b.Loop() {
			l := limiter{db: db, hasCopies: true}
			l.limits[samples.ActiveSeries].Shard = series
			l.tally(samples.ActiveSeries)
			require.Equal(b, series, l.total(samples.ActiveSeries))
		}
	})
	b.Run("cut", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			require.NoError(b, db.Flush())
			at := now + int64(db.Checkpoint().Applied)
			for _, id := range ids {
				_, err = db.Append(id, at, 1)
			}
			require.NoError(b, err)
			b.StartTimer()
			db.Cut(samples.Checkpoint{Applied: db.Checkpoint().Applied + 1})
		}
	})
}
