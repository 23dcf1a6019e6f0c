package scatter

import (
	"math/rand/v2"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
)

// A route is the stores that may have a shard, the best first.
type route struct {
	shard  int
	stores []string
}

// routes orders each shard's holders. Small fragments all take the view's
// first choice, so that they share messages; wide ones take turns among the fit.
func routes(view *feed.View, wide bool) []route {
	turn := 0
	if wide {
		turn = rand.IntN(6) // fair to two holders and to three
	}
	all := make([]route, len(view.Shards))
	names := make([]string, 0, 3*len(all))
	for shard, holders := range view.Shards {
		fit := 0
		for fit < len(holders) && holders[fit].Fit {
			fit++
		}
		from := len(names)
		for i := range holders {
			if i < fit {
				i = (i + turn) % fit
			}
			names = append(names, holders[i].Store)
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
