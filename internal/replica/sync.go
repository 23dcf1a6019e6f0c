package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/replica/wal"
)

// Nearly every write to the log only adds proposals to its end. Those are synced on another goroutine, while the loop goes on with
// heartbeats, read indexes, commits and receipts. Whatever acknowledges them waits for the sync, and only then do they enter the log.
//
// Any other write is made on the loop, and so is any other change to a log: of its term, vote or configuration, a
// truncation or a repair. It first waits for the syncs before it. So the rest of the package never sees an entry that is not on disk.
const (
	// A disk whose syncs all take under instantSync is not worth a second goroutine.
	instantSync = 200 * time.Microsecond
	// After longestSync the loop waits too, so that nothing piles up behind a disk that hangs.
	longestSync = 10 * time.Second
)

// A ready is what Raft wants done for one group.
type ready struct {
	*Group
	raft.Ready
	onceSynced  []*raftpb.Message // to peers, and to Raft itself
	onceApplied []*raftpb.Message
}

// takeReady sorts out the messages by which Raft asks for a write, or hands over what is committed.
func (g *Group) takeReady() ready {
	r := ready{Group: g, Ready: g.raft.Ready()}
	r.Messages = slices.DeleteFunc(r.Messages, func(m *raftpb.Message) bool {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			r.onceSynced = m.Responses
		case raft.LocalApplyThread:
			r.onceApplied = m.Responses
		}
		return raft.IsLocalMsgTarget(m.GetTo())
	})
	r.MustSync = r.MustSync || r.commitsConfiguration()
	return r
}

// commitsConfiguration reports whether the commit index must be saved, since peers count on the replica's knowing its configuration.
func (r ready) commitsConfiguration() bool {
	return slices.ContainsFunc(r.CommittedEntries, func(e *raftpb.Entry) bool { return changesGroup(e) && e.GetIndex() > r.log.savedCommit })
}

func changesGroup(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal }

// onlyAppends reports whether a ready asks for no write but one of proposals at the log's end.
func (r ready) onlyAppends() bool {
	if next := r.log.with(r.HardState); next.term != r.log.term || next.vote != r.log.vote || r.commitsConfiguration() {
		return false
	}
	end := r.log.last().index + uint64(len(r.unsynced.syncing.entries)+len(r.unsynced.queued.entries))
	return len(r.Entries) == 0 || r.Entries[0].GetIndex() == end+1 && !slices.ContainsFunc(r.Entries, changesGroup)
}

func (c *core) maySyncAside(readies []ready) bool {
	if c.writeErr != nil || c.sync == nil && c.syncs.slowest > 0 && c.syncs.slowest < instantSync {
		return false
	}
	for _, l := range c.logs {
		if l.dirty {
			return false
		}
	}
	return !slices.ContainsFunc(readies, func(r ready) bool { return !r.onlyAppends() })
}

// A tail is entries that follow the log, with the messages that must wait for them.
type tail struct {
	entries    []*raftpb.Entry
	onceSynced []*raftpb.Message
}

// unsynced is what a group's Raft has beyond the log. It is empty unless Raft runs.
type unsynced struct {
	syncing, queued tail
	commit          uint64 // Raft's, which two other replicas can take past the log's end
	savesCommit     uint64 // what the sync under way records
}

// holdForSync takes in a ready that only appends, and keeps those of its messages that must wait.
func (r *ready) holdForSync() {
	u := &r.unsynced
	u.commit = max(u.commit, r.log.with(r.HardState).commit)
	r.followCommit()
	r.onceSynced = slices.DeleteFunc(r.onceSynced, func(m *raftpb.Message) bool {
		if m.GetType() != raftpb.MsgPreVoteResp || m.GetTo() == idOf(r.core.name) {
			return false
		}
		r.Messages = append(r.Messages, m) // It promises nothing.
		return true
	})
	u.queued.entries = append(u.queued.entries, r.Entries...)
	for _, last := range []*tail{&u.queued, &u.syncing} {
		if len(last.entries) > 0 {
			last.onceSynced, r.onceSynced = append(last.onceSynced, r.onceSynced...), nil
		}
	}
}

func (g *Group) followCommit() {
	g.log.commit = max(g.log.commit, min(g.unsynced.commit, g.log.last().index))
	if g.leadsThisTerm() {
		g.ledTo = position{g.leaderTerm, g.log.commit}
	}
}

// A logWrite is one batch of records on its way to the disk.
type logWrite struct {
	records  [][]byte
	states   int  // the first records, if another goroutine makes it, that belong to no group's tail
	savesCut bool // see core.cutUnsaved
	began    time.Duration
	wait     func() // until it has ended, if another goroutine makes it
	ticks    int    // that it has lasted

	ended     atomic.Bool // which guards the rest
	took      time.Duration
	positions []wal.Position
	err       error
}

func (c *core) newWrite(records [][]byte, savesCut bool) *logWrite {
	c.cutUnsaved = c.cutUnsaved && !savesCut
	return &logWrite{records: records, began: c.host.uptime(), savesCut: savesCut}
}

// carryOut may be called on any goroutine.
func (c *core) carryOut(w *logWrite) {
	w.positions, w.err = c.file.Append(w.records)
	w.took = c.host.uptime() - w.began
	w.ended.Store(true)
}

// beginSync writes the queued entries of every group, unless a sync is under way. It may save a cut too.
func (c *core) beginSync(savesCut bool) {
	if c.sync != nil {
		return
	}
	var records [][]byte
	if savesCut {
		records = c.stateRecords()
	}
	states := len(records)
	for _, g := range c.held() {
		if u := &g.unsynced; len(u.queued.entries) > 0 {
			state := g.log.state
			state.commit = max(state.commit, u.commit)
			u.syncing, u.queued, u.savesCommit = u.queued, tail{}, state.commit
			records = append(records, state.record(g.shard))
			for _, e := range u.syncing.entries {
				records = append(records, recordOf(g.shard, e))
			}
		}
	}
	if len(records) > 0 {
		w := c.newWrite(records, savesCut)
		c.sync, w.states = w, states
		w.wait = c.host.begin(func() { c.carryOut(w) })
	}
}

// endSync follows up the sync under way, if it has ended.
func (c *core) endSync() {
	w := c.sync
	if w == nil || !w.ended.Load() {
		return
	}
	c.sync = nil
	if !c.noteWrite(w) {
		return
	}
	positions := w.positions[w.states:]
	for _, g := range c.held() {
		if entries := g.unsynced.syncing.entries; len(entries) > 0 {
			g.addSynced(entries, positions[1:])
			g.log.savedCommit, positions = g.unsynced.savesCommit, positions[1+len(entries):]
			g.followCommit()
		}
	}
	c.saveMarks()
	for _, g := range c.held() {
		g.deliver(g.unsynced.syncing.onceSynced)
		g.unsynced.syncing = tail{}
	}
}

func (g *Group) addSynced(entries []*raftpb.Entry, positions []wal.Position) {
	for i, e := range entries {
		g.log.add(e, positions[i])
		g.writes.count(len(e.Data))
	}
}

// deliver passes on messages that have waited, to Raft or to peers.
func (g *Group) deliver(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetTo() == idOf(g.core.name) {
			_ = g.raft.Step(m) // it refuses them only once this store has left the group
		}
	}
	g.queue(messages, false)
}

// awaitSyncs returns once every log has all the entries that were held for a sync, or the disk has failed.
func (c *core) awaitSyncs() {
	for c.beginSync(false); c.sync != nil; c.beginSync(false) {
		c.awaitSync()
	}
}

// finishSyncs is awaitSyncs for a caller that has changed no log yet. Peers hear of each sync as it ends.
func (c *core) finishSyncs() {
	for c.beginSync(false); c.sync != nil; c.beginSync(false) {
		c.awaitSync()
		c.send()
	}
}

func (c *core) awaitSync() {
	c.sync.wait()
	c.endSync()
}

// timeSync is called on each tick.
func (c *core) timeSync() {
	if c.sync == nil {
		return
	}
	c.sync.ticks++
	if c.sync.ticks >= int(longestSync/tick) {
		c.awaitSyncs()
	}
}
