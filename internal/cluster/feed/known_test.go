package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownTheLastReplicaAnswersForThePresentForThirtySeconds(t *testing.T) {
	const now = 10_000_000
	v := View{Present: now}
	answers := func(lag int64) bool {
		return v.Demand(now, now).MetBy(Progress{Serving: true, SafeTime: now - lag, Lag: lag})
	}
	require.True(t, answers(24_000))
	known.Bug(t, "RC1", func(t known.T) { require.True(t, answers(29_000)) })
}
