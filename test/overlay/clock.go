package overlay

// ShiftedClock lets a test move one running node's wall clock, and leaves its monotonic
// clock alone, as `date -s` would. For the data folder DIR, the file DIR.clock holds the shift, such as -10m.
var ShiftedClock = []Edit{
	{"cmd/fanout/node.go", `"This node's data folder."`, `"This node's data folder. DIR.clock shifts its wall clock."`},
	{"cmd/fanout/node.go", "func (n *node) now() time.Time { return time.Now() }", `
var shift, shiftReadAt atomic.Int64

func (n *node) now() time.Time {
	now := time.Now()
	if now.UnixMilli() > shiftReadAt.Load()+10 {
		text, _ := os.ReadFile(n.data + ".clock")
		if d, err := time.ParseDuration(string(text)); err == nil { // not while it is half written
			shift.Store(int64(d))
		}
		shiftReadAt.Store(now.UnixMilli())
	}
	return now.Round(0).Add(time.Duration(shift.Load()))
}`},
}
