package samples

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

func TestAPinnedViewHasTheTurnsOfItsPin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		db := openTest(t, t.TempDir(), Options{})
		first, second := new(Turns), new(Turns)
		db.BeginEntry(1)
		put(t, db, 0, 1000, false)
		db.BeginEntry(2)
		db.SetTurns(first)
		db.BeginEntry(3)
		db.BeginEntry(4)
		put(t, db, 0, 2000, false)
		db.SetTurns(second)
		for index, want := range []*Turns{nil, nil, first, first, second, second} {
			require.True(t, want == pinned(t, db, uint64(index)).Turns(), "pin %d", index)
		}
		require.False(t, pinned(t, db, 1).Borrow(pinned(t, db, 2), nil, 0, 5000))

		time.Sleep(2 * undoMargin)
		db.BeginEntry(5)
		view := db.View()
		defer view.Close()
		require.ErrorIs(t, view.Pin(3), ErrPinLost)
		require.Same(t, second, view.Turns())
	})
}

func TestOldTurnsAreBounded(t *testing.T) {
	db, groups := openTest(t, t.TempDir(), Options{}), map[pairs.Group]pairs.Turns{}
	for group := range pairs.Group(mostTurnsBytes / groupBytes / 4) {
		groups[group] = nil
	}
	for index := range uint64(10) {
		db.BeginEntry(1 + index)
		db.SetTurns(&Turns{Groups: groups})
	}
	require.NotNil(t, pinned(t, db, 6).Turns())
	view := db.View()
	defer view.Close()
	require.ErrorIs(t, view.Pin(3), ErrPinLost)
}
