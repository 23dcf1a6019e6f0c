package admit

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// A sender is a query node that always has reads waiting. They are rules, so that none is refused.
type sender struct {
	*Queue
	ended, onStores atomic.Int64
	delay           atomic.Int64 // of the last reply
}

// startSender's reads take cost, give or take a quarter.
func startSender(t *testing.T, cores chan struct{}, cost time.Duration) *sender {
	s := &sender{Queue: New(0, func() int { return 0 }, nil)}
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for client := range uint64(100) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(client, 0))
			for t.Context().Err() == nil {
				_, done, _ := s.Admit(context.Background(), &Request{Rule: true, Arrived: time.Now()}, Everywhere, scatter.Heavy, nil)
				s.onStores.Add(1)
				delay := work(cores, cost*time.Duration(75+random.IntN(51))/100)
				s.onStores.Add(-1)
				s.ended.Add(1)
				s.delay.Store(int64(delay))
				done(delay)
			}
		})
	}
	return s
}

// rates returns how many reads each sender ends a second, over some time.
func rates(over time.Duration, senders ...*sender) (rates []float64) {
	for _, s := range senders {
		s.ended.Store(0)
	}
	time.Sleep(over)
	for _, s := range senders {
		rates = append(rates, float64(s.ended.Load())/over.Seconds())
	}
	return rates
}

func TestTheWindowFitsAnySizeOfCluster(t *testing.T) {
	for _, cores := range []int{1, 8, 32} {
		for _, cost := range []time.Duration{100 * ms, time.Second} {
			bubble.Test(t, func(t *testing.T) {
				s := startSender(t, make(chan struct{}, cores), cost)
				time.Sleep(20 * cost)
				require.InEpsilon(t, float64(cores)/cost.Seconds(), rates(100*cost, s)[0], 0.15, "%d cores, %s", cores, cost)
				require.LessOrEqual(t, time.Duration(s.delay.Load()), 2*cost+300*ms, "the stores' queue is short")
			})
		}
	}
}

func TestTheWindowClosesWhenCoresAreLostAndOpensAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cores := make(chan struct{}, 32)
		s := startSender(t, cores, 100*ms)
		time.Sleep(5 * time.Second)
		require.Greater(t, s.onStores.Load(), int64(32))
		for range 30 {
			cores <- struct{}{}
		}
		time.Sleep(10 * time.Second)
		require.Less(t, s.onStores.Load(), int64(10))
		for range 30 {
			<-cores
		}
		time.Sleep(2 * time.Second)
		require.InEpsilon(t, 320, rates(10*time.Second, s)[0], 0.02)
	})
}

func TestQueryNodesSettleOnEqualShares(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cores := make(chan struct{}, 16)
		var senders []*sender
		for range 4 { // each finds the stores full of the others' reads
			senders = append(senders, startSender(t, cores, 100*ms))
			time.Sleep(10 * time.Second)
		}
		time.Sleep(20 * time.Second)
		shares := rates(time.Minute, senders...)
		require.Greater(t, slices.Min(shares), 0.8*160/4, shares)
		require.Less(t, slices.Max(shares), 1.2*160/4, shares)
	})
}

// Otherwise a surge would reach the stores all at once.
func TestAWindowThatIsNotUsedDoesNotOpen(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.reportsDelay = true
		n.refused(n.flood(100*ms, time.Minute, func(int) *read { return from("a", 10*ms) })...)
		surge := n.sendMany(10, func(int) *read { return from("a", 10*ms) })
		require.Empty(t, n.refused(surge...))
		require.Positive(t, surge[2].waited)
	})
}

func TestTheHeaviestAreRefusedInTimeByHowLongTheLastTook(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		slow := func(client string) *read { return n.send(from(client, 12*time.Second).in(scatter.Heaviest)) }
		require.Empty(t, n.refused(slow("a"), slow("b")))
		running, next, last := slow("c"), slow("d"), slow("e")
		require.Equal(t, []*read{last}, n.refused(running, next, last))
		require.Less(t, last.waited, 2*time.Second)

		time.Sleep(time.Minute)
		quick := n.sendMany(3, func(int) *read { return from("f", 2*time.Second).in(scatter.Heaviest) })
		require.Empty(t, n.refused(quick...), "after a rest, the pace is forgotten")
	})
}
