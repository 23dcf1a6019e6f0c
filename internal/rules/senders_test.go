package rules

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/ingest"
)

func TestOnlyASenderThatCatchesUpKeepsSettingRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, c := range map[string]struct {
		lateness  func(second int64) int64
		catchesUp bool
	}{
		"steady":         {func(int64) int64 { return 100 }, false},
		"in bursts":      {func(second int64) int64 { return 100 + second%60 }, false},
		"erratic":        {func(int64) int64 { return 100 + random.Int64N(30) }, false},
		"falling behind": {func(second int64) int64 { return 100 + second/2 }, false},
		"gaining slowly": {func(second int64) int64 { return 500 - second/10 }, true},
		"newest first":   {func(second int64) int64 { return 10 + 2*second }, true},
	} {
		s := senders{}
		for second := range int64(300) {
			s.note(ingest.Delivery{Newest: (second - c.lateness(second)) * 1000}, second*1000, 0)
			if second > 120 {
				require.Equal(t, c.catchesUp, s.expected() > second*1000, "%s, after %d s", name, second)
			}
		}
	}
}

func TestTheQueuesThatAreFollowedAreBounded(t *testing.T) {
	s := senders{}
	for queue := range uint64(mostQueues + 100) {
		s.note(ingest.Delivery{Queue: queue}, 0, 0)
	}
	require.Len(t, s, mostQueues)
}
