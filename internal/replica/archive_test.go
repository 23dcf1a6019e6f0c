package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

// The shards of a store tick together, so two of their files may well have the same indexes and terms.
func TestAnArchiveGivesNoEntryOfAnotherShard(t *testing.T) {
	disk := &waltest.Disk{}
	log, _, err := openLogs(disk, defaultLogBytes)
	require.NoError(t, err)
	files := []archiveFile{{shard: 0, first: 7, last: 7}, {shard: 1, first: 7, last: 7}}
	for _, f := range files {
		at, err := log.Append([][]byte{recordOf(f.shard, &raftpb.Entry{Term: new(uint64(2)), Index: &f.first})})
		require.NoError(t, err)
		require.NoError(t, f.write(disk, 2, []slot{{term: 2, at: at[0]}}, log.Read))
		_, err = f.read(disk, f.first, applyBytes)
		require.NoError(t, err)
	}
	copy(disk.Bytes(files[0].name()), disk.Bytes(files[1].name()))
	_, err = files[0].read(disk, 7, applyBytes)
	require.ErrorContains(t, err, "damaged")
}
