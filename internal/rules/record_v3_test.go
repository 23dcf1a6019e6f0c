package rules

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGroupThatARestartRemovesEndsItsSeriesAtVersion3(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.atV3.Store(true)
			w.save("rules", `groups: [{name: g, interval: 10s, rules: [{record: x, expr: vector(1)}]}]`)
			w.start("a")
			time.Sleep(time.Minute)
			path := w.ruler("a").ownRecordPath()
			w.killAll()
			if damaged {
				saved, err := os.ReadFile(path)
				require.NoError(w, err)
				saved[len(saved)/2]++
				require.NoError(w, os.WriteFile(path, saved, 0o600))
			}
			w.save("rules", "groups: []")
			w.start("a")
			time.Sleep(3 * time.Minute)
			require.Equal(w, !damaged, w.isStale("x"))

			require.FileExists(w, path)
			w.atV3.Store(false)
			time.Sleep(time.Minute)
			require.NoFileExists(w, path, "the first shard has the record from then on")
		})
	}
}
