package rules

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// inBothVersions runs a test with the record, and under cluster version 3, where only copies keep a bad file's alerts firing.
func inBothVersions(t *testing.T, test func(w *world)) {
	inWorld(t, test)
	atVersion3(t, test)
}

func atVersion3(t *testing.T, test func(w *world)) {
	inWorld(t, func(w *world) {
		w.atV3.Store(true)
		test(w)
	})
}

const firesAlways = `[{name: g, interval: 15s, rules: [{alert: A, expr: vector(1) unless on () mended}]}]`

func TestAlertsOutlastARestartBesideABadFile(t *testing.T) {
	inBothVersions(t, func(w *world) {
		for _, text := range []string{firesAlways, "[", "[", firesAlways} {
			w.killAll()
			w.save("rules", "groups: %s", text)
			w.start("a")
			require.True(w, w.ruler("a").Purge(w.Context()))
			time.Sleep(5 * time.Minute)
			w.requireFiring("A")
		}
		w.put(time.Now(), 1, "mended")
		time.Sleep(3 * time.Minute)
		require.False(w, w.firing("A"))
		require.Equal(w, 1, w.pagesOf("A"))
	})
}

func TestAlertsOutlastARestartBesideARenamedBadFile(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.save("rules", "groups: %s", firesAlways)
		w.start("a")
		time.Sleep(5 * time.Minute)
		w.requireFiring("A")
		w.killAll()
		require.NoError(w, os.Remove(filepath.Join(w.dir, "rules")))
		w.save("renamed", "groups: [")
		w.start("a")
		time.Sleep(10 * time.Minute)
		w.requireFiring("A")
	})
}

func TestAnAlertOutlastsARestartOnlyIfABadFileMayHaveItsRule(t *testing.T) {
	const (
		own      = `[{name: g, interval: 15s, rules: [{alert: A, expr: 'label_replace(vector(1), "of", "0", "", "")'}]}]`
		namesake = `[{name: h, interval: 15s, rules: [{alert: A, expr: 'label_replace(vector(1), "of", "1", "", "")'}]}]`
		other    = `[{name: g, rules: [{alert: B, expr: none}]}]`
		typo     = "]"
	)
	type files map[string]string
	for name, c := range map[string]struct {
		before, after files
		fires         bool
	}{
		"renamed":                           {nil, files{"rules": "", "new": own + typo}, true},
		"beside a namesake":                 {files{"more": namesake}, files{"rules": own + typo}, true},
		"renamed beside a namesake":         {files{"more": namesake}, files{"rules": "", "new": own + typo}, true},
		"renamed beside an old bad file":    {files{"old": "["}, files{"rules": "", "new": own + typo}, true},
		"bad beside a new namesake":         {nil, files{"rules": "[", "new": namesake}, true},
		"emptied beside other bad rules":    {nil, files{"rules": "[]", "new": other + typo}, false},
		"emptied beside an old bad file":    {files{"old": "["}, files{"rules": "[]"}, false},
		"deleted beside an old bad file":    {files{"old": "["}, files{"rules": ""}, false},
		"deleted beside an old bad version": {files{"old": own + typo}, files{"rules": ""}, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				restart := func(changed files) {
					w.killAll()
					for file, text := range changed {
						if w.save(file, "groups: %s", text); text == "" {
							require.NoError(w, os.Remove(filepath.Join(w.dir, file)))
						}
					}
					w.start("a", "b")
					time.Sleep(5 * time.Minute)
				}
				w.save("rules", "groups: %s", own)
				restart(c.before)
				for range 2 {
					restart(c.after)
					require.Equal(w, c.fires, w.firing("A0"))
				}
				require.Equal(w, 1, w.pagesOf("A0"))
				w.save("rules", "groups: []")
				w.save("new", "groups: []")
				time.Sleep(5 * time.Minute)
				require.False(w, w.firing("A0"))
			})
		})
	}
}

func TestUnloadedAlertsStayQueuedUntilTheirGroupLoads(t *testing.T) {
	atVersion3(t, func(w *world) {
		for _, text := range []string{firesAlways, "["} {
			w.killAll()
			w.save("rules", "groups: %s", text)
			w.start("a")
			time.Sleep(40 * time.Second)
		}
		var stands func(bool) bool
		w.set(func() { stands = w.stands })
		require.True(w, stands(false))
		w.save("rules", "groups: %s", firesAlways)
		time.Sleep(helloPeriod + flushTime)
		require.False(w, stands(false))
	})
}

func TestAlertsOfLoadedGroupsOutlastARestartWithoutAQuorum(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.post("g", " "+firesAlways)
		w.start("a", "b")
		time.Sleep(time.Minute)
		w.loseAll(0, "a")
		time.Sleep(10 * time.Minute)
		w.requireFiring("A")
	})
}

func TestARestartBesideABadFileRepeatsNoAlertThatIsOver(t *testing.T) {
	for name, end := range map[string]func(*world){
		"resolved":      func(w *world) { w.put(time.Now(), 1, "mended") },
		"group removed": func(w *world) { w.save("rules", "groups: []") },
		"rule removed":  func(w *world) { w.save("rules", namedGroup, "g", "") },
		"resolved while one node is down": func(w *world) {
			w.kill("a")
			w.put(time.Now(), 1, "mended")
		},
		"resolved by a node that is then lost": func(w *world) {
			w.saveFor("c", "groups: %s", firesAlways)
			w.killAll()
			w.save("rules", "groups: [")
			w.start("a", "b", "c")
			w.put(time.Now().Add(10*time.Second), 1, "mended")
		},
		"moved to a good file": func(w *world) {
			w.killAll()
			w.atV3.Store(true) // The record would keep the bad file's rule in force too.
			w.save("more", "groups: %s", firesAlways)
			w.put(time.Now(), 1, "mended")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBothVersions(t, func(w *world) {
				w.save("rules", "groups: %s", firesAlways)
				w.start("a", "b")
				time.Sleep(time.Minute)
				end(w)
				time.Sleep(40 * time.Second)
				w.killAll()
				ended := time.Now()
				w.save("rules", "groups: [")
				w.start("a", "b")
				time.Sleep(3 * time.Minute)
				require.Zero(w, w.firingsSince(ended))
			})
		})
	}
}

// rollOutBadFile starts three nodes with an alert that fires, spoils its file, and restarts some of them in turn.
func (w *world) rollOutBadFile(restarted ...string) {
	w.save("rules", "groups: %s", firesAlways)
	w.start("a", "b", "c")
	time.Sleep(time.Minute)
	w.save("rules", "groups: [")
	for _, name := range restarted {
		w.kill(name)
		w.start(name)
		time.Sleep(time.Minute)
	}
	w.requireFiring("A")
}

func TestUnloadedAlertsOutlastTheLastNodeThatRanThem(t *testing.T) {
	for _, restarted := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		for _, after := range []time.Duration{0, 10 * time.Minute} {
			inBothVersions(t, func(w *world) {
				w.rollOutBadFile(restarted...)
				time.Sleep(after)
				w.kill("c")
				time.Sleep(5 * time.Minute)
				w.requireFiring("A")
			})
		}
	}
}

func TestAnAlertThatItsLastNodeHasEndedIsNotRepeated(t *testing.T) {
	atVersion3(t, func(w *world) {
		w.rollOutBadFile("a", "b")
		w.put(time.Now(), 1, "mended")
		for w.firing("A") {
			time.Sleep(tick)
		}
		w.kill("c")
		time.Sleep(5 * time.Minute)
		require.False(w, w.firing("A"))
		require.Equal(w, 1, w.pagesOf("A"))
	})
}

func TestUnloadedAlertsReachANodeThatStartsLater(t *testing.T) {
	inBothVersions(t, func(w *world) {
		for _, text := range []string{firesAlways, "["} {
			w.killAll()
			w.save("rules", "groups: %s", text)
			w.start("a")
			time.Sleep(time.Minute)
		}
		w.start("b")
		time.Sleep(70 * time.Second)
		w.kill("a")
		time.Sleep(5 * time.Minute)
		w.requireFiring("A")
		w.save("rules", "groups: []")
		time.Sleep(5 * time.Minute)
		require.False(w, w.firing("A"))
	})
}

// Such a node would note that the rule has left, and tell the other so after its restart.
func TestANodeWithAnotherBadFileTakesNoCopy(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.saveFor("a", "groups: %s", firesAlways)
		w.saveFor("b", "groups: []")
		require.NoError(w, os.WriteFile(filepath.Join(w.ownDir("b"), "other"), []byte(`groups: [{name: h, rules: [{alert: B, expr: (}]}]`), 0o600))
		w.start("a", "b")
		time.Sleep(time.Minute)
		require.Empty(w, w.ruler("b").copies.All())
		w.kill("a")
		w.saveFor("a", "groups: [")
		w.start("a")
		time.Sleep(5 * time.Minute)
		w.requireFiring("A")
	})
}

// Only if its own file is gone may the other be that, under a new name and spoilt.
func TestAFileOfAnotherKindKeepsNoRemovedAlertFiring(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		for _, restarts := range []bool{false, true} {
			inWorld(t, func(w *world) {
				w.save("rules", "groups: %s", firesAlways)
				w.start("a")
				time.Sleep(time.Minute)
				w.requireFiring("A")
				w.save("notes", "Ask before you edit these.")
				if w.save("rules", "groups: []"); deleted {
					require.NoError(w, os.Remove(filepath.Join(w.dir, "rules")))
				}
				if restarts {
					w.kill("a")
					w.start("a")
				}
				time.Sleep(5 * time.Minute)
				require.Equal(w, deleted, w.firing("A"))
			})
		}
	}
}

// The running node keeps the old rules of the bad file.
func TestARestartBesideAFileThatWasBadAlready(t *testing.T) {
	const rules = `groups: [{name: g, interval: 15s, rules: [{alert: A, expr: vector(1), labels: {of: %s}}]}]`
	inWorld(t, func(w *world) {
		w.save("good", rules, "good")
		w.save("bad", rules, "bad")
		w.start("a")
		time.Sleep(time.Minute)
		w.save("bad", rules+"]", "bad")
		time.Sleep(100 * time.Second)
		w.killAll()
		require.NoError(w, os.Remove(filepath.Join(w.dir, "good")))
		require.NoError(w, os.Rename(filepath.Join(w.dir, "bad"), filepath.Join(w.dir, "renamed")))
		w.start("a")
		time.Sleep(5 * time.Minute)
		require.False(w, w.firing("Agood"))
		require.True(w, w.firing("Abad"))
	})
}
