package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownANodeLosesNothingWithItsFolder(t *testing.T) {
	refuses := func(recalled map[int]memory) (refused bool) {
		bubble.Test(t, func(t *testing.T) {
			w, own, _ := watcherOfFour()
			w.shards[0].recalled = recalled[0]
			for _, s := range own {
				r := Replica{History: 1, Root: 1, Timeline: Timeline{{1, 4}, {2, 1}}, Progress: Progress{Serving: true, SafeTime: 1000}}
				w.take(s, report{replicas: []Replica{r}}, monotonic.Now(), nil)
			}
			refused = w.Loss() != nil
		})
		return refused
	}
	require.True(t, refuses(map[int]memory{0: {history: 1, root: 1, timeline: Timeline{{1, 5}}}}))
	without := refuses(nil)
	known.Bug(t, "LY2", func(t known.T) { require.True(t, without) })
}
