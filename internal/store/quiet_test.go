package store_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func TestQueryNodesHearByWayOfAStoreThatAnotherIsQuiet(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		one, other, cutOff := watchOnly(t, c, "query-0", 0, 1, 2), watchOnly(t, c, "query-1", 2), watchOnly(t, c, "query-2")
		time.Sleep(5 * time.Second)
		require.Zero(t, one.QuietAt("query-1"))
		other.SetQuiet(7)
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 7, one.QuietAt("query-1"))
		require.EqualValues(t, math.MaxInt64, one.QuietAt("query-2"))
		require.Zero(t, cutOff.QuietAt("query-1"), "it hears no store, so it knows nothing")
	})
}
