package leader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// noQuorumAfter is how long all holders but one must be silent, once a call has taken Patience.
const noQuorumAfter = 600 * time.Millisecond

// ErrNoQuorum says that no wait for an election would help.
var ErrNoQuorum = errors.New("has no leader in reach")

// WhileQuorum returns a context that ends, with ErrNoQuorum in its cause, about a second after the shard is plainly without a quorum.
func (l Link) WhileQuorum(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	watch := time.AfterFunc(Patience, func() {
		// The time between probes counts as ProbeInterval, since this node may be paused.
		for short := time.Duration(0); sleep.For(ctx, ProbeInterval); {
			holders, began := l.client.Holders(l.shard), time.Now()
			silent := slices.DeleteFunc(slices.Clone(holders), l.answers)
			if len(silent) == 0 || len(holders)-len(silent) > 1 {
				short = 0
				continue
			}
			leaderless := l.isLeaderless(ctx, holders, silent)
			if short += ProbeInterval + time.Since(began); leaderless && short >= noQuorumAfter && !slices.ContainsFunc(silent, l.answers) {
				cancel(fmt.Errorf("shard %d needs two of %v, and %w (no answer from %v)", l.shard, holders, ErrNoQuorum, silent))
			}
		}
	})
	return ctx, func() {
		watch.Stop()
		cancel(nil)
	}
}

// isLeaderless reports whether the only holder that answers knows of no leader, or else whether all refuse their calls.
// Mere silence of all may be this node's own trouble, and soon over.
func (l Link) isLeaderless(ctx context.Context, holders, silent []string) bool {
	asked, patience := slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return slices.Contains(silent, name) }), RollCallTimeout
	if len(asked) == 0 {
		asked, patience = slices.Concat(holders, holders), Patience // The first call may fail with an old link, so a new one has the last word.
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, holder := range asked { // One that knows why it has no leader answers with an error.
		if name, _ := write.Leader(ctx, l.client.Peers.Apart(holder), l.shard); name != "" || ctx.Err() != nil {
			return false
		}
	}
	return true
}

func (l Link) answers(store string) bool {
	peer := l.client.Peers.Apart(store)
	return peer.Silence() < Patience && peer.Linked()
}
