package rules

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

// recordsX gives x for one value of the label "of", until that is mended.
const recordsX = `groups: [{name: g, interval: 15s, rules: [{record: x, expr: 'vector(1) unless on () mended{of="%s"}', labels: {of: "%[1]s"}}]}]`

// restartWith stops all nodes, saves the file "rules", and starts two.
func (w *world) restartWith(format string, args ...any) {
	w.killAll()
	w.save("rules", format, args...)
	w.start("a", "b")
}

func TestAnAlertOutlastsARestartBesideItsSourcesBadFile(t *testing.T) {
	for name, readers := range map[string]string{
		"directly":        `{name: h, interval: 15s, rules: [{alert: A, expr: x}]}`,
		"kept firing":     `{name: h, interval: 15s, rules: [{alert: A, expr: x, keep_firing_for: 1m}]}`,
		"through another": `{name: h, interval: 15s, rules: [{alert: A, expr: y}]}, {name: i, interval: 1m, rules: [{record: y, expr: sum by (of) (x)}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.save("more", "groups: [%s]", readers)
				w.restartWith(recordsX, "0")
				time.Sleep(3 * time.Minute)
				for _, lasts := range []time.Duration{70 * time.Minute, time.Minute} {
					w.restartWith("groups: [")
					time.Sleep(lasts)
					w.requireFiring("A0")
				}
				w.restartWith(recordsX, "0")
				time.Sleep(10 * time.Minute)
				w.requireFiring("A0")
				w.put(time.Now(), 1, "mended", "of", "0")
				time.Sleep(3 * time.Minute)
				require.False(w, w.firing("A0"))
			})
		})
	}
}

func TestABadFileKeepsNoOtherAlertFromEnding(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("good", recordsX, "1")
		w.save("more", `groups: [{name: h, interval: 15s, rules: [{alert: A, expr: x}, {alert: B, expr: vector(1) unless on () mended}]}]`)
		w.restartWith(recordsX, "0")
		time.Sleep(time.Minute)
		w.restartWith("groups: [")
		time.Sleep(10 * time.Minute)
		w.requireFiring("A0", "A1", "B")
		w.put(time.Now(), 1, "mended", "of", "1")
		time.Sleep(31 * time.Second)
		require.Equal(w, []bool{true, false, false}, []bool{w.firing("A0"), w.firing("A1"), w.firing("B")})
		w.save("rules", "groups: []")
		time.Sleep(time.Minute)
		require.False(w, w.firing("A0"))
	})
}

func TestAnAlertEndsBesideABadFileIfItsSourceRunsOrWasRemoved(t *testing.T) {
	for name, change := range map[string]func(*world){
		"on another node": func(w *world) {
			w.save("rules", "groups: [")
			time.Sleep(5 * time.Second)
			w.kill("a")
			w.start("a")
		},
		"on the first node": func(w *world) {
			w.save("rules", "groups: [")
			time.Sleep(5 * time.Second)
			w.kill("b")
			w.start("b")
		},
		"in a good file": func(w *world) {
			w.killAll()
			w.save("good", recordsX, "0")
			w.restartWith("groups: [")
		},
		"removed": func(w *world) {
			w.save("rules", "groups: []")
			time.Sleep(10 * time.Second)
			w.restartWith("groups: [")
			time.Sleep(5 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.save("more", `groups: [{name: h, interval: 15s, rules: [{alert: A, expr: x}]}]`)
				w.restartWith(recordsX, "0")
				time.Sleep(time.Minute)
				w.requireFiring("A0")
				change(w)
				time.Sleep(time.Minute)
				w.put(time.Now(), 1, "mended", "of", "0")
				time.Sleep(31 * time.Second)
				require.False(w, w.firing("A0"))
			})
		})
	}
}

// A recording rule that reads a bad file's results and a good one's must go on, or no alert on the latter could begin.
func TestAnAlertBeginsThoughItsSourceAlsoReadsABadFile(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("good", `groups: [{name: g, interval: 15s, rules: [{record: x, expr: broken}]}]`)
		w.save("more", `groups: [{name: h, interval: 15s, rules: [{record: y, expr: x}, {alert: A, expr: y == 2}]}]`)
		w.restartWith(recordsX, "0")
		time.Sleep(time.Minute)
		w.restartWith("groups: [")
		time.Sleep(10 * time.Minute)
		w.put(time.Now(), 2, "broken", "of", "1")
		time.Sleep(31 * time.Second)
		w.requireFiring("A1")
	})
}

func TestAnAlertOutlastsASourceThatStoppedBeforeItsMark(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: h, interval: 15s, rules: [{alert: A, expr: x}]}]`)
		w.restartWith(recordsX, "0")
		time.Sleep(time.Minute)
		w.killAll()
		points := w.points("x", time.Time{})
		w.put(timeOf(points[len(points)-1].T).Add(15*time.Second), 1, "x", "of", "0")
		w.restartWith("groups: [")
		time.Sleep(10 * time.Minute)
		w.requireFiring("A0")
	})
}

func TestAnAlertOnTheAlertsOfABadFileOutlastsARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: h, interval: 15s, rules: [{alert: B, expr: 'count(ALERTS{alertname="A"})'}]}]`)
		w.restartWith("groups: %s", firesAlways)
		time.Sleep(time.Minute)
		w.restartWith("groups: [")
		time.Sleep(10 * time.Minute)
		w.requireFiring("A", "B")
		w.save("rules", "groups: []")
		time.Sleep(time.Minute)
		require.False(w, w.firing("B"))
	})
}

// The bad file has the longest word of the removed group's name.
func TestAnAlertEndsBesideAnUnrelatedBadFile(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("other", "groups: [{name: billing, rules: [")
		w.save("more", `groups: [{name: h, interval: 15s, rules: [{alert: A, expr: x}]}]`)
		w.restartWith(`groups: [{name: api rules, interval: 15s, rules: [{record: x, expr: vector(1)}]}]`)
		time.Sleep(time.Minute)
		w.requireFiring("A")
		w.restartWith("groups: []")
		time.Sleep(6 * time.Minute)
		require.False(w, w.firing("A"))
	})
}

func TestAnAlertThatBeganWithoutABadFilesResultsEnds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: h, interval: 15s, rules: [{alert: A, expr: x > 1 or broken == 1}]}]`)
		w.restartWith(recordsX, "0")
		time.Sleep(time.Minute)
		w.restartWith("groups: [")
		time.Sleep(10 * time.Minute)
		w.storm("", 1, 0, time.Minute)
		time.Sleep(30 * time.Second)
		w.requireFiring("A0")
		time.Sleep(time.Minute)
		require.False(w, w.firing("A0"))
	})
}

// The file is bad on the successor, which evaluates the text that the replaced node had.
func TestAnAlertEndsThoughItsSourceIsBadOnANewNode(t *testing.T) {
	for _, stops := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.saveFor("a", `groups: [{name: g, interval: 15s, rules: [{record: x, expr: level or on () vector(1), labels: {of: "0"}}]}]`)
			w.saveFor("b", "groups: [")
			for _, node := range []string{"a", "b"} {
				require.NoError(w, os.WriteFile(filepath.Join(w.ownDir(node), "more"), []byte(`groups: [{name: h, interval: 15s, rules: [{alert: A, expr: x > 0}]}]`), 0o600))
			}
			w.start("a")
			time.Sleep(time.Minute)
			w.removed.Store("a", true)
			w.start("b")
			time.Sleep(time.Minute)
			w.requireFiring("A0")
			if stops {
				w.kill("a")
				time.Sleep(15 * time.Minute)
			}
			w.put(time.Now(), 0, "level", "of", "0")
			time.Sleep(time.Minute)
			require.False(w, w.firing("A0"))
		})
	}
}

func TestAnAlertOutlastsTheBadFileOfASourceWithALargeOffset(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: h, interval: 15s, rules: [{alert: A, expr: 'last_over_time(x[11m])'}]}]`)
		w.restartWith(`groups: [{name: g, interval: 15s, query_offset: 10m, rules: [{record: x, expr: vector(1)}]}]`)
		time.Sleep(time.Minute)
		w.requireFiring("A")
		w.restartWith("groups: [")
		time.Sleep(10 * time.Minute)
		w.requireFiring("A")
	})
}

// Its result is gone as soon as one evaluation of the source is missing.
func TestAnAlertWithAShortRangeOutlastsItsSourcesBadFile(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: h, interval: 1s, rules: [{alert: A, expr: 'last_over_time(x[16s])'}]}]`)
		w.restartWith(recordsX, "0")
		time.Sleep(time.Minute)
		w.restartWith("groups: [")
		time.Sleep(time.Minute)
		w.requireFiring("A0")
	})
}

func TestAnAlertEndsAfterARestartBesideItsBadFile(t *testing.T) {
	var fires bool
	inWorld(t, func(w *world) {
		w.save("rules", "groups: %s", firesAlways)
		w.start("a")
		time.Sleep(time.Minute)
		w.requireFiring("A")
		w.killAll()
		w.save("rules", "groups: [")
		w.start("a")
		w.send(sender{name: "mended"})
		time.Sleep(10 * time.Minute)
		fires = w.firing("A")
	})
	require.False(t, fires)
}

func TestARuleReadsTheResultsOfABadFileAfterARestart(t *testing.T) {
	var points []promql.FPoint
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: h, interval: 15s, rules: [{record: y, expr: count(x) or vector(0)}]}]`)
		w.restartWith(recordsX, "0")
		time.Sleep(time.Minute)
		restarted := time.Now()
		w.restartWith("groups: [")
		time.Sleep(10 * time.Minute)
		points = w.points("y", restarted)
	})
	for _, p := range points {
		require.Equal(t, 1.0, p.F)
	}
}

func TestNoAlertBeginsForWantOfABadFilesResults(t *testing.T) {
	var pages int
	inWorld(t, func(w *world) {
		w.restartWith(recordsX, "0")
		time.Sleep(time.Minute)
		w.save("more", `groups: [{name: h, interval: 15s, rules: [{alert: A, expr: vector(1) unless on () x}]}]`)
		w.restartWith("groups: [")
		time.Sleep(10 * time.Minute)
		pages = w.pagesOf("A")
	})
	require.Zero(t, pages)
}

// The file that had the group stays, and is good.
func TestAnAlertOutlastsARestartInWhichItsGroupMovesToABadFile(t *testing.T) {
	var fires bool
	inWorld(t, func(w *world) {
		w.save("rules", "groups: %s", firesAlways)
		w.start("a")
		time.Sleep(time.Minute)
		w.requireFiring("A")
		w.killAll()
		w.save("rules", "groups: []")
		w.save("new", "groups: %s]", firesAlways)
		w.start("a")
		time.Sleep(10 * time.Minute)
		fires = w.firing("A")
	})
	require.True(t, fires)
}
