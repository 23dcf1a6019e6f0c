package shard

import (
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A shard that has been restored or recovered has an old fence. It may also have series again that were
// deleted or had expired, and have since begun on another shard. So in a cluster with rows it first catches up: see catchup.go.

// A Stage says how far a shard has got with that.
type Stage uint8

const (
	Settled   Stage = iota
	Behind          // its rows may be older than the cluster's
	Unchecked       // it has the cluster's rows and settings, but another shard may have kin of its series
)

const catchingUp = "it has gone back to an earlier state, and is comparing its series with the other shards'"

// standing is the part of the fence that says so. Each of its first two fields names a history by its replica.Entry.Recovery.
type standing struct {
	hasRowsIn, checkedIn uint64
	writtenAt            uint64         // the index of the last entry with records that came while the shard was not settled
	rejoined             map[int]uint64 // the history in which each other shard has last told this one that it went back
}

func (s *standing) stageIn(recovery uint64) Stage {
	switch {
	case s.hasRowsIn != recovery:
		return Behind
	case s.checkedIn != recovery:
		return Unchecked
	}
	return Settled
}

func (a *entryWriter) stage() Stage { return a.fence.stageIn(a.inRecovery) }

func (s *standing) proto() *shardpb.Standing {
	p := &shardpb.Standing{HasRowsIn: s.hasRowsIn, CheckedIn: s.checkedIn, WrittenAt: s.writtenAt}
	for _, shard := range slices.Sorted(maps.Keys(s.rejoined)) {
		p.Rejoined = append(p.Rejoined, &shardpb.Rejoined{Shard: uint32(shard), Recovery: s.rejoined[shard]})
	}
	return p
}

func standingOf(p *shardpb.Standing) standing {
	s := standing{p.GetHasRowsIn(), p.GetCheckedIn(), p.GetWrittenAt(), map[int]uint64{}}
	for _, r := range p.GetRejoined() {
		s.rejoined[int(r.Shard)] = r.Recovery
	}
	return s
}
