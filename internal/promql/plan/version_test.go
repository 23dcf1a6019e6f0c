package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

func TestNodesWithOtherRulesForHAGroupsEvaluateTogetherOnlyWithoutCopies(t *testing.T) {
	p, err := New("sum(x)", 0, 0, 0, Options{})
	require.NoError(t, err)
	before := mergesSince() - 1
	for _, hasCopies := range []bool{false, true} {
		for _, f := range []*Fragment{{Program: p.Root.Program(p.Lookback), Grid: p.Grid}, NewLookup(SendSamples, Lookup{})} {
			var ours, theirs wire.Encoder
			f.MergesAlike = hasCopies
			f.Encode(&ours)
			require.NoError(t, CheckEvaluator(ours.B, func() bool { return hasCopies }))
			d := wire.NewDecoder(ours.B)
			require.Equal(t, hasCopies, before < decodeEvaluators(d).oldest, "whether an old store declines")

			theirs.Int(0)
			theirs.Int(before)
			err := CheckEvaluator(append(theirs.B, d.B...), func() bool { return hasCopies })
			require.Equal(t, hasCopies && f.Root != nil, failure.KindOf(err) == failure.Declined, "an old query node falls back on raw samples")
		}
	}
}
