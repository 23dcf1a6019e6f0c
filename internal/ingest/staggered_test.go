package ingest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// This file is about targets whose series each have their own times.

// staggeredPair plays 700 s of a pair that scrapes every 30 s, and whose preferred sender is down from 200 s until back.
// It has 12 lasting series, and a 13th that ends meanwhile. Each is the result of a rule group of its own, or is scraped with a timestamp of its own.
func staggeredPair(f fleet, series []string, scraped bool, offset, back int64) {
	for now := range int64(700) {
		for i, sender := range []string{"a", "b"} {
			if sender == "a" && 200 <= now && now < back || sender == "b" && now < 60 {
				continue
			}
			phase := (now + int64(i)*offset) % 30
			if phase == 0 {
				f.write(sender, now, 1, nodeUp, fmt.Sprint(nodeX, " new=", now >= 200))
			}
			for n := range int64(len(series)) {
				switch {
				case n == 12 && now >= 200:
				case scraped && phase == 0:
					f.write(sender, now-(now+n)%12, 1, series[n])
				case !scraped && phase == n*29/11%30:
					f.write(sender, now, 1, series[n])
				}
			}
		}
	}
}

func TestKnownASweepHidesNoSeriesThatHasItsOwnTimes(t *testing.T) {
	f, series, hidden := newFleet(t), numbered("memory job=node instance=1 n=%d", 13), 0
	staggeredPair(f, series, true, 8, 270)
	for _, lasting := range series[:12] {
		require.Equal(t, 1.0, f.reads(lasting, 150))
		for at := int64(200); at < 700; at++ {
			if f.reads(lasting, at) != 1 {
				hidden++
			}
		}
	}
	known.Bug(t, "HW4", func(t known.T) { require.Zero(t, hidden, "seconds in which a series is hidden") })
}
