package sched

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// delayMemory is the CPU time after which a reading has faded to a third.
const delayMemory = 30 * time.Millisecond

// KernelDelay returns a Config.Delay that reads Linux's scheduler statistics. Unlike
// the wall clock, those do not mistake a slow disk for a crowded machine.
func KernelDelay() func() float64 {
	var mu sync.Mutex
	var recent float64
	last := map[int]reading{} // by thread
	return func() float64 {
		thread := syscall.Gettid()
		now, ok := statistics.read(thread)
		if !ok {
			return 0 // not every kernel keeps them
		}
		mu.Lock()
		defer mu.Unlock()
		before, known := last[thread]
		if known && now.ran <= before.ran {
			return recent // the kernel counts by ticks
		}
		if last[thread] = now; known {
			ran, waited := float64(now.ran-before.ran), float64(now.waited-before.waited)
			recent += (waited/ran - recent) * (1 - math.Exp(-ran/float64(delayMemory)))
		}
		return recent
	}
}

type reading struct{ ran, waited int64 } // nanoseconds

// threadFiles keeps the statistics of some threads open, since opening one costs several times as much as reading it.
type threadFiles struct {
	mu   sync.Mutex
	open map[int]*os.File
}

var statistics = threadFiles{open: map[int]*os.File{}}

const mostThreadFiles = 16

func (t *threadFiles) read(thread int) (reading, bool) {
	if f := t.take(thread); f != nil {
		if r, ok := t.readAndKeep(thread, f); ok { // or it is of an earlier thread with this number
			return r, true
		}
	}
	f, err := os.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", thread))
	if err != nil {
		return reading{}, false
	}
	return t.readAndKeep(thread, f)
}

// take returns nil if the thread's file is not open.
func (t *threadFiles) take(thread int) *os.File {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.open[thread]
	delete(t.open, thread)
	return f
}

func (t *threadFiles) readAndKeep(thread int, f *os.File) (reading, bool) {
	var text [64]byte
	n, _ := f.ReadAt(text[:], 0)
	first, rest, _ := bytes.Cut(text[:n], []byte(" "))
	second, _, _ := bytes.Cut(rest, []byte(" "))
	ran, ranErr := strconv.ParseInt(string(first), 10, 64)
	waited, waitedErr := strconv.ParseInt(string(second), 10, 64)
	if ranErr != nil || waitedErr != nil {
		f.Close()
		return reading{}, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for other, kept := range t.open {
		if other == thread || len(t.open) >= mostThreadFiles {
			kept.Close()
			delete(t.open, other)
		}
	}
	t.open[thread] = f
	return reading{ran, waited}, true
}
