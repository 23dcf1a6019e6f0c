package seal

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// settlingStepMillis is the precision with which a write's age is kept. It bounds the length of Settling.young.
const settlingStepMillis = 250

// Settling follows the remote writes that are younger than feed.SettleTime. A replica that is cut off may
// still answer without them, so clients must not yet be told that their sample times are sealed.
type Settling struct {
	// elapsed is the time for which the shard has been taking entries. A long stride between two
	// stamps counts for nothing, since the shard's clock may have been set forward.
	elapsed int64
	stamp   int64        // of the last entry
	young   []youngWrite // in rising order of both fields
}

// A youngWrite is the oldest sample time of the writes that have settled once elapsed has reached until.
type youngWrite struct{ oldest, until int64 }

// Advance moves to an entry's stamp. Repeating it changes nothing.
func (s *Settling) Advance(stamp int64) {
	if stride := stamp - s.stamp; stride > 0 && stride <= replica.MaxDrift.Milliseconds() {
		s.elapsed += stride
	}
	s.stamp = stamp
	for len(s.young) > 0 && s.young[0].until <= s.elapsed {
		s.young = s.young[1:]
	}
}

// Note takes in an entry's changes.
func (s *Settling) Note(noted []changes.Change) {
	until := ((s.elapsed+feed.SettleTime.Milliseconds())/settlingStepMillis + 1) * settlingStepMillis
	for _, c := range noted {
		if c.Backfill { // every replica has it before it is acknowledged
			continue
		}
		s.young = slices.DeleteFunc(s.young, func(w youngWrite) bool { return w.oldest >= c.MinT })
		if len(s.young) == 0 || s.young[len(s.young)-1].until < until {
			s.young = append(s.young, youngWrite{c.MinT, until})
		}
	}
}

// Settled returns as much of a seal as covers no young write.
func (s *Settling) Settled(seal int64) int64 {
	if len(s.young) == 0 {
		return seal
	}
	return min(seal, s.young[0].oldest-1)
}

func (s *Settling) Proto() *shardpb.Settling {
	p := &shardpb.Settling{Elapsed: s.elapsed, Stamp: s.stamp}
	for _, w := range s.young {
		p.Young = append(p.Young, &shardpb.YoungWrite{Oldest: w.oldest, Until: w.until})
	}
	return p
}

func SettlingOf(p *shardpb.Settling) Settling {
	s := Settling{elapsed: p.GetElapsed(), stamp: p.GetStamp()}
	for _, w := range p.GetYoung() {
		s.young = append(s.young, youngWrite{w.Oldest, w.Until})
	}
	return s
}
