package shard

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// milestones say roughly when each series was created, in rising order of both fields. Ids alone do not, to someone
// who has followed a log that was given up. There is one for each deletion, and one wherever logs may have parted.
// A list is never changed.
type milestones []*shardpb.Milestone

const mostMilestones = 256

// before returns a stamp that is no later than the creation of a series, or 0.
func (all milestones) before(id samples.ID) int64 {
	for _, each := range slices.Backward(all) {
		if samples.ID(each.Next) <= id {
			return each.Stamp
		}
	}
	return 0
}

// setMilestone is called before an entry has created any series.
func (m *Machine) setMilestone(stamp int64) {
	if m.reached < version.V3 {
		return
	}
	all, next := *m.milestones.Load(), uint32(m.lineage.last().next)
	switch n := len(all); {
	case n > 0 && all[n-1].Next == next:
		all = all[:n-1]
	case n >= mostMilestones:
		all = all[1:]
	}
	m.milestones.Store(new(append(slices.Clip(all), &shardpb.Milestone{Stamp: stamp, Next: next})))
}

type milestonesPart struct {
	sameInBothHalves
	outlivesBackups
}

func (milestonesPart) reset(m *Machine)                   { m.milestones.Store(new(milestones)) }
func (milestonesPart) save(m *Machine, s *shardpb.State)  { s.Milestones = *m.milestones.Load() }
func (milestonesPart) erase(a *entryWriter, _ *index.Set) { a.setMilestone(a.stamp) }

func (milestonesPart) load(m *Machine, s *shardpb.State) error {
	m.milestones.Store(new(milestones(s.Milestones)))
	return nil
}
