package overlay

// ShiftedClock lets a test move one running node's wall clock, and leaves its monotonic
// clock alone, as `date -s` would. For the data folder DIR, the file DIR.clock holds the shift, such as -10m.
// DIR.leap does the same to the monotonic clock, as a faulty migration of a virtual machine may. Timers do not follow it.
// DIR.slow holds how much longer a store takes to apply each entry.
var ShiftedClock = []Edit{
	{"internal/store/shard/apply.go", "import (", `import (slowAtomic "sync/atomic"; slowTime "time"`},
	{"internal/store/shard/apply.go", "func (m *Machine) Apply(", `var Slowness slowAtomic.Int64

func (m *Machine) Apply(e replica.Entry) (any, error) {
	slowTime.Sleep(slowTime.Duration(Slowness.Load()))
	return m.applyAtOnce(e)
}

func (m *Machine) applyAtOnce(`},
	{"cmd/fanout/node.go", "import (", `import (slowShard "github.com/fanoutdb/fanout/internal/store/shard"`},
	{"cmd/fanout/node.go", `"This node's data folder."`, `"This node's data folder. DIR.clock shifts its wall clock, and DIR.leap its monotonic one."`},
	{"cmd/fanout/node.go", `"sync/atomic"`, `"sync/atomic"; _ "unsafe"`},
	{"cmd/fanout/node.go", "func (n *node) now() time.Time { return time.Now() }", `
var shift, leap, shiftReadAt atomic.Int64

//go:linkname startNano time.startNano
var startNano int64

//go:norace
func leapTo(d int64) { startNano -= d - leap.Swap(d) }

func (n *node) now() time.Time {
	now := time.Now()
	if now.UnixMilli() > shiftReadAt.Load()+10 {
		text, _ := os.ReadFile(n.data + ".clock")
		if d, err := time.ParseDuration(string(text)); err == nil { // not while it is half written
			shift.Store(int64(d))
		}
		text, _ = os.ReadFile(n.data + ".leap")
		if d, err := time.ParseDuration(string(text)); err == nil && int64(d) != leap.Load() {
			leapTo(int64(d))
		}
		text, _ = os.ReadFile(n.data + ".slow")
		if d, err := time.ParseDuration(string(text)); err == nil {
			slowShard.Slowness.Store(int64(d))
		}
		shiftReadAt.Store(now.UnixMilli())
	}
	return now.Round(0).Add(time.Duration(shift.Load()))
}`},
}
