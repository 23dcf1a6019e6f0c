package shard

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

var allHashes, lowerHalf, upperHalf = topology.FirstRange(0, 1), topology.FirstRange(0, 2), topology.FirstRange(1, 2)

func newParent(t testing.TB, limits settings.Settings) *leader {
	l := newLeader(t, limits)
	l.config.FirstRange, l.owned.Range = allHashes, allHashes
	l.commit(l.Tick())
	return l
}

func reopen(t testing.TB, config Config) *Machine {
	m, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = m.Close() }) // some tests close it themselves
	return m
}

// bear takes the first step of a split at the next index.
func (l *leader) bear() (child *leader, s replica.Split) {
	config := l.config
	config.Shard, config.Dir, config.FirstRange = 1, filepath.Join(l.t.TempDir(), "child"), topology.Range{}
	child, s = &leader{Machine: reopen(l.t, config), t: l.t, now: l.now}, replica.Split{Child: 1, From: upperHalf.First, Index: l.applied + 1}
	require.NoError(l.t, l.Bear(s, child.Machine))
	return child, s
}

func (l *leader) split() *leader {
	child, s := l.bear()
	require.NoError(l.t, l.Shed(s))
	return child
}

func (l *leader) entryFor(r topology.Range, records ...write.Record) []byte {
	var batch write.RecordWriter
	for i := range records {
		batch.Write(&records[i])
	}
	entry, _, err := l.prepare(batch.B, write.Origin{After: l.now, Range: r})
	require.NoError(l.t, err)
	return entry
}

// podsIn returns a sample of each of some series, as far as they are in a range.
func podsIn(r topology.Range, from, to int, t int64) (records []write.Record) {
	for pod := from; pod < to; pod++ {
		if r.Has(topology.HashName("pod").With(fmt.Sprint(pod))) {
			records = append(records, write.Record{Labels: samples.AppendKey(nil, labels.FromStrings("__name__", fmt.Sprint("m", pod), "pod", fmt.Sprint(pod))), T: t, F: 1})
		}
	}
	return records
}

func TestASplitLosesAndDoublesNothingWhereverItIsCutShort(t *testing.T) {
	for _, crashAfter := range []string{"nothing", "bear", "shed"} {
		t.Run(crashAfter, func(t *testing.T) {
			parent := newParent(t, testLimits)
			require.Empty(t, parent.write(podsIn(allHashes, 0, 100, parent.now)...))
			checkpoint(t, parent.Machine)
			parent.commit(parent.command(kindSplitComing, &shardpb.SplitComing{From: uint64(upperHalf.First)}))
			parent.awaitFlush()
			parent.wait(second)
			require.Empty(t, parent.write(podsIn(allHashes, 50, 200, parent.now)...))
			all := contents(t, parent.Machine)

			child, s := parent.bear()
			restart := func() {
				for _, l := range []*leader{parent, child} {
					require.NoError(t, l.Close())
					l.Machine = reopen(t, l.config)
				}
			}
			if crashAfter == "bear" {
				restart()
				require.Equal(t, all, contents(t, parent.Machine))
				require.NoError(t, parent.Bear(s, child.Machine))
			}
			require.NoError(t, parent.Shed(s))
			if crashAfter == "shed" {
				restart()
			}

			require.ElementsMatch(t, all, slices.Concat(contents(t, parent.Machine), contents(t, child.Machine)))
			births := []topology.Birth{{Parent: 0, Child: 1, Range: upperHalf, Index: s.Index, Stamp: parent.now}}
			for l, own := range map[*leader]topology.Range{parent: lowerHalf, child: upperHalf} {
				status := l.status(replica.Status{Serving: true})
				require.Equal(t, Hashes{own, births}, status.Hashes)
				require.Equal(t, s.Index, status.Applied)
				require.Equal(t, parent.seal.Through, status.Seal)
				require.Equal(t, parent.timeline.get(), l.timeline.get())
				for p := range samples.Populations {
					require.EqualValues(t, len(podsIn(own, 0, 200, 0)), l.db.Count(p))
				}
			}
		})
	}
}

func TestABatchFromBeforeASplitIsRefusedWhole(t *testing.T) {
	parent := newParent(t, testLimits)
	require.Empty(t, parent.write(podsIn(allHashes, 0, 20, parent.now)...))
	parent.wait(second)
	records := podsIn(allHashes, 0, 40, parent.now)
	stale := [][]byte{parent.entryFor(allHashes, records...), parent.entryFor(topology.Range{}, records...)}
	early := parent.entryFor(lowerHalf, podsIn(lowerHalf, 0, 40, parent.now)...)
	child := parent.split()
	before := contents(t, parent.Machine)
	for _, entry := range stale {
		require.True(t, parent.commit(entry).receipt.Moved)
		require.Equal(t, before, contents(t, parent.Machine))
	}
	stored := parent.commit(early).stored + child.commit(child.entryFor(upperHalf, podsIn(upperHalf, 0, 40, child.now)...)).stored
	require.Equal(t, len(records), stored)
}

func TestASplitMakesRoomForSeries(t *testing.T) {
	limits := testLimits
	limits.MaxSeries, limits.MaxSeriesPerJob = 100, 100
	parent := newParent(t, limits)
	require.Len(t, parent.write(podsIn(allHashes, 0, 110, parent.now)...), 10)
	child := parent.split()
	for l, own := range map[*leader]topology.Range{parent: lowerHalf, child: upperHalf} {
		l.wait(second)
		l.commit(l.entryFor(own, podsIn(own, 0, 1000, l.now)...))
		require.EqualValues(t, 100, l.db.Count(samples.ActiveSeries))
	}
}

func TestTheRangeNarrowsTogetherWithTheContents(t *testing.T) {
	parent := newParent(t, testLimits)
	upper, err := parent.findUpper(allHashes, upperHalf.First)
	require.NoError(t, err)
	parent.owned.Range = lowerHalf
	parent.showEntryWith(func() {
		require.Equal(t, allHashes, parent.status(replica.Status{}).Range)
		parent.db.Forget(upper.Set)
		require.Equal(t, lowerHalf, parent.status(replica.Status{}).Range)
	})
}

// BenchmarkSplit times the part of a split for which writes wait, after 16 scrapes, with and without the entry that
// announces it. A second's worth of samples follows that entry.
func BenchmarkSplit(b *testing.B) {
	const batch = 1000
	for _, series := range []int{330_000, 2_000_000} {
		keys := make([][]byte, series)
		for i := range keys {
			keys[i] = samples.AppendKey(nil, labels.FromStrings("__name__", fmt.Sprint("metric_", i%100), "cluster", "east-1", "code", fmt.Sprint(i/100%4),
				"instance", fmt.Sprint("host-", i/400), "job", fmt.Sprint("job-", i/800), "namespace", "shop", "region", "east"))
		}
		for _, announced := range []bool{false, true} {
			b.Run(fmt.Sprint("series=", series, "/announced=", announced), func(b *testing.B) {
				var stall time.Duration
				for range b.N {
					s := settings.Defaults()
					s.Version, s.MaxSeries = 1, 0
					l := newParent(b, s)
					scrape := func(keys [][]byte) {
						l.wait(15 * second)
						for some := range slices.Chunk(keys, batch) {
							records := make([]write.Record, len(some))
							for i, key := range some {
								records[i] = write.Record{Labels: key, T: l.now, F: float64(l.now * int64(i) % 1009)}
							}
							require.Empty(b, l.write(records...))
						}
					}
					for range 16 {
						scrape(keys)
					}
					if announced {
						l.awaitFlush()
						l.commit(l.command(kindSplitComing, &shardpb.SplitComing{From: uint64(upperHalf.First)}))
						scrape(keys[:series/15])
					}
					l.awaitFlush()
					start := time.Now()
					child := l.split()
					l.commit(l.Tick())
					stall += time.Since(start)
					require.NoError(b, child.Wipe())
					require.NoError(b, l.Wipe())
				}
				b.ReportMetric(stall.Seconds()*1000/float64(b.N), "stall-ms")
			})
		}
	}
}
