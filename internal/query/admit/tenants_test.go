package admit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

func TestATenantGainsNoTurnsByInventingClients(t *testing.T) {
	const cost = 100 * ms
	clients := 0
	of := func(name string) *read {
		clients++
		r := from(fmt.Sprint(clients), cost)
		r.Tenants, _ = tenant.Parse(name, "")
		return r
	}
	onNode(t, func(t *testing.T, n *node) {
		n.sendMany(400, func(int) *read { return of("greedy") })
		for range 10 {
			n.flood(cost/4, 2*cost, func(int) *read { return of("greedy") })
			other := n.send(of("other"))
			require.Empty(t, n.refused(other))
			require.LessOrEqual(t, other.waited, 2*cost+reviewEvery)
		}
	})
}
