package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
)

// replayTime is about how long a zone of 150 million series takes to apply 90 s of writes. It is well
// beyond the time in which a store could take its leads back, and that for which a write may then wait.
const replayTime = 15 * time.Second

// slow has stores take so much longer for each entry that they apply. So the witness's small entries cost what real ones would, without the cores.
func (t *trial) slow(names []string, by time.Duration) injection {
	set := func(by time.Duration) (err error) {
		for _, name := range names {
			err = errors.Join(err, os.WriteFile(t.data(name)+".slow", []byte(by.String()), 0o644))
		}
		return err
	}
	return func() (func() error, error) { return func() error { return set(0) }, set(by) }
}

// leadersZone returns the zone of a store that leads a shard.
func (t *trial) leadersZone() ([]string, error) {
	leader, err := t.leader()
	for zone := 0; err == nil && zone < topology.Replicas; zone++ {
		if slices.Contains(t.zone(zone), leader[0]) {
			return t.zone(zone), nil
		}
	}
	return leader, err
}

// returningZone wakes stores that soon have the whole log, and long after that have yet to apply it.
func (t *trial) returningZone(hold time.Duration) error {
	names, err := t.leadersZone()
	if err != nil {
		return err
	}
	return t.wound(named("pause %v, which then apply slowly", names), replayTime, func() (func() error, error) {
		wake, err := t.pause(names)()
		if err != nil {
			return nil, err
		}
		t.sleep(hold / 3)
		quicken, err := t.slow(names, 400*time.Millisecond)()
		return quicken, errors.Join(err, wake())
	})
}

// realBacklog is returningZone with nothing slowed. Each shard has the series of one in the largest cluster, and the zone misses 90 s of their samples.
func (t *trial) realBacklog(time.Duration) error {
	const missed = 6
	if err := t.during(named("a first scrape"), t.scrapeAtRealSize); err != nil {
		return err
	}
	names, err := t.leadersZone()
	if err != nil {
		return err
	}
	return t.during(named("pause %v for %d scrapes", names, missed), func() error {
		wake, err := t.pause(names)()
		if err != nil {
			return err
		}
		for i := 0; i < missed && err == nil; i++ {
			err = t.scrapeAtRealSize()
		}
		err = errors.Join(err, wake())
		for end := time.Now().Add(replayTime); err == nil && time.Now().Before(end); {
			err = t.scrapeAtRealSize()
		}
		return err
	})
}

// scrapeAtRealSize writes one sample of each of 375,000 series a shard.
func (t *trial) scrapeAtRealSize() error {
	const shardSeries, requestSeries = 375_000, 5000
	c := client.New(t.urls()...)
	defer c.Close()
	var senders errgroup.Group
	senders.SetLimit(8)
	for first := 0; first < shardSeries*len(t.Shards); first += requestSeries {
		senders.Go(func() error {
			var b client.Batch
			for id := first; id < first+requestSeries; id++ {
				b.Add(floodSeries("scraped", id), []int64{time.Now().UnixMilli()}, []float64{float64(id)})
			}
			body := b.Take()
			return await(t.ctx, func(ctx context.Context) error {
				reply, err := t.witness.WriteBeside(ctx, c, body)
				if err != nil {
					return err
				}
				return reply.Err()
			})
		})
	}
	return senders.Wait()
}

func (t *trial) slowLeader(hold time.Duration) error {
	names, err := t.leader()
	if err != nil {
		return err
	}
	return t.wound(named("%v applies slowly", names), hold/2, t.slow(names, 2*time.Second))
}
