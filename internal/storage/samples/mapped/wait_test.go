package mapped

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWatchedReadCountsAsAWait(t *testing.T) {
	const hang = 20 * time.Millisecond
	require.GreaterOrEqual(t, Watched(func() time.Duration {
		time.Sleep(hang)
		return LongestWait()
	})(), hang)
	require.Nil(t, Watched[int](nil))
}
