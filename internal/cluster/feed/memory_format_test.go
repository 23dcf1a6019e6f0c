package feed

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// To ignore it would drop the guard against stores that have gone back.
func TestASoundMemoryFileOfAnotherFormatIsAnError(t *testing.T) {
	path, body := filepath.Join(t.TempDir(), MemoryFile), []byte{memoryFormat + 1, 1, 2, 3}
	require.NoError(t, os.WriteFile(path, binary.LittleEndian.AppendUint64(body, xxhash.Sum64(body)), 0o600))
	_, err := readMemories(path, &topology.Topology{})
	require.ErrorIs(t, err, errMemoryFormat)
}
