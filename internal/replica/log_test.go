package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

// A catch-up cuts the log to entry 34 of term 3, which its uncommitted entries do not follow. They are of an earlier
// leader, or of a later one that lacked that entry. Only their last segment is left, with one entry.
func TestEntriesThatACutHasDroppedAreNotReplayed(t *testing.T) {
	for _, left := range []position{{2, 35}, {2, 40}, {4, 35}, {4, 40}} {
		disk := &waltest.Disk{}
		file, _, err := openLogs(disk, defaultLogBytes)
		require.NoError(t, err)
		_, err = file.Append([][]byte{recordOf(0, &raftpb.Entry{Term: &left.term, Index: &left.index})})
		require.NoError(t, err)

		l, to := &log{state: state{term: 4}}, foundingBase([]string{"a", "b", "c"})
		to.position = position{3, 34}
		l.cut(to)
		c := &core{host: &searchHost{}, file: file, tombstones: map[int]*log{0: l}}
		c.groups.Store(&[]*Group{})
		require.True(t, c.save(nil))

		_, logs, err := openLogs(disk, defaultLogBytes)
		require.NoError(t, err)
		require.Equal(t, to.position, logs[0].last(), "after %v", left)
		require.False(t, logs[0].lost)
	}
}
