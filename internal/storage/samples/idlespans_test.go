package samples

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Pages fall idle, are written again and are forgotten, through restarts, snapshots, and cuts that are not flushed.
func TestIdleSpansAreSharedByCheckpoints(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	reopen := func(dir string) *DB {
		db := openTest(t, dir, Options{})
		db.leastIdlePages = 2
		return db
	}
	db, want := reopen(t.TempDir()), map[ID][2]int64{}
	idleFiles := map[string]bool{}
	for n := range 40 {
		now := start + int64(n)*interval
		scraped := []int{r.IntN(pageIDs * (n + 1))}
		for i := range pageIDs {
			scraped = append(scraped, pageIDs*(n+1)+i)
		}
		for _, i := range scraped {
			scrape(t, db, i, i+1, n)
			id, err := db.Create(AppendKey(nil, numbered(i)))
			require.NoError(t, err)
			if _, known := want[id]; !known {
				want[id] = [2]int64{now}
			}
			want[id] = [2]int64{want[id][0], now}
		}
		floor := now - 25*interval
		db.Expire(floor, floor)
		if r.IntN(4) == 0 {
			db.Cut(Checkpoint{})
		}
		checkpoint(t, db, n)
		switch r.IntN(12) {
		case 0:
			require.NoError(t, db.Close())
			db = reopen(db.dir)
		case 1:
			dir := filepath.Join(t.TempDir(), "snapshot")
			_, err := db.Snapshot(dir)
			require.NoError(t, err)
			db = reopen(t.TempDir())
			require.NoError(t, db.Restore(dir))
		}
		for id, span := range want {
			if first, last, alive := db.writer.spans.get(id); alive != (span[1] >= floor) || alive && span != [2]int64{first, last} {
				t.Fatalf("after checkpoint %d, series %d has the span %d to %d (alive: %t), not %d", n, id, first, last, alive, span)
			}
		}
		if idle := db.layout.Load().spanFile.idle; idle != nil {
			idleFiles[filepath.Base(idle.Path())] = true
		}
		onDisk, err := filepath.Glob(filepath.Join(db.dir, "*"+spansSuffix))
		require.NoError(t, err)
		require.Len(t, onDisk, len(db.layout.Load().spanFile.files()))
		for _, path := range onDisk {
			require.NoError(t, VerifyFile(path))
		}
	}
	require.Greater(t, len(idleFiles), 2)
	require.Less(t, len(idleFiles), 12)

	idle := db.layout.Load().spanFile.idle.Path()
	require.NoError(t, db.Close())
	require.NoError(t, os.Remove(idle))
	_, err := open(db.dir, Options{})
	require.ErrorAs(t, err, new(*CorruptError))
}
