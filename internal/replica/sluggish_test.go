package replica

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// wakeLate has each store get to its ticks as late as a function says, and find that its shards get so many bytes a second.
func (w *world) wakeLate(writeRate float64, late func(*store) time.Duration) {
	for _, s := range w.stores {
		if s.process == nil {
			continue
		}
		core := s.process.group(0).core
		core.noteLateness(late(s))
		for _, g := range core.held() {
			g.writes.perSecond = writeRate
		}
	}
	w.after(tick, func() { w.wakeLate(writeRate, late) })
}

func TestALeaderOnAFullMachineLeavesTheLeadUntilThatHasRoom(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		w, a, b, c := busyWorld(t, seed)
		late := map[*store]time.Duration{a: 20 * time.Millisecond, b: time.Millisecond, c: time.Millisecond}
		claimant := []*store{b, c}[seed]
		if claimant == c { // the next in line is no better
			late[b] = late[a]
		}
		w.wakeLate(2*leastWriteRate, func(s *store) time.Duration { return late[s] })
		w.until("a prompt store leads", 8*time.Second, func() bool { return claimant.status(0).Leader })
		term := claimant.process.group(0).log.term
		w.run(70 * time.Second)
		require.Equal(t, term, claimant.process.group(0).log.term)
		require.Empty(t, a.status(0).Problem)

		clear(late)
		w.until("the lead returns", 80*time.Second, func() bool { return a.status(0).Leader })
		w.requireHealthy(5 * time.Second)
	}
}

func TestLatenessAloneSeldomChangesTheLeader(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		writeRate float64
		late      func(w *world, first, leads bool) time.Duration
		changes   uint64
	}{
		"all are late":    {late: func(w *world, _, _ bool) time.Duration { return w.upTo(60 * time.Millisecond) }},
		"all stall":       {late: func(w *world, _, _ bool) time.Duration { return lateIf(w.chance(0.005), time.Second) }},
		"a little late":   {late: func(_ *world, first, _ bool) time.Duration { return lateIf(first, leastLateness/2) }},
		"few writes":      {writeRate: leastWriteRate / 2, late: func(_ *world, first, _ bool) time.Duration { return lateIf(first, tick/2) }},
		"late by leading": {late: func(_ *world, _, leads bool) time.Duration { return lateIf(leads, tick/2) }, changes: 6},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.requireHealthy(time.Second)
			a := w.store("a")
			term := a.process.group(0).log.term
			w.wakeLate(cmp.Or(c.writeRate, 2*leastWriteRate), func(s *store) time.Duration { return c.late(w, s == a, s.status(0).Leader) })
			w.run(2 * time.Minute)
			require.LessOrEqual(t, a.process.group(0).log.term-term, c.changes)
		})
	}
}

func lateIf(is bool, by time.Duration) time.Duration {
	if is {
		return by
	}
	return 0
}
