package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A scrapedSeries is one of a fleet, as a query node knows it.
type scrapedSeries struct {
	dataset.Series
	key    []byte
	digest samples.Digest
	ts     []int64 // the coming samples
	vs     []float64
}

// A sending is how the series of a shard of the largest cluster's size come to it.
type sending struct {
	name          string
	targets, each int // series of a target
	queues        int // over which a sender spreads its series, as Prometheus does
	lateness      time.Duration
}

// targetsOf returns the series of each target.
func (s sending) targetsOf(b *testing.B, end int64) (targets [][]*scrapedSeries) {
	fleet, err := dataset.New(dataset.Spec{Size: "full", Seed: 1, End: end, History: time.Hour.Milliseconds()})
	require.NoError(b, err)
	for _, drawn := range fleet.Draw(s.targets, s.each) {
		var target []*scrapedSeries
		for _, one := range drawn {
			key := samples.AppendKey(nil, one.Labels())
			target = append(target, &scrapedSeries{Series: one, key: key, digest: samples.DigestOf(key)})
		}
		targets = append(targets, target)
	}
	return targets
}

// batchesOf returns a scrape of all targets, in an order that has nothing to do with their ids.
func batchesOf(targets [][]*scrapedSeries, queues int) (batches [][]*scrapedSeries) {
	const ofBatch = 840
	rand.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	waiting := make([][]*scrapedSeries, queues)
	for _, s := range slices.Concat(targets...) {
		queue := &waiting[int(s.digest[0])%queues]
		if *queue = append(*queue, s); len(*queue) == ofBatch {
			batches, *queue = append(batches, *queue), nil
		}
	}
	return append(batches, slices.DeleteFunc(waiting, func(queue []*scrapedSeries) bool { return queue == nil })...)
}

// BenchmarkFleet times a leader's work for a new series, and then for a sample. One iteration is 64 scrapes.
func BenchmarkFleet(b *testing.B) {
	const scrapes = 64
	for _, sending := range []sending{
		{"hashed", 22_000, 15, 1, 0},
		{"late", 22_000, 15, 1, 20 * time.Minute},
		{"whole_targets", 55, 6000, 1, 0},
		{"hashed_from_queues", 22_000, 15, 16, 0},
		{"whole_targets_from_queues", 55, 6000, 16, 0},
	} {
		b.Run(sending.name, func(b *testing.B) {
			targets := sending.targetsOf(b, epoch)
			batches, series := batchesOf(targets, 1), len(slices.Concat(targets...))
			s := settings.Defaults()
			s.Version, s.ClusterVersion = 1, version.Newest
			l := newLeader(b, s)
			require.NoError(b, l.Close())
			config := l.config
			config.HeadBytes = func() int64 { return 128 << 20 }
			var err error
			l.Machine, err = Open(config)
			require.NoError(b, err)
			defer l.Close()

			var preparing, applying, flushing time.Duration
			timed := func(total *time.Duration, work func()) {
				began := time.Now()
				work()
				*total += time.Since(began)
			}
			scrape := func() {
				l.wait(dataset.Interval)
				l.log = nil
				for _, batch := range batches {
					var entry []byte
					for byLabels := false; entry == nil; byLabels = true {
						encoded := encodeScrape(batch, l.now-sending.lateness.Milliseconds(), byLabels)
						timed(&preparing, func() { entry, _, err = l.prepare(encoded, write.Origin{After: l.now}) })
						require.NoError(b, err)
					}
					timed(&applying, func() { require.Empty(b, l.commit(entry).receipt.Refusals) })
					timed(&flushing, l.awaitFlush)
				}
			}
			figures := map[string]float64{}
			note := func(unit string, count int) {
				for name, total := range map[string]*time.Duration{"prepare": &preparing, "apply": &applying, "flush": &flushing} {
					figures[name+"-ns/"+unit] = float64(*total) / float64(count)
					*total = 0
				}
			}
			scrape()
			note("series", series)
			batches = batchesOf(targets, sending.queues)
			for range 24 { // The first heads are short.
				scrape()
			}
			preparing, applying, flushing = 0, 0, 0
			for b.Loop() {
				for range scrapes {
					scrape()
				}
			}
			note("sample", scrapes*series*b.N)
			for unit, figure := range figures {
				b.ReportMetric(figure, unit)
			}
		})
	}
}

func encodeScrape(batch []*scrapedSeries, end int64, byLabels bool) []byte {
	var w write.RecordWriter
	for _, s := range batch {
		for len(s.ts) > 0 && s.ts[0] <= end-dataset.Interval {
			s.ts, s.vs = s.ts[1:], s.vs[1:]
		}
		if len(s.ts) == 0 {
			s.ts, s.vs = s.Append(nil, nil, end-dataset.Interval+1, end+31*dataset.Interval)
		}
		if len(s.ts) == 0 || s.ts[0] > end {
			continue
		}
		record := write.Record{Digest: &s.digest, T: s.ts[0], F: s.vs[0]}
		if byLabels {
			record.Labels = s.key
		}
		w.Write(&record)
	}
	return w.B
}
