package pairs_test

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairspb"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
)

// A request has some pulses of one sender.
type request struct {
	sender pairs.Sender
	times  []int64
	sentAt int64
}

// requests cuts the first pulses of a group into requests, of which some are late, and returns those pulses too.
func (d *drawing) requests() (all []request, pulses map[pairs.Sender][]int64) {
	pulses = map[pairs.Sender][]int64{}
	for _, sender := range []pairs.Sender{"a", "b", "c"} {
		own := d.pulses[1][sender]
		pulses[sender] = own[:min(len(own), 500)]
		for times := range slices.Chunk(pulses[sender], 1+d.IntN(8)) {
			delay := []int64{second, 10 * second, 100 * second, 1000 * second}[d.IntN(4)]
			all = append(all, request{sender, times, times[0] + d.Int64N(delay)})
		}
	}
	slices.SortStableFunc(all, func(a, b request) int { return cmp.Compare(a.sentAt, b.sentAt) })
	return all, pulses
}

func reload(t *testing.T, l *pairs.Ledger) *pairs.Ledger {
	var state pairspb.Ledger
	require.NoError(t, wire.Unmarshal(wire.Marshal(l.State()), &state))
	loaded, err := pairs.LoadLedger(&state)
	require.NoError(t, err)
	require.Equal(t, l.Bytes(), loaded.Bytes())
	return loaded
}

// by returns how the turns read before a time.
func by(turns pairs.Turns, t int64) (read pairs.Turns) {
	for _, turn := range turns {
		if turn.From < t {
			read = append(read, pairs.Turn{From: turn.From, Order: turn.Order})
		}
	}
	return read
}

// Pulses come in any order and twice, while the ledger forgets what is sealed, and is saved and loaded.
func TestALedgerEqualsTheModel(t *testing.T) {
	forDrawings(t, func(t *testing.T, d *drawing) {
		requests, pulses := d.requests()
		ledger := new(pairs.Ledger)
		for i, r := range requests {
			handedOut := ledger.Turns()
			before := by(handedOut, math.MaxInt64)
			from, changed := ledger.Add(r.sender, r.times...)
			if !changed {
				from = math.MaxInt64
			}
			require.GreaterOrEqual(t, from, r.times[0]-50*second)
			require.Equal(t, by(before, from), by(ledger.Turns(), from))
			require.Equal(t, before, by(handedOut, math.MaxInt64))

			again := requests[d.IntN(i+1)]
			_, changed = ledger.Add(again.sender, again.times[0]+d.Int64N(second))
			require.False(t, changed)
			if d.IntN(20) == 0 {
				ledger.Forget(slices.MinFunc(requests[i:], func(a, b request) int { return cmp.Compare(a.times[0], b.times[0]) }).times[0] - 1)
				ledger = reload(t, ledger)
			}
		}
		require.Equal(t, pairstest.Turns(pulses), ledger.Turns())
	})
}

func TestALedgerForgetsSealedPulsesAndExpiredTurns(t *testing.T) {
	const hour = 60 * pairstest.Minute
	var ledger pairs.Ledger
	var bytes []int64
	for now := -hour; now < 20*hour; now += second {
		ledger.Add(pairs.Sender(rune('a'+(now+hour)/hour)), now)
		if now%hour == 0 {
			ledger.Forget(now - hour)
			ledger.Expire(now - 3*hour)
			bytes = append(bytes, ledger.Bytes())
		}
	}
	require.InEpsilon(t, bytes[6], bytes[len(bytes)-1], 0.1)
	require.Equal(t, 3, ledger.Senders())
	require.False(t, ledger.Has("a"))
	leader, _, _ := ledger.Turns().Leader(16*hour - pairs.Foresight)
	require.Equal(t, pairs.Sender("q"), leader)
	_, changed := ledger.Add("late", 17*hour)
	require.False(t, changed)
}

func TestMalformedStateIsRefused(t *testing.T) {
	for _, state := range []*pairspb.Ledger{
		{Lanes: []*pairspb.Lane{{Indexes: []int64{1}}}},
		{Lanes: []*pairspb.Lane{{Indexes: []int64{2, 1}, Words: []uint64{1, 1}}}},
		{Turns: []*pairspb.Turn{{From: 1}}},
	} {
		_, err := pairs.LoadLedger(state)
		require.Error(t, err)
	}
}

func BenchmarkATimelyPulse(b *testing.B) {
	var ledger pairs.Ledger
	for now := int64(0); b.Loop(); now += second {
		ledger.Add("a", now)
		ledger.Add("b", now-3*second)
		if now%pairstest.Minute == 0 {
			ledger.Forget(now - 120*pairstest.Minute)
		}
	}
}
