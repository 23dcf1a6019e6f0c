package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// isAsked reports whether a read of a job at some time goes to the shard.
func (l *leader) isAsked(job string, at int64) bool {
	d := summary.NewDirectory(topology.FirstLayout(1), []*summary.Summary{l.summarizer.shown.Load()}, nil)
	selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", job)}}
	return d == nil || summary.NewFinder(16<<20).Shards(d, tenant.Scope{}, selectors, at, at).Len() == 1
}

func ofJob(job string, i int, t int64) write.Record {
	return write.Record{Labels: keyOf("__name__", job, "i", fmt.Sprint(i), "job", job), T: t, F: 1}
}

func newSummarized(t *testing.T) *leader {
	limits := testLimits
	limits.ClusterVersion, limits.LateWindow = version.V4, 120*limits.SeriesIdleAfter
	return newLeader(t, limits)
}

// awaitReview has the summary be that of the last review which is due.
func (l *leader) awaitReview() {
	for l.commit(l.Tick()); l.summarizer.review != nil; l.commit(l.Tick()) {
		synctest.Wait()
	}
}

// Reviews run on their own goroutines, and so race with the entries.
func TestASummaryCoversEverySample(t *testing.T) {
	for seed := range uint64(2) {
		bubble.Test(t, func(t *testing.T) {
			l, r := newSummarized(t), rand.New(rand.NewPCG(seed, 0))
			stored, skips := map[string][]int64{}, 0
			for range 600 {
				job := fmt.Sprint("j", r.IntN(12))
				store := func(backfill bool, at int64) {
					if l.commit(l.entry(backfill, ofJob(job, r.IntN(2), at))).stored > 0 {
						stored[job] = append(stored[job], at)
					}
				}
				switch draw := r.IntN(40); {
				case draw < 15:
					store(false, l.now-r.Int64N(2)*r.Int64N(3*hour))
				case draw < 22:
					store(true, l.now-r.Int64N(12*hour))
				case draw < 24:
					l.delete(job)
					delete(stored, job)
				case draw < 25:
					checkpoint(t, l.Machine)
					require.NoError(t, l.Reload())
				case draw < 27:
					l.now += hour / 2
					l.wait(3 * l.settings.SeriesIdleAfter.Milliseconds())
				default:
					l.wait(second)
				}
				for job, times := range stored {
					for _, at := range times {
						require.True(t, l.isAsked(job, at), "seed %d: %s at %d", seed, job, at)
					}
					if !l.isAsked(job, l.now) {
						skips++
					}
				}
			}
			l.awaitReview()
			require.Greater(t, skips, 20)
		})
	}
}

func TestASummaryChangesOnlyAsJobsComeAndGo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newSummarized(t)
		began := l.now
		l.write(ofJob("stays", 0, l.now), ofJob("leaves", 0, l.now), ofJob("deleted", 0, l.now))
		l.awaitReview()
		require.False(t, l.isAsked("never", l.now))
		require.False(t, l.isAsked("stays", l.now-4*hour))
		require.True(t, l.isAsked("leaves", l.now+100*hour))

		versions := map[uint64]bool{}
		for i := range 600 { // each with a new pod
			l.now += 30 * second
			l.wait(3 * second)
			l.write(ofJob("stays", i, l.now))
			synctest.Wait()
			versions[l.summarizer.shown.Load().Version] = true
		}
		require.LessOrEqual(t, len(versions), 4)
		require.True(t, l.isAsked("stays", l.now))
		require.True(t, l.isAsked("leaves", began))
		require.False(t, l.isAsked("leaves", l.now))

		before := l.applied
		l.delete("deleted")
		l.awaitReview()
		require.False(t, l.isAsked("deleted", began))
		require.Zero(t, l.summarizer.shown.Load().VersionAt(before), "a pin from before the deletion has the job")
	})
}

func BenchmarkReview(b *testing.B) {
	const series = 1 << 15
	l := newLeader(b, testLimits)
	var records []write.Record
	for i := range series {
		records = append(records, ofJob(fmt.Sprint("j", i%30), i, l.now))
	}
	l.write(records...)
	checkpoint(b, l.Machine)
	ids, active := make([]samples.ID, 0, series), l.db.Active()
	for b.Loop() {
		_, err := reviewSome(l.db, new(summary.Builder), ids, 0, active, l.openSpan())
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*series), "ns/series")
}
