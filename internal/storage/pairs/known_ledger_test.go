package pairs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
	"github.com/fanoutdb/fanout/test/known"
)

// The late pulses change no turn. A sender that comes and goes makes the work show as allocations, since each later turn is derived again.
func TestKnownALatePulseCostsNoMoreBehindALongerHistory(t *testing.T) {
	allocationsBehind := func(minutes int64) float64 {
		var ledger pairs.Ledger
		for at := int64(0); at < minutes*pairstest.Minute; at += 15 * second {
			ledger.Add("a", at)
			if at%(10*pairstest.Minute) < 5*pairstest.Minute {
				ledger.Add("b", at)
			}
		}
		late := pairstest.Minute
		return testing.AllocsPerRun(10, func() {
			late += second
			_, changed := ledger.Add("a", late)
			require.False(t, changed)
		})
	}
	short, long := allocationsBehind(30), allocationsBehind(300)
	known.Bug(t, "XM2", func(t known.T) { require.LessOrEqual(t, long, 2*short) })
}
