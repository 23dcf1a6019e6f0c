package admit

import (
	"iter"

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

// shareLeast lets the sites' windows close further while several of them queue, since their fragments then meet on the same stores.
func (q *Queue) shareLeast() {
	var queueing [scatter.Classes]int
	for _, lanes := range q.sites {
		for class := range lanes {
			queueing[class] += min(len(lanes[class].waiting), 1)
		}
	}
	for _, lanes := range q.sites {
		for class := range lanes {
			l := &lanes[class]
			l.least = max(windows[class].least/float64(min(max(queueing[class], 1), sitesOfAStore)), 1)
			l.size = max(l.size, l.least)
		}
	}
}
