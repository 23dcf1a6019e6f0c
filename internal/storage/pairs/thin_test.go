package pairs_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
)

type copySet = map[pairs.Source]pairstest.History

func (d *drawing) sources() []pairs.Source {
	return slices.SortedFunc(maps.Keys(d.copies), func(a, b pairs.Source) int { return cmp.Compare(a.Value(), b.Value()) })
}

// calmDown has the first group's senders scrape steadily through two long times, with a little trouble. The other copies mostly pause then.
func (d *drawing) calmDown() {
	d.interval = min(d.interval, 280*second)
	for half := range int64(2) {
		from := half*d.length/2 + d.Int64N(d.length/8)
		to := min(from+d.length/4+d.Int64N(d.length/8), from+200*d.interval+10*pairstest.Minute)
		for _, source := range d.sources() {
			from, to := from+d.Int64N(3*d.interval), to+d.Int64N(3*d.interval)
			var steady pairstest.History
			if source.Group == 1 || d.IntN(4) == 0 {
				steady = d.steady(from, to)
			}
			own := d.copies[source]
			d.copies[source] = slices.Concat(own.Within(0, from-1), steady, own.Within(to, d.length*2))
			if pulses := d.pulses[source.Group]; pulses[source.Sender] != nil {
				for at := from; at < to; at += second {
					pulses[source.Sender] = append(pulses[source.Sender], pairs.Pulse(at))
				}
				pulses[source.Sender] = slices.Compact(slices.Sorted(slices.Values(pulses[source.Sender])))
			}
		}
	}
}

func (d *drawing) steady(from, to int64) (steady pairstest.History) {
	interval, jitter, trouble := d.interval, []int64{1, 1, 500, d.interval / 3}[d.IntN(4)], []int{20, 60, 1000}[d.IntN(3)]
	if d.IntN(5) == 0 {
		interval = max(interval*(1+d.Int64N(8))/4, second)
	}
	for at := from / 500 * 500; at < to-jitter; at += interval {
		s := pairstest.Sample{T: max(from, at+d.Int64N(min(jitter, interval))), V: 1 + d.Float64()}
		switch d.IntN(3 * trouble) {
		case 0:
			s = pairstest.Marker(s.T)
		case 1:
			s.V = 0
		case 2:
			at += d.Int64N(5) * interval
			continue
		}
		if len(steady) == 0 || steady[len(steady)-1].T < s.T {
			steady = append(steady, s)
		}
	}
	return steady
}

// backfill draws a few runs of samples without a sender.
func (d *drawing) backfill() (plain pairstest.History) {
	for at := d.Int64N(d.length / 10); at < d.length; at += 1 + d.Int64N([]int64{d.interval, 3 * d.interval, 20 * d.interval}[d.IntN(3)]) {
		if plain = append(plain, pairstest.Sample{T: at, V: 7}); d.IntN(5) == 0 {
			plain[len(plain)-1] = pairstest.Marker(at)
		}
	}
	return plain
}

func all(pairs.Source, pairstest.Sample) bool { return true }

func count(copies copySet) (samples int) {
	for _, own := range copies {
		samples += len(own)
	}
	return samples
}

// firstDifference describes that of two views, and the copies around it.
func (d *drawing) firstDifference(want, got pairstest.History) string {
	at := int64(math.MaxInt64)
	for _, s := range slices.Concat(want, got) {
		if !want.Last(s.T).Equal(got.Last(s.T)) {
			at = min(at, s.T)
		}
	}
	from, to := at-3*d.interval, at+3*d.interval
	return fmt.Sprintf("%v became %v, of %v", want.Within(from, to), got.Within(from, to), d.within(from, to))
}

func TestThinningChangesNoView(t *testing.T) {
	dropped := 0
	t.Cleanup(func() { require.Greater(t, dropped, 20*int(*seeds), "it drops too little for this to be a test") })
	forCounters(t, (*drawing).calmDown, func(t *testing.T, d *drawing) {
		turns, stride := d.turnsBy(d.length*2), 1+d.Int64N(20*d.interval)
		thinned := pairstest.Thin(d.copies, d.kind, turns, -d.length, 2*d.length, all)
		dropped += count(d.copies) - count(thinned)
		partly := pairstest.Thin(d.copies, d.kind, turns, -d.length, 2*d.length, func(of pairs.Source, s pairstest.Sample) bool {
			return (s.T/stride+int64(of.Sender[0]))%3 > 0
		})
		floor, plain := d.Int64N(d.length), d.backfill()
		for name, later := range map[string]func(copySet){
			"nothing":    func(copySet) {},
			"a backfill": func(c copySet) { c[pairs.Source{}] = plain },
			"expiry": func(c copySet) {
				for source, own := range c {
					c[source] = own.Within(floor, 2*d.length)
				}
				// Until the leader's pace is known again, a standby's marker ends a sample without a sender.
				c[pairs.Source{}] = c[pairs.Source{}].Within(floor+10*pairstest.Minute, 2*d.length)
			},
			"the deletion of the stand-ins": func(c copySet) {
				for source, own := range c {
					c[source] = slices.DeleteFunc(slices.Clone(own), func(s pairstest.Sample) bool { return s.Elsewhere })
				}
			},
			"nothing, to the other spelling": func(c copySet) {
				for source, own := range c {
					c[source] = slices.Clone(own)
					for i := range own {
						c[source][i].Elsewhere = source.Sender != "" && !own[i].Elsewhere
					}
				}
			},
		} {
			view := func(of copySet) pairstest.History {
				of = maps.Clone(of)
				later(of)
				return pairstest.View(of, d.kind, turns)
			}
			want := view(d.copies)
			for _, got := range []pairstest.History{view(thinned), view(partly)} {
				if !want.Equal(got) {
					t.Fatalf("after %s, with the floor at %d: %s", name, floor, d.firstDifference(want, got))
				}
			}
		}

		// The real merger reads windows of what is left, and only what has a shown sample near it is gone.
		want, merger := pairstest.View(d.copies, d.kind, turns), pairs.Merger{Past: pairstest.Past(thinned)}
		shown := want.Between(0, 2*d.length)
		for source, own := range d.copies {
			for _, s := range own {
				if near := 4*d.interval + 30*second; !thinned[source].Last(s.T).Equal(s) {
					require.False(t, s.V > 0 && want.Last(s.T).Equal(s), "%v shows", s) // Only such values tell senders apart.
					require.Greater(t, shown.Last(s.T+near).T, s.T-near, "nothing shows near %v", s)
				}
			}
		}
		d.copies = thinned
		for range 20 {
			mint := d.Int64N(d.length)
			maxt := mint + d.Int64N(20*d.interval)
			requireSame(t, want.Within(mint, maxt), pairstest.Merge(&merger, d.within(mint-pairs.Foresight, maxt+pairs.Hindsight), d.kind, turns, mint, maxt))
		}
	})
}

// Replicas thin at different times, and must end with the same samples.
func TestThinningInPartsLeavesWhatThinningAtOnceDoes(t *testing.T) {
	forDrawings(t, func(t *testing.T, d *drawing) {
		d.calmDown()
		turns, inParts := d.turnsBy(d.length*2), d.copies
		for range 5 {
			sender, from := d.sources()[d.IntN(len(d.copies))].Sender, d.Int64N(d.length)
			inParts = pairstest.Thin(inParts, d.kind, turns, from/2, from+d.Int64N(d.length-from), func(of pairs.Source, _ pairstest.Sample) bool { return of.Sender != sender })
		}
		inParts = pairstest.Thin(inParts, d.kind, turns, 0, d.length, all)
		for source, want := range pairstest.Thin(d.copies, d.kind, turns, 0, d.length, all) {
			requireSame(t, want, inParts[source])
		}
	})
}

func TestADayOfAStandbyIsMostlyThinned(t *testing.T) {
	const day = 24 * 60 * pairstest.Minute
	d, turns := draw(0), map[pairs.Group]pairs.Turns{1: {{Order: []pairs.Sender{"a", "b"}}}}
	for failing, most := range map[int]float64{1 << 30: 0.02, 1000: 0.02, 100: 0.03} {
		copies := copySet{}
		for phase, sender := range turns[1][0].Order {
			source := pairs.Source{Group: 1, Sender: sender}
			for at := int64(phase) * 7 * second; at < day; at += 15 * second {
				if copies[source] = append(copies[source], pairstest.Sample{T: at + d.Int64N(50), V: 1}); d.IntN(failing) == 0 {
					copies[source][len(copies[source])-1] = pairstest.Marker(at)
				}
			}
		}
		left := 2*float64(count(pairstest.Thin(copies, pairs.Ordinary, turns, 0, day, all)))/float64(count(copies)) - 1
		t.Logf("with one scrape in %d failing, %.1f%% of the standby's samples stay", failing, 100*left)
		require.Less(t, left, most)
	}
}

// After a restore, a shard may be handed what a series had before it began there, or after it ended. Some replicas have thinned by then.
func TestThinningBeforeAHandoverLeavesWhatThinningAfterItDoes(t *testing.T) {
	forDrawings(t, func(t *testing.T, d *drawing) {
		d.calmDown()
		turns := d.turnsBy(d.length * 2)
		thin := func(copies copySet) copySet { return pairstest.Thin(copies, d.kind, turns, -d.length, 2*d.length, all) }
		view, late := pairstest.View(d.copies, d.kind, turns), thin(d.copies)
		for range 5 {
			from := d.Int64N(d.length / 2)
			to := from + d.Int64N(d.length)
			early := thin(d.within(from, to))
			for source, own := range d.copies {
				early[source] = slices.Concat(own.Within(-d.length, from-1), early[source], own.Within(to+1, 2*d.length))
			}
			if got := pairstest.View(early, d.kind, turns); !view.Equal(got) {
				t.Fatalf("with its own samples in [%d, %d]: %s", from, to, d.firstDifference(view, got))
			}
			for source, got := range thin(early) {
				requireSame(t, late[source], got)
			}
		}
	})
}
