package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// A follower is a process of another store, as the leader of one term knows it.
//
// One that has started since the election may have an old disk, and so have forgotten that it helped to elect a later leader, while
// this one was paused. So its answers count only once the others have confirmed the lead without it. If they cannot, the term ends, and
// only that tells the writes that follow from those that a deposed leader has left unfinished, which are dropped (showsAll).
type follower struct {
	run     uint32
	awaits  uint64 // the id of the read index that is to confirm the lead; 0 once it has
	askedAt int    // the value of led when that was asked for
}

// followers are by their ids in Raft.
type followers map[uint64]follower

func (fs followers) confirm(read raft.ReadState) {
	for id, f := range fs {
		if f.awaits == binary.LittleEndian.Uint64(read.RequestCtx) {
			fs[id] = follower{run: f.run}
		}
	}
}

// counts reports whether a leader takes a peer's answers. Of two voters, the other can elect nobody alone.
func (g *Group) counts(p *peer) bool {
	return g.followers[p.id] == follower{run: runOf(p.incarnation)} || len(g.log.configuration().voters) == 2
}

// noteRestart has a leader ask for that confirmation, if a member's process is new to it.
func (g *Group) noteRestart(p *peer) {
	if g.followers[p.id].run != runOf(p.incarnation) && g.leadsThisTerm() && g.log.configuration().has(p.name) {
		g.nextID++
		g.followers[p.id] = follower{runOf(p.incarnation), g.nextID, g.led}
		g.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, g.nextID))
	}
}

// endTermIfAlone does not wait for a confirmation that too few are left to give.
func (g *Group) endTermIfAlone() {
	if g.leadsThisTerm() && !g.log.configuration().hasQuorum(g.isConfirmed) {
		g.logger.Info("stepping down, since its followers have restarted")
		g.stopRaft()
	}
}

// endTermIfOverdue is called for an answer that does not count. If a voter is ready and the confirmation is late, an election is quicker.
func (g *Group) endTermIfOverdue(from *peer) {
	if g.leadsThisTerm() && g.led-g.followers[from.id].askedAt >= heartbeatTicks && g.log.configuration().votes(from.name) {
		g.logger.Info("stepping down, since a follower has restarted, and the others do not answer")
		g.stopRaft()
	}
}

func (g *Group) isConfirmed(name string) bool {
	return name == g.core.name || g.counts(g.core.peer(name))
}

func (g *Group) unconfirmedVoters() (n int) {
	for _, name := range g.log.configuration().voters {
		if !g.isConfirmed(name) {
			n++
		}
	}
	return n
}
