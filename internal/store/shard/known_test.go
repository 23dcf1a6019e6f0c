package shard

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownAFloodOfJobsAndNamesLeavesRoom(t *testing.T) {
	l := limitedTo(t, 100)
	for i := range 200 {
		l.write(many(fmt.Sprint("job", i), fmt.Sprint("metric", i), 0, 1, l.now)...)
	}
	known.Bug(t, "I15", func(t known.T) { require.Empty(t, l.write(many("web", "up", 0, 1, l.now)...)) })
}

// The copy's samples end before the series began, and its log begins after that.
func TestKnownADroppedWriteOfASeriesThatBeganInAGapIsKept(t *testing.T) {
	l, old := newLeader(t, testLimits), newLeader(t, testLimits)
	require.Empty(t, l.write(sampleOf(l.now, "a")))
	require.Empty(t, l.write(sampleOf(l.now+1, "a")))
	old.config.DroppedDir = t.TempDir()
	require.NoError(t, old.Keep(l.log[len(l.log)-1:], true))
	files, err := os.ReadDir(old.config.DroppedDir)
	require.NoError(t, err)
	known.Bug(t, "UL2", func(t known.T) { require.NotEmpty(t, files) })
}
