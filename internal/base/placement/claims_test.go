package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATableCoversWhatShardsClaim(t *testing.T) {
	a, b, c := shards(8, 1), shards(8, 2), shards(8, 3)
	row := func(windows ...Window) *Row { return &Row{Windows: windows, Quota: 1} }
	for name, test := range map[string]struct {
		own       *Row
		terms     Terms
		claims    []Claim
		want      *Row
		ringFirst bool
	}{
		"it has them":         {own: row(a, b), claims: []Claim{{Row: row(a), Leads: true}, {Row: row(a, b)}}},
		"it lacks a window":   {own: row(a), claims: []Claim{{Row: row(a, b, a)}, {Row: row(a, b)}}, want: row(a, b, a)},
		"it lacks the row":    {claims: []Claim{{Row: row(a)}}, want: row(a)},
		"a shard differs":     {own: row(a, b), claims: []Claim{{Row: row(a, c)}}, want: row(a, b, c)},
		"it differs":          {own: row(a, b), claims: []Claim{{Row: row(a, c), Leads: true}}, want: row(a, c, b)},
		"series without rows": {claims: []Claim{{}}, ringFirst: true},
		"beside the ring":     {own: row(nil, a), claims: []Claim{{}}},
		"beside a window":     {claims: []Claim{{}, {Row: row(a)}}, want: row(a, nil)},
		"it has been closed":  {terms: Terms{Closed: true}, claims: []Claim{{Row: row(a)}}, want: row(a, nil)},
	} {
		table := new(Table).With(nil, test.terms)
		if test.own != nil {
			table = table.With([]*Row{test.own}, test.terms)
		}
		var want []*Row
		if test.want != nil {
			want = append(want, test.want)
		}
		changed, ringFirst := table.Covering(test.claims)
		require.Equal(t, want, changed, name)
		require.Equal(t, test.ringFirst, ringFirst, name)
	}
}
