package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A scrapedSeries is one of a fleet, as a query node knows it.
type scrapedSeries struct {
	dataset.Series
	key    []byte
	digest samples.Digest
}

// fleetBatches returns a scrape of a third of the medium fleet, which is a shard of the largest cluster's size.
// As in that cluster, a batch has a few series of each of many targets.
func fleetBatches(b *testing.B, end int64) [][]scrapedSeries {
	const ofTarget, ofBatch = 15, 840
	fleet, err := dataset.New(dataset.Spec{Size: "medium", Seed: 1, End: end, History: time.Hour.Milliseconds()})
	require.NoError(b, err)
	byRegion := map[string][]scrapedSeries{}
	for s := range fleet.Select(end, end) {
		if ls := s.Labels(); !s.Native() && topology.ShardOf(ls, 3) == 0 {
			key, region := samples.AppendKey(nil, ls), ls.Get("region")
			byRegion[region] = append(byRegion[region], scrapedSeries{s, key, samples.DigestOf(key)})
		}
	}
	var batches [][]scrapedSeries
	for _, series := range byRegion {
		runs := slices.Collect(slices.Chunk(series, ofTarget))
		rand.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
		batches = slices.AppendSeq(batches, slices.Chunk(slices.Concat(runs...), ofBatch))
	}
	return batches
}

// BenchmarkFleet times a leader's work for a new series, and then for a sample that is timely or 20 minutes late.
// One iteration is the 18 scrapes from one flush to the next.
func BenchmarkFleet(b *testing.B) {
	batches, series := fleetBatches(b, epoch), 0
	for _, batch := range batches {
		series += len(batch)
	}
	for _, lateness := range []time.Duration{0, 20 * time.Minute} {
		b.Run(fmt.Sprint("late=", lateness), func(b *testing.B) {
			s := settings.Defaults()
			s.Version = 1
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
						encoded := encodeScrape(batch, l.now-lateness.Milliseconds(), byLabels)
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
			for b.Loop() {
				for range 18 {
					scrape()
				}
			}
			note("sample", 18*series*b.N)
			for unit, figure := range figures {
				b.ReportMetric(figure, unit)
			}
		})
	}
}

func encodeScrape(batch []scrapedSeries, end int64, byLabels bool) []byte {
	var w write.RecordWriter
	var ts []int64
	var vs []float64
	for i := range batch {
		s := &batch[i]
		record := write.Record{Digest: &s.digest, T: end}
		if ts, vs = s.Append(ts[:0], vs[:0], end-dataset.Interval+1, end); len(ts) > 0 {
			record.T, record.F = ts[0], vs[0]
		}
		if byLabels {
			record.Labels = s.key
		}
		w.Write(&record)
	}
	return w.B
}
