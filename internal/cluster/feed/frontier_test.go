package feed

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Replies come in any order, and some never.
func TestAFrontierThatIsToldOnlyTheNewsHasAllOfAnothers(t *testing.T) {
	const shards = 50
	r, logs := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]Timeline{{{1, 1}}}, shards)
	owner, asker := NewFrontier(logs), NewFrontier(logs)
	type reply struct {
		b   []byte
		all Ends
	}
	var replies []reply
	told := 0
	for step := range uint64(5000) {
		switch shard := r.IntN(shards); r.IntN(100) {
		case 0:
			owner = NewFrontier(logs)
		case 1, 2, 3, 4, 5, 6, 7, 8, 9, 10:
			logs[shard] = Timeline{{1, step + 1}}
			owner.hear(shard, logs[shard], time.Time{})
		default:
			owner.Add(Ends{{shard, Era{1, step}}})
		}
		var request, e wire.Encoder
		asker.Ask(&request, "owner")
		owner.Tell(&e, DecodeFrontierRequest(wire.NewDecoder(request.B)))
		replies, told = append(replies, reply{e.B, owner.Ends()}), told+len(DecodeEnds(wire.NewDecoder(e.B)))
		if i := r.IntN(4); i < len(replies) {
			if r.IntN(5) > 0 {
				asker.Hear(wire.NewDecoder(replies[i].b), "owner")
				has := asker.Ends()
				for _, end := range replies[i].all {
					require.True(t, slices.ContainsFunc(has, func(own End) bool { return own.Shard == end.Shard && own.Entries >= end.Entries }))
				}
			}
			replies = slices.Delete(replies, i, i+1)
		}
	}
	require.Less(t, told/5000, shards/2)
}
