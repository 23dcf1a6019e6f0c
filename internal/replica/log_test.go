package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
	"github.com/fanoutdb/fanout/test/known"
)

// replayAfterCut replays a log that a catch-up has cut to a state which its uncommitted entries do not follow.
// Only their last segment is left, with one entry.
func replayAfterCut(t *testing.T, to, left position) *log {
	disk := &waltest.Disk{}
	file, _, err := openLogs(disk, defaultLogBytes)
	require.NoError(t, err)
	cut := state{term: max(to.term, left.term), commit: to.index, base: foundingBase([]string{"a", "b", "c"})}
	cut.base.position = to
	_, err = file.Append([][]byte{recordOf(0, &raftpb.Entry{Term: &left.term, Index: &left.index}), cut.record(0)})
	require.NoError(t, err)

	_, logs, err := openLogs(disk, defaultLogBytes)
	require.NoError(t, err)
	return logs[0]
}

func TestEntriesThatACutHasDroppedAreNotReplayed(t *testing.T) {
	for _, left := range []uint64{35, 40} {
		l := replayAfterCut(t, position{3, 34}, position{2, left})
		require.Equal(t, position{3, 34}, l.last())
		require.False(t, l.lost)
	}
}

// The leader of term 4 lacked entry 34 of term 3, which a later one committed.
func TestKnownDroppedEntriesOfALaterTermAreNotReplayed(t *testing.T) {
	for name, left := range map[string]uint64{"the log is erased": 40, "the entry comes back": 35} {
		t.Run(name, func(t *testing.T) {
			l := replayAfterCut(t, position{3, 34}, position{4, left})
			known.Bug(t, "HX8", func(t known.T) { require.Equal(t, position{3, 34}, l.last()) })
		})
	}
}
