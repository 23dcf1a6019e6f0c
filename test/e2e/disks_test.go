package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

func spoil(t *testing.T, pattern string, how func([]byte) []byte) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, how(data), 0o644))
	}
}

func flipBit(data []byte) []byte {
	data[len(data)/3] ^= 4
	return data
}

// Each store in turn is killed under load and comes back with a bad disk. The
// next fault then leaves it in the only majority.
func TestBadDisksHealUnderLoad(t *testing.T) {
	c := harness.Up(t, "--stores", "3")
	stop := witness(t, c)
	backup := filepath.Join(t.TempDir(), "backup")
	for i, harm := range []func(dir string){
		func(dir string) { require.NoError(t, os.CopyFS(backup, os.DirFS(dir))) },
		func(dir string) { require.NoError(t, os.RemoveAll(dir)) },
		func(dir string) { spoil(t, dir+"/raft/log/*.wal", flipBit) },
		func(dir string) {
			require.NoError(t, os.RemoveAll(dir))
			require.NoError(t, os.Rename(backup, dir))
		},
		func(dir string) {
			spoil(t, dir+"/raft/log/*.wal", func(data []byte) []byte { return data[:len(data)*3/4] })
		},
		func(dir string) { spoil(t, dir+"/shard-*/manifest", flipBit) },
		func(dir string) { spoil(t, dir+"/identity.json", flipBit) },
	} {
		time.Sleep(300 * time.Millisecond) // so that there is something new to lose
		node := c.Node(c.Shards[0][i%3])
		c.Signal(syscall.SIGKILL, node.Name)
		lock, err := launch.Lock(node.Data) // It waits for the process to go.
		require.NoError(t, err)
		require.NoError(t, lock.Close())
		harm(node.Data)
		c.Restart(node.Name)
	}
	stop()
}
