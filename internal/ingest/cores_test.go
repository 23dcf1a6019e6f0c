package ingest

import (
	"context"
	"fmt"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

// decodeAll has so many requests, which arrive together, each keep a turn for 10 ms. It returns when each began, and how many had turns then.
func decodeAll(t *testing.T, c *coreTurns, requests int) (began []time.Duration, beside []int) {
	began, beside = make([]time.Duration, requests), make([]int, requests)
	var all sync.WaitGroup
	var decoding atomic.Int64
	arrived := time.Now()
	for i := range requests {
		all.Go(func() {
			end, err := c.await(t.Context())
			require.NoError(t, err)
			began[i], beside[i] = time.Since(arrived).Round(time.Millisecond), int(decoding.Add(1))
			time.Sleep(10 * time.Millisecond)
			decoding.Add(-1)
			end()
			end()
		})
		time.Sleep(time.Nanosecond)
	}
	all.Wait()
	require.Zero(t, c.taken)
	return began, beside
}

func TestABacklogTakesAllCoresAndNoMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began, beside := decodeAll(t, &coreTurns{cores: 4}, 100)
		for i := range began {
			require.LessOrEqual(t, beside[i], 4)
			require.Equal(t, time.Duration(i/4)*10*time.Millisecond, began[i])
		}
	})
}

func TestALongTurnHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &coreTurns{cores: 1}
		end, err := c.await(t.Context())
		require.NoError(t, err)
		left, leave := context.WithTimeout(t.Context(), longestTurn/2)
		defer leave()
		_, err = c.await(left)
		require.Equal(t, errNoCore, err)

		began, _ := decodeAll(t, c, 1)
		require.Equal(t, longestTurn/2, began[0])
		end()
		require.Zero(t, c.taken)
	})
}

func TestOnlyDecodingTakesATurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPair(t, func(*Config) {})
		turns := p.slow.router.turns
		state := func() string {
			time.Sleep(longestTurn / 5)
			turns.mu.Lock()
			defer turns.mu.Unlock()
			return fmt.Sprint(turns.taken, " taken, ", len(turns.waiting), " waiting")
		}
		requireStatus(t, 204, p.send(p.slow))
		turns.cores = 1
		end, err := turns.await(t.Context())
		require.NoError(t, err)
		p.slow.cutOff.Store(true)
		reply := make(chan *httptest.ResponseRecorder)
		go func() { reply <- p.send(p.slow) }()
		require.Equal(t, "1 taken, 1 waiting", state())
		end()
		require.Equal(t, "0 taken, 0 waiting", state(), "it waits for its shards")
		p.slow.cutOff.Store(false)
		requireStatus(t, 204, <-reply)

		turns.cores = 0
		requireStatus(t, 204, p.slow.write(point("small", time.Now().UnixMilli(), 1)))
		requireStatus(t, 503, p.send(p.slow))
	})
}

// queueTurns keeps a node's queue of turns so long, while Go's is empty.
func (n *strainedNode) queueTurns(t *testing.T, length time.Duration) {
	turns := n.router.turns
	turns.mu.Lock()
	defer turns.mu.Unlock()
	turns.cores = 1
	for range length / longestTurn {
		go func() {
			for t.Context().Err() == nil {
				_, _ = turns.await(t.Context())
			}
		}()
	}
}

func TestAStarvedNodeIsNoHelper(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPair(t, func(*Config) {})
		p.helper.queueTurns(t, 600*time.Millisecond)
		p.run(t, 3*time.Second, p.helper)
		p.slow.queueTurns(t, 2*time.Second)
		p.run(t, 10*time.Second, p.slow, p.helper)
		require.Zero(t, p.slow.handedOff("answered")+p.slow.handedOff("taken_back"))
	})
}

func TestAHelperThatHasRunOutOfCoresSaysSoAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPair(t, func(*Config) {})
		p.strain(t)
		p.helper.queueTurns(t, 2*handOffPatience)
		time.Sleep(2 * slowWrite)
		require.Less(t, p.run(t, time.Second, p.slow), time.Second)
		require.NotZero(t, p.slow.handedOff("taken_back"))
	})
}

func TestANodeWhoseRequestsWaitForTurnsHandsThemOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPair(t, func(*Config) {})
		p.slow.queueTurns(t, 200*time.Millisecond)
		p.run(t, 10*time.Second, p.slow, p.helper)
		require.Greater(t, p.slow.handedOff("answered"), 20)
		require.Zero(t, p.helper.handedOff("answered"))
		require.Zero(t, p.slow.starvation.Load(), "reads are not the cause")
	})
}
