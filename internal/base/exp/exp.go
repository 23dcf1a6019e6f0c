// Package exp has the switches of one experiment on surges. See journal 349.
package exp

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// Knobs: Window 0 is as built, and below 0 refuses all. Rest is the pause for each second of a read.
type Knobs struct{ Window, Rest, Workers, Nap, Strict float64 }

const File = "/dev/shm/fanout-knobs"

var K atomic.Pointer[Knobs]

func init() {
	K.Store(new(Knobs))
	go func() {
		for range time.Tick(300 * time.Millisecond) {
			var k Knobs
			b, _ := os.ReadFile(File)
			fmt.Sscanf(string(b), "%g,%g,%g,%g,%g", &k.Window, &k.Rest, &k.Workers, &k.Nap, &k.Strict)
			K.Store(&k)
		}
	}()
}
