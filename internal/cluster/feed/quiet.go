package feed

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
)

// After an outage, rules wait until no query node expects more of its senders' backlog. Two query nodes
// that cannot reach each other learn that by way of the stores that both poll.

// SetQuiet tells the other query nodes that this one has expected nothing more at some stamp.
func (w *Watcher) SetQuiet(stamp int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.quiet = stamp
}

// QuietAt returns the last stamp that another query node is known to have given SetQuiet. One that polls none
// of the stores that this node hears is taken to have no senders, and so is quiet for as long as that lasts.
func (w *Watcher) QuietAt(name string) (stamp int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sharesStore(w.name) && !w.sharesStore(name) {
		return math.MaxInt64
	}
	now := monotonic.Now()
	for _, s := range w.stores {
		if now.Before(s.leased) {
			stamp = max(stamp, s.last.quiet[name])
		}
	}
	return stamp
}

// LastTurnedAway returns the stamp of the last TurnedAway, of any query node, that this one has heard of.
func (w *Watcher) LastTurnedAway() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.turnedAway
}
