package scan_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/retention"
)

// hidingOdd hides the samples before some time of the series whose label n is odd.
func hidingOdd(t *testing.T, before int64) *retention.Floors {
	floors, err := retention.Horizons{{Filters: []retention.Bound{{Selector: `{n=~".*[13579]"}`, Before: before}}, Others: retention.None}}.Compile()
	require.NoError(t, err)
	return floors
}

// FuzzRetentionOfCopies holds a read in which only some series have expired to two reads, in which all have and none has.
func FuzzRetentionOfCopies(f *testing.F) {
	for seed := range uint64(3) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		s, c := drawCopyStory(rand.New(rand.NewPCG(seed, 4)), false), newCluster(t, 1, seed)
		c.Uncached = true
		shard := &c.Shards[0]
		rounds := s.store(t, shard.Samples)
		c.LoadInBlocks(slices.Concat(rounds[1:]...))
		shard.Samples.SetTurns(turnsOf(slices.Concat(rounds[:]...)))
		for range 40 {
			q, _ := s.drawQuery()
			if strings.HasPrefix(q.Text, "count ") || strings.Contains(q.Text, "unless") { // which mix series
				continue
			}
			floor := s.anyTime()
			read := func(hiddenBefore int64, hidden *retention.Floors, values string) (lines []string) {
				shard.HiddenBefore, shard.Hidden = &hiddenBefore, hidden
				answer, err := c.Query(q)
				require.NoError(t, err)
				return slices.DeleteFunc(linesOf(answer), func(line string) bool {
					_, n, _ := strings.Cut(line, ` n="`)
					return n == "" || values != "" && !strings.Contains(values, n[:1])
				})
			}
			want := append(read(floor, nil, "13579"), read(math.MinInt64, nil, "02468po")...)
			require.ElementsMatch(t, want, read(math.MinInt64, hidingOdd(t, floor), ""), "%v from %d", q, floor)
		}
	})
}
