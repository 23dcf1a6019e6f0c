package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	applyBytes = 1 << 20 // read from the log for one turn of the machine
	retryTicks = 10
)

// An applier is the machine's side of a replica. The machine works on another
// goroutine, one job at a time, so that it never holds up a heartbeat.
type applier struct {
	// applied can be ahead of a log that has lost its end.
	applied     uint64
	appliedTerm uint64
	stampedAt   position // the last entry with a stamp that was applied since the start
	safeTime    int64

	working    bool
	jobs       []func() func() // waiting for their turn
	machineErr error
	retryAt    int // ticks, as are the next two
	saveAt     int
	fetchAt    int

	outrunAt  uint64 // where the leader's log starts, when that was beyond ours
	fetching  bool
	restoring bool
}

// sound reports whether the log can carry the machine on from where it is.
func (g *Group) sound() bool {
	return g.log.exists() && !g.log.spoilt && !g.restoring && g.applied >= g.log.base.index
}

func (g *Group) work(job func() (then func())) {
	if g.working {
		g.jobs = append(g.jobs, job)
		return
	}
	g.working = true
	g.core.host.run(func() func() {
		then := job()
		return func() {
			then()
			if g.working = false; len(g.jobs) > 0 {
				next := g.jobs[0]
				g.jobs = g.jobs[1:]
				g.work(next)
			}
		}
	})
}

func (g *Group) feedMachine() {
	if g.joined && !g.fetching && g.core.ticks >= g.fetchAt && (!g.sound() || g.outrunAt > g.log.commit) {
		g.fetch()
	}
	if g.working || !g.sound() || g.applied >= g.log.commit || g.core.ticks < g.retryAt {
		return
	}
	entries, _ := g.log.Entries(g.applied+1, g.log.commit+1, applyBytes) // a sound log has them
	if g.log.damage != nil {
		return
	}
	g.work(func() func() {
		results, err := applyAll(g.machine, entries)
		return func() { g.noteApplied(entries, results, err) }
	})
}

// applyAll returns a result for each entry before the first that fails.
func applyAll(m Machine, entries []*raftpb.Entry) ([]any, error) {
	results := make([]any, len(entries))
	for i, e := range entries {
		if p, ok := proposalIn(e); ok {
			var err error
			if results[i], err = m.Apply(Entry{Index: e.GetIndex(), Stamp: p.stamp, Data: p.data}); err != nil {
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
	if g.machineErr = nil; err != nil && !g.spoil(err) {
		g.machineErr, g.retryAt = err, g.core.ticks+retryTicks
		g.falter()
	}
	g.publish() // before any caller hears of these entries
	for i, e := range entries {
		if p, ok := proposalIn(e); ok {
			g.settle(p.id, e.GetIndex(), results[i], nil)
		}
	}
}

// ReportCorrupt says that a read of the machine met a bad checksum. The replica
// stops serving until a peer's snapshot has replaced the machine. Its log is
// still good, so it goes on voting and acknowledging.
func (g *Group) ReportCorrupt(err error) {
	g.corruption.Store(new(fmt.Errorf("%w: %w", ErrCorrupt, err)))
}

func (g *Group) spoil(err error) bool {
	corrupt := errors.Is(err, ErrCorrupt)
	if corrupt && !g.log.spoilt && !g.restoring {
		g.logger.Error("the replica's data is damaged, and will be fetched from a peer", "err", err)
		g.log.spoilt, g.log.dirty = true, true
	}
	return corrupt
}

// release reports whether the log can be cut at index, and works towards that.
// The more segments the log has, the less it waits for.
func (g *Group) release(index uint64, segments int) bool {
	if index == g.log.base.index {
		return true
	}
	if !g.sound() || index > g.log.commit {
		return false
	}
	if g.machine.Durable() < index {
		if g.applied >= index && segments > keptSegments {
			g.checkpoint()
		}
		return false
	}
	for _, name := range g.log.roster().members() {
		r := g.reportOf(name)
		needs := name != g.core.name && (r == nil || r.last.index < index)
		if needs && (segments <= keptSegments || segments < mostSegments && g.recentReport(name) != nil) {
			return false
		}
	}
	return true
}

func (g *Group) checkpoint() {
	if g.core.ticks < g.saveAt || len(g.jobs) > 0 {
		return
	}
	g.saveAt = g.core.ticks + retryTicks
	g.work(func() func() {
		err := g.machine.Checkpoint()
		return func() {
			if err != nil && !g.spoil(err) {
				g.logger.Warn("cannot save the shard, so its log keeps growing", "err", err)
			}
		}
	})
}

// fetch gets a snapshot from any sound peer: all of them hold committed state.
func (g *Group) fetch() {
	var sources []string
	for _, p := range g.core.peers {
		if r := g.recentReport(p.name); r != nil && r.sound {
			sources = append(sources, p.name)
		}
	}
	if len(sources) == 0 || !g.newestRoster().has(g.core.name) {
		return
	}
	from := sources[g.core.rand.IntN(len(sources))]
	atLeast := max(g.outrunAt, g.log.base.index) // so that a log reaches back to it
	g.fetching, g.fetchAt = true, g.core.ticks
	g.core.host.fetch(g.shard, from, atLeast, func(dir string, at base, err error) {
		if err != nil {
			g.fetched(from, err)
			return
		}
		g.restoring = true
		g.publish()
		g.work(func() func() {
			err := g.machine.Restore(dir)
			g.core.host.discard(dir)
			return func() { g.restored(at, err); g.fetched(from, err) }
		})
	})
}

func (g *Group) fetched(from string, err error) {
	took := g.core.ticks - g.fetchAt
	g.fetching, g.fetchAt = false, g.core.ticks+beatTicks
	if err != nil {
		g.fetchAt += took // a copy that keeps failing at its end, for lack of space, must not hog the network
		g.logger.Warn("could not take a snapshot from a peer; will try again", "from", from, "err", err)
	} else {
		g.logger.Info("took a snapshot from a peer", "from", from, "index", g.applied)
	}
}

func (g *Group) restored(at base, err error) {
	l := g.log
	// The snapshot may be older than the machine was, and lack a backfill that
	// this replica has vouched for.
	g.answerAfter = later(g.answerAfter, g.stampedAt)
	g.restoring, g.stampedAt, g.appliedTerm = false, position{}, 0
	l.spoilt, l.dirty = err != nil, true
	if err != nil {
		return
	}
	g.applied, g.safeTime, g.outrunAt, g.machineErr = at.index, at.stamp, 0, nil
	if at.index > l.base.index && !l.has(at.position) {
		g.stopRaft()
		l.cut(at)
		if l.term < at.term {
			l.term, l.vote = at.term, idOf(g.core.name)
		}
	}
}

// export has the machine put a snapshot in dir, for a peer.
func (g *Group) export(dir string, atLeast uint64, done func(base, error)) {
	if !g.sound() || g.applied < atLeast || len(g.jobs) > 2 {
		done(base{}, g.unavailable("it has no snapshot to give yet"))
		return
	}
	g.work(func() func() {
		index, err := snapshotOf(g.machine, dir, atLeast)
		return func() {
			if err == nil && (index < max(atLeast, g.log.base.index) || index > g.vouchedFor()) {
				err = g.unavailable("it has no snapshot to give yet")
			}
			if err != nil {
				g.spoil(err)
				done(base{}, err)
				return
			}
			done(g.log.baseAt(index), nil)
		}
	})
}

// vouchedFor returns the index up to which the log is the one that the machine
// has applied. After a restart the machine can be past the saved commit index,
// and the group may commit nothing more until a peer has its snapshot.
func (g *Group) vouchedFor() uint64 {
	if g.joined && !g.behind() {
		return g.log.last().index
	}
	return g.log.commit
}

func snapshotOf(m Machine, dir string, atLeast uint64) (uint64, error) {
	if m.Durable() < atLeast {
		if err := m.Checkpoint(); err != nil {
			return 0, err
		}
	}
	return m.Snapshot(dir)
}
