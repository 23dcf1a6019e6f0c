package importer

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
)

// Replicas take turns at each target, as live senders do, so that every scrape is stored whole and none beside another
// replica's. The turns follow from the target's `up` alone, in the cluster and in the source. So they are the
// same for all its series, however the import divides those, and the same again when it is repeated.

type target struct {
	name       labels.Labels // of its `up`
	interval   int64
	turns      []turn
	replicas   []string // those of the source that have its `up`
	inCluster  bool
	replicated bool  // the source is one of its HA replicas, or has several
	liveFrom   int64 // from then on it is left to a live sender; 0 if it has none
}

// A turn is a run of successful scrapes by one sender.
type turn struct {
	first, last int64
	// holders are the source's replicas that have those scrapes: several if they are copies, and none if only the cluster has them.
	holders []string
}

// newTarget takes the samples of an `up`. live says that the cluster gets more from another sender.
func newTarget(name labels.Labels, offers []offer, stored []sample, live bool) *target {
	t := &target{name: name, interval: math.MaxInt64, inCluster: len(stored) > 0}
	var scrapes []sample
	for _, o := range offers {
		t.replicas, t.interval = append(t.replicas, o.replica), min(t.interval, usualStep(o.samples))
		scrapes = fill(scrapes, successes(o.samples))
	}
	scrapes = fill(successes(stored), scrapes)
	if live {
		last := stored[len(stored)-1].time
		scrapes, t.liveFrom = span{math.MinInt64, last + 1}.of(scrapes), last-sendersSpread
	}
	var holders []string
	for _, s := range scrapes {
		holders = holders[:0]
		for _, o := range offers {
			if len(successes(span{s.time, s.time + 1}.of(o.samples))) > 0 {
				holders = append(holders, o.replica)
			}
		}
		if len(t.turns) == 0 || !slices.Equal(holders, t.turns[len(t.turns)-1].holders) {
			t.turns = append(t.turns, turn{first: s.time, holders: slices.Clone(holders)})
			if live {
				t.liveFrom = max(t.liveFrom, s.time)
			}
		}
		t.turns[len(t.turns)-1].last = s.time
	}
	return t
}

func successes(up []sample) []sample {
	failed := func(s sample) bool { return s.value == 0 || s.stale() }
	if !slices.ContainsFunc(up, failed) {
		return up
	}
	return slices.DeleteFunc(slices.Clone(up), failed)
}

// governs is false for the output of a rule that runs less often than the target is scraped. Turns would double or skip its runs.
func (t *target) governs(name labels.Labels, offers []offer) bool {
	ofRule := strings.Contains(name.Get(model.MetricNameLabel), ":")
	return len(t.turns) > 0 && !(ofRule && usualStep(offers[0].samples) > t.interval*3/2)
}

// spanOf returns the time of a turn. If nobody takes over at once, the target is down, and the failed scrapes are part of the turn.
func (t *target) spanOf(i int) span {
	s := span{math.MinInt64, math.MaxInt64}
	if i > 0 {
		s.start = t.turns[i].first
	}
	if i+1 < len(t.turns) {
		s.end = max(t.turns[i].last+1, t.turns[i+1].first-t.interval*11/10)
	}
	return s
}

// merge returns the cluster's samples of one of the target's series, with those that the source adds.
func (t *target) merge(offers []offer, stored []sample) []sample {
	var inTurn []sample
	for i, turn := range t.turns {
		for _, o := range offers {
			if slices.Contains(turn.holders, o.replica) {
				inTurn = append(inTurn, t.spanOf(i).of(o.samples)...)
			}
		}
	}
	slices.SortStableFunc(inTurn, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
	inTurn = slices.CompactFunc(inTurn, func(a, b sample) bool { return a.time == b.time })
	merged := t.endAtHandovers(fillIf(stored, inTurn, t.interval, slackBeside(stored), func(int, int64) bool { return true }))
	for _, o := range offers {
		if slices.Contains(t.replicas, o.replica) {
			merged = fillIf(merged, o.samples, max(t.interval, lookback), 0, t.lasts(o, offers, stored))
		} else { // It has a part of some sender's series, as a receiver does.
			merged = fill(merged, o.samples)
		}
	}
	return merged
}

// uncovered counts the offered samples that have no merged one within a scrape. The other replica may
// never have seen their series, or it may have been deleted since. An import cannot tell which.
func (t *target) uncovered(offers []offer, merged []sample, within span) (n int64) {
	for _, o := range offers {
		for _, s := range within.of(o.samples) {
			if !s.stale() && len(span{s.time, s.time + 1}.widenedBy(t.interval).of(merged)) == 0 {
				n++
			}
		}
	}
	return n
}

// endAtHandovers adds a stale marker wherever the last scrape of a turn has the series, and the first of the next lacks it.
func (t *target) endAtHandovers(samples []sample) []sample {
	for i := 1; i < len(t.turns); i++ {
		before, next := t.turns[i-1], t.turns[i]
		if slices.ContainsFunc(next.holders, func(name string) bool { return slices.Contains(before.holders, name) }) {
			continue
		}
		n := len(span{math.MinInt64, next.first + 1}.of(samples))
		if n == 0 || samples[n-1].time != before.last || samples[n-1].stale() {
			continue
		}
		marker := sample{time: next.first, value: math.Float64frombits(value.StaleNaN)}
		if len(next.holders) == 0 {
			marker.time-- // That scrape's sample may yet come, and must meet no conflict.
		}
		samples = slices.Insert(samples, n, marker)
	}
	return samples
}

// A series that comes and goes is in one replica's scrape and not in the other's, and both are right. One that stays for so
// many scrapes is really missing from the other's, as after a relabelling or a deletion. Chance explains more if the other has it at times.
const lastingAlone, lastingShared = 3, 20

// lasts returns the filter, for fillIf, of a replica's samples outside its turns. They must be part of a run that lasts, or
// that goes on from a sample which no stale marker has ended.
func (t *target) lasts(o offer, offers []offer, stored []sample) func(int, int64) bool {
	isOthers := func(s sample) bool { return !s.stale() && !hasAt(o.samples, s.time) }
	follows := func(i int) bool {
		return !o.samples[i-1].stale() && o.samples[i].time-o.samples[i-1].time < t.interval*3/2
	}
	var start, end, needed int // the run is from start until before end
	return func(i int, after int64) bool {
		if needed == 0 {
			needed = lastingAlone
			if len(offers) > 1 || slices.ContainsFunc(stored, isOthers) {
				needed = lastingShared
			}
		}
		for end <= i {
			for start, end = end, end+1; end < len(o.samples) && follows(end); {
				end++
			}
		}
		scrapes := end - start
		if o.samples[end-1].stale() {
			scrapes--
		}
		return scrapes >= needed || o.samples[start].time < after+t.interval
	}
}
