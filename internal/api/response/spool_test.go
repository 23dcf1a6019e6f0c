package response

import (
	"crypto/rand"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

func TestSpoolSendsWhatWasWritten(t *testing.T) {
	for _, c := range []struct {
		size, pool int64
		onDisk     bool
	}{
		{size: 10, pool: 64 << 20},
		{size: spoolMemory, pool: 128 << 20},
		{size: spoolMemory + 1, pool: 256 << 20, onDisk: true},
		{size: 1 << 20, pool: 1 << 20, onDisk: true},
	} {
		node := &Spooler{pool: budget.NewPool("test", c.pool), dir: t.TempDir(), disk: new(Disk), diskLimit: 1 << 30}
		body := make([]byte, c.size)
		rand.Read(body)
		s := node.Open(t.Context(), budget.Bulk)
		for part := range slices.Chunk(body, 100_000) {
			_, err := s.Write(part)
			require.NoError(t, err)
		}
		require.Equal(t, c.onDisk, node.diskUsed.Load() == c.size, "%+v", c)
		require.Equal(t, c.onDisk, node.pool.Used() == 0, "%+v", c)

		w := httptest.NewRecorder()
		s.Send(w)
		s.Close()
		require.Equal(t, body, w.Body.Bytes())
		require.Equal(t, strconv.Itoa(len(body)), w.Header().Get("Content-Length"))
		require.Zero(t, node.pool.Used())
		require.Zero(t, node.diskUsed.Load())
		left, err := os.ReadDir(node.dir)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

func TestSpoolsShareTheDisk(t *testing.T) {
	node := &Spooler{pool: budget.NewPool("test", 1), dir: t.TempDir(), disk: new(Disk), diskLimit: 1000}
	first, second := node.Open(t.Context(), budget.Bulk), node.Open(t.Context(), budget.Bulk)
	_, err := first.Write(make([]byte, 600))
	require.NoError(t, err)
	_, err = second.Write(make([]byte, 600))
	require.Equal(t, failure.Busy, failure.KindOf(err))
	second.Close()
	_, err = first.Write(make([]byte, 600))
	require.Equal(t, failure.Execution, failure.KindOf(err))
	require.ErrorContains(t, err, "--spool-limit")
	first.Close()
	require.Zero(t, node.diskUsed.Load())
}

func TestUnreadRepliesLeaveThePoolToQueries(t *testing.T) {
	node := &Spooler{pool: budget.NewPool("test", 16<<20), dir: t.TempDir(), disk: new(Disk), diskLimit: 1 << 30}
	for range 100 {
		s := node.Open(t.Context(), budget.Bulk)
		defer s.Close()
		_, err := s.Write(make([]byte, 128<<10))
		require.NoError(t, err)
	}
	require.LessOrEqual(t, node.pool.Used(), node.pool.Size()/16)

	node.diskLimit = 0
	small := node.Open(t.Context(), budget.Instant)
	defer small.Close()
	_, err := small.Write(make([]byte, smallResponse))
	require.NoError(t, err, "a small reply needs no disk")
}
