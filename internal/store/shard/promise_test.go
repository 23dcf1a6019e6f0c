package shard

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var haStories = flag.Uint64("ha.stories", 2000, "how many stories of each kind the rule of HA elections is held to")

// A thinning takes scrapes out of a story. It returns whether a sender has the n-th scrape of a series.
type thinning func(random *rand.Rand) func(sender string, series int, n int64) bool

// chance returns a draw that is the same whenever its arguments are.
func chance(seed uint64, sender string, series int, n int64) float64 {
	return rand.New(rand.NewPCG(seed+uint64(sender[0])<<8+uint64(series), uint64(n)*0x9e3779b97f4a7c15)).Float64()
}

var thinnings = map[string]thinning{
	"outages and backlogs": func(*rand.Rand) func(string, int, int64) bool {
		return func(string, int, int64) bool { return true }
	},
	"one sender seldom, but regularly": func(random *rand.Rand) func(string, int, int64) bool {
		every, from := 2+random.Int64N(30), random.Int64N(60)
		return func(sender string, _ int, n int64) bool { return sender != "a" || n < from || n%every == 0 }
	},
	"each sender has few scrapes": func(random *rand.Rand) func(string, int, int64) bool {
		seed, share := random.Uint64(), 0.02+0.5*random.Float64()
		return func(sender string, series int, n int64) bool { return chance(seed, sender, series, n) < share }
	},
	"a sparse series, which some senders miss": func(random *rand.Rand) func(string, int, int64) bool {
		seed, share := random.Uint64(), 0.02+0.3*random.Float64()
		return func(sender string, series int, n int64) bool {
			return chance(seed, "-", series, n) < share && chance(seed, sender, series, n) < 0.7
		}
	},
}

// drawThinStory returns a troubled story with fewer scrapes. With markers, the first scrape that is taken
// out becomes a stale marker, as in Prometheus. A sender that goes down sends none.
func drawThinStory(seed uint64, thin thinning, markers bool) story {
	random := rand.New(rand.NewPCG(seed, 7))
	s, has := drawStory(random, true), thin(random)
	for i := range s.deliveries {
		d := &s.deliveries[i]
		d.times = slices.DeleteFunc(slices.Clone(d.times), func(t int64) bool {
			n := (t - epoch) / s.intervals[d.series]
			if has(d.sender, d.series, n) {
				return false
			}
			if markers && n > 0 && has(d.sender, d.series, n-1) {
				d.markers = append(d.markers, t)
				return false
			}
			return true
		})
	}
	s.deliveries = slices.DeleteFunc(s.deliveries, func(d delivery) bool { return len(d.times) == 0 })
	return s
}

// A report is a sample or a stale marker, as a shard gets it.
type report struct {
	t      int64
	sender string
	marker bool
}

// reports returns those of a series, in the order in which they arrive.
func (s story) reports(series int) (all []report) {
	for _, d := range s.deliveries {
		if d.series != series {
			continue
		}
		for _, t := range d.times {
			all = append(all, report{t, d.sender, slices.Contains(d.markers, t)})
		}
		if d.repeats {
			all = append(all, all[len(all)-len(d.times):]...)
		}
	}
	return all
}

// breach holds one series to the promise: it has one sender's samples for all the time that any has delivered, but for a
// takeover, which lasts at most 30 s and two scrapes. The fates are in order. A sample in longer is judged by that interval.
func breach(fates []fate, interval int64, longer map[fate]int64) error {
	var stored []int64
	for _, f := range fates {
		if f.stored {
			stored = append(stored, f.t)
		}
	}
	var since int64 // nothing has been stored since, though samples have come without a break
	var takeover int64
	for i, f := range fates {
		if i == 0 || f.t-fates[i-1].t > interval+second {
			since, takeover = f.t, 0
		}
		takeover = max(takeover, 30*second+2*max(interval, longer[f]))
		if f.t-since > takeover {
			return fmt.Errorf("nothing is stored from %d to %d", since-epoch, f.t-epoch)
		}
		if next, _ := slices.BinarySearch(stored, f.t-takeover); next == len(stored) || stored[next] > f.t+takeover {
			return fmt.Errorf("the sample of %s at %d is dropped, and is no duplicate", f.sender, f.t-epoch)
		}
		if f.stored {
			since, takeover = f.t, 0
		}
	}
	return nil
}

// Once a sender has said that a series is gone, and none has delivered a sample since, it ends within a takeover.
func TestEverySeriesEnds(t *testing.T) {
	patient := testLimits
	patient.LateWindow, patient.SeriesIdleAfter = 40*time.Hour, time.Hour
	for name, thin := range thinnings {
		for seed := range *haStories / 40 {
			t.Run(fmt.Sprint(name, ", seed=", seed), func(t *testing.T) {
				t.Parallel()
				s, l := drawThinStory(seed, thin, true), newLeader(t, patient)
				fates := s.tell(l)
				l.wait(11 * minute)
				for series, interval := range s.intervals {
					require.NoError(t, breach(fates[series], interval, nil))
					reports, stored := s.reports(series), l.stored(fmt.Sprint("x", series))
					for _, r := range reports {
						by := r.t + 30*second + 2*interval
						if !r.marker || slices.ContainsFunc(fates[series], func(f fate) bool { return r.t <= f.t && f.t <= by }) {
							continue
						}
						n := sort.Search(len(stored), func(i int) bool { return stored[i].t > by })
						require.True(t, n == 0 || stored[n-1].marker, "series %d outlasts the marker of %s at %d", series, r.sender, r.t-epoch)
					}
					for _, r := range stored {
						require.True(t, slices.ContainsFunc(reports, func(sent report) bool { return sent.t == r.t && sent.marker == r.marker }), "nobody sent %v", r)
					}
				}
			})
		}
	}
}

// stored returns a series' samples and markers, without their senders.
func (l *leader) stored(name string) (all []report) {
	for _, line := range contents(l.t, l.Machine) {
		var t int64
		var v string
		if _, err := fmt.Sscanf(line, name+"@%d=%s", &t, &v); err == nil {
			all = append(all, report{t: epoch + t, marker: v == "NaN"})
		}
	}
	return all
}
