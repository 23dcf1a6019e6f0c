package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

func TestWorkersMustBeWorthTheirPartials(t *testing.T) {
	for name, c := range map[string]struct {
		seconds, groups  float64
		bytes, extraJobs int64
		least, most      int
	}{
		"a short scan":                    {0.001, 0, 0, 0, 1, 1},
		"a long scan of few groups":       {1, 0, 100 << 10, 0, 64, 1000},
		"a long scan of very many groups": {1, 0, 50 << 20, 0, 1, 1},
		"the same, before they are made":  {1, 0.3, 0, 0, 1, 1},
		"partials that have since grown":  {1, 0, 200 << 20, 3, 4, 4},
	} {
		account := budget.NewPool("the store", 1<<30).Open()
		s := &Scan{account: account, selected: account.Scope()}
		s.price.CPU, s.groupsCPU = c.seconds, c.groups
		s.extraJobs.Store(c.extraJobs)
		require.NoError(t, s.selected.Reserve(100<<20)) // which all workers share
		require.NoError(t, account.Reserve(c.bytes))
		require.GreaterOrEqual(t, s.Workers(), c.least, name)
		require.LessOrEqual(t, s.Workers(), c.most, name)
	}
}
