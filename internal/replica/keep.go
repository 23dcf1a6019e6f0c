package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft overwrites the entries that a deposed leader has left unfinished. But if the shard has gone on from two old disks, and the latest
// folder is then put back, its last writes look just the same, although they were acknowledged. No store can tell which it is. So
// a replica that no mark has proved current has its machine keep what it found at its start, before it drops that. It is little, and holds up no operator.

// A Keeper is a Machine that can save the writes of entries which it will never apply, in a form that an operator can use.
type Keeper interface {
	// Keep returns once they are durable. trustIDs says that the machine's state is of the entries' own log, so that what
	// they refer to is either in it or unknown to it. Keep may be called at any time.
	Keep(entries []Entry, trustIDs bool) error
}

// keepBytes is how much of a log is given to Keep at once.
const keepBytes = 1 << 20

// mayOverwrite reports whether the log may take entries in the place of its own. If not, the caller drops them, and they come again.
func (g *Group) mayOverwrite(entries []*raftpb.Entry) bool {
	if !g.hasDoubtfulEnd() {
		return true
	}
	i := slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return !g.log.has(position{e.GetTerm(), e.GetIndex()}) })
	return i < 0 || entries[i].GetIndex() > g.found.index || g.mayDropFrom(entries[i].GetIndex())
}

// hasDoubtfulEnd reports whether the log still has entries that it started with, and that may be committed unknown to it.
func (g *Group) hasDoubtfulEnd() bool {
	return g.unproven && g.found.index > g.log.commit && g.log.has(g.found)
}

// mayDropFrom reports whether the log may drop its entries from an index on, having kept what it must.
func (g *Group) mayDropFrom(index uint64) bool {
	keeper, keeps := g.machine.(Keeper)
	if !keeps || !g.hasDoubtfulEnd() {
		return true
	}
	// The entries refer to what the committed ones before them have created.
	if g.sound() && g.applied < g.log.commit && g.machineErr == nil || g.activity == installing || g.core.ticks < g.keepAt {
		return false
	}
	if err := g.keep(keeper, max(index, g.log.commit+1), g.found.index, g.isTraced()); err != nil {
		g.logger.Error("cannot keep a copy of the writes that it must drop; will try again", "err", err)
		g.keepAt = g.core.ticks + retryTicks
		return false
	}
	g.unproven = false
	return true
}

// keep gives the machine those of the proposals between two indexes, both included, that it has not applied.
func (g *Group) keep(keeper Keeper, from, through uint64, trustIDs bool) error {
	var trace []byte
	if trustIDs {
		trace = g.machine.Trace()
	}
	for from <= through {
		entries, _ := g.log.Entries(from, through+1, keepBytes)
		if g.log.damage != nil {
			return g.log.damage.err
		}
		from += uint64(len(entries))
		var unapplied []Entry
		for _, e := range entries {
			if p, ok := proposalIn(e); ok && len(p.data) > 0 && !g.machine.Shows(trace, p.entry(e).Lead, e.GetIndex()) {
				unapplied = append(unapplied, p.entry(e))
			}
		}
		if len(unapplied) > 0 {
			if err := keeper.Keep(unapplied, trustIDs); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepLogAfterGap is for a copy whose log begins beyond its machine, and so can never be applied to it. What
// was created in the gap stays unknown. So does everything, if the machine has taken entries from a peer, whose log may have parted from this one.
func (g *Group) keepLogAfterGap() error {
	keeper, keeps := g.machine.(Keeper)
	if !keeps {
		return nil
	}
	return g.keep(keeper, g.log.base.index+1, g.log.last().index, g.isTraced() && g.fetchedUpTo == 0)
}
