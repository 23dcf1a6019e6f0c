package feed

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

func TestARestartedNodeHoldsReplicasToWhatItHadHeard(t *testing.T) {
	heard := memory{history: 2, root: 1, timeline: Timeline{{1, 5}, {2, 5}}}
	var muchLater Timeline
	for id := range uint64(MostEras) {
		muchLater = append(muchLater, Era{100 + id, 1})
	}
	lagging, parted, fork := memory{2, 1, Timeline{{1, 3}}}, memory{2, 1, Timeline{{1, 5}, {2, 4}, {3, 1}}}, memory{3, 1, Timeline{{9, 1}}}
	for name, c := range map[string]struct {
		reports []memory // by the shard's own stores in turn; the rest are out of reach
		problem string   // with the last
		keeps   bool     // the file still says what it did
	}{
		"the log has gone on":                    {reports: []memory{{2, 1, Timeline{{1, 5}, {2, 6}, {3, 1}}}}},
		"it has gone on for long":                {reports: []memory{{2, 1, muchLater}}},
		"the replica lags":                       {reports: []memory{lagging}, keeps: true},
		"old disks have gone on":                 {reports: []memory{parted}, problem: wentBack, keeps: true},
		"they are heard after one that lags":     {reports: []memory{lagging, parted}, problem: wentBack, keeps: true},
		"the shard has been founded again":       {reports: slices.Repeat([]memory{{7, 7, Timeline{{9, 1}}}}, 3), problem: otherRoot, keeps: true},
		"one store has a fork":                   {reports: []memory{fork}, problem: loneHistory, keeps: true},
		"two stores have a fork":                 {reports: []memory{fork, fork}},
		"two have been put back from before one": {reports: slices.Repeat([]memory{{1, 1, Timeline{{8, 1}}}}, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, own, _ := watcherOfFour()
				w.recalled = map[int]memory{0: heard}
				for _, s := range own {
					w.take(s, report{}, monotonic.Now(), io.EOF)
				}
				for i, m := range c.reports {
					r := Replica{History: m.history, Root: m.root, Timeline: m.timeline, Progress: Progress{Serving: true, SafeTime: 1000}}
					w.take(own[i], report{replicas: []Replica{r}}, monotonic.Now(), nil)
				}
				last, want := own[len(c.reports)-1].replicas[0], c.reports[len(c.reports)-1]
				require.Equal(t, c.problem, last.Problem)
				require.Equal(t, c.problem == "", last.Serving)
				if c.keeps {
					want = heard
				}
				require.Equal(t, []memory{want}, w.memories())
			})
		})
	}
}

func TestOnlyASoundFileOfTheClusterIsRecalled(t *testing.T) {
	path, m := filepath.Join(t.TempDir(), MemoryFile), memory{2, 1, Timeline{{1, 5}}}
	sound := encodeMemories([]memory{m}, "ours")
	recalled := func(b []byte, cluster string) map[int]memory {
		require.NoError(t, os.WriteFile(path, b, 0o600))
		return recall(path, &topology.Topology{Cluster: cluster})
	}
	require.Equal(t, map[int]memory{0: m}, recalled(sound, "ours"))
	require.Empty(t, recalled(sound, "theirs"))
	for i := range sound {
		flipped := slices.Clone(sound)
		flipped[i] ^= 1
		require.Empty(t, recalled(flipped, "ours"))
		require.Empty(t, recalled(sound[:i], "ours"))
	}
}

// A node may be killed at any time.
func TestTheFileFollowsWhileTheNodeRuns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		layout, err := topology.New(3, 1)
		require.NoError(t, err)
		layout.Nodes = nil
		path := filepath.Join(t.TempDir(), MemoryFile)
		w := Watch("query-0", path, layout, nil, time.Now)
		defer w.Close()
		time.Sleep(idleViewLife * 3 / 2)
		for entries, wait := range []time.Duration{2 * idleViewLife, rememberEvery + idleViewLife} {
			m := memory{1, 1, Timeline{{1, uint64(entries + 1)}}}
			w.mu.Lock()
			w.histories[0], w.roots[0], w.timelines[0] = m.history, m.root, m.timeline
			w.mu.Unlock()
			time.Sleep(wait)
			require.Equal(t, m, recall(path, layout)[0])
		}
	})
}
