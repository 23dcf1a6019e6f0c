package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnErasedEntryComesBackOnlyFromASender(t *testing.T) {
	config := Config{Bytes: 1 << 20, Now: time.Now}
	here, away := newTable(config), newTable(config)
	pull := func(to, from *Table) string {
		text, _, err := from.encodeUnless(0, nil)
		require.NoError(t, err)
		_, err = to.merge(text)
		require.NoError(t, err)
		return string(text)
	}
	leaked, others := Entry{Name: "m", Help: "s3cret", Owner: "a"}, Entry{Name: "m", Owner: "b"}
	away.Report(leaked)
	away.Report(others)
	pull(here, away)
	for range 2 {
		here.Erase("a", map[string]bool{"m": true})
		pull(here, away)
		require.NotContains(t, pull(away, here)+pull(here, away), "s3cret")
		require.Len(t, away.list, 1)

		away.Report(leaked)
		pull(away, here)
		pull(here, away)
		require.Len(t, here.list, 2)
	}
}
