package sched

import (
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// The designs that are compared, by FANOUT_TRIAL.
var tryPlaces, tryOne, tryNice, trySpare, trySignal = trial("places"), trial("one"), trial("nice"), trial("spare"), trial("signal")

func trial(name string) bool { return strings.Contains(os.Getenv("FANOUT_TRIAL"), name) }

func init() {
	if trial("shares") {
		shares[scatter.Light], shares[scatter.LargeRule], shares[scatter.Refresh], shares[scatter.Rule] = 12, 4, 32, 64
	}
}

var slowWriteAt atomic.Int64

// NoteWrite is told when each write that has ended began.
func NoteWrite(began time.Time) {
	if time.Since(began) > 100*time.Millisecond {
		slowWriteAt.Store(time.Now().UnixNano())
	}
}

func writesAreBehind() bool {
	return trySignal && time.Since(time.Unix(0, slowWriteAt.Load())) < time.Second
}

func lowerPriority() {
	if tryNice {
		runtime.LockOSThread()
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), 19)
	}
}
