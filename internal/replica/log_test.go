package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

// A catch-up has cut the log to a state that its uncommitted entries do not follow, and only their last segment is left.
func TestEntriesThatACutHasDroppedAreNotReplayed(t *testing.T) {
	for _, left := range []uint64{35, 40} {
		disk := &waltest.Disk{}
		file, _, err := openLogs(disk, defaultLogBytes)
		require.NoError(t, err)
		cut := state{term: 3, commit: 34, base: foundingBase([]string{"a", "b", "c"})}
		cut.base.position = position{3, 34}
		_, err = file.Append([][]byte{recordOf(0, &raftpb.Entry{Term: new(uint64(2)), Index: &left}), cut.record(0)})
		require.NoError(t, err)

		_, logs, err := openLogs(disk, defaultLogBytes)
		require.NoError(t, err)
		require.Equal(t, cut.base.position, logs[0].last())
		require.False(t, logs[0].lost)
	}
}
