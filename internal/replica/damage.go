package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fanoutdb/fanout/internal/replica/wal"
)

// A read that fails may work the next time, and may fail on every store at once. So a replica gives up its
// log or its machine only for a peer's, and until then keeps trying its own.

const (
	// giveUpTicks is how long an entry must stay unreadable before its log is given up. It is longer than
	// a report counts as recent, so of two replicas that fail together each hears of the other first.
	giveUpTicks = 2*silenceTicks + 1
	reloadTicks = 50 // between two tries of a damaged machine's own files, which read all of them
)

// A misread is an entry of the log that could not be read back.
type misread struct {
	err   error
	at    wal.Position
	ticks int // for which it has failed again
}

// retryRead is called at each tick. While an entry is unreadable the replica runs no Raft, as after a
// failed write, and tells its peers not to count on its log.
func (g *Group) retryRead() {
	l := g.log
	if l.damage == nil || g.raft != nil { // which may still hold what came of the failed read
		return
	}
	if slices.ContainsFunc(l.slots, func(s slot) bool { return s.at == l.damage.at }) {
		if _, err := l.read(l.damage.at); err != nil {
			if l.damage.ticks++; l.damage.ticks >= giveUpTicks && g.mayGiveUpLog() {
				g.logger.Error("the log is damaged; the replica will be fetched from a peer", "err", err)
				g.core.damages.Add(1)
				g.forget()
			}
			return
		}
	}
	g.logger.Info("the log can be read again")
	l.damage = nil
}

// mayGiveUpLog reports whether every other voter has a whole log that it can read. Each committed entry is in one of those,
// unless the replica has been found to have others. One that the shard has left is for retire to judge.
func (g *Group) mayGiveUpLog() bool {
	newest := g.newestConfiguration()
	if !g.sparesChildren(newest.births) {
		return false
	}
	others := without(newest.electorate(), g.core.name)
	return len(others) > 0 && !g.yields() && (newest.needs(g.core.name) || slices.Contains(g.wanted, g.core.name)) && !slices.ContainsFunc(others, func(name string) bool {
		r := g.recentReport(name)
		return r == nil || r.lost
	})
}

// ReportCorrupt says that a read of the machine met a bad checksum. The replica stops serving until a
// peer's snapshot has replaced the machine, or its own files pass again. Its log is still good, so it goes
// on voting and acknowledging.
func (g *Group) ReportCorrupt(err error) {
	g.corruption.Store(new(fmt.Errorf("%w: %w", ErrCorrupt, err)))
}

func (g *Group) noteCorruption(err error) bool {
	corrupt := errors.Is(err, ErrCorrupt)
	if corrupt && !g.log.machineDamaged && g.activity != installing {
		g.logger.Error("the replica's data is damaged, and will be fetched from a peer", "err", err)
		g.log.machineDamaged, g.log.dirty = true, true
	}
	return corrupt
}

// machineUnfit reports whether the machine must not be used as it is.
func (s *state) machineUnfit() bool { return s.machineCorrupt || s.machineDamaged }

// dependsOnOwnFiles reports whether all that is wrong with the machine is its files, and no peer in reach can replace them.
func (g *Group) dependsOnOwnFiles() bool {
	return g.log.exists() && !g.log.machineCorrupt && (g.log.machineDamaged || g.applied == 0) &&
		(!slices.ContainsFunc(g.core.peers, func(p *peer) bool { r := g.recentReport(p.name); return r != nil && r.sound }) || !g.sparesChildren(g.newestConfiguration().births))
}

// distrustOwnFiles keeps a machine from being reloaded once its history may have been forked. While it
// cannot be read, nothing says whether it has applied entries that the fork dropped.
func (g *Group) distrustOwnFiles() {
	l := g.log
	if l.exists() && !l.machineCorrupt && (l.machineDamaged || g.applied == 0) && g.newestConfiguration().fork != l.configuration().fork {
		l.machineCorrupt, l.dirty = true, true
	}
}

// reload goes back to the machine's last checkpoint, if that passes its checksums now. The log has what came after.
func (g *Group) reload() {
	g.reloadAt, g.resumeAt = g.core.ticks+reloadTicks, base{}
	g.replaceMachine(g.machine.Reload, func(err error) {
		if g.activity, g.lacking = idle, nil; err != nil {
			if g.reloadErr == nil || g.reloadErr.Error() != err.Error() {
				g.logger.Error("no peer has a sound copy of the shard, and its own is still damaged", "err", err)
			}
			g.reloadAt, g.reloadErr = g.core.ticks+reloadTicks, err
			return
		}
		g.logger.Warn("no peer has a sound copy of the shard, but its own files pass their checksums again")
		g.log.machineDamaged, g.reloadErr = false, nil
		g.applied, g.safeTime, g.machineErr = g.machine.Durable(), 0, nil
	})
}

func (g *Group) whyNoSoundCopy() string {
	if g.reloadErr != nil && g.log.machineDamaged {
		return fmt.Sprintf("its data is damaged or missing, and so is every other replica's: put back a good copy of the file, or restore a backup (%v)", g.reloadErr)
	}
	return "its data is damaged or missing, and so is every other replica's: restore a backup"
}
