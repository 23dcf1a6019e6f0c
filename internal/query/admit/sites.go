package admit

import (
	"iter"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// A crowd that watches one job fills only the stores of that job's window. In one queue for all stores, its fragments
// would hold every place, and their delay would have everybody's refused. So narrow fragments (scatter.IsNarrow) wait apart,
// by the first triple that they ask. Each such site has its own windows, its own overloads and its own refusals.

// A Site names the stores that a fragment waits for.
type Site int

// Everywhere is the site of the fragments that are not narrow.
const Everywhere Site = 0

// Bucket is that of the fragments which may read cold days. They keep their places for as long as the bucket takes, so no other waits behind them.
const Bucket Site = -1

// sitesOfAStore is about how many sites send fragments to one store.
const sitesOfAStore = 4

// SiteOf returns that of a fragment which asks some of so many shards.
func SiteOf(asked topology.ShardSet, shards int) Site {
	if n := asked.Len(); n == 0 || !scatter.IsNarrow(n, shards) {
		return Everywhere
	}
	return Site(1 + asked.First()/topology.Replicas)
}

// at returns a site's lanes, by class. The caller holds mu.
func (q *Queue) at(site Site) []lane {
	if site == Everywhere {
		return q.lanes[:scatter.Classes]
	}
	if q.sites[site] == nil {
		q.sites[site] = make([]lane, scatter.Classes)
		for class := range scatter.Classes {
			l, whole := &q.sites[site][class], &q.lanes[class]
			l.init(class)
			l.busy, l.refused = whole.busy, whole.refused
			l.idle = l.least
		}
	}
	return q.sites[site]
}

// bySite yields the lanes of each site, by class. Those of Everywhere are followed by this node's own.
func (q *Queue) bySite() iter.Seq[[]lane] {
	return func(yield func([]lane) bool) {
		if !yield(q.lanes[:]) {
			return
		}
		for _, lanes := range q.sites {
			if !yield(lanes) {
				return
			}
		}
	}
}

// A site is late for lateFor after a reply with over lateFrom times its target's delay, and for as long as it then queues.
const lateFrom, lateFor = 2, 2 * time.Second

// noteDelay follows the end of a group. A site seldom fills its window, which must therefore close from what is in use. The caller holds mu.
func (q *Queue) noteDelay(l *lane, delay time.Duration, now time.Time) {
	if l == &q.lanes[l.class] || delay <= lateFrom*l.target {
		return
	}
	wasLate := l.isLate(now)
	if l.lateAt = now; !wasLate {
		q.shareLeast(now)
	}
	l.size = max(min(l.size, float64(l.running))/2, l.least)
}

func (l *lane) isLate(now time.Time) bool { return now.Sub(l.lateAt) < lateFor }

// shareLeast lets the sites' windows close further while several of them queue, since their fragments then meet on the same stores.
// Those that are late may all be waiting for the same cores. So together they get no more than one window for all stores would, and their queues count as one.
func (q *Queue) shareLeast(now time.Time) {
	var queueing, late, waiting [scatter.Classes]int
	for _, lanes := range q.sites {
		for class := range lanes {
			l := &lanes[class]
			queueing[class] += min(len(l.waiting), 1)
			if l.isLate(now) {
				late[class]++
				waiting[class] += len(l.waiting)
			}
		}
	}
	for _, lanes := range q.sites {
		for class := range lanes {
			l, sharers := &lanes[class], min(max(queueing[class], 1), sitesOfAStore)
			if l.waitingBeside = 0; l.isLate(now) {
				sharers, l.waitingBeside = max(sharers, late[class]), waiting[class]-len(l.waiting)
				if len(l.waiting) > 0 {
					l.lateAt = now
				}
			}
			l.least = max(windows[class].least/float64(sharers), 1)
			l.size = max(l.size, l.least)
		}
	}
}
