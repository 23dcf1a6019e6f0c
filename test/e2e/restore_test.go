package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/backup"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/cli/place"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/test/harness"
)

func (a archived) splitTo(shards int) {
	path := filepath.Join(a.Dir, launch.TopologyFile)
	layout, err := topology.Load(path)
	require.NoError(a.t, err)
	layout, err = layout.SplitTo(shards)
	require.NoError(a.t, err)
	require.NoError(a.t, layout.Save(path))
	require.Eventually(a.t, func() bool {
		var status api.ClusterStatus
		a.Get("/api/v1/status/cluster").Data(&status)
		return len(status.Health().Whole) == shards
	}, harness.Patience, 50*time.Millisecond)
}

// The command of release 0.1.0 writes such a catalogue.
func TestACatalogueThatLacksItsSplitsRestores(t *testing.T) {
	t.Parallel()
	a, to := newArchived(t), t.TempDir()
	a.splitTo(5)
	c, err := backup.Load(t.Context(), place.Folder(to), a.backUp(to))
	require.NoError(t, err)
	require.Len(t, c.Splits, 2)
	c.Splits, c.Format, c.Prerelease = nil, 2, 0
	text, err := json.Marshal(c)
	require.NoError(t, err)
	file := fmt.Appendf(nil, `{"Catalogue":%s,"SHA256":"%x"}`, text, sha256.Sum256(text))
	require.NoError(t, os.WriteFile(filepath.Join(to, "backups", c.Name()+".json"), file, 0o600))
	require.Equal(t, a.history(a.Client), a.history(restored(t, to).Client))
}

func TestABackupOfOneShardRestores(t *testing.T) {
	t.Parallel()
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	layout.Shards = layout.Shards[:1]
	layout.Record(nil)
	dir, to := t.TempDir(), t.TempDir()
	folder, err := launch.CreateAs(dir, layout, store.Init)
	require.NoError(t, err)
	require.NoError(t, folder.Close())
	a := archived{harness.UpIn(t, dir), t, time.Now().Add(-48 * time.Hour)}
	a.add("first", 100)
	a.backUp(to)
	require.Equal(t, a.history(a.Client), a.history(restored(t, to).Client))
}
