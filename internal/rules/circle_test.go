package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

// saveCircle saves a group for each timing. Each records the time, and copies what the next has recorded.
func (w *world) saveCircle(timings ...string) {
	text := []byte("groups:\n")
	for i, timing := range timings {
		text = fmt.Appendf(text, "- {name: g%d, %s, rules: [{record: own%[1]d, expr: time()}, {record: copy%[1]d, expr: own%[3]d}]}\n", i, timing, (i+1)%len(timings))
	}
	w.save("rules", "%s", text)
}

func TestGroupsThatReadEachOtherRecordWhatTheirQueriesGiveLater(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		w.offset, w.readLag, w.lingers = 30*time.Second, time.Second, 1
		var intervals []time.Duration
		var timings []string
		for i := range 2 + random.IntN(3) {
			intervals = append(intervals, oneOf(random, time.Second, time.Second, 2*time.Second, 15*time.Second))
			timings = append(timings, fmt.Sprint("interval: ", intervals[i]))
		}
		w.saveCircle(timings...)
		w.before = func(string, promql.Vector) error { time.Sleep(10 * time.Millisecond); return nil }
		w.start("a", "b", "c")
		began := time.Now()
		time.Sleep(time.Minute + upTo(random, time.Second))
		w.kill(oneOf(random, "a", "b", "c"))
		time.Sleep(upTo(random, 30*time.Second))
		outage := upTo(random, 40*time.Second)
		w.Log(intervals, "an outage of", outage, "after", time.Since(began))
		w.loseQuorum(outage)
		time.Sleep(4 * time.Minute)
		for i, interval := range intervals {
			name, source := fmt.Sprint("copy", i), w.points(fmt.Sprint("own", (i+1)%len(intervals)), time.Time{})
			require.Less(w, w.behind(name), w.offset+interval+2*time.Second)
			w.requireEach(name, began, interval, func(at time.Time) float64 { return lastAt(source, at) })
		}
	})
}

// In one of the first two cases, an offset undoes the stagger. In the last there is no time for turns.
func TestNoCircleFallsBehind(t *testing.T) {
	const plain, odd = "interval: 1s", "interval: 1s, query_offset: 1ms"
	for _, timings := range [][]string{{plain, odd}, {odd, plain}, slices.Repeat([]string{plain}, 12)} {
		inWorld(t, func(w *world) {
			w.lingers = 1
			w.saveCircle(timings...)
			w.start("a", "b", "c")
			time.Sleep(time.Minute)
			for i := range timings {
				require.Less(w, w.behind(fmt.Sprint("copy", i)), 2*time.Second)
			}
		})
	}
}
