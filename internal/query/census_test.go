package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/query/root"
)

// Each series is asked for before it exists, and while a census that lacks it may still serve.
func TestANewSeriesShowsInTimeOnAShardThatWasSkipped(t *testing.T) {
	t.Parallel()
	for busy, due := range map[bool]time.Duration{false: 0, true: 5 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			c, n := start(t)
			if n.skipper = root.NewSkipper(1); busy {
				keepBusy(t, n)
			}
			time.Sleep(5 * time.Second)
			var skipped int64
			for i := range 4 {
				at, written := time.Now(), time.Time{}
				for tick := range int64(200) {
					if tick%10 == 0 { // Another sender keeps the census in flux, but touches no panel.
						writeOne(t, c, 100, time.Now().Add(5*time.Minute), write.Origin{})
					}
					if tick == 20+7*int64(i) {
						writeOne(t, c, i, at, write.Origin{})
						written = time.Now()
					}
					// The panels come round again, so those that were cached without the series must not stay so.
					text := fmt.Sprintf(`count by (x%d) (m{n="%d"})`, tick%80, i)
					end := at.Truncate(time.Second).UnixMilli() + 1000
					o := Options{Linger: 20 * time.Millisecond}
					valueAt(t, n, `m{n="none"}`, time.Now(), o) // which makes the census worth its cost
					result, err := n.Query(t.Context(), Request{Text: text, Start: end, End: end, Options: o}, nil)
					require.NoError(t, err)
					if !written.IsZero() && time.Since(written) >= due {
						require.NotEmpty(t, result.Value, "%s after the write", time.Since(written))
					}
					skipped += result.Stats.Skipped
					time.Sleep(20 * time.Millisecond)
				}
			}
			require.Greater(t, skipped, int64(300))
		})
	}
}
