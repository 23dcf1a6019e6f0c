package bucket

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A turn is the uploads of one shard that will be listed together. The pruner is told its keys, so its fence need not end it.
// Otherwise each fence would leave objects behind, whose deletion would call for the next.
type turn struct {
	mu    sync.Mutex
	name  uint64 // 0 between turns
	shard int
	keys  []string
}

// begin returns the name of a new turn.
func (t *turn) begin(shard int) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.name, t.shard = rand.Uint64()|1, shard
	return t.name
}

// add comes before the objects are put.
func (t *turn) add(objects map[string]*shardpb.Object) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, o := range objects {
		t.keys = append(t.keys, o.Key)
	}
}

func (t *turn) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.name, t.keys = 0, nil
}

// of returns the name and the keys of a shard's turn, or nothing.
func (t *turn) of(shard int) (name uint64, keys []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.shard != shard {
		return 0, nil
	}
	return t.name, slices.Clone(t.keys)
}
