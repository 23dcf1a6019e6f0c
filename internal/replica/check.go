package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft trusts its peers, and panics on much that they could send. So a message
// is checked here before Raft sees it, and an entry before it is saved.

// maxNumber bounds terms and indexes, so that no sum of them overflows.
const maxNumber = 1 << 60

const readIDBytes = 8

func checkMessage(m *raftpb.Message) error {
	snapshot := m.GetSnapshot().GetMetadata()
	if max(m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), snapshot.GetTerm(), snapshot.GetIndex()) > maxNumber {
		return errors.New("a Raft message has a term or an index out of range")
	}
	kind := m.GetType()
	if (m.GetTerm() == 0) != (kind == raftpb.MsgReadIndex) { // Raft takes a message without a term for its own
		return fmt.Errorf("a %s has the term %d", kind, m.GetTerm())
	}
	switch kind {
	case raftpb.MsgApp:
		return checkEntries(position{m.GetLogTerm(), m.GetIndex()}, m.Entries, m.GetTerm())
	case raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		if len(m.Entries) != 1 || len(m.Entries[0].GetData()) != readIDBytes {
			return fmt.Errorf("a %s names no read", kind)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgSnap, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		return fmt.Errorf("no replica sends a %s", kind)
	}
	return nil
}

// checkEntries checks that entries can follow previous in a log whose owner has reached term.
func checkEntries(previous position, entries []*raftpb.Entry, term uint64) error {
	for _, e := range entries {
		if e.GetIndex() != previous.index+1 || e.GetTerm() < previous.term || e.GetTerm() > term {
			return fmt.Errorf("entry %d of term %d is out of order", e.GetIndex(), e.GetTerm())
		}
		previous = position{e.GetTerm(), e.GetIndex()}
		switch {
		case e.GetType() == raftpb.EntryNormal:
			if p, ok := proposalIn(e); !ok && len(e.Data) > 0 {
				return fmt.Errorf("entry %d is cut short", e.GetIndex())
			} else if p.appliedByAll >= e.GetIndex() {
				return fmt.Errorf("entry %d says that entry %d was applied before it", e.GetIndex(), p.appliedByAll)
			}
		case isChange(e):
			if _, err := parseConfiguration(e); err != nil {
				return fmt.Errorf("entry %d: %w", e.GetIndex(), err)
			}
		default:
			return fmt.Errorf("entry %d is of an unknown kind", e.GetIndex())
		}
	}
	return nil
}

// stepRaft catches what no check of a message alone can: one that contradicts the
// log, as by committing beyond its end. Nothing of it has been saved, so the Raft
// node is dropped, and starts again from the disk.
func (g *Group) stepRaft(m *raftpb.Message) (err error) {
	defer func() {
		if r := recover(); r != nil {
			g.stopRaft()
			err = fmt.Errorf("its %s contradicts this replica's log: %v", m.GetType(), r)
		}
	}()
	_ = g.raft.Step(m) // it refuses only replies from stores that have left the group
	return nil
}
