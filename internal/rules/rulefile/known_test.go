package rulefile

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// Reads of a second each keep the pool full.
func TestKnownALargeRuleFileIsLoadedAtOnceBesideReads(t *testing.T) {
	f := newFolder(t, 4<<20)
	require.Empty(t, f.load(ordinary(5)).Refused)
	end := f.crowd()
	set := f.load(ordinary(5) + "# edited")
	end()
	require.Empty(t, cmp.Or(f.load(), set).Refused, "once the reads have ended")
	known.Bug(t, "BS3", func(t known.T) { require.Empty(t, set.Refused) })
}
