// Package importer copies Prometheus TSDB blocks into a cluster, through backfill.
//
// A sample that is sent twice counts once. So progress is recorded only after
// it is made, and an import that was cut short repeats a little and skips nothing. A sample
// that was refused is no progress: a later run offers it again.
package importer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/ingest"
)

// Config describes one import.
type Config struct {
	Send   func(ctx context.Context, body []byte) error // to /api/v1/backfill
	Target string                                       // names the cluster and its shards' histories, in the state file
	State  string                                       // the file that records progress
	Since  int64                                        // older samples are left out
	Labels map[string]string                            // added to series that lack them, as external labels are
	// SkipRefused goes on when samples are refused for being too old, in conflict, duplicates of another HA sender's, or invalid.
	SkipRefused bool
	// Progress is told how many of all the blocks' series are done.
	Progress func(done, total uint64)
	Logger   *slog.Logger
}

// A Tally counts the samples that a run has sent, and those of them that were refused and skipped.
type Tally struct{ Sent, Skipped int64 }

// Run imports each path: a block, or a folder of blocks.
func Run(ctx context.Context, cfg Config, paths []string) (Tally, error) {
	blocks, err := openBlocks(paths)
	defer func() {
		for _, b := range blocks {
			b.Close()
		}
	}()
	if err != nil {
		return Tally{}, err
	}
	r := &run{Config: cfg}
	if r.state, err = loadState(cfg.State); err != nil {
		return Tally{}, err
	}
	for _, b := range blocks {
		r.total += b.Meta().Stats.NumSeries
	}
	for _, b := range blocks {
		if err := r.copyBlock(ctx, b); err != nil {
			return r.Tally, fmt.Errorf("block %s: %w", b.Dir(), err)
		}
		r.done += b.Meta().Stats.NumSeries
		r.Progress(r.done, r.total)
	}
	return r.Tally, nil
}

// openBlocks returns what it has opened, even with an error.
func openBlocks(paths []string) ([]*tsdb.Block, error) {
	var blocks []*tsdb.Block
	for _, path := range paths {
		metas := []string{filepath.Join(path, "meta.json")}
		if _, err := os.Stat(metas[0]); err != nil {
			// Blocks are named by ULIDs, so they sort by age. Those that Prometheus is still writing have a suffix.
			metas, _ = filepath.Glob(filepath.Join(path, "??????????????????????????", "meta.json"))
		}
		if len(metas) == 0 {
			return blocks, fmt.Errorf("%s holds no TSDB block: name a snapshot of Prometheus's data folder, or a block in it", path)
		}
		for _, meta := range metas {
			b, err := tsdb.OpenBlock(nil, filepath.Dir(meta), nil, nil)
			if err != nil {
				return blocks, fmt.Errorf("open %s: %w", filepath.Dir(meta), err)
			}
			blocks = append(blocks, b)
		}
	}
	return blocks, nil
}

type run struct {
	Config
	state       *state
	done, total uint64 // series in finished blocks, and in all
	Tally
}

// senders is how many requests are in flight. Each waits for every replica's disk.
const senders = 8

func (r *run) copyBlock(ctx context.Context, b *tsdb.Block) error {
	// An import with other options sends other samples, so it has its own progress.
	key := fmt.Sprintf("%s to %s since %d with %s", b.Meta().ULID, r.Target, max(r.Since, b.MinTime()), labels.FromMap(r.Labels))
	if r.state.series[key] == allSeries {
		return nil
	}
	q, err := tsdb.NewBlockQuerier(b, r.Since, math.MaxInt64)
	if err != nil {
		return err
	}
	defer q.Close()
	set := q.Select(ctx, true, nil, labels.MustNewMatcher(labels.MatchEqual, "", "")) // The index's name for every series.
	batches := &batcher{set: set, labels: r.Labels}
	batches.skip(r.state.series[key])
	skippedBefore := r.Skipped
	record := func(series uint64) error {
		if r.Skipped > skippedBefore {
			return nil
		}
		return r.state.record(key, series)
	}
	for more := true; more; {
		var g errgroup.Group
		var skipped atomic.Int64
		for i := 0; i < senders && more; i++ {
			var body []byte
			if body, more = batches.next(); body != nil {
				g.Go(func() error {
					n, err := r.send(ctx, body)
					skipped.Add(n)
					return err
				})
			}
		}
		if err := errors.Join(g.Wait(), batches.err); err != nil {
			return err
		}
		r.Sent, batches.samples = r.Sent+batches.samples, 0
		r.Skipped += skipped.Load()
		if err := record(batches.whole); err != nil {
			return err
		}
		r.Progress(r.done+batches.whole, r.total)
	}
	return record(allSeries)
}

// patience is how long one request is tried again while the cluster cannot take it.
const patience = 5 * time.Minute

// send returns how many of the request's samples it has skipped.
func (r *run) send(ctx context.Context, body []byte) (int64, error) {
	deadline := time.Now().Add(patience)
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 10*time.Second) {
		err := r.Send(ctx, body)
		status, answered := errors.AsType[*client.StatusError](err)
		var skippable int64
		if answered && status.Code == http.StatusBadRequest {
			skippable = countSkippable(status.Header)
		}
		switch {
		case err == nil:
			return 0, nil
		case skippable > 0 && r.SkipRefused:
			r.Logger.Warn("some samples were refused", "reason", status.Message)
			return skippable, nil
		case skippable > 0:
			return 0, fmt.Errorf("%w; leave out old samples with --since, or go on without the refused ones with --skip-refused", err)
		case answered && status.Code/100 == 4, errors.Is(err, client.ErrNotAQueryNode), ctx.Err() != nil, time.Now().After(deadline):
			return 0, fmt.Errorf("%w; the same command goes on from here", err)
		}
		r.Logger.Warn("trying again", "reason", err)
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// countSkippable counts a reply's refused samples, or returns 0 if any was refused for a reason that can pass, such as a limit.
func countSkippable(h http.Header) (total int64) {
	for item := range strings.SplitSeq(strings.Join(h.Values(ingest.RefusedHeader), ","), ",") {
		reason, count, _ := strings.Cut(strings.TrimSpace(item), "=")
		n, err := strconv.ParseInt(count, 10, 64)
		if err != nil || !slices.Contains([]string{"expired", "conflict", "other_sender", "invalid"}, reason) {
			return 0
		}
		total += n
	}
	return total
}
