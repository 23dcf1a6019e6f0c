package table

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// decide changes or adds so many rows, each of which takes about 16 KiB.
func decide(t *placement.Table, draw *rand.Rand, n int) *placement.Table {
	var rows []*placement.Row
	for _, key := range draw.Perm(1000)[:n] {
		var w placement.Window
		for i := range topology.Hash(1000) {
			w = append(w, topology.Range{First: 2 * i, Last: 2 * i})
		}
		rows = append(rows, &placement.Row{ID: placement.Key{Job: fmt.Sprint(key)}.ID(), Windows: []placement.Window{w}, Quota: draw.Int64()})
	}
	terms := t.Terms
	terms.Epoch += draw.Uint64N(2)
	return t.With(rows, terms)
}

func rowsOf(t *placement.Table) []*placement.Row {
	return slices.SortedFunc(t.All(), func(a, b *placement.Row) int { return a.ID.Compare(b.ID) })
}

// The table changes between a fetch's pages, and now and then goes back and takes another course.
func TestACopyIsAlwaysATableThatTheShardHasHad(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	history := []*placement.Table{decide(new(placement.Table), draw, 600)}
	var copied *placement.Table
	pages := 0
	for range 12 {
		if draw.IntN(3) == 0 {
			history = history[:1+draw.IntN(len(history))]
		}
		var err error
		copied, err = fetch(copied, func(request *Request, reply *Reply) error {
			if pages++; draw.IntN(2) == 0 {
				history = append(history, decide(history[len(history)-1], draw, draw.IntN(20)))
			}
			proto.Merge(reply, Answer(history[len(history)-1], request.Position))
			return nil
		})
		require.NoError(t, err)
		want := history[len(history)-1]
		require.Equal(t, want.Terms, copied.Terms)
		require.Equal(t, want.Bytes(), copied.Bytes())
		require.True(t, slices.EqualFunc(rowsOf(want), rowsOf(copied), func(a, b *placement.Row) bool { return a.ID == b.ID && a.Quota == b.Quota && a.Extends(b) }))
	}
	require.Greater(t, pages, 16, "some copies took several pages")
}

func BenchmarkRow(b *testing.B) {
	var rows []*placement.Row
	for i := range 10_000 {
		rows = append(rows, &placement.Row{ID: placement.Key{Job: fmt.Sprint(i)}.ID(), Windows: []placement.Window{nil}})
	}
	t := new(placement.Table).With(rows, placement.Terms{})
	for i := 0; b.Loop(); i++ {
		t.Row(rows[i%len(rows)].ID)
	}
}
