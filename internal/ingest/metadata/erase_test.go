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

func TestADoubtLastsUntilItsOnlyDeletionEnds(t *testing.T) {
	table, m := newTable(Config{Bytes: 1 << 20, Now: time.Now}), map[string]bool{"m": true}
	table.Report(Entry{Name: "m", Owner: "a"})
	table.Report(Entry{Name: "m", Owner: "b"})
	settle := table.Doubt("a", m)
	require.Equal(t, m, table.Doubted("a"))
	require.Empty(t, table.Doubted("b"))
	settle()
	require.Empty(t, table.Doubted("a"))

	first, second := table.Doubt("a", m), table.Doubt("a", m)
	first()
	second()
	require.Equal(t, m, table.Doubted("a"), "neither knows that the other has ended")
	table.Erase("a", m)
	table.Report(Entry{Name: "m", Owner: "a"})
	require.Empty(t, table.Doubted("a"))
}
