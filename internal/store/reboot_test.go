package store_test

import (
	"testing"
	"time"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

// These stores keep no marks in shared memory, so each restart is as a reboot.
func TestAStoreThatStoppedCleanlyRejoinsBesideADeadOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startLoaded(t)
		c.Stores[2].Stop()
		time.Sleep(5 * time.Second)
		c.Restart(t, 0, c.Stores[0].Dir())
		c.until("it serves", func() bool { return c.read(c.Stores[0], true) == nil })
	})
}
