package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/rules/notify"
)

func TestQueuedNewsIsWithdrawnOnceAnotherNodeMayKnowBetter(t *testing.T) {
	for name, c := range map[string]struct {
		event       func(w *world, first, better string)
		firing, end bool
	}{
		"nothing":  {func(*world, string, string) {}, true, true},
		"handover": {func(w *world, _, better string) { w.start(better) }, false, false},
		"move":     {func(w *world, _, _ string) { w.save("rules", `groups: [{name: g, rules: [{record: x, expr: none}]}]`) }, false, false},
		"removal":  {func(w *world, _, _ string) { w.save("rules", "groups: []") }, false, false},
		"pause":    {func(w *world, first, _ string) { w.pause(first, 10*time.Second) }, false, false},
		"cut":      {func(w *world, first, _ string) { w.setCut(first, true) }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.save("rules", `groups: [{name: g, rules: [{alert: A, expr: vector(1)}]}]`)
				w.start("a", "b")
				time.Sleep(time.Minute)
				better, first := w.ownerOf("g")
				w.kill(better)
				time.Sleep(2 * time.Minute)
				var stands notify.Stands
				w.set(func() { stands = w.stands })
				c.event(w, first, better)
				time.Sleep(30 * time.Second)
				require.Equal(t, []bool{c.firing, c.end}, []bool{stands(false), stands(true)})
			})
		})
	}
}
