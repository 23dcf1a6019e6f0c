package feed

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed/feedpb"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// The seal waits for a sender that got a 503, so the time of the last one must reach every leader, most of all from a node
// that reaches none. Polls take it to the stores, and reports to the other query nodes. Two query nodes that
// share no store tell each other, and so do stores that share a shard; see Gossip.
// It travels as a stamp, since an age would get younger with each hop.

// RelayMethod is the call by which two query nodes exchange Writes.TurnedAway.
const RelayMethod = "relay-refusals"

// TurnedAway notes that a sender has been asked to send its samples again, for a cause of the cluster's. The seal then waits for it.
func (w *Watcher) TurnedAway() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wake()
	w.unstamped = monotonic.Now()
	w.stampRefusal()
}

// stampRefusal puts this node's last refusal into turnedAway, once it has a clock to do so by. The caller holds mu.
func (w *Watcher) stampRefusal() {
	if w.unstamped.IsZero() {
		return
	}
	if now := w.ownOrRelayedClock(); now != 0 {
		w.turnedAway = max(w.turnedAway, now-monotonic.Since(w.unstamped).Milliseconds())
		w.unstamped = time.Time{}
	}
}

// ownOrRelayedClock is shardsClock, but a node that has never heard a store goes by another's. The caller holds mu.
func (w *Watcher) ownOrRelayedClock() int64 {
	if own := w.shardsClock(); own != 0 || w.relayedClock.at.IsZero() {
		return own
	}
	return w.relayedClock.read(monotonic.Now())
}

// sharesStore reports whether another query node polls a store that this one hears. The caller holds mu.
func (w *Watcher) sharesStore(name string) bool {
	now := monotonic.Now()
	return slices.ContainsFunc(w.stores, func(s *store) bool {
		_, polls := s.pollers[name]
		return polls && now.Before(s.leased)
	})
}

// relay makes one exchange. If that fails, the next one makes up for it.
func (w *Watcher) relay(ctx context.Context, peer *transport.Peer) {
	ctx, cancel := context.WithTimeout(ctx, Lease/2)
	defer cancel()
	if reply, err := peer.Call(ctx, RelayMethod, w.nextRelay()); err == nil {
		_ = w.takeRelay(reply)
	}
}

// ServeRelay answers another query node. The caller registers it under RelayMethod.
func (w *Watcher) ServeRelay(_ context.Context, request []byte) ([]byte, error) {
	if err := w.takeRelay(request); err != nil {
		return nil, err
	}
	return w.nextRelay(), nil
}

func (w *Watcher) nextRelay() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stampRefusal()
	return wire.Marshal(&feedpb.Relay{TurnedAway: w.turnedAway, ShardsClock: w.ownOrRelayedClock()})
}

func (w *Watcher) takeRelay(b []byte) error {
	var m feedpb.Relay
	if err := wire.Unmarshal(b, &m); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if m.ShardsClock != 0 {
		w.relayedClock = clockCopy{showed: m.ShardsClock, at: monotonic.Now()}
	}
	// A shard heeds only a refusal that is later than the last, so one from the future would hide the real ones.
	if m.TurnedAway <= w.ownOrRelayedClock()+ClockSlack.Milliseconds() {
		w.turnedAway = max(w.turnedAway, m.TurnedAway)
	}
	return nil
}
