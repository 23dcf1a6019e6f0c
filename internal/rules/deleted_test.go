package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRulesBringNoDeletedLabelBack(t *testing.T) {
	const rules = `groups: [{name: g, interval: 10s, rules: [{record: x, expr: broken}, {alert: A, expr: broken == 1}, %s]}]`
	inWorld(t, func(w *world) {
		w.save("rules", rules, "{record: removed, expr: broken}")
		w.storm("secret-ended", 1, 0, 20*time.Second)
		w.storm("secret-firing", 1, 0, 4*time.Minute)
		w.storm("other", 1, 0, 4*time.Minute)
		w.start("a")
		time.Sleep(time.Minute)
		time.Sleep(11*time.Second - w.behind(`x{of="other0"}`))
		w.save("rules", rules, "")
		w.put(time.Now(), 0, "broken", "of", "other0")
		require.NotZero(t, w.deleteSeries("secret"))
		time.Sleep(time.Minute)
		require.Zero(t, w.deleteSeries("secret"))
		require.False(t, w.firing("Asecret-firing0"))
		require.True(t, w.isStale("removed") && w.isStale("ALERTS"))
	})
}

func TestAPausedEvaluationBringsNoDeletedSeriesBack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{record: secret, expr: vector(1)}]}]`)
		w.start("a")
		time.Sleep(time.Minute + tick)
		time.Sleep(10*time.Second + queryTime/2 - w.behind("secret"))
		w.pause("a", 900*time.Millisecond)
		w.save("rules", "groups: []")
		time.Sleep(tick)
		require.NotZero(t, w.deleteSeries("secret"))
		time.Sleep(time.Minute)
		require.Zero(t, w.deleteSeries(`__name__="secret"`))
	})
}
