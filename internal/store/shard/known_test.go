package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownAFloodOfJobsAndNamesLeavesRoom(t *testing.T) {
	l := limitedTo(t, 100)
	for i := range 200 {
		l.write(many(fmt.Sprint("job", i), fmt.Sprint("metric", i), 0, 1, l.now)...)
	}
	known.Bug(t, "I15", func(t known.T) { require.Empty(t, l.write(many("web", "up", 0, 1, l.now)...)) })
}

func TestKnownARestoredShardOfVersion2BeginsItsDayOfGraceAgain(t *testing.T) {
	l, history := withHistory(t)
	l.retain(time.Hour)
	l.idle(23)
	l.now += 20 * hour
	later := l.settings
	later.Retention = 1000 * time.Hour
	for _, data := range [][]byte{l.Tick(), l.tickOffering(l.settings.Succeeding(later))} {
		l.now += second
		_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now, Recovery: 7, Data: data})
		require.NoError(t, err)
	}
	require.Equal(t, later.Retention, l.settings.Retention)
	left := contents(t, l.Machine)
	known.Bug(t, "UP1", func(t known.T) { require.Equal(t, history, left) })
}
