package planner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/test/known"
)

// Before cluster version 5, the state of each rule was a job.
func TestKnownATenantGetsBackTheKeysOfItsRules(t *testing.T) {
	w := newWorld(t, 32, 111)
	needs := make([]placement.Need, mostKeysOfTenant+1)
	for i := range needs {
		needs[i] = placement.Need{ID: placement.Key{Job: fmt.Sprintf("rule %x/0-0", i)}.ID(), Waiting: 1}
	}
	w.table = w.planner.Decide(w.table, needs, w.day)
	web := placement.Key{Job: "web"}.ID()
	row, _ := w.planner.Decide(w.table, []placement.Need{{ID: web, Waiting: 1}}, w.day+7).Row(web)
	known.Bug(t, "XA5", func(t known.T) { require.NotNil(t, row) })
}
