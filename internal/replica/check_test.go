package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// An entry that is saved and cannot be applied would stop its replica at every start.
func TestEntriesThatCannotBeAppliedAreRefusedOnArrival(t *testing.T) {
	arrive := func(index uint64, kind raftpb.EntryType, data string) error {
		e := &raftpb.Entry{Term: new(uint64(1)), Index: &index, Type: &kind, Data: []byte(data)}
		m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: e.Term, LogTerm: e.Term, Index: new(uint64(7)), Entries: []*raftpb.Entry{e}}
		_, err := decodeEnvelope((&envelope{messages: []message{{0, m}}}).encode())
		return err
	}
	require.NoError(t, arrive(8, raftpb.EntryNormal, ""))
	require.ErrorContains(t, arrive(9, raftpb.EntryNormal, ""), "out of order")
	require.ErrorContains(t, arrive(8, raftpb.EntryNormal, "x"), "cut short")
	require.ErrorContains(t, arrive(8, raftpb.EntryConfChange, "\xff"), "entry 8: ")
	require.ErrorContains(t, arrive(8, raftpb.EntryConfChangeV2, ""), "unknown kind")
}
