package feed

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// A queryPeer is another query node. Watcher.mu guards it.
type queryPeer struct {
	stop    context.CancelFunc
	heardAt time.Time
}

// SilentQueryNodes names those that have not answered for a Lease.
func (w *Watcher) SilentQueryNodes() (names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, s := range w.queryPeers {
		if monotonic.Since(s.heardAt) > Lease {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// followQueryPeer keeps the link to another query node open, and notes whether it answers pings.
// It also relays refusals, while no store does.
func (w *Watcher) followQueryPeer(ctx context.Context, s *queryPeer, peer *transport.Peer) {
	for ok := true; ok; ok = sleep.For(ctx, untilNext(w.pace(retryAfter), monotonic.Now())) {
		if peer.Probe() < transport.Silent && peer.Linked() {
			w.mu.Lock()
			s.heardAt = monotonic.Now()
			apart := !w.sharesStore(peer.Name())
			w.mu.Unlock()
			if apart {
				w.relay(ctx, peer)
				sleep.For(ctx, pollTime-retryAfter)
			}
		}
	}
}

// untilNext returns how long it is until the first multiple of a period after some time. Work that
// waits for that falls together on all nodes, and waking a process costs more than most such work.
func untilNext(period time.Duration, after time.Time) time.Duration {
	return period - time.Duration(after.UnixNano())%period - monotonic.Since(after)
}
