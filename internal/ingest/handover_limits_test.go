package ingest

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// This file shows what still reads wrongly when an elected sender stalls, dies or is cut off.

const stateBefore, stateAfter = "state job=node instance=1 v=before", "state job=node instance=1 v=after"

// doubled returns the seconds up to some time at which both versions of the state show.
func (f fleet) doubled(until int64) (seconds []int64) {
	for at := range until {
		if f.reads(stateBefore, at) != 0 && f.reads(stateAfter, at) != 0 {
			seconds = append(seconds, at)
		}
	}
	return seconds
}

// stallAsAStateChanges has the elected sender stall from 52 to 83 s, and see a state change 20 s after its twin does. Each scrape also replaces some other series.
func stallAsAStateChanges(t *testing.T, replaced int) (doubled []int64) {
	f := newFleet(t)
	evaluate, changes := f.evaluator(), map[string]int64{"a": 80, "b": 60}
	scrape := func(sender string, at int64) {
		state := stateBefore
		if at >= changes[sender] {
			state = stateAfter
		}
		evaluate(sender, at, append(numbered("pod%d job=node instance=1 v="+fmt.Sprint(at/5), replaced), nodeUp, state)...)
	}
	for at := int64(0); at < 200; at += 5 {
		if at < 52 || at > 82 {
			scrape("a", at)
		}
		if scrape("b", at+1); at == 80 {
			f.wait(2 * second)
			for late := int64(55); late <= at; late += 5 {
				scrape("a", late)
			}
		}
	}
	return f.doubled(200)
}

func TestAStateThatTheTwinHasEndedCountsOnce(t *testing.T) {
	require.Empty(t, stallAsAStateChanges(t, 0))
}

// The target has forgotten the twin's marker, so the state passes for one sender's own series.
func TestKnownAStateCountsOnceWhileManyOthersEnd(t *testing.T) {
	doubled := stallAsAStateChanges(t, 70)
	known.Bug(t, "NF6", func(t known.T) { require.Empty(t, doubled) })
}

// The elected sender's last request has a new state. The next would have had the old one's marker.
func TestKnownASenderThatDiesWithinAScrapeCountsOnce(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 300; at += 15 {
		state := stateBefore
		if at >= 105 {
			state = stateAfter
		}
		if at <= 105 {
			f.write("a", at, 1, nodeUp, state)
		}
		if f.write("b", at+7, 2, nodeUp, state); at == 105 {
			f.write("b", at+7, math.Float64frombits(value.StaleNaN), stateBefore)
		}
	}
	doubled := f.doubled(300)
	require.NotContains(t, doubled, int64(165), "the takeover has ended")
	known.Bug(t, "K4", func(t known.T) { require.Empty(t, doubled) })
}

// The elected sender is cut off from 100 s to 220 s, and a pod ends in both senders at 130 s. One of its series has skipped a scrape.
func TestKnownAnUnevenSeriesOfAPodThatEndsDuringACutHasNoHole(t *testing.T) {
	const podUp, podX = "up job=pods instance=1", "x job=pods instance=1"
	f := newFleet(t)
	var backlog []func()
	scrape := f.evaluator()
	for at := int64(0); at < 300; at += 15 {
		series := []string{nodeUp}
		if at < 130 {
			series = append(series, podUp, podX)
		}
		if at == 75 {
			series = slices.DeleteFunc(series, func(s string) bool { return s == podX })
		}
		if backlog = append(backlog, func() { scrape("a", at, series...) }); at < 100 || at >= 220 {
			for _, deliver := range backlog {
				deliver()
			}
			backlog = nil
		}
		scrape("b", at+2, series...)
	}
	require.Len(t, f.history(podX).between(0, math.MaxInt64), 8)
	var hidden []int64
	for at := int64(90); at < 130; at++ {
		require.Equal(t, 1.0, f.reads(podUp, at), "at %d", at)
		if f.reads(podX, at) == 0 {
			hidden = append(hidden, at)
		}
	}
	known.Bug(t, "HZ4", func(t known.T) { require.Empty(t, hidden) })
}
