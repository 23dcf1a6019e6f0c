package importer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// targets are those that a source has scraped in one day. They are read before anything of that day is sent,
// so a day in which another sender has scraped one of them is refused whole.
type targets struct {
	*run
	from source
	day  span

	byJob map[[2]string][]*target // and instance
	// liveFrom is the latest of the targets' that have a live sender, or 0.
	liveFrom int64
	// relabelledFrom is the same for the series that relabelling changes. Their sender may be the source itself.
	relabelledFrom int64
}

const (
	// widestMargin is how far beyond a day the scrapes of a target are looked for.
	widestMargin = 2 * day
	// sendersSpread is how far the series of one live sender may trail each other.
	sendersSpread = int64(time.Minute / time.Millisecond)
)

var isUp = labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")

func jobOf(name labels.Labels) [2]string {
	return [2]string{name.Get(model.JobLabel), name.Get(model.InstanceLabel)}
}

func (r *run) readTargets(ctx context.Context, from source, day span) (*targets, error) {
	ts := &targets{run: r, from: from, day: day, byJob: map[[2]string][]*target{}}
	return ts, ts.load(ctx, remoteread.Selector{isUp}, dayMargin)
}

// choose returns the samples of a replicated series that are to be sent, and counts the others. stored is what the cluster has.
func (ts *targets) choose(name labels.Labels, offers []offer, stored []sample, within span) []sample {
	var merged []sample
	t := ts.of(name)
	if t != nil && t.governs(name, offers) {
		merged = t.merge(offers, stored)
	} else {
		merged = fill(stored, united(offers))
	}
	lacking := unstored(within.of(merged))
	needed := span{math.MinInt64, ts.leftAloneFrom(t, offers, stored)}.of(lacking)

	tally := Tally{Recent: int64(len(lacking) - len(needed)), Duplicates: -int64(len(lacking))}
	for _, o := range offers {
		tally.Duplicates += int64(len(within.of(o.samples)))
	}
	if len(stored) > 0 {
		_, conflicting := compare(within.of(offers[0].samples), stored)
		tally.Conflicts = int64(len(conflicting))
		tally.Duplicates -= tally.Conflicts
	}
	if t != nil && t.governs(name, offers) {
		tally.Uncovered = t.uncovered(offers, merged, within)
		tally.Duplicates -= tally.Uncovered
	}
	tally.Duplicates = max(tally.Duplicates, 0) // The markers of handovers were in no offer.
	ts.count(tally)
	return needed
}

// leftAloneFrom returns the time from which a series belongs to another sender, whose samples may be on their way. t may be nil.
func (ts *targets) leftAloneFrom(t *target, offers []offer, stored []sample) int64 {
	switch {
	case ts.hasLiveSender(offers, stored):
		return stored[len(stored)-1].time
	case t != nil && t.liveFrom != 0:
		return t.liveFrom
	case len(stored) == 0 && (t == nil || !t.inCluster) && ts.liveFrom != 0: // The sender may have found it only just now.
		return ts.liveFrom
	}
	return math.MaxInt64
}

// hasLiveSender reports whether the cluster's last sample of a series is recent, and is not the source's.
func (r *run) hasLiveSender(offers []offer, stored []sample) bool {
	if len(stored) == 0 {
		return false
	}
	last := stored[len(stored)-1].time
	return isRecent(stored, r.patience(), min(usualStep(stored), usualStep(offers[0].samples))) &&
		!slices.ContainsFunc(offers, func(o offer) bool { return hasAt(o.samples, last) })
}

// patience is how far a live sender may be behind.
func (r *run) patience() int64 { return max(r.SendersLag.Milliseconds(), lookback) }

// isRecent reports whether the last of some samples, which come at some step, may be a live sender's newest.
func isRecent(stored []sample, patience, step int64) bool {
	if step < day {
		patience += step
	}
	return stored[len(stored)-1].time > time.Now().UnixMilli()-patience
}

// of returns the target of a series, or nil: the one that shares most of its labels with it, and differs in none.
func (ts *targets) of(name labels.Labels) (best *target) {
	most := -1
	for _, t := range ts.byJob[jobOf(name)] {
		shared, differs := 0, false
		t.name.Range(func(l labels.Label) {
			if value := name.Get(l.Name); l.Name != model.MetricNameLabel && value != "" {
				shared++
				differs = differs || value != l.Value
			}
		})
		if !differs && (shared > most || shared == most && t.name.Len() < best.name.Len()) {
			best, most = t, shared
		}
	}
	return best
}

// load finds the targets whose `up` a selector has, in as many reads as that takes.
func (ts *targets) load(ctx context.Context, selector remoteread.Selector, margin int64) error {
	needed, err := ts.loadAtOnce(ctx, selector, margin)
	if large, is := errors.AsType[tooLarge](err); is && large.pivot.Value != "" {
		for _, half := range selector.Divide(large.pivot) {
			if err := ts.load(ctx, half, margin); err != nil {
				return err
			}
		}
		return nil
	}
	if err == nil && needed > margin {
		return ts.load(ctx, selector, needed)
	}
	return err
}

// loadAtOnce loads nothing if the targets' intervals need a wider margin, which it returns.
func (ts *targets) loadAtOnce(ctx context.Context, selector remoteread.Selector, margin int64) (needed int64, _ error) {
	p := part{span: ts.day.widenedBy(margin), selector: selector}
	pieces, done, err := ts.from.read(ctx, p)
	defer done()
	if err != nil || len(pieces) == 0 {
		return 0, err
	}
	o := outlineOf(pieces)
	inCluster, err := inTimeSlices(p, func(p part) ([]piece, error) { return ts.readOutlined(ctx, p, o) })
	if err != nil {
		return 0, err
	}
	var found []*target
	var w writer
	stored := storedOf(inCluster)
	for series := range bySeries(pieces) {
		w.decoded = w.decoded[:0]
		offers, offersErr := w.offersOf(series)
		has, err := w.decode(stored.take(series[0].name), true)
		if err := cmp.Or(offersErr, err); err != nil {
			return 0, err
		}
		if !ts.isOfReplica(series) {
			has := ts.withoutEnds(series[0].name, has)
			lacking, conflicting := compare(ts.day.of(offers[0].samples), has)
			if err := ts.checkSender(series[0].name, offers[0].samples, has, lacking, conflicting); err != nil {
				return 0, err
			}
		}
		t := newTarget(series[0].name, offers, has, ts.hasLiveSender(offers, has))
		t.replicated = ts.isOfReplica(series)
		if slices.ContainsFunc(offers, func(o offer) bool { return len(ts.day.of(o.samples)) > 0 }) {
			needed = max(needed, min(2*t.interval, widestMargin))
		}
		found = append(found, t)
	}
	if needed > margin {
		return needed, nil
	}
	if err := ts.findRelabelledSender(ctx, pieces); err != nil {
		return 0, err
	}
	for _, t := range found {
		ts.byJob[jobOf(t.name)] = append(ts.byJob[jobOf(t.name)], t)
		ts.liveFrom = max(ts.liveFrom, t.liveFrom)
	}
	return needed, nil
}

// inTimeSlices reads a part, and cuts it in time for as long as it is too large and has no pivot.
func inTimeSlices(p part, read func(part) ([]piece, error)) ([]piece, error) {
	pieces, err := read(p)
	if large, is := errors.AsType[tooLarge](err); !is || large.pivot.Value != "" || p.end-p.start < 2 {
		return pieces, err
	}
	for _, half := range p.divide(remoteread.Pivot{}, true) {
		more, err := inTimeSlices(half, read)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, more...)
	}
	return pieces, nil
}
