package samples

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

func TestAKeyPlacerGivesWhatEachKeyWouldAlone(t *testing.T) {
	r, series := rand.New(rand.NewPCG(1, 2)), labels.NewBuilder(labels.EmptyLabels())
	names := []string{tenant.StoredLabel, "__name__", "A", "instance", "j", "job", "le", "namespace", "pod"}
	values := []string{"", "", "a", "ab", "b", strings.Repeat("long", 40)}
	var p KeyPlacer
	for range 5000 {
		series.Set(names[r.IntN(len(names))], values[r.IntN(len(values))])
		key := AppendKey(nil, series.Labels())
		require.Equal(t, PlacedOf(key), p.Of(key))
	}
}
