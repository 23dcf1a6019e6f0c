package pairs

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two ledgers have had different pulses, and then get the same ones and a promotion, each in its own order.
func TestAPromotionGivesLedgersTheSameOrder(t *testing.T) {
	type pulse struct {
		sender Sender
		t      int64
	}
	senders := []Sender{"r=a", "r=b", "r=c"}
	const common, promoted, end = 300 * second, 1500 * second, 1600 * second
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		first := senders[random.IntN(len(senders))]
		var orders [][]Sender
		for range 2 {
			all := []pulse{{first.Promotion(), promoted}, {first.Promotion(), 2 * end}} // Nobody is alive at the second.
			for _, sender := range senders {
				for at := random.Int64N(common/(10*second)) * 10 * second; at < end; at += 10 * second {
					all = append(all, pulse{sender, at})
				}
			}
			var inOrder, shuffled Ledger
			for _, p := range all {
				inOrder.Add(p.sender, p.t)
			}
			for _, i := range random.Perm(len(all)) {
				shuffled.Add(all[i].sender, all[i].t)
			}
			turns := shuffled.Turns()
			require.Equal(t, inOrder.Turns(), turns, "seed %d", seed)
			require.LessOrEqual(t, turns[len(turns)-1].From, int64(promoted))
			orders = append(orders, turns[len(turns)-1].Order)
		}
		require.Equal(t, orders[0], orders[1], "seed %d", seed)
		require.Equal(t, first, orders[0][0])
		require.True(t, slices.IsSorted(orders[0][1:]))
	}
}
