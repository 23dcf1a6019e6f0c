package rules

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

func TestANodeThatWasCutOffDoesNotEvaluateADeletedGroup(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		w.post("g", `- {name: g, interval: 10s, rules: [{record: x, expr: vector(1)}, `+ifBroken+`]}`)
		w.post("stays", `- {name: stays, rules: [{record: beat, expr: vector(1)}]}`)
		w.start("a", "b")
		time.Sleep(30 * time.Second)
		owner, _ := w.ownerOf("g")
		cut := time.Now()
		w.setCut(owner, true)
		time.Sleep(10 * time.Second)
		w.post("g", "")
		deleted := time.Now()
		w.storm("", 1, 3*time.Second, time.Hour)
		time.Sleep(15*time.Second + upTo(random, time.Minute))
		w.setCut(owner, false)
		time.Sleep(time.Minute)
		require.Zero(w, w.pagesOf("A0"))
		points := withoutStale(w.points("x", time.Time{}))
		require.Less(w, timeOf(points[len(points)-1].T).Sub(deleted), 3*time.Second)
		w.requireWhole("beat", cut, 1)
	})
}

// The nodes load the group one after the other, so it may be changing hands as it goes.
func TestTheSeriesOfAGroupEndHoweverSoonItIsDeleted(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		name := fmt.Sprint("g", random.IntN(100))
		writeTime := upTo(random, 60*time.Millisecond)
		w.before = func(string, promql.Vector) error { time.Sleep(writeTime); return nil }
		w.post(name, "")
		w.start("a")
		time.Sleep(upTo(random, time.Second))
		w.start("b")
		time.Sleep(10*time.Second + upTo(random, 5*time.Second))
		w.post(name, `- {name: `+name+`, rules: [{record: x, expr: vector(1)}, {alert: A, expr: vector(1)}]}`)
		for w.pagesOf("A") == 0 {
			time.Sleep(queryTime)
		}
		time.Sleep(upTo(random, time.Second))
		w.post(name, "")
		time.Sleep(time.Minute)
		require.True(w, w.isStale("x"))
		require.True(w, w.isStale("ALERTS"))
	}, 8, 210, 688)
}
