package exemplars

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// What an Add allocates stands for its work.
func TestAFullRingTakesAnExemplarAsEasilyWithTenTimesTheTenants(t *testing.T) {
	allocated := func(tenants int) uint64 {
		var r Ring
		var before, after runtime.MemStats
		const rounds = 8
		for round := range 2 * rounds {
			if round == rounds {
				runtime.ReadMemStats(&before)
			}
			for i := range tenants {
				key := samples.AppendKey(nil, labels.FromStrings("__name__", "m", tenant.StoredLabel, fmt.Sprint(10_000+i)))
				r.Add(Item{Series: key, Exemplar: Exemplar{T: int64(round)}}, int64(tenants)*(shelfBytes+4*exemplarBytes))
			}
		}
		runtime.ReadMemStats(&after)
		require.Len(t, r.shelves, tenants, "the largest is trimmed, so each keeps some")
		return (after.TotalAlloc - before.TotalAlloc) / uint64(tenants)
	}
	require.Less(t, allocated(1000), 2*allocated(100))
}
