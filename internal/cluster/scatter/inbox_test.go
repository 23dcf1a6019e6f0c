package scatter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

func TestAnInboxGivesBackJustWhatItHasReserved(t *testing.T) {
	const others = 1 << 20
	for size, each := range map[int]int64{smallMessage - 1: 0, smallMessage: 0, smallMessage + 1: smallMessage + 1} {
		b := inbox{account: budget.NewPool("query-0", 1<<30).Open()}
		require.NoError(t, b.account.Reserve(others))
		for range 2 {
			b.put(outcome{reply: make([]byte, size)})
		}
		require.Equal(t, others+2*each, b.account.Held())
		b.release(b.take()[0].reply)
		require.Equal(t, others+each, b.account.Held())
		b.close()
		b.put(outcome{reply: make([]byte, size)})
		require.EqualValues(t, others, b.account.Held())
	}
}

func TestAnInboxWithoutMemoryDropsOnlyLargeReplies(t *testing.T) {
	b := inbox{account: budget.NewPool("query-0", 1<<30).Open().WithQuota(1)}
	for _, size := range []int{smallMessage, smallMessage + 1} {
		b.put(outcome{reply: make([]byte, size)})
		o := b.take()[0]
		require.Equal(t, size > smallMessage, o.dropped != nil)
		b.release(o.reply)
		require.Zero(t, b.account.Held())
	}
}
