package planted

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each leak names the package whose tests of tenants must find it.
var leaks = map[string]struct {
	finder string
	edits  []edit
}{
	"stores keep one selection for all tenants": {"query/root", []edit{{"storage/samples/tenants.go", "scopeSeed, tenants.Key())", `scopeSeed, "")`}}},
	"rules are fused across tenants":            {"query/root", []edit{{"promql/plan/build.go", "if !p.Tenants.IsZero() {", "if false {"}}},
	"the heir sees everybody's series":          {"query/root", []edit{{"base/tenant/labels.go", `labels.MatchEqual, StoredLabel, "")`, `labels.MatchRegexp, StoredLabel, ".*")`}}},
	"a tenant's label picks the shard":          {"query/root", []edit{{"base/topology/hash.go", "|| name == tenant.StoredLabel", "|| name == tenant.Header"}}},
	"tenants share their HA groups":             {"ingest", []edit{{"ingest/decode/senders.go", "pairs.SourceOf(s.Owner, ", `pairs.SourceOf("", `}}},
}

func TestLeaksBetweenTenantsAreCaught(t *testing.T) {
	for name, leak := range leaks {
		t.Run(name, func(t *testing.T) {
			if planted := overlayOf(t, leak.edits); *plant {
				output, _ := exec.Command("go", "test", "-vet=off", "-overlay", planted, "-run", "Tenant", "../../internal/"+leak.finder).CombinedOutput()
				require.Regexp(t, failed, string(output))
			}
		})
	}
}
