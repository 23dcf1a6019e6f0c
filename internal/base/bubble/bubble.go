// Package bubble runs a test on the fake clock of testing/synctest, so that its
// outcome cannot depend on the speed of the machine.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// turn is held by the test that has set the number of threads. Another would put it back too soon.
var turn sync.Mutex

// Test is synctest.Test on one thread, so parallel tests take turns.
// The race detector crashes when two threads fire one bubble's timers at once
// (go.dev/issue/78156). It still finds races, which it does not need to see happen.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	turn.Lock()
	defer turn.Unlock()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
