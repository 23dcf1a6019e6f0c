package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// RX2. The wall clock passes through times for which a state is stored already, in which Past fired and Steady did not yet.
func TestAStateThatLiesAheadIsNotToldAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		now := time.Now().Unix()
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{alert: Steady, expr: vector(1), for: 10m},
			{alert: Past, expr: 'vector(time()) > %d < %d'}, {alert: Later, expr: 'vector(time()) > %d'}]}]`, now+300, now+400, now+1000)
		w.start("a")
		time.Sleep(16 * time.Minute)
		w.kill("a")
		w.back.Store(int64(14 * time.Minute))
		w.start("a")
		time.Sleep(15 * time.Minute)
		require.True(t, w.firing("Steady") && w.firing("Later"))
		w.set(func() { require.Equal(t, map[string]int{"Steady": 1, "Past": 1, "Later": 1}, w.fired) })
	})
}

// RX8. No other node has the group.
func TestAPauseLeavesNoHole(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}]}]`)
		w.start("a")
		time.Sleep(catchUpTime + time.Minute)
		began := time.Now()
		w.pause("a", 40*time.Second)
		time.Sleep(2 * time.Minute)
		w.requireWhole("x", began, 1)
	})
}
