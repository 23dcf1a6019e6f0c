package leader

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

func TestASweepReachesEveryPartOfAShardThatHasSplit(t *testing.T) {
	first := topology.FirstLayout(2)
	next := first.With(topology.Birth{Parent: 0, Child: 3, Range: topology.Range{First: 100, Last: first.Range(0).Last}})
	var mu sync.Mutex
	var reached []int
	require.NoError(t, EveryOwner(first, topology.Range{Last: first.Range(1).Last}, func(to Owner) error {
		if !to.IsIn(next) {
			return SplitError{next}
		}
		mu.Lock()
		defer mu.Unlock()
		reached = append(reached, to.Shard)
		return nil
	}))
	require.ElementsMatch(t, []int{0, 1, 3}, reached)
}

func TestThreeConfirmationsAreNotEnoughIfOneNamesAFourthHolder(t *testing.T) {
	before, after := topology.CommittedTo([]string{"a", "b", "c"}), topology.CommittedTo([]string{"a", "b", "d"})
	require.Empty(t, confirmations{"a": before, "b": before, "c": {}}.missing())
	require.Equal(t, "d", confirmations{"a": after, "b": before, "c": before}.missing())
}
