package scatter

import (
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
)

// A route is the stores that may have a shard, the best first.
type route struct {
	shard  int
	stores []string
}

// routes orders each shard's holders. All fragments take the view's first choice, so that
// they share messages on the way, and passes over the same series once they are there.
func routes(view *feed.View) []route {
	all := make([]route, len(view.Shards))
	names := make([]string, 0, 3*len(all))
	for shard, holders := range view.Shards {
		from := len(names)
		for _, holder := range holders {
			names = append(names, holder.Store)
		}
		all[shard] = route{shard, names[from:]}
	}
	return all
}

// doubtful reports whether a store should be asked only after the others.
func (s *Scatterer) doubtful(store string) bool {
	if s.peers.Get(store).Overdue() >= hedgeSilence {
		return true
	}
	until, ok := s.shunned.Load(store)
	return ok && time.Now().Before(until.(time.Time))
}
