package scatter

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// sharesOfZones returns each zone's share of the calls of some jobs. The stores of a zone all report its crowding.
func sharesOfZones(t *testing.T, class Class, stores, jobs int, crowding [topology.Replicas]float64) []float64 {
	shares := make([]float64, topology.Replicas)
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		c := start(t, stores, func(store int) Scanner {
			return func(ctx context.Context, _ Job, shards []Shard, _ *budget.Account) (Scan, error) {
				zone := store % topology.Replicas
				mu.Lock()
				shares[zone] += topology.Replicas / float64(stores*jobs)
				mu.Unlock()
				scan, err := answerAfter(ctx, time.Millisecond, shards)
				scan.Crowding = crowding[zone]
				return scan, err
			}
		})
		var admitted int64
		for range jobs {
			admitted = NextAdmitted(admitted, time.Now())
			_, err := c.root.Run(t.Context(), Job{Fragment: []byte{0}, Ticket: Ticket{Class: class, Admitted: admitted}}, c.view, nil)
			require.NoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
	})
	return shares
}

func TestReadsGoWhereCoresAreFree(t *testing.T) {
	const third = 1.0 / 3
	for _, c := range []struct {
		name     string
		class    Class
		crowding [topology.Replicas]float64
		want     []float64
	}{
		{"idle machines", Light, [...]float64{0, 0, 0}, []float64{1, 0, 0}},
		{"about equally crowded", Light, [...]float64{2.1, 2, 2}, []float64{1, 0, 0}},
		{"another zone is crowded", Light, [...]float64{1, 5, 1}, []float64{1, 0, 0}},
		{"its own zone is crowded", Light, [...]float64{3, 1, 1}, []float64{0.2, 0.4, 0.4}},
		{"only one zone has room", Light, [...]float64{3, 3, 1}, []float64{0.35, 0, 0.65}},
		{"heavy, about equally crowded", Heavy, [...]float64{2.1, 2, 2}, []float64{third, third, third}},
		{"heavy, another zone is crowded", Heavy, [...]float64{1, 3, 1}, []float64{0.47, 0.07, 0.47}},
	} {
		t.Run(c.name, func(t *testing.T) {
			require.InDeltaSlice(t, c.want, sharesOfZones(t, c.class, 6, 600, c.crowding), 0.05)
		})
	}
}

func TestAColdJobAlwaysAsksTheSameReplicasAndUsesAllStores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		asked := map[[2]int]bool{}
		c := start(t, 6, func(store int) Scanner {
			return func(ctx context.Context, _ Job, shards []Shard, _ *budget.Account) (Scan, error) {
				mu.Lock()
				asked[[2]int{store, shards[0].ID}] = len(shards) == 1
				mu.Unlock()
				return answerAfter(ctx, time.Millisecond, shards)
			}
		})
		for admitted := range int64(6) {
			_, err := c.root.Run(t.Context(), Job{Fragment: []byte{0}, Cold: true, Ticket: Ticket{Class: Heavy, Admitted: admitted + 1}}, c.view, nil)
			require.NoError(t, err)
		}
		require.Len(t, asked, 6)
		for pair, alone := range asked {
			require.True(t, alone, pair)
		}
	})
}

func TestOneHeavyJobHasTheCoresOfAllZones(t *testing.T) {
	for _, share := range sharesOfZones(t, Heavier, 72, 1, [topology.Replicas]float64{}) {
		require.Greater(t, share, 0.15)
	}
}
