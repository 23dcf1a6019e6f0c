package samples

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

func TestAReaderThatHoldsUpTheWriterIsStopped(t *testing.T) {
	const own = 4 << 20
	db := openTest(t, t.TempDir(), Options{Memory: budget.NewPool("the store", own).Share(own)})
	for i := 0; !db.Due(); i++ {
		_, err := db.Create(AppendLabel(nil, "long", fmt.Sprintf("%010000d", i)))
		require.NoError(t, err)
	}
	stopped := false
	slow := db.YieldingView(func() { stopped = true })
	db.Cut(Checkpoint{Applied: 1})
	require.NoError(t, db.Flush())
	recent := db.YieldingView(func() { t.Error("a reader of the current head was stopped") })
	defer recent.Close()

	// This reader takes its time to stop, so the test needs no clock.
	_, err := db.Append(0, start, 1)
	require.ErrorIs(t, err, errNoMemory)
	require.True(t, stopped)
	slow.Close()
	_, err = db.Append(0, start, 1)
	require.NoError(t, err)
}
