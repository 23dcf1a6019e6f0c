package scan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/test/known"
)

// Each series is tested against each filter, which takes many times as long as the rest of this read.
func TestKnownFiltersOfRetentionAreInAReadsPrice(t *testing.T) {
	var filters []retention.Bound
	for i := range 32 {
		filters = append(filters, retention.Bound{Selector: fmt.Sprintf(`{__name__=~".*(a|b)+.*x%d.*"}`, i), Before: hour})
	}
	floors, err := retention.Horizons{{Filters: filters, Others: retention.None}}.Compile()
	require.NoError(t, err)
	s := newSelectionShard(t)
	s.write(0, 2000, hour)
	plain := preparedAt(t, `sum(m)`, hour, []Shard{{Samples: s.db, Selections: s.selections}}).price.CPU
	filtered := preparedAt(t, `sum(m)`, hour, []Shard{{Samples: s.db, Selections: s.selections, Hidden: floors}}).price.CPU
	require.Positive(t, plain)
	known.Bug(t, "XM7", func(t known.T) { require.Greater(t, filtered, plain) })
}
