package scan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// visit looks records up in turn, keeps those that it misses, and returns how many it found.
func visit(c *Selections, from, to uint64) (found int) {
	for i := from; i < to; i++ {
		if c.get(identity{i}) != nil {
			found++
		} else {
			c.put(identity{i}, make(record, 10))
		}
	}
	return found
}

func TestACycleThatDoesNotFitIsStillMostlyFound(t *testing.T) {
	const room, cycle = 1000, 1100
	c := NewSelections(room * recordSize(10))
	for range 5 {
		visit(c, 0, cycle)
	}
	require.Greater(t, visit(c, 0, cycle), cycle/2)
	require.Len(t, c.records, room)
}

func TestAReplacedRecordGivesItsRoomBack(t *testing.T) {
	c := NewSelections(3 * recordSize(10))
	visit(c, 0, 3)
	for range 10 {
		c.put(identity{0}, make(record, 10))
	}
	c.put(identity{9}, make(record, 1000)) // too large to keep
	require.Equal(t, 3, visit(c, 0, 3))
}
