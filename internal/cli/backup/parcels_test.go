package backup

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/storage/place"
)

// A settling is a query node of two shards. Shard 1 has set aside parcels of shard 0's series. Each is one file of either shard.
type settling struct {
	began    time.Time
	storedAt []time.Duration // by parcel
	opening  time.Duration   // what each snapshot takes
	opens    int
	points   int
}

func (s *settling) parcels(waiting bool) (names []uint64) {
	for i, at := range s.storedAt {
		if (time.Since(s.began) < at) == waiting {
			names = append(names, uint64(i))
		}
	}
	return names
}

func (s *settling) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", "application/octet-stream")
	read, _ := snapshot.Decode[snapshot.Read]([]byte(r.URL.Query().Get("request")))
	switch path.Base(r.URL.Path) {
	case "backup":
		if s.points++; s.points == 2 {
			http.Error(w, "shard 1 has no leader", http.StatusServiceUnavailable)
			break
		}
		shard := api.ShardPoint{Index: 9, Stores: []string{"store-0"}}
		point := api.BackupPoint{Time: time.Now(), Shards: []api.ShardPoint{shard, shard}, SetAside: s.parcels(true)}
		if s.points > 1 { // Parcels that are newer than the backup come and go.
			point.SetAside = append(point.SetAside, uint64(1000+s.points))
		}
		json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": point})
	case path.Base(snapshot.MethodOpen):
		files := []snapshot.File{{Name: "old", Size: int64(len(soundFile("old")))}}
		for _, i := range s.parcels(read.Shard == 1) {
			name := fmt.Sprint("parcel", i)
			files = append(files, snapshot.File{Name: name, Size: int64(len(soundFile(name)))})
		}
		s.opens++
		time.Sleep(s.opening)
		json.NewEncoder(w).Encode(snapshot.Snapshot{Files: files})
	case path.Base(snapshot.MethodRead):
		w.Write(soundFile(read.Name))
	}
	return w.Result(), nil
}

func TestABackupHasTheSamplesThatWereSetAsideWhenItBegan(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		storedAt []time.Duration
		opening  time.Duration
		rounds   int
	}{
		"none":                       {nil, time.Minute, 1},
		"they wait throughout":       {[]time.Duration{time.Hour}, time.Minute, 1},
		"between two snapshots":      {[]time.Duration{30 * second, time.Hour}, time.Minute, 2},
		"in the second round too":    {[]time.Duration{30 * second, 150 * second}, time.Minute, 3},
		"one after another, briskly": {[]time.Duration{second / 2, 4 * second, 8 * second, 12 * second, 16 * second}, second, 2},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				node, to := &settling{began: time.Now(), storedAt: c.storedAt, opening: c.opening}, place.Folder(t.TempDir())
				j := &Job{Client: &client.Client{URL: &url.URL{Scheme: "http", Host: "query"}, HTTP: &http.Client{Transport: node}}, To: to, Parallel: 1, Logger: slog.New(slog.DiscardHandler)}
				_, err := j.Run(t.Context())
				require.NoError(t, err)
				made, err := Load(t.Context(), to, requireRestorable(t, to)[0])
				require.NoError(t, err)
				for i := range c.storedAt {
					has := func(f File) bool { return f.Name == fmt.Sprint("parcel", i) }
					require.True(t, slices.ContainsFunc(made.files(), has), "parcel %d is in neither shard", i)
				}
				require.True(t, made.Complete.Equal(node.began))
				require.Equal(t, 2*c.rounds, node.opens)
				stored, err := to.List(t.Context(), shardsPrefix)
				require.NoError(t, err)
				require.LessOrEqual(t, len(stored), 2+2*len(c.storedAt), "no file is copied twice")
			})
		})
	}
}
