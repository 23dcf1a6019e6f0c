package rules

import (
	"maps"
	"slices"
	"time"

	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// An evaluation reads and records at its own time less the group's query offset: its *sample time*. The offset changes when a
// file, a flag or the late window does. The sample time never goes back for that. If it did, recorded series would
// get second values, and alerts would live through the same data twice.

// timeToRecord is what the default offset leaves for an evaluation, of the late window and of the lookback. It allows for a group that moves meanwhile.
const timeToRecord = 4 * deadAfter

// defaultOffset returns the query offset of a group that gives none. It is Options.QueryOffset, unless the late window is so short
// that the stores would refuse the results, or the interval so long that each would leave the lookback before the next is there.
// A result of an interval beyond the lookback does that with any offset, as in Prometheus.
func (o *Options) defaultOffset(interval, lateWindow time.Duration) time.Duration {
	offset := o.QueryOffset
	if lateWindow != 0 { // or else the node has yet to hear from a store
		offset = min(offset, lateWindow-timeToRecord)
	}
	if interval <= o.Lookback {
		offset = min(offset, max(o.Lookback-interval-timeToRecord, 0))
	}
	return offset
}

func (r *Ruler) offsetOf(s *rulefile.Group) time.Duration {
	if s.QueryOffset != nil {
		return *s.QueryOffset + r.stagger(s.ID)
	}
	return r.config.defaultOffset(r.intervalOf(s), r.cluster.Settings().LateWindow) + r.stagger(s.ID)
}

// alignedPhase returns how long after each multiple of its interval an aligned group is due. It waits out the offset that it
// has not asked for, so that its sample times are those multiples. Its own query_offset moves them back, as in Mimir.
func (g *group) alignedPhase() time.Duration {
	if own := g.spec.QueryOffset; own != nil {
		return (g.offset - *own) % g.interval
	}
	return g.offset % g.interval
}

// setOffset keeps an aligned group's sample times in step.
func (g *group) setOffset(offset time.Duration) {
	changed := offset != g.offset
	g.offset = offset
	if changed && g.spec.Aligned {
		g.due = g.dueAfter(g.due.Add(-g.interval))
	}
}

// A reading is an evaluation, with the query offset that it had.
type reading struct {
	at     time.Time
	offset time.Duration
}

func (r reading) through() time.Time { return r.at.Add(-r.offset) }

func (g *group) noteDeparted(last reading) {
	if last.through().After(g.departed.through()) {
		g.departed = last
	}
}

// wouldReadAgain reports whether the evaluation that is due has a sample time that the group has already passed under a smaller offset.
func (g *group) wouldReadAgain() bool {
	passed := func(last reading) bool { return last.offset < g.offset && !g.due.Add(-g.offset).After(last.through()) }
	return passed(g.departed) || slices.ContainsFunc(g.rules, func(r *rule) bool { return passed(reading{r.at, r.offset}) })
}

// followOffset prepares a rule's alerts for an evaluation with some offset. If that has grown, the difference
// has passed on the clock but not in the data. So it counts toward neither `for` nor `keep_firing_for`.
func (r *rule) followOffset(offset time.Duration) {
	growth := offset - r.offset
	r.offset = offset
	if growth <= 0 {
		return
	}
	delayed := maps.Clone(r.alerts())
	for hash, old := range delayed {
		a := *old
		if a.State == prom.StatePending {
			a.delayedTo = a.countsFrom().Add(growth)
		}
		if !a.KeepFiringSince.IsZero() {
			a.KeepFiringSince = a.KeepFiringSince.Add(growth)
		}
		delayed[hash] = &a
	}
	r.shown.Store(&delayed)
}
