package cache

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// Readers reach the cache in another order than that of their pins, wait for each other's flights, and
// find steps from an owner that is ahead of the feed. One sample is written every tick.
func TestAStepBesideAnotherIsJustWhatTheReadersPinGives(t *testing.T) {
	const writes, tick = 60, 100 * time.Millisecond
	g := steps.Range(0, 400, 10)
	bubble.Test(t, func(t *testing.T) {
		for seed := uint64(0); seed < 100 && !t.Failed(); seed++ {
			random, w, began := rand.New(rand.NewPCG(seed, 0)), newWorld(), time.Now()
			for range writes {
				w.write(random.Int64N(400), false)
			}
			stateAt := func(stamp int64) *world {
				stamp = min(stamp, writes)
				return &world{changes: w.changes[writes-stamp:], stamp: stamp, seal: w.seal, hiddenBefore: w.hiddenBefore, present: 1}
			}
			heard := func() *world { return stateAt(1 + int64(time.Since(began)/tick)) }
			var readers sync.WaitGroup
			for range 100 {
				pinned, lead := heard(), random.Int64N(4)
				r := pinned.reader()
				r.Pin.Watermark, r.Pin.At = feed.Watermark(pinned.stamp), r.Arrived
				r.Role, r.Newest = plan.Role(random.IntN(3)), func() *feed.View { return heard().view() }
				delay, latency := time.Duration(random.IntN(4))*tick, time.Duration(random.IntN(3))*tick
				compute := func(_ context.Context, g steps.Grid) (Value, error) {
					started := time.Now()
					time.Sleep(latency)
					if r.Role != plan.Alone || lead == 0 {
						return Value{pinned.truth(g), VersionOfRead(0, started, 0, 0).At(&r.Pin)}, nil
					}
					owner := stateAt(heard().stamp + lead)
					var e wire.Encoder
					VersionOfRead(owner.stamp, started, 0, 0).Encode(&e, owner.view())
					return Value{owner.truth(g), DecodeVersion(wire.NewDecoder(e.B), started)}, nil
				}
				readers.Go(func() {
					time.Sleep(delay)
					value, _, err := w.Reuse(t.Context(), r, count, g, compute)
					if assert.NoError(t, err) && r.Role != plan.Alone {
						assert.Equal(t, pinned.truth(g), value.Table, "seed %d", seed)
					}
				})
				time.Sleep(time.Duration(random.Int64N(int64(tick))))
			}
			readers.Wait()
			time.Sleep(time.Minute) // for the flights that refresh ahead
		}
	})
}
