package blocks

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/tsdb/tombstones"
)

// compactLate makes blocks of the samples that came out of order. Prometheus's queries apply the head's
// tombstones to those samples, but its compaction does not, so the blocks are given them here.
func compactLate(ctx context.Context, db *tsdb.DB) error {
	deleted, err := deletedIn(db.Head())
	if err == nil {
		err = db.CompactOOOHead(ctx)
	}
	if err != nil || len(deleted) == 0 {
		return err
	}
	for _, b := range db.Blocks() {
		if err := writeTombstones(ctx, b, deleted); err != nil {
			return err
		}
	}
	return nil
}

// deletedIn returns a head's tombstones, by the bytes of their series' labels.
func deletedIn(head *tsdb.Head) (map[string]tombstones.Intervals, error) {
	stones, stonesErr := head.Tombstones()
	series, err := head.Index()
	if err := cmp.Or(stonesErr, err); err != nil {
		return nil, err
	}
	defer series.Close()
	deleted := map[string]tombstones.Intervals{}
	var name labels.ScratchBuilder
	return deleted, stones.Iter(func(ref storage.SeriesRef, times tombstones.Intervals) error {
		if err := series.Series(ref, &name, nil); errors.Is(err, storage.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		deleted[string(name.Labels().Bytes(nil))] = times
		return nil
	})
}

func writeTombstones(ctx context.Context, b *tsdb.Block, deleted map[string]tombstones.Intervals) error {
	series, err := b.Index()
	if err != nil {
		return err
	}
	defer series.Close()
	key, value := index.AllPostingsKey()
	all, err := series.Postings(ctx, key, value)
	if err != nil {
		return err
	}
	stones := tombstones.NewMemTombstones()
	var name labels.ScratchBuilder
	for all.Next() {
		if err := series.Series(all.At(), &name, nil); err != nil {
			return err
		}
		stones.AddInterval(all.At(), deleted[string(name.Labels().Bytes(nil))]...)
	}
	if err := all.Err(); err != nil {
		return err
	}
	_, err = tombstones.WriteFile(slog.New(slog.DiscardHandler), b.Dir(), stones)
	return err
}
