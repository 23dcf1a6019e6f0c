package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A catchUp brings a state machine up to date when Raft cannot, because the entries that it needs next
// have been cut from the leader's log or from its own.
//
// The replica pulls committed entries from any sound peer, out of that peer's
// archive and then its log, and applies them without logging them. When it has
// reached the peer, it saves the machine and starts its log again at that point.
// Raft sees none of this: the replica acknowledges nothing until then.
//
// If the machine is missing or damaged, or no peer has the entries, it first
// copies a snapshot.
type catchUp struct {
	outrunAt uint64 // where the leader's log starts, when that was beyond ours

	activity activity
	fetchAt  int      // ticks
	source   string   // the peer that gave the last entries
	lacking  []string // the peers that do not have the next ones

	fetched     []*raftpb.Entry // those that follow the machine's last
	fetchedUpTo uint64          // the last that was ever in fetched
	resumeAt    base            // where the log starts again, once the machine is saved that far

	reloadAt  int   // ticks
	reloadErr error // of the last try

	corruptCopies []string // the source of each snapshot that failed its checksums, since the last that passed

	speedMeter
}

// An activity is what a catch-up is waiting for.
type activity int

const (
	idle       activity = iota
	fetching            // entries or a snapshot
	installing          // another state in the machine
)

// catchingUp reports whether Raft alone cannot bring the machine up to date.
func (g *Group) catchingUp() bool { return !g.sound() || g.outrunAt > g.log.commit }

// goal returns the index that the machine must reach before Raft can feed it again.
func (g *Group) goal() uint64 { return max(g.outrunAt, g.log.base.index) }

// steerCatchUp takes the next step, if it is time for one.
func (g *Group) steerCatchUp() {
	g.fetched = g.unapplied(g.fetched)
	switch {
	case g.activity != idle:
	case !g.catchingUp():
		g.resumeAt, g.lacking = base{}, nil
		if _, copying := g.core.host.copyOf(g.shard); copying && g.caughtUp() {
			g.core.host.discard(g.shard) // entries got here first
		}
	case g.canReplay() && (len(g.fetched) > 0 || g.sound() && g.applied < g.log.commit):
	case g.canReplay() && g.resumeAt.index > 0:
		if g.machine.Durable() >= g.resumeAt.index {
			g.restartLogAt(g.resumeAt)
		} else {
			g.checkpoint()
		}
	case g.phase != polling && g.core.ticks >= g.reloadAt && g.dependsOnOwnFiles():
		g.reload()
	case g.phase != polling && g.core.ticks >= g.fetchAt && g.newestConfiguration().has(g.core.name):
		g.fetch()
	}
}

// unapplied returns those of the entries that the machine can take next.
func (g *Group) unapplied(entries []*raftpb.Entry) []*raftpb.Entry {
	next := slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return e.GetIndex() == g.applied+1 })
	if next < 0 || !g.canReplay() {
		return nil
	}
	return entries[next:]
}

// fetch asks for entries, or failing that for a snapshot.
func (g *Group) fetch() {
	if f, ok := g.core.archive.find(g.shard, g.applied+1); ok && g.canReplay() {
		g.activity = fetching // the log went on while a snapshot was on its way
		g.core.readArchive(f, g.applied+1, applyBytes, func(x excerpt) { g.activity, g.fetched = idle, x.entries })
		return
	}
	sources := g.sources()
	if i := slices.IndexFunc(sources, func(name string) bool { return !slices.Contains(g.lacking, name) }); i >= 0 && g.canReplay() {
		g.fetchEntries(sources[i])
		return
	}
	if sources = slices.DeleteFunc(sources, func(name string) bool { return g.reportOf(name).applied < g.goal() }); len(sources) > 0 {
		g.fetchSnapshot(sources)
	}
}

// sources returns the sound peers: the last source first, and the others in a random order.
func (g *Group) sources() (sources []string) {
	for _, p := range g.core.peers {
		if r := g.recentReport(p.name); r != nil && r.sound {
			sources = append(sources, p.name)
		}
	}
	if i := slices.Index(sources, g.source); i >= 0 {
		sources[0], sources[i] = sources[i], sources[0]
	} else {
		g.core.rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	}
	return sources
}

func (g *Group) fetchEntries(from string) {
	after, term := g.applied, g.appliedTerm
	if term == 0 && after <= g.log.commit {
		term, _ = g.log.Term(after) // 0 if it has been cut
	}
	g.activity = fetching
	g.fetchExcerpt(from, after, func(b excerpt, err error) {
		g.activity = idle
		b.entries = slices.DeleteFunc(b.entries, func(e *raftpb.Entry) bool { return e.GetIndex() > b.tip.index }) // they may not be committed
		reached := b.tip.index > 0 && after+uint64(len(b.entries)) >= b.tip.index && b.tip.index >= g.goal()
		switch {
		case err != nil:
			g.logger.Warn("could not fetch entries from a peer; will try again", "from", from, "err", err)
			g.source, g.fetchAt, g.fetchErr = "", g.core.ticks+heartbeatTicks, err
		case len(b.entries) > 0 && term != 0 && term != b.previous.term:
			g.fetchErr, g.fetchAt = g.contradicted(after), g.core.ticks+heartbeatTicks
		case len(b.entries) == 0 && !reached:
			g.lacking = append(g.lacking, from)
		default:
			if !g.caughtUp() {
				g.answerAfter = later(g.answerAfter, b.tip.position) // the group may have gone on for hours since it joined
			}
			g.source, g.lacking, g.fetchErr = from, nil, nil
			g.fetched, g.fetchedUpTo = b.entries, max(g.fetchedUpTo, after+uint64(len(b.entries)))
			if reached {
				g.resumeAt = b.tip
			}
		}
	})
}

func (g *Group) fetchSnapshot(sources []string) {
	// One bad copy may have been damaged on the way. After two, the source is suspect.
	if n := len(g.corruptCopies); n >= 2 && len(sources) > 1 {
		suspect := g.corruptCopies[n-1]
		sources, g.corruptCopies = slices.DeleteFunc(sources, func(name string) bool { return name == suspect }), nil
		g.core.host.discard(g.shard)
	}
	if g.log.seed.term != 0 { // the copy is about to replace the backup's files
		g.log.seed, g.log.dirty = seed{}, true
		if !g.core.save(nil) {
			return
		}
	}
	g.activity, g.resumeAt = fetching, base{}
	finish := func(from string, err error) {
		repeated := g.fetchErr != nil && err != nil && g.fetchErr.Error() == err.Error()
		g.activity, g.lacking, g.fetchErr = idle, nil, err
		if err != nil {
			if !repeated {
				g.logger.Warn("could not copy a snapshot from a peer; will resume", "from", from, "err", err)
			}
			g.source, g.fetchAt = "", g.core.ticks+heartbeatTicks
		} else {
			g.logger.Info("copied a snapshot from a peer", "from", from, "index", g.applied)
			g.core.host.discard(g.shard)
			g.source, g.corruptCopies = from, nil
		}
	}
	g.core.host.fetchSnapshot(g.shard, sources, g.goal(), func(from, dir string, at base, err error) {
		if g.yields() {
			err = errors.New(g.whyYielding())
		} else if err == nil && !g.survey().mayStartFrom(from, at) { // a copy resumes when its source is back, on whatever folder
			g.core.host.discard(g.shard)
			err = errOtherHistory
		} else if err == nil && g.wouldDropWrites(dir, at) {
			err = errors.New(notShown)
			g.giveWay(notShown, configuration{})
		} else if err == nil && !g.sparesChildren(at.configuration.births) {
			err = errChildNotShown
		}
		if err != nil {
			finish(from, err)
			return
		}
		g.replaceMachine(func() error { return g.machine.Restore(dir) }, func(err error) {
			if errors.Is(err, ErrDiverged) {
				g.giveWay(err.Error(), configuration{})
			} else if errors.Is(err, ErrCorrupt) {
				g.corruptCopies = append(g.corruptCopies, from)
			} else if err == nil {
				g.log.machineCorrupt, g.log.machineDamaged = false, false
				g.applied, g.appliedTerm, g.safeTime, g.machineErr = at.index, at.term, at.stamp, nil
				g.restartLogAt(at)
			}
			finish(from, err)
		})
	})
}

// replaceMachine stops serving, and has change put another state in the machine.
// The machine counts as damaged until done says otherwise.
func (g *Group) replaceMachine(change func() error, done func(error)) {
	g.activity = installing
	g.publish()
	g.work(func() func() {
		err := change()
		return func() {
			// The new state may be older than the one that it replaces, and lack a backfill that this
			// replica has confirmed. So the replica must not answer until it has applied as much
			// again.
			g.answerAfter = later(g.answerAfter, g.stampedAt)
			g.activity, g.stampedAt, g.appliedTerm, g.fetched = fetching, position{}, 0, nil
			g.log.machineDamaged, g.log.dirty = true, true
			done(err)
		}
	})
}

// restartLogAt makes the log continue from a state that the machine has saved, unless it does already.
func (g *Group) restartLogAt(at base) {
	l := g.log
	g.outrunAt, g.resumeAt = 0, base{}
	if at.index > l.base.index && !l.has(at.position) {
		if !g.mayDropFrom(l.commit + 1) {
			return // Its peers still outrun it, so it comes here again.
		}
		g.stopRaft()
		if r := g.newestConfiguration(); r.fork.term > at.configuration.fork.term {
			l.boundFor = r
		}
		l.cut(at)
		l.enterTerm(at.term, idOf(g.core.name))
	}
}

// continues reports whether this replica can give the entries that follow an earlier snapshot of its own.
func (g *Group) continues(snapshot base) bool {
	_, archived := g.core.archive.find(g.shard, snapshot.index+1)
	return g.sound() && (archived || g.log.has(snapshot.position))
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
			if err == nil && (index < max(atLeast, g.log.base.index) || index > g.appliedPrefix()) {
				err = g.unavailable("it has no snapshot to give yet")
			}
			if err != nil {
				g.noteCorruption(err)
				done(base{}, err)
				return
			}
			done(g.log.baseAt(index), nil)
		}
	})
}

// appliedPrefix returns the index up to which the log is known to hold the entries that the machine has
// applied. The commit index alone is not enough: after a restart the machine can be past the saved
// commit index, and the group may commit nothing more until a peer has been given a snapshot.
func (g *Group) appliedPrefix() uint64 {
	if g.phase == joined && g.fetchedUpTo <= g.log.commit {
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
