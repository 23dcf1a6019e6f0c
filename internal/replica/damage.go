package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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

// ErrLogReplaceable is wrapped in the error of a Start that cannot read the log, while all of the store's peers can
// read theirs. The caller may move LogDir away, and start again.
var ErrLogReplaceable = errors.New("the store's peers can replace its log")

// LogDir returns the folder of the log, under that of a Config.
func LogDir(dir string) string { return string(logIn(dir)) }

func (n *Node) logDisk() wal.Disk {
	if n.cfg.SetLogAside == nil {
		return logIn(n.cfg.Dir)
	}
	return wal.KeptDir{Dir: logIn(n.cfg.Dir), SetAside: func(fill func(wal.Dir) error) error {
		path, err := n.cfg.SetLogAside(func(dir string) error { return fill(logIn(dir)) })
		if err == nil {
			n.cfg.Logger.Error("the log fails its checksums, so a copy has been set aside before it is cut off", "keptIn", path)
		}
		return err
	}}
}

const (
	leastLogTries = 3
	mostLogTries  = 60
	logTryPause   = time.Second
)

// startCore tries again while the log cannot be read. Stores that all have that trouble answer no call
// meanwhile, so none of them gives its log up.
func (n *Node) startCore(disk wal.Disk) error {
	for try := 1; ; try++ {
		err := n.core.start(disk, int(cmp.Or(n.cfg.LogBytes, defaultLogBytes)), n.cfg.Marks, n.cfg.Topology)
		if !errors.Is(err, wal.ErrUnreadable) {
			return err
		}
		if try == 1 {
			n.cfg.Logger.Error("cannot read the log; will try again, and give it up only once all peers have theirs", "err", err)
		}
		if try >= leastLogTries {
			silent := n.peerWithoutLog()
			if silent == "" {
				return fmt.Errorf("%w: %w", ErrLogReplaceable, err)
			}
			if try == mostLogTries {
				return fmt.Errorf("%w; it is kept, since %s does not show a log of its own: start that store, or mend this disk", err, silent)
			}
		}
		time.Sleep(logTryPause)
	}
}

// peerWithoutLog returns a store that shares a shard with this one, and does not show that it has that shard's log.
func (n *Node) peerWithoutLog() string {
	for _, shard := range n.cfg.Topology.ShardsOn(n.cfg.Name) {
		for _, name := range without(n.cfg.Topology.Shards[shard], n.cfg.Name) {
			ctx, cancel := context.WithTimeout(context.Background(), logTryPause)
			x, err := n.askExcerpt(ctx, shard, name, maxNumber)
			if cancel(); err != nil || x.last.index == 0 {
				return name
			}
		}
	}
	return ""
}
