package shard

import (
	"fmt"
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
