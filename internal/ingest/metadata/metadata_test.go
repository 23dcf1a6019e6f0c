package metadata

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// An interlude runs whenever its account reserves memory, which may wait for the garbage collector.
type interlude struct {
	context.Context
	run func()
}

func (i interlude) Err() error {
	i.run()
	return nil
}

func TestAReadHoldsUpNoWrite(t *testing.T) {
	table := newTable(Config{Bytes: 1 << 20, Now: time.Now})
	table.Report(Entry{Name: "a"})
	replacing := func(old, with string) *budget.Account {
		return budget.NewPool("n", 1<<20).Open().Until(interlude{t.Context(), func() {
			require.True(t, table.mu.TryLock(), "the read holds the lock")
			table.mu.Unlock()
			table.Erase("", map[string]bool{old: true})
			table.Report(Entry{Name: with})
		}})
	}
	entries, err := table.Entries(tenant.Scope{}, replacing("a", "b"))
	require.NoError(t, err)
	require.Equal(t, []Entry{{Name: "a"}}, entries)

	text, version, err := table.encodeUnless(0, replacing("b", "c"))
	require.NoError(t, err)
	require.Contains(t, string(text), `"b"`)
	require.NotContains(t, string(text), `"c"`)
	require.NotEqual(t, table.version, version)
}
