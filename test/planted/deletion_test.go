package planted

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var deletionFlaws = map[string]struct {
	edit
	symptom string
}{
	"caches do not hear of it":   {edit{"store/shard/deletion.go", "kinds.Kinds(); ids.Len() > 0 {", "kinds.Kinds(); false {"}, "a deletion or a write does not show"},
	"it shows at pins before it": {edit{"storage/samples/pin.go", "index < v.erasedAt &&", "false &&"}, "a deletion has torn a query"},
	"its labels stay in the log": {edit{"replica/erase.go", "case at > g.log.base.index:", "case false:"}, "a deleted label is still in"},
}

func TestTheFaultCheckerCatchesFlawedDeletions(t *testing.T) {
	for name, flaw := range deletionFlaws {
		t.Run(name, func(t *testing.T) {
			output, err := runFault(t, []edit{flaw.edit, staggered}, "--fault=deletions", "--hold=20s")
			if *plant {
				require.Contains(t, output, flaw.symptom)
				require.Error(t, err)
			}
		})
	}
}
