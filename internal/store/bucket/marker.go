package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// The marker shows that a bucket is the one that the cluster has had before, and not, say, the folder under a mount that has gone.
// So a cluster writes it only once: when all shards say that they need no object, and none of their stores has ever seen the marker there.

const (
	markerKey  = "fanout-history"
	markerText = "Fanout keeps history here. Do not delete or change anything by hand.\n"
)

var errUnmarked = fmt.Errorf("it lacks the object %s, so it may not be the cluster's bucket: if it is, put an object of that name there", markerKey)

// Mark says in a bucket that it has history.
func Mark(ctx context.Context, p place.Place) error {
	return p.Put(ctx, markerKey, strings.NewReader(markerText), int64(len(markerText)))
}

// hasSeenMarker is false again once the store is given another bucket.
func (k *Worker) hasSeenMarker() bool {
	seenIn, _ := os.ReadFile(k.Note)
	return string(seenIn) == k.Place.String()
}

// checkMarker fails unless the bucket has the marker.
func (k *Worker) checkMarker(ctx context.Context) error {
	err := request(ctx, 0, func(ctx context.Context) error { return k.Place.Get(ctx, markerKey, io.Discard) })
	if errors.Is(err, fs.ErrNotExist) {
		return errUnmarked
	}
	if err == nil && !k.hasSeenMarker() {
		_ = renameio.WriteFile(k.Note, []byte(k.Place.String()), 0o644) // or else the next check does
	}
	return err
}

// checkOrMark is checkMarker, but marks a bucket that is new to the cluster.
func (k *Worker) checkOrMark(ctx context.Context) error {
	if err := k.checkMarker(ctx); err != errUnmarked {
		return err
	}
	found, err := k.survey(ctx, false)
	if err == nil && len(found.used) == 0 && !found.marked && !k.hasSeenMarker() {
		err = request(ctx, 0, func(ctx context.Context) error { return Mark(ctx, k.Place) })
	}
	if err != nil {
		return err
	}
	return k.checkMarker(ctx) // Another store may have marked it meanwhile.
}

// A markerWatch looks for the marker until its store has seen it, so that more stores know of it than the one that wrote it.
type markerWatch struct {
	*Worker
	retry pause
	seen  bool
}

func (m *markerWatch) look() {
	if m.seen || !m.retry.isOver() || !slices.ContainsFunc(m.Replicas(), func(r *shard.Replica) bool { return r.Cold() != nil }) {
		return
	}
	if m.seen = m.hasSeenMarker(); !m.seen {
		_ = m.checkMarker(m.ctx) // Whoever needs the bucket reports its faults.
		m.retry = m.retry.longer(time.Minute)
	}
}
