package plan

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// Address sets the tenants whose series f reads. It fails if its matchers would take too long over their names.
func (f *Fragment) Address(tenants tenant.Scope) error {
	if f.Tenants = tenants; !tenants.Several() {
		return nil
	}
	return tenants.CheckCost(slices.Concat(f.Selects().Matchers...))
}
