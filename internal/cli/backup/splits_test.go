package backup

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/storage/place"
)

// quarters makes shards 1 and 2 of shard 0, and shard 3 of shard 1.
var quarters = []topology.Split{{Parent: 0, From: 2 << 62}, {Parent: 0, From: 1 << 62}, {Parent: 1, From: 3 << 62}}

// jobWhileSplitting backs up a cluster whose snapshots name some children, and are all on the store "here". Each of
// views gives the shards' stores at one point, and the last is repeated.
func jobWhileSplitting(t *testing.T, to place.Place, children map[int][]int, views ...map[int]string) *Job {
	var points atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/octet-stream")
		read, _ := snapshot.Decode[snapshot.Read]([]byte(r.FormValue("request")))
		switch call := path.Base(r.URL.Path); {
		case call == "backup":
			point := api.BackupPoint{Time: noon, Shards: make([]api.ShardPoint, 4), Splits: quarters}
			for id, store := range views[min(int(points.Add(1)), len(views))-1] {
				point.Shards[id] = api.ShardPoint{Index: 9, Root: 1, Stores: []string{store}}
			}
			json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": point})
		case r.FormValue("store") != "here":
			http.Error(w, "it holds no such shard", http.StatusBadRequest)
		case call == path.Base(snapshot.MethodOpen):
			json.NewEncoder(w).Encode(snapshot.Snapshot{Children: children[read.Shard], Files: []snapshot.File{{Name: "a", Size: int64(len(soundFile("a")))}}})
		default:
			w.Write(soundFile("a"))
		}
	}))
	t.Cleanup(node.Close)
	u, _ := url.Parse(node.URL)
	return &Job{Client: &client.Client{URL: u, HTTP: node.Client()}, To: to, Parallel: 2, Keep: 1, Logger: slog.New(slog.DiscardHandler)}
}

func TestABackupFollowsShardsThatSplitAndMoveMeanwhile(t *testing.T) {
	to := place.Folder(t.TempDir())
	_, err := jobWhileSplitting(t, to, nil, map[int]string{0: "here"}).Run(t.Context())
	require.NoError(t, err)

	done, err := jobWhileSplitting(t, to, map[int][]int{0: {1}, 1: {3}},
		map[int]string{0: "here"}, map[int]string{0: "here"}, map[int]string{0: "here", 1: "gone"}, map[int]string{0: "here", 1: "here", 3: "here"},
	).Run(t.Context())
	require.NoError(t, err)
	require.Zero(t, done.Copied, "the children have inherited a file of the last backup")
	c, err := Load(t.Context(), to, requireRestorable(t, to)[0])
	require.NoError(t, err)
	require.Equal(t, []bool{true, true, false, true}, []bool{c.has(0), c.has(1), c.has(2), c.has(3)})

	require.NoError(t, c.checkFits(layoutOf(4, quarters)))
	require.ErrorContains(t, c.checkFits(layoutOf(4, nil)), "splits: [{parent: 0, from: 9223372036854775808}, ")
	require.ErrorContains(t, c.checkFits(layoutOf(3, quarters[:2])), "lacks the backup's splits")
}

func TestNoBackupHasASeriesTwice(t *testing.T) {
	_, err := jobWhileSplitting(t, place.Folder(t.TempDir()), nil, map[int]string{0: "here", 1: "here"}).Run(t.Context())
	require.ErrorContains(t, err, "shard 1 has series that its parent has too")
}
