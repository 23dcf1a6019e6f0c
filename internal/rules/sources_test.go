package rules

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
)

// Each group of a chain copies the one before it. They may be due together, on different nodes, of which one dies.
// The first may have an alert on the last.
func TestAReaderRecordsWhatItsQueryGivesLater(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		w.offset, w.readLag = 30*time.Second, time.Second
		interval := oneOf(random, time.Second, 5*time.Second, 15*time.Second)
		w.save("rules", `groups: [{name: first, interval: %[1]s, rules: [{record: x, expr: time()}, %[2]s]},
			{name: second, interval: 1s, rules: [{record: y, expr: x}]}, {name: third, interval: %[1]s, rules: [{record: z, expr: y}]}]`,
			interval, oneOf(random, "", "{alert: Back, expr: z < 0}"))
		w.slowDown("x", upTo(random, interval/2))
		w.start("a", "b", "c")
		time.Sleep(time.Minute + upTo(random, interval))
		w.kill(oneOf(random, "a", "b", "c"))
		time.Sleep(time.Minute)
		for reader, source := range map[string]string{"y": "x", "z": "y"} {
			points, every := w.points(source, time.Time{}), map[string]time.Duration{"y": time.Second, "z": interval}[reader]
			w.requireEach(reader, timeOf(points[0].T), every, func(at time.Time) float64 { return lastAt(points, at) })
		}
	})
}

func lastAt(points []promql.FPoint, at time.Time) (last float64) {
	for _, p := range points {
		if p.T <= at.UnixMilli() {
			last = p.F
		}
	}
	return last
}

// The nodes hear of an outage's end before the seal's clock moves. By then the source is too late to be awaited for its turn.
func TestAReaderDoesNotOvertakeAsAnOutageEnds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: first, interval: 1s, rules: [{record: x, expr: time()}]}, {name: second, interval: 1s, rules: [{record: y, expr: x}]}]`)
		w.slowDown("x", 300*time.Millisecond)
		w.start("a")
		time.Sleep(time.Minute)
		w.set(func() { w.untold = true })
		time.Sleep(time.Second)
		w.loseQuorum(slack + 6*time.Second)
		time.Sleep(2 * time.Second)
		w.set(func() { w.untold = false })
		time.Sleep(3 * time.Minute)
		points := w.points("x", time.Time{})
		w.requireEach("y", timeOf(points[0].T), time.Second, func(at time.Time) float64 { return lastAt(points, at) })
	})
}
