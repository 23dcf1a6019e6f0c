// Package progress shows how far long work has come: as one line that is
// redrawn on a terminal, and as a line now and then anywhere else.
package progress

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// A Bar counts towards a total. It is safe for concurrent use.
type Bar struct {
	out     io.Writer
	label   string
	total   int64
	began   time.Time
	period  time.Duration
	lineEnd string

	mu    sync.Mutex
	done  int64
	drawn time.Time // or when it began
}

// New starts a bar. It prints nothing about work that ends quickly.
func New(out io.Writer, label string, total int64) *Bar {
	b := &Bar{out: out, label: label, total: max(total, 1), began: time.Now(), period: 5 * time.Second, lineEnd: "\n"}
	if f, ok := out.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			b.period, b.lineEnd = 200*time.Millisecond, "\r"
		}
	}
	b.drawn = b.began
	return b
}

// Add counts n more units as done.
func (b *Bar) Add(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.done += n
	if n == 0 || time.Since(b.drawn) < b.period {
		return
	}
	b.drawn = time.Now()
	share := min(1, float64(b.done)/float64(b.total))
	left := time.Duration(float64(time.Since(b.began)) * (1 - share) / share)
	fmt.Fprintf(b.out, "%s: %3.0f%%, %s left    %s", b.label, 100*share, left.Round(time.Second), b.lineEnd)
}

// Close wipes the bar off a terminal.
func (b *Bar) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.lineEnd == "\r" && b.drawn != b.began {
		fmt.Fprint(b.out, "\033[K")
	}
}
