package samples

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// Package scan holds all ways of reading copies to the rule: see FuzzCopies.

// A pairDB has the copies of one series. The sender a leads.
type pairDB struct {
	*testing.T
	*DB
}

func senderNamed(name string) pairs.Source {
	return pairs.SourceOf("", nil, []labels.Label{{Name: "replica", Value: name}})
}

func newPairDB(t *testing.T) pairDB {
	db, err := open(t.TempDir(), Options{})
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	a := senderNamed("a")
	db.SetTurns(&Turns{Groups: map[pairs.Group]pairs.Turns{a.Group: {{Order: []pairs.Sender{a.Sender, senderNamed("b").Sender}}}}})
	return pairDB{t, db}
}

// send stores samples whose values are their times.
func (p pairDB) send(sender string, from, to, interval int64) {
	id, err := p.Create(AppendKey(nil, labels.FromStrings("__name__", "x", pairs.StoredLabel, senderNamed(sender).Value())))
	for at := from; at <= to && err == nil; at += interval {
		_, err = p.Append(id, at, float64(at))
	}
	require.NoError(p, err)
}

// joined returns the merged series at a pin.
func (p pairDB) joined(pin uint64) (*View, ID) {
	search := pinned(p, p.DB, pin).For(nil).Search(nil, 0, math.MaxInt64, nil)
	ids, err := search.Candidates(p.Context())
	require.NoError(p, err)
	require.Len(p, ids, 1)
	return search.View(), ids[0]
}

func TestNoRowIsBorrowedAcrossAWriteToAnotherCopy(t *testing.T) {
	const end = 10 * hourMillis
	p := newPairDB(t)
	p.BeginEntry(1)
	p.send("a", 0, end, 15_000)
	earlier, id := p.joined(1)
	p.BeginEntry(2)
	p.send("b", end+20_000, end+50_000, 15_000)
	later, _ := p.joined(2)

	const maxt = end + 20_000 // The samples that make b's first one show are later.
	before, _ := timesOf(earlier, id, end, maxt)
	after, _ := timesOf(later, id, end, maxt)
	require.Equal(t, []int64{end}, before)
	require.Equal(t, []int64{end, maxt}, after)
	require.False(t, earlier.Borrow(later, []ID{id}, end, maxt))
	require.False(t, later.Borrow(earlier, []ID{id}, end, end+1))
	require.True(t, later.Borrow(earlier, []ID{id}, 0, hourMillis))
}

func TestAnEvenLeaderIsReadAlone(t *testing.T) {
	const end = 10 * hourMillis
	p := newPairDB(t)
	p.BeginEntry(1)
	p.send("a", 0, end/2, 15_000)
	p.send("a", end/2+60_000, end, 15_000)
	p.send("b", 7_000, end+7_000, 15_000)
	for _, where := range []string{"in the head", "in a block"} {
		v, id := p.joined(1)
		var r Reader
		r.Reset(v, 0, end+10_000)
		var rest float64 = end + 10_000
		_, err := r.Stretches(id, 0, func(mint, maxt int64, _ *Reader) error { rest -= float64(maxt - mint); return nil })
		require.NoError(t, err)
		require.Less(t, rest, 400_000.0, "%s, only the birth and the gap need the rule, and the 2 minutes after each in which a counter may catch up", where)
		p.Cut(Checkpoint{Applied: 1})
		require.NoError(t, p.Flush())
	}
}

func TestMergingReservesItsMemory(t *testing.T) {
	p := newPairDB(t)
	p.BeginEntry(1)
	p.send("b", 0, 100_000, 1)
	v, id := p.joined(1)
	for poolBytes, fits := range map[int64]bool{2 << 20: false, 64 << 20: true} {
		var r Reader
		account := budget.NewPool("the store", poolBytes).Open()
		r.ReserveFrom(account)
		r.Reset(v, 0, 100_000)
		require.Equal(t, fits, r.Read(id) == nil)
		require.LessOrEqual(t, int64(floatBytes*len(r.T)), account.Held())
	}
}

// Two samples that are far apart are even too. The next is then awaited for long, but that says nothing once it has come.
func TestAStretchEndsWhereTheLeaderChangesItsPace(t *testing.T) {
	p := newPairDB(t)
	p.BeginEntry(1)
	p.send("a", 1_000_000, 1_280_000, 280_000)
	p.send("a", 1_295_000, 1_610_000, 15_000)
	v, id := p.joined(1)
	times, err := timesOf(v, id, 0, 1_620_000)
	require.NoError(t, err)
	require.Len(t, times, 24)
}

func TestAMergedTableServesOnlyWhileNothingElseHasAPart(t *testing.T) {
	const gap, end = 10 * hourMillis, 20 * hourMillis
	p := newPairDB(t)
	p.BeginEntry(1)
	p.send("a", 0, gap-10*60_000, 15_000)
	p.send("a", gap+10*60_000, end, 15_000)
	p.send("b", 7_000, end, 15_000)
	p.Cut(Checkpoint{Applied: 1})
	require.NoError(t, p.Flush())
	require.NoError(t, p.compact(t.Context()))
	servesGap := func(pin uint64) (serves bool) {
		v, id := p.joined(pin)
		var r Reader
		r.Reset(v, 0, end)
		_, err := r.Stretches(id, chunk.WholeCells, func(mint, maxt int64, _ *Reader) error {
			serves = serves || mint < gap && gap < maxt
			return nil
		})
		require.NoError(t, err)
		return serves
	}
	p.BeginEntry(2)
	require.True(t, servesGap(1))

	same, a := pinned(t, p.DB, 1).Turns(), senderNamed("a")
	p.SetTurns(&Turns{Groups: map[pairs.Group]pairs.Turns{a.Group: append(same.Of(a.Group), pairs.Turn{From: gap, Order: []pairs.Sender{a.Sender}})}})
	require.False(t, servesGap(2), "a late pulse has changed the turns")
	require.True(t, servesGap(1))

	p.BeginEntry(3)
	p.SetTurns(same)
	p.send("b", gap+1, gap+1, 1)
	require.False(t, servesGap(3), "a head has a late sample")
	p.Cut(Checkpoint{Applied: 3})
	require.NoError(t, p.Flush())
	require.False(t, servesGap(3), "another block has it")
	p.flushes.Add(int64(p.quietFlushes))
	require.NoError(t, p.compact(t.Context()))
	require.True(t, servesGap(3))
	require.False(t, servesGap(1), "the table has a sample that the pin hides")
}

func TestAStretchEndsBeforeASampleThatATakeoverShows(t *testing.T) {
	const step, last = 90_000, 20 * 90_000
	const hidden = last + step + 35_000
	p := newPairDB(t)
	p.BeginEntry(1)
	p.send("a", 0, last, step)
	p.send("b", 35_000, hidden, step)
	a, b := senderNamed("a"), senderNamed("b")
	p.SetTurns(&Turns{Groups: map[pairs.Group]pairs.Turns{a.Group: {{Order: []pairs.Sender{a.Sender, b.Sender}}, {From: hidden + 100_000, Order: []pairs.Sender{b.Sender}}}}})
	v, id := p.joined(1)
	for _, maxt := range []int64{hidden, 2 * hidden} {
		times, err := timesOf(v, id, last, maxt)
		require.NoError(t, err)
		require.Equal(t, []int64{last, hidden}, times[:min(2, len(times))])
	}
}
