// Package timerslack lets the kernel end a node's sleeps a little late.
//
// While a Go program is awake, its runtime's monitor thread naps for 20 µs at a time. A node that takes writes is awake
// for a few milliseconds at a stretch, and in a virtual machine those naps took a sixth of its CPU (journal 940).
package timerslack

import "time"

// Usual is the least that a node has. The runtime itself waits for its timers in whole milliseconds.
const Usual = 500 * time.Microsecond
