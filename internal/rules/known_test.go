package rules

import (
	"testing"
	"time"

	prom "github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// Until it is back, the sender cannot be told from one that has died, and alerts on those must fire.
func TestKnownRulesWaitForASenderThatReturnsLate(t *testing.T) {
	var fired int
	inWorld(t, func(w *world) {
		w.watch(sender{backoff: 2 * time.Minute}, "a")
		w.loseQuorum(time.Minute)
		time.Sleep(3 * time.Minute)
		w.set(func() { fired = w.fired["Absent"] })
	})
	known.Bug(t, "R16", func(t known.T) { require.Zero(t, fired) })
}

// The node cannot tell this from an outage of all others, in which it must keep its alerts firing.
func TestKnownANodeThatIsCutOffRepeatsNoResolvedAlert(t *testing.T) {
	var want, fired map[string]int
	inWorld(t, func(w *world) {
		want, fired = w.ending(1, "15s", 80, 0), w.fired
		w.start("a")
		time.Sleep(time.Minute)
		w.setCut("a", true)
		w.start("b")
		time.Sleep(2 * time.Minute)
	})
	known.Bug(t, "R18", func(t known.T) { require.Equal(t, want, fired) })
}

// A request is held up between its node's last check and Alertmanager, while the next owner ends the alert.
func TestKnownAFiringThatIsHeldUpUndoesNoEnd(t *testing.T) {
	const alert = "A" + "0" // the rule and the instance
	var fired int
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{alert: A, expr: broken == 1}]}]`)
		w.storm("", 1, 0, 30*time.Second)
		w.start("a")
		time.Sleep(20 * time.Second)
		heldUp := w.lastHeard("A")
		w.kill("a")
		w.start("b")
		time.Sleep(time.Minute)
		require.False(t, w.firing(alert))
		fakeNode{world: w}.notify("", []*prom.Alert{&heldUp}, 0, nil)
		w.set(func() { fired = w.fired[alert] })
	})
	known.Bug(t, "K38", func(t known.T) { require.Equal(t, 1, fired) })
}

// No node knows what the bad file records. Release 0.3.0 read that from the rules' stored state.
func TestKnownAnAlertOutlastsARestartBesideItsSourcesBadFileAtVersion3(t *testing.T) {
	fires := map[bool]bool{}
	for _, v3 := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.atV3.Store(v3)
			w.save("source", `groups: [{name: g, interval: 10s, rules: [{record: x, expr: vector(1)}]}]`)
			w.save("reader", `groups: [{name: h, interval: 10s, rules: [{alert: A, expr: x > 0}]}]`)
			w.start("a")
			time.Sleep(2 * time.Minute)
			w.killAll()
			w.save("source", `groups: [{name: g, interval: 10s, rules: [{record: x, expr: vector(1)}]}]]`)
			w.start("a")
			time.Sleep(10 * time.Minute)
			fires[v3] = w.firing("A")
		})
	}
	require.True(t, fires[false])
	known.Bug(t, "RE21", func(t known.T) { require.True(t, fires[true]) })
}
