package e2e

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownNoBackfillFailsWhileStoresAreAdded(t *testing.T) {
	t.Parallel()
	c, at := harness.Up(t, "--stores", "3"), time.Now().Add(-3*time.Hour)
	var resized atomic.Bool
	go func() {
		defer resized.Store(true)
		output, err := harness.Run(t, fanout("resize", "--dir", c.Dir, "--stores", "6")...)
		assert.NoError(t, err, output)
	}()
	var failed error
	for !resized.Load() {
		if err := c.Backfill(flood(at, 200, "old", "m")...).Err(); err != nil {
			assert.NotContains(t, err.Error(), "fanout recover")
			failed = err
		}
		time.Sleep(50 * time.Millisecond)
	}
	known.Race(t, "MV2", func(t known.T) { require.NoError(t, failed) })
}
