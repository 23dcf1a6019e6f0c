package replica

import (
	"errors"
	"slices"

	"github.com/fanoutdb/fanout/internal/replica/wal"
)

// A replica that gives way never erases what it has. It first sets aside a copy of its log and its machine, which
// only an operator deletes, and then starts again as an empty disk would.

// A yield is a replica's decision to give way. It stands until the copy has been made.
type yield struct {
	reason  string
	next    configuration // of the history to join, if that is known
	apart   bool          // the machine has refused an entry of the log, which is a copy of a peer's
	copied  bool
	copyErr error
	copyAt  int // the tick from which to try again
}

// giveWay stops the replica. It does nothing more until steerYielding has replaced it.
func (g *Group) giveWay(reason string, next configuration) {
	if g.recovery.term != 0 {
		g.endRecovery(errors.New(reason))
	}
	g.pollAgain()
	g.phase, g.yield = yielding, yield{reason: reason, next: next}
	g.abandon(g.unavailable(reason))
	g.publish()
}

func (g *Group) yields() bool { return g.phase == yielding }

func (g *Group) whyYielding() string {
	if err := g.yield.copyErr; err != nil {
		return g.yield.reason + ", but it cannot set its data aside (" + err.Error() + "): free some space or replace the disk"
	}
	return g.yield.reason + ", so it is setting its data aside"
}

// steerYielding makes the copy once the machine is idle, and puts a new Group in this one's place, so that
// nothing that was learnt in one history is used in the next.
func (g *Group) steerYielding() {
	c, l, y := g.core, g.log, &g.yield
	if g.working || g.activity != idle || c.ticks < y.copyAt {
		return
	}
	// The machine goes before the log, since only the log says what history it is of.
	if y.copyErr = g.setAside(); y.copyErr == nil {
		y.copyErr = g.machine.Clear()
	}
	if y.copyErr != nil {
		y.copyAt = c.ticks + retryTicks
		return
	}
	l.erase(y.next)
	l.state = state{base: l.base, lost: true, machineCorrupt: true}
	c.archive.remove(len(c.archive.files), func(f archiveFile) bool { return f.shard == g.shard })
	c.host.discard(g.shard)

	successor := newGroup(c, g.shard, l, g.machine)
	successor.wanted, successor.preferredLeaders = g.wanted, g.preferredLeaders
	groups := slices.Clone(c.held())
	groups[slices.Index(groups, g)] = successor
	c.groups.Store(&groups)
	g.phase = retired
	c.newIncarnation()
}

// setAside makes the copy, unless the replica has nothing that a client wrote, or the copy has been made already.
func (g *Group) setAside() error {
	own := g.log.configurationAt(g.log.last().index)
	unused := g.log.exists() && own.isFounding() && g.machine.Durable() <= FoundingIndex
	if g.yield.copied || (unused || !g.log.exists() && g.machine.Durable() == 0) && !g.machine.Unloaded() {
		return nil
	}
	path, err := g.core.host.setAside(g.shard, func(disk wal.Disk, machineDir string) (err error) {
		var saved uint64
		if g.machine.Durable() > 0 {
			if saved, err = g.machine.Snapshot(machineDir); err != nil && !errors.Is(err, ErrCorrupt) { // what is left is all there is to keep
				return err
			}
		}
		return g.copyLog(disk, saved)
	})
	if err == nil {
		g.yield.copied = true
		g.core.dropLastMark(g.shard)
		g.logger.Error("the replica may have writes that the shard now lacks, so its data has been set aside; see \"Copies that were set aside\" in the manual",
			"reason", g.yield.reason, "keptIn", path, "lastIndex", max(g.log.last().index, g.applied))
	}
	return err
}

// copyBytes is how much of a log is copied with one sync.
const copyBytes = 16 << 20

// copyLog writes a log that goes on from a machine saved at an index.
//
// It ends by beginning a history that has no kin. So if an operator puts the copy back, it does not give way again,
// and nothing gives way to it, until `fanout recover` chooses.
func (g *Group) copyLog(disk wal.Disk, saved uint64) (err error) {
	file, _, err := openLogs(disk, defaultLogBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	l := g.log
	start, last := l.base, l.base.position
	if saved > 0 && saved < start.index && !g.yield.apart {
		if start, err = g.copyArchive(file, saved); err != nil {
			return err
		}
	}
	if saved < start.index && !g.yield.apart {
		if err := g.keepLogAfterGap(); err != nil {
			return err
		}
	}
	for last.index < l.last().index {
		var records [][]byte
		entries, _ := l.Entries(last.index+1, l.last().index+1, copyBytes)
		if l.damage != nil {
			return l.damage.err
		}
		for _, e := range entries {
			records, last = append(records, recordOf(g.shard, e)), position{e.GetTerm(), e.GetIndex()}
		}
		if _, err := file.Append(records); err != nil {
			return err
		}
	}
	r := l.configurationAt(last.index)
	if r.index == 0 {
		r.holders = g.wanted
	}
	r = configuration{holders: r.holders, voters: r.holders, version: r.version, identity: g.core.rand.Uint64() | 1, fork: r.fork, births: r.births}
	s := state{term: max(l.term, last.term, foundingTerm) + 1, base: start}
	if saved > last.index || saved > 0 && (saved < start.index || g.yield.apart) { // the log does not go on from the machine
		r.index = saved
		s.base, s.commit = base{position{s.term, saved}, 0, r}, saved
		_, err = file.Append((&log{state: s}).records(g.shard))
		return err
	}
	r.index, s.commit = last.index+1, last.index+1
	_, err = file.Append([][]byte{recordOf(g.shard, r.entry(s.term, r.index)), s.record(g.shard)})
	return err
}

// copyArchive writes the entries between an index and the start of the log, and returns where the copy's log then
// starts. That is where the log does, unless the archive has them all.
func (g *Group) copyArchive(file *wal.Log, after uint64) (base, error) {
	a, start := &g.core.archive, g.log.base
	for index := after; index < g.log.base.index; {
		f, ok := a.find(g.shard, index+1)
		if !ok {
			return g.log.base, nil
		}
		x, damage := f.read(a.disk, index+1, copyBytes)
		if damage != nil {
			g.logger.Warn("cannot read archived entries, so the copy will load only its samples", "err", damage)
			return g.log.base, nil
		}
		if index == after {
			start.position, start.stamp, start.configuration.index = x.previous, 0, min(start.configuration.index, after)
		}
		var records [][]byte
		for _, e := range x.entries {
			records, index = append(records, recordOf(g.shard, e)), e.GetIndex()
		}
		if _, err := file.Append(records); err != nil {
			return base{}, err
		}
	}
	return start, nil
}
