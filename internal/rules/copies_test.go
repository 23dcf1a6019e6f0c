package rules

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loseAll stops all query nodes, and a shard with them. Those that start again never hear of it, and so are not ready.
func (w *world) loseAll(d time.Duration, restarted ...string) {
	w.setQuorum(false)
	w.killAll()
	time.Sleep(d)
	w.unheard.Store(true)
	w.start(restarted...)
}

func (w *world) regainShard() {
	w.setQuorum(true)
	time.Sleep(time.Second)
	w.unheard.Store(false)
}

// One of a and b is the owner, and the other its deputy.
func TestAlertsOutlastAllQueryNodesAndAShard(t *testing.T) {
	for name, nodes := range map[string][2][]string{
		"the only one": {{"a"}, {"a"}}, "a of two": {{"a", "b"}, {"a"}}, "b of two": {{"a", "b"}, {"b"}}, "both": {{"a", "b"}, {"a", "b"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				w.save("rules", `groups: [{name: g, interval: 15s, rules: [{record: x, expr: vector(1)}, {alert: Up, expr: vector(1), for: 30s, annotations: {a: b}}]}]`)
				w.start(nodes[0]...)
				time.Sleep(10 * time.Minute)
				for range 2 {
					w.loseAll(2*time.Minute, nodes[1]...)
					time.Sleep(6 * time.Minute)
					w.requireFiring("Up")
					require.Equal(t, "b", w.lastHeard("Up").Annotations.Get("a"))
				}
				w.regainShard()
				time.Sleep(5 * time.Minute)
				w.requireFiring("Up")
				points := w.points("x", time.Time{})
				require.EqualValues(t, 15_000*(len(points)-1), points[len(points)-1].T-points[0].T, "there is a hole")
				require.Less(t, w.behind("x"), 20*time.Second)
			})
		})
	}
}

// The replica that is left has not heard of the last evaluations.
func TestAResolveStandsThoughAllQueryNodesDieWithTheQuorum(t *testing.T) {
	inWorld(t, func(w *world) {
		want := w.ending(1, "1s", 60, 0)
		w.start("a", "b")
		time.Sleep(time.Minute + tick/2)
		w.set(func() { w.noQuorum, w.lagsAt = true, time.Now().UnixMilli()-2000 })
		w.loseQueryNodes(time.Second)
		time.Sleep(time.Minute)
		w.set(func() {
			require.Equal(t, want, w.fired)
			require.Empty(t, w.validUntil)
		})
	})
}

// In a rolling restart each node is the deputy for a while. The alerts end afterwards, which the third does not hear.
func TestAFormerDeputyRepeatsNoResolvedAlert(t *testing.T) {
	nodes := []string{"a", "b", "c"}
	for _, first := range nodes {
		inWorld(t, func(w *world) {
			want := w.ending(4, "15s", 200, 0)
			w.start(nodes...)
			time.Sleep(time.Minute)
			for _, node := range nodes {
				w.kill(node)
				time.Sleep(25 * time.Second)
				w.start(node)
				time.Sleep(15 * time.Second)
			}
			time.Sleep(time.Minute)
			w.loseAll(time.Second, first)
			time.Sleep(time.Minute)
			w.set(func() { require.Equal(t, want, w.fired) })
		})
	}
}

func TestACopyThatIsOldOrDamagedIsNotBelieved(t *testing.T) {
	for name, spoil := range map[string]func(w *world, path string){
		"old": func(*world, string) { time.Sleep(5 * time.Minute) },
		"damaged": func(w *world, path string) {
			text, err := os.ReadFile(path)
			require.NoError(w, err)
			text[len(text)-5] ^= 1 // a digit
			require.NoError(w, os.WriteFile(path, text, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.save("rules", `groups: [{name: g, interval: 15s, rules: [{alert: Up, expr: vector(1)}]}]`)
				w.start("a")
				time.Sleep(time.Minute)
				files, err := filepath.Glob(filepath.Join(w.ruler("a").config.Dir, "*"))
				require.NoError(t, err)
				require.Len(t, files, 1)
				w.kill("a")
				spoil(w, files[0])
				w.set(func() { w.heard = nil })
				w.loseAll(0, "a")
				time.Sleep(time.Minute)
				w.set(func() { require.Empty(t, w.heard) })
				require.NoFileExists(t, files[0])
			})
		})
	}
}

func TestAlertsNeedNoDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(w.dir), "a"), nil, 0o600)) // in place of the folder
		w.requireUndisturbed(w.watch(sender{}, "a").Add(-30 * time.Second))
	})
}

// The file cannot be read while the link that leads to it is a loop.
func TestACopyOutlastsAFailedRead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 15s, rules: [{alert: Up, expr: vector(1)}]}]`)
		w.start("a")
		time.Sleep(time.Minute)
		files, err := filepath.Glob(filepath.Join(w.ruler("a").config.Dir, "*"))
		require.NoError(t, err)
		require.Len(t, files, 1)
		w.kill("a")
		dir := t.TempDir()
		link, moved := filepath.Join(dir, "link"), filepath.Join(dir, "moved")
		require.NoError(t, os.Rename(files[0], moved))
		require.NoError(t, os.Symlink(link, files[0]))
		require.NoError(t, os.Symlink(link, link))
		w.loseAll(0, "a")
		time.Sleep(10 * time.Second)
		require.NoError(t, os.Rename(moved, link))
		w.loseAll(0, "a")
		time.Sleep(6 * time.Minute)
		w.requireFiring("Up")
	})
}

func TestANodeDeletesNoFileOfAnothersAmongItsCopies(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := filepath.Join(filepath.Dir(w.dir), "a")
		require.NoError(t, os.MkdirAll(filepath.Join(dir, "empty"), 0o700))
		for _, name := range []string{"team.yml", "draft"} {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte("groups: []"), 0o600))
		}
		w.save("rules", `groups: [{name: g, rules: [{alert: Up, expr: vector(1)}]}]`)
		w.start("a")
		time.Sleep(10 * time.Second)
		files, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Len(t, files, 4)
	})
}
