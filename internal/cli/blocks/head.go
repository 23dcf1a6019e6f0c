package blocks

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/fanoutdb/fanout/internal/storage/place"
)

const walFolder = "wal/"

// addHead makes blocks of the samples that a data folder has only in its logs. It replays
// a copy, since Prometheus's library repairs and extends the files that it opens.
func (s *Survey) addHead(ctx context.Context, in place.Place, beside []*Block) error {
	running := fmt.Errorf("a running Prometheus is changing %s: stop it, import a snapshot, or read from it with --from URL", in)
	if folder, local := in.(place.Folder); local && isLocked(folder.Path("lock")) {
		return running
	}
	dir, err := os.MkdirTemp(s.Scratch, "head")
	if err != nil {
		return err
	}
	s.Logger.Info("replaying a copy of the WAL", "of", in.String(), "in", dir)
	digest, copied := xxhash.New(), map[string]map[string]int64{}
	for _, folder := range []string{walFolder, "wbl/", "chunks_head/"} {
		sizes, err := in.List(ctx, folder)
		if err != nil {
			return err
		}
		fmt.Fprint(digest, in, sizes)
		copied[folder] = sizes
		for name := range sizes {
			if err := fetch(ctx, in, "", name, dir); err != nil {
				return err
			}
		}
	}
	// Not every Prometheus has a lock file: Debian's has none by default.
	for folder, before := range copied {
		after, err := in.List(ctx, folder)
		if err != nil {
			return err
		}
		if !maps.Equal(before, after) {
			return running
		}
	}
	// As in Prometheus, the blocks have the last word on their times: samples may have been deleted from them.
	newest := &Block{}
	newest.MaxTime = math.MinInt64
	for _, b := range beside {
		if len(b.Compaction.Hints) == 0 && b.MaxTime > newest.MaxTime { // A block with a hint has only some samples of its time.
			newest = b
		}
	}
	damaged, err := s.replay(ctx, dir, newest.MaxTime)
	if err != nil {
		return fmt.Errorf("replay the WAL of %s: %w", in, err)
	}
	if damaged {
		s.Gaps = append(s.Gaps, fmt.Sprintf("The WAL of %s is damaged, as after a crash. What follows the damage was left out, as Prometheus would leave it out.", in))
	}
	made, err := s.readBlocks(ctx, place.Folder(dir))
	for _, b := range made {
		b.ID = fmt.Sprint("head ", digest.Sum64(), b.MinTime, b.MaxTime, b.Stats.NumSamples)
		b.Thanos.Labels = newest.Thanos.Labels
		b.foundIn(in)
	}
	s.found = append(s.found, made...)
	return err
}

func isLocked(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return errors.Is(syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// replay turns the logs in dir into blocks there: of all samples that came out of order, and of the others from since on.
func (s *Survey) replay(ctx context.Context, dir string, since int64) (damaged bool, err error) {
	options, metrics := tsdb.DefaultOptions(), prometheus.NewRegistry()
	options.RetentionDuration, options.OutOfOrderTimeWindow = 0, 1
	options.BlockReloadInterval = math.MaxInt64 // Otherwise the library compacts by itself.
	db, err := tsdb.Open(dir, nil, metrics, options, nil)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	families, err := metrics.Gather()
	for _, f := range families {
		if f.GetName() == "prometheus_tsdb_wal_corruptions_total" {
			damaged = f.Metric[0].Counter.GetValue() > 0
		}
	}
	head := db.Head()
	if err := errors.Join(err, compactLate(ctx, db)); err != nil || head.MaxTime() < max(since, head.MinTime()) {
		return damaged, err
	}
	return damaged, db.CompactHead(tsdb.NewRangeHead(head, max(since, head.MinTime()), head.MaxTime()))
}
