package scatter

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// A narrow job asks a small part of a large cluster, as the query of one Prometheus job does. It has too few stores
// in common with other jobs to gain by a batch, and may have too few to compare them with each other. So it leaves at
// once, and its stores are compared with the jobs that have gone before it.

const (
	// A narrow job asks at most one shard in narrowShare, of a cluster that has at least leastNarrowed.
	narrowShare, leastNarrowed = 4, 24
	// fewStores are too few to tell whether all of them are slow, as those of a crowded window are.
	fewStores = 8
)

// IsNarrow reports whether a job that asks some of all shards is narrow.
func IsNarrow(asked, all int) bool { return all >= leastNarrowed && narrowShare*asked <= all }

// A runningMedian follows the median of some times. It may lose one of two that are noted at once.
type runningMedian struct{ atomic.Int64 }

func (m *runningMedian) note(took time.Duration) {
	const steps = 16 // in which it moves by about itself
	switch old := m.Load(); {
	case took <= 0:
	case old == 0:
		m.Store(int64(took))
	case int64(took) > old:
		m.Store(old + old/steps + 1)
	case int64(took) < old:
		m.Store(old - old/(steps+1))
	}
}

// firstLagCheck is for a job that knows its median before any reply. It returns nil for any other.
func (g *gather) firstLagCheck() <-chan time.Time {
	median := time.Duration(g.race.median.Load())
	if median == 0 || !g.job.Ticket.Class.small() {
		return nil
	}
	return time.After(max(lagFactor*median, median+g.job.Work) + lagStep)
}

// underWay counts the calls of narrow jobs that each store has from this node.
type underWay struct{ byStore sync.Map }

func (u *underWay) of(store *transport.Peer) *atomic.Int64 {
	calls, ok := u.byStore.Load(store)
	if !ok {
		calls, _ = u.byStore.LoadOrStore(store, new(atomic.Int64))
	}
	return calls.(*atomic.Int64)
}

// leastBusy returns the place of the fit replica that a narrow job should ask in place of the usual one. A crowd's queries all have one
// owner, and so would fill one zone's replicas of their window. Heavy jobs go to the zones in turn anyway.
func (g *gather) leastBusy(t *shardJob, usual int) int {
	const slack = 3 // calls, for the sake of the nearest replica, whose caches are warm
	if !g.narrow || t.fit < 2 || g.job.Cold || g.job.Ticket.Class >= Heavy {
		return usual
	}
	best, least := usual, g.underWay.of(t.stores[usual]).Load()-slack
	for i := 0; i < t.fit && least > 0; i++ {
		if calls := g.underWay.of(t.stores[i]).Load(); calls < least && !t.stores[i].Doubtful() {
			best, least = i, calls
		}
	}
	return best
}

// finish notes that an attempt's store no longer works on it.
func (a *attempt) finish() {
	a.over = true
	a.uncount()
}

func (a *attempt) uncount() {
	if a.counted != nil {
		a.counted.Add(-1)
		a.counted = nil
	}
}
