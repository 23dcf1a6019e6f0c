package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// queue puts some of the messages in the outboxes. If early is set, it takes those of a leader, which
// need not wait for the disk. Otherwise it takes the rest, which must.
func (g *Group) queue(messages []*raftpb.Message, early bool) {
	for _, m := range messages {
		if kind := m.GetType(); early != (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) {
			continue
		}
		if p := g.core.peerByID(m.GetTo()); p != nil {
			// A store that wakes finds many heartbeats waiting. Each answer would have the leader read and
			// send the same entries again, and the last stands for all.
			if m.GetType() == raftpb.MsgHeartbeatResp {
				p.outbox = slices.DeleteFunc(p.outbox, func(o message) bool { return o.shard == g.shard && o.GetType() == raftpb.MsgHeartbeatResp })
			}
			if !p.extendAppend(g.shard, m) {
				p.outbox = append(p.outbox, message{g.shard, m})
			}
			p.pressing = g.isNews(m) || p.pressing
		}
	}
}

// extendAppend adds a MsgApp to the shard's last message in the outbox, if it continues that one, and reports whether it did.
// Raft makes a message for each proposal. Each would get its own answer, and each answer would move the commit index, which makes two more.
func (p *peer) extendAppend(shard int, m *raftpb.Message) bool {
	for _, last := range slices.Backward(p.outbox) {
		if last.shard != shard {
			continue
		}
		bothAppend := m.GetType() == raftpb.MsgApp && last.GetType() == raftpb.MsgApp && m.GetTerm() == last.GetTerm()
		if !bothAppend || len(last.Entries) == 0 || m.GetIndex() != last.GetIndex()+uint64(len(last.Entries)) {
			return false
		}
		last.Entries, last.Commit = slices.Concat(last.Entries, m.Entries), m.Commit
		return true
	}
	return false
}

// isNews is false for an acknowledgement that repeats the last one, as the reply to a new commit index
// does. One message in four is of that kind, and it can wait until another goes to the same peer.
func (g *Group) isNews(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		return true
	}
	last := g.acked
	g.acked = position{m.GetTerm(), m.GetIndex()}
	return g.acked != last
}
