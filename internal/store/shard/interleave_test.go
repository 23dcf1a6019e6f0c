package shard

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestTwoSendersWithoutALabelAreNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		gaps    []int64 // repeated
		noticed bool
	}{
		"one sender":            {[]int64{15_000}, false},
		"a late scrape":         {[]int64{15_500, 14_500}, false},
		"a missed scrape":       {[]int64{15_000, 30_000, 15_000}, false},
		"two, 1 ms apart":       {[]int64{1, 14_999}, true},
		"two, at their offsets": {[]int64{4_000, 11_010, 3_990, 11_000}, true},
	} {
		for _, swapped := range []bool{false, true} { // one sender's samples may arrive later than the other's
			l, at := newLeader(t, testLimits), epoch
			for gaps := range slices.Chunk(slices.Repeat(c.gaps, 12/len(c.gaps)), 2) {
				times := []int64{at + gaps[0], at + gaps[0] + gaps[1]}
				if at = times[1]; swapped {
					slices.Reverse(times)
				}
				l.write(float("x", times[0], 1))
				l.write(float("x", times[1], 1))
			}
			require.Equal(t, c.noticed, testutil.ToFloat64(l.config.Metrics.interleaved) > 0, name)
		}
	}
}
