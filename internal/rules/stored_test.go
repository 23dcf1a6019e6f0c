package rules

import (
	"math/rand/v2"
	"testing"
	"time"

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
		last, _ := lastOf(withoutStale(w.points("x", time.Time{})), 0)
		require.Less(w, last.Sub(deleted), 3*time.Second)
		w.requireWhole("beat", cut, 1)
	})
}
