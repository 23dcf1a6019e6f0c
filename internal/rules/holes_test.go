package rules

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

// R19. Each evaluation takes two thirds of the interval. To make them all in turn would keep the alert hours behind.
func TestASlowGroupMakesUpForAnOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 1m, rules: [{record: x, expr: vector(1)}, {alert: A, expr: x > 1}]}]`)
		w.before = func(string, promql.Vector) error { time.Sleep(13 * time.Second); return nil }
		w.start("a")
		time.Sleep(2 * time.Minute)
		began := time.Now()
		w.loseQuorum(20 * time.Minute)
		time.Sleep(12 * time.Minute)
		for range 48 {
			time.Sleep(time.Minute)
			require.Less(t, w.behind("x"), 100*time.Second)
		}
		require.GreaterOrEqual(t, len(w.points("x", began)), int(time.Since(began)/time.Minute)-1)
	})
}

// readsSlow saves a group whose evaluations take some time, and a quick one that reads it. One series comes and goes.
func (w *world) readsSlow(took time.Duration, offset string) {
	w.save("rules", `groups: [
		{name: slow, interval: 1m, rules: [{record: x, expr: vector(1)}, {record: odd, expr: "floor(vector(time() / 60)) %% 2 > 0"}, {alert: A, expr: vector(0) > 1}]},
		{name: reader, interval: 1m, query_offset: %s, rules: [{record: z, expr: x or vector(0)}, {alert: Gone, expr: absent(x), for: 3m}]}]`, offset)
	w.before = func(_ string, samples promql.Vector) error {
		if samples[0].Metric.Get("__name__") == "x" {
			time.Sleep(took)
		}
		return nil
	}
}

// RZ3, R19. The nodes change while the holes are being filled.
func TestAGroupDoesNotReadAnothersHole(t *testing.T) {
	for _, offset := range []string{"0s", "90s"} {
		t.Run(offset, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				w.readsSlow(35*time.Second, offset)
				w.start("a", "b")
				time.Sleep(5 * time.Minute)
				began := time.Now()
				w.loseQueryNodes(30 * time.Minute)
				for _, node := range []string{"a", "b"} {
					time.Sleep(12 * time.Minute)
					w.kill(node)
					w.start(node)
				}
				time.Sleep(50 * time.Minute)
				w.requireFiring()
				for _, name := range []string{"x", "z", "odd"} {
					points := w.points(name, began)
					require.Less(t, w.behind(name), 4*time.Minute)
					for i, p := range points {
						require.Equal(w, points[0].T+int64(i)*60_000, p.T, "%s has a hole", name)
						if name == "odd" && p.T/60_000%2 == 0 {
							require.True(w, value.IsStaleNaN(p.F), p)
						} else {
							require.Equal(w, promql.FPoint{T: p.T, F: 1}, p, name)
						}
					}
				}
			})
		})
	}
}

// RZ3. After an outage of hours the seal is faster than the slow group, which must give up on what is long ago.
func TestAGroupDoesNotOvertakeAnotherAfterAnOutageOfHours(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lateWindow = 30 * time.Minute
		w.readsSlow(10*time.Second, "0s")
		w.start("a", "b")
		time.Sleep(5 * time.Minute)
		began := time.Now()
		w.loseQueryNodes(5 * time.Hour)
		for range 400 {
			time.Sleep(time.Second)
			w.set(func() { w.view.Seal += 25_000 })
		}
		w.requireFiring()
		for _, p := range w.points("z", began) {
			require.Equal(t, 1.0, p.F)
		}
	})
}
