package changes

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// A Reach says how far from its own time a sample can change what reads see, in a shard that has copies: a late
// sample may make a standby's earlier ones show, or its later ones not. That goes for samples without a sender too.
// In any other shard the reach is nil, and a sample changes only its own time.
type Reach struct {
	// Floor is where the seal stood before the first copy. No copy has a sample that early, so none can be chosen there.
	Floor int64
}

// Final returns the last time at which reads see no change from samples after t. It never falls as t rises, nor when copies begin.
func (r *Reach) Final(t int64) int64 {
	if r == nil || t <= r.Floor {
		return t
	}
	return max(r.Floor, t-pairs.Hindsight)
}

// Widen turns a change to the stored samples into one to what reads see.
func (r *Reach) Widen(c Change) Change {
	if r == nil {
		return c
	}
	if !c.Backfill && c.MaxT != math.MaxInt64 { // as it is for a change of the turns
		c.First, c.Last = c.MinT, c.MaxT
	}
	if c.MinT > r.Floor {
		c.MinT = r.Final(c.MinT-1) + 1
	}
	c.MaxT = min(c.MaxT, math.MaxInt64-pairs.Foresight) + pairs.Foresight
	if !c.Backfill { // A sender's sample may decide whether the next one of a slow copy shows, however late that is.
		c.MaxT = math.MaxInt64
	}
	if !c.Shared.IsEmpty() { // A series also changes the one that spells its bound in the other way.
		c.Shared = labels.NewBuilder(c.Shared).Del(pairs.StoredLabel, model.BucketLabel, model.QuantileLabel).Labels()
	}
	return c
}
