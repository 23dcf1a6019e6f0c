package scan

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// The second scan of a pass takes the first one's rows, and reads no chunk itself.
func TestAScanTakesNoRowsThatAnotherHasMisread(t *testing.T) {
	dir := t.TempDir()
	db, err := samples.Open(dir, samples.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	s := selectionShard{t, db, NewSelections(1 << 30)}
	s.write(0, 2000, hour) // so that the first sector has only chunks
	s.flush()
	shards := []Shard{{Samples: db, Selections: s.selections}}
	const text = `sum(sum_over_time(m[1m]))`
	first, second := prepared(t, text, shards), prepared(t, text, shards)

	blocks, err := filepath.Glob(filepath.Join(dir, "*.block"))
	require.NoError(t, err)
	fd, err := os.OpenFile(blocks[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fd.Close()
	_, err = fd.WriteAt([]byte("wrong"), 100)
	require.NoError(t, err)
	Morsel(0, first.units, first, second)
	require.ErrorContains(t, first.err, "fails its checksum")
	require.ErrorContains(t, second.err, "fails its checksum", "it has no rows to take")
	require.ErrorContains(t, second.verify(), "fails its checksum")
}
