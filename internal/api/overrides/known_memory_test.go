package overrides

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// Each request for /runtime_config calls Text, which has no account. So it may allocate little more than its reply.
func TestKnownOverridesWithAnchorsAreRenderedOnce(t *testing.T) {
	var file strings.Builder
	file.WriteString("overrides:\n  first:\n    metric_relabel_configs: &rules\n")
	for i := range 20 {
		fmt.Fprintf(&file, "    - {source_labels: [__name__], regex: 'debug_%d_.*', action: drop}\n", i)
	}
	for i := range 50 {
		fmt.Fprintf(&file, "  t%d: {metric_relabel_configs: *rules}\n", i)
	}
	o, err := Parse([]byte(file.String()))
	require.NoError(t, err)
	reply := len(o.Text())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	o.Text()
	runtime.ReadMemStats(&after)
	known.Bug(t, "XM6", func(t known.T) {
		require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 4*reply, "for a file of %d bytes", file.Len())
	})
}
