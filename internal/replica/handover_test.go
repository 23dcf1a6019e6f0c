package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A store draws a new incarnation when it deletes the replica of some other shard. That may cost it any message of the handover.
func TestAHandoverSoonEndsThoughItsTargetDeletesAnotherReplica(t *testing.T) {
	t.Parallel()
	const instant = 20 * time.Microsecond
	for _, lost := range []string{"the call to campaign", "the votes"} {
		w, a, _, _ := busyWorld(t, 1)
		leader := a.process.group(0)
		closelyUntil := func(done func() bool) {
			for limit := w.time + time.Second; !done(); w.run(instant) {
				require.Less(t, w.time, limit, lost)
			}
		}
		target := w.store(without(leader.preferredLeaders, a.name)[0])
		closelyUntil(func() bool { return leader.hasSynced(target.name, leader.log.last().index) })
		term := leader.log.term
		a.process.do(a.process.leave)
		if lost == "the votes" {
			closelyUntil(func() bool { return target.process.group(0).log.term > term })
		}
		target.process.do(target.process.newIncarnationInRun)
		w.until("it leads without "+lost, 4*tick, func() bool { return target.status(0).Leader })
	}
}
