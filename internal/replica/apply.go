package replica

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	applyBytes = 1 << 20 // read from the log for one turn of the machine
	retryTicks = 10
)

// An applier is the part of a replica that feeds its state machine. The machine works on another
// goroutine, one job at a time, so that it never holds up a heartbeat.
type applier struct {
	// applied can be ahead of a log that has lost its end.
	applied     uint64
	appliedTerm uint64
	stampedAt   position // the last entry with a stamp that was applied since the start
	safeTime    int64

	machineErr error
	retryAt    int // in ticks, like the next field
	saveAt     int
	replayAt   time.Duration // see paceReplay
	lag        lagMeter

	worker
	catchUp
}

// canReplay reports whether the state machine can be brought up to date by applying entries, and so
// needs no snapshot.
func (g *Group) canReplay() bool {
	return g.log.exists() && !g.log.machineUnfit() && g.activity != installing && g.applied > 0
}

// sound reports whether the state machine needs no snapshot, and the replica's own log has the entries
// that the machine needs next.
func (g *Group) sound() bool { return g.canReplay() && g.applied >= g.log.base.index }

func (g *Group) feedMachine() {
	g.steerCatchUp()
	if g.working || g.core.ticks < g.retryAt || g.log.damage != nil || g.restsFromReplay() {
		return
	}
	entries := g.fetched
	if g.sound() && g.applied < g.log.commit {
		entries, _ = g.log.Entries(g.applied+1, g.log.commit+1, applyBytes) // a sound log has them
	}
	if len(entries) == 0 || g.log.damage != nil {
		return
	}
	if i := slices.IndexFunc(entries, isSplit); i == 0 {
		g.applySplit(entries[0])
		return
	} else if i > 0 {
		entries = entries[:i]
	}
	loaded := g.stampedAt == position{}
	began, from := g.core.host.uptime(), g.safeTime
	g.work(func() func() {
		results, err := applyAll(g.machine, entries, loaded)
		return func() {
			took := g.core.host.uptime() - began
			g.core.stepTimes.observe(stepApply, took)
			g.core.noteStrain(took)
			g.noteApplied(entries, results, err)
			g.paceReplay(began, time.Duration(g.safeTime-from)*time.Millisecond)
		}
	})
}

// applyAll returns a result for each entry before the first that fails.
//
// A machine that has just been loaded may be ahead of the saved commit index, and then no term says which entry
// it ends at. So it is told the stamp that it must end at.
func applyAll(m Machine, entries []*raftpb.Entry, loaded bool) ([]any, error) {
	results := make([]any, len(entries))
	for i, e := range entries {
		if p, ok := proposalIn(e); ok {
			entry := p.entry(e)
			if loaded {
				entry.Previous, loaded = p.previous, false
			}
			var err error
			if results[i], err = m.Apply(entry); err != nil {
				return results[:i], err
			}
		}
	}
	return results, nil
}

func (g *Group) noteApplied(entries []*raftpb.Entry, results []any, err error) {
	entries = entries[:len(results)]
	for _, e := range entries {
		g.applied, g.appliedTerm = e.GetIndex(), e.GetTerm()
		if p, ok := proposalIn(e); ok {
			g.stampedAt, g.safeTime = position{e.GetTerm(), e.GetIndex()}, p.stamp
		}
	}
	if g.machineErr = nil; errors.Is(err, ErrDiverged) {
		if !g.yields() {
			g.giveWay(err.Error(), configuration{})
		}
		g.yield.apart = g.applied < g.log.commit
	} else if err != nil && !g.noteCorruption(err) {
		g.machineErr, g.retryAt = err, g.core.ticks+retryTicks
		g.avoidLeading()
	}
	g.publish() // before any caller hears of these entries
	for i, e := range entries {
		if p, ok := proposalIn(e); ok {
			g.acknowledge(p.id, position{e.GetTerm(), e.GetIndex()}, results[i])
		}
	}
}

func (g *Group) checkpoint() {
	if g.core.ticks < g.saveAt || len(g.jobs) > 0 {
		return
	}
	g.saveAt = g.core.ticks + retryTicks
	g.work(func() func() {
		err := g.machine.Checkpoint()
		return func() {
			if err != nil && !g.noteCorruption(err) {
				g.logger.Warn("cannot save the shard, so its log keeps growing", "err", err)
			}
		}
	})
}
