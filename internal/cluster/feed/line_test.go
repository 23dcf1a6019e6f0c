package feed

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

// waitersAt reads the count in a mutex's first word, which is above its three flags.
func waitersAt(mu *sync.Mutex) int32 { return (*atomic.Int32)(unsafe.Pointer(mu)).Load() >> 3 }

func TestAPileOfReadsWaitsApartFromPollsAndWrites(t *testing.T) {
	const pile = 100
	bubble.Test(t, func(t *testing.T) {
		now := time.Now().UnixMilli()
		current := Progress{Serving: true, SafeTime: now, Seal: now - 3_600_000}
		w, _ := watch(t, time.Now, current, current, current)
		for name, read := range map[string]func(){
			"View":        func() { w.View() },
			"OwnView":     func() { w.OwnView() },
			"CatchUp":     func() { w.CatchUp(t.Context()) },
			"Summaries":   func() { w.Summaries(w.Layout(), nil) },
			"ReadFollows": func() { w.ReadFollows(t.Context(), 0, 0, 0) },
		} {
			var all sync.WaitGroup
			var begun atomic.Int32
			w.mu.Lock()
			w.view.Store(nil)
			for range pile {
				all.Go(func() {
					begun.Add(1)
					read()
				})
			}
			for turns := 0; turns < 10*pile; runtime.Gosched() {
				turns += int(begun.Load() / pile)
			}
			waiters := waitersAt(&w.mu)
			w.mu.Unlock()
			all.Wait()
			require.Less(t, waiters, int32(pile/4), name)
		}
	})
}
