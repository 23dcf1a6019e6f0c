package lru

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACacheStaysWithinItsLimit(t *testing.T) {
	c := New[string, int](10)
	c.Put("a", 1, 4)
	c.Put("b", 2, 4)
	c.Put("a", 1, 6)
	_, ok := c.Get("b")
	require.True(t, ok)
	c.Put("c", 3, 1)
	_, ok = c.Get("a")
	require.False(t, ok)
	require.EqualValues(t, 5, c.Bytes())
}
