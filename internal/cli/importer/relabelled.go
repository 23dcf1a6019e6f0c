package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/cli/client"
)

// A backfill is not relabelled, so history keeps its labels. But the cluster may have the same scrapes from live writes, under the labels
// that the tenant's rules have given them, and a sum would count both. So a series is left out while a query sees its relabelled form.

// A Relabelling is a tenant's.
type Relabelling struct {
	Tenant     string
	Rules      []*relabel.Config
	DropLabels []string
}

// readRelabelling returns nil if the tenant has none.
func readRelabelling(ctx context.Context, c *client.Client, tenant string) (*Relabelling, error) {
	resp, err := c.Open(ctx, http.MethodGet, c.Endpoint("user_limits", nil), nil)
	if status, ok := errors.AsType[*client.StatusError](err); ok && status.Code == http.StatusNotFound { // as in release 0.3.0
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	var limits struct {
		Enabled    *bool             `json:"metric_relabeling_enabled"`
		DropLabels []string          `json:"drop_labels"`
		Rules      []*relabel.Config `json:"metric_relabel_configs"`
	}
	if err := json.NewDecoder(resp.Body).Decode(&limits); err != nil {
		return nil, c.Misdirected(err)
	}
	if limits.Enabled != nil && !*limits.Enabled {
		limits.Rules = nil
	}
	if len(limits.Rules)+len(limits.DropLabels) == 0 {
		return nil, nil
	}
	for _, rule := range limits.Rules {
		if rule.NameValidationScheme = model.UTF8Validation; rule.Regex.Regexp == nil { // The usual one is left out.
			rule.Regex = relabel.DefaultRelabelConfig.Regex
		}
	}
	return &Relabelling{tenant, limits.Rules, limits.DropLabels}, nil
}

// apply returns the labels under which live writes of a series are stored, and whether those are others. The Relabelling may be nil.
func (r *Relabelling) apply(name labels.Labels) (live labels.Labels, changes bool) {
	if r == nil {
		return name, false
	}
	const tenantLabel = "__meta_tenant_id"
	b := labels.NewBuilder(name)
	if !relabel.ProcessBuilder(b.Set(tenantLabel, r.Tenant), r.Rules...) {
		return name, false
	}
	live = b.Set(tenantLabel, name.Get(tenantLabel)).Del(r.DropLabels...).Labels()
	return live, !labels.Equal(live, name)
}

// A changed series has other labels in live writes.
type changed struct {
	pieces []piece
	live   labels.Labels
}

// changedSeries wait until there are enough for one read.
type changedSeries struct {
	waiting []changed
	first   uint64 // the number of the first in its part
}

const changedAtOnce = 500

// finishedOf takes how many series a writer has been given.
func (c changedSeries) finishedOf(given uint64) uint64 {
	if len(c.waiting) > 0 {
		return c.first
	}
	return given
}

func (w *writer) addChanged(ctx context.Context, c changed, p part, stored storedSeries) error {
	w.changed = changedSeries{append(w.changed.waiting, c), w.changed.finishedOf(w.series)}
	if len(w.changed.waiting) < changedAtOnce {
		return nil
	}
	return w.sendChanged(ctx, p, stored)
}

func (w *writer) sendChanged(ctx context.Context, p part, stored storedSeries) error {
	err := w.compareChanged(ctx, w.changed.waiting, p, stored)
	if err == nil {
		w.changed = changedSeries{}
	}
	return err
}

func (w *writer) compareChanged(ctx context.Context, some []changed, p part, stored storedSeries) error {
	if len(some) == 0 {
		return nil
	}
	live, claimants, done, err := w.readLiveForms(ctx, some, p)
	defer done()
	if _, isLarge := errors.AsType[tooLarge](err); isLarge && len(some) > 1 {
		if err := w.compareChanged(ctx, some[:len(some)/2], p, stored); err != nil {
			return err
		}
		return w.compareChanged(ctx, some[len(some)/2:], p, stored)
	} else if err != nil {
		return err
	}
	for _, c := range some {
		w.decoded = w.decoded[:0]
		has, err := w.decode(live.of(c.live), true)
		if err != nil {
			return err
		}
		form := liveForm{sendersFrom: cmp.Or(p.targets.relabelledFrom, math.MaxInt64)}
		if len(has) > 0 {
			var shared bool
			if form.samples, shared, err = w.shareOf(c, has, claimants.of(c.live)); err != nil {
				return err
			}
			if !shared { // or it would be ended where another replica takes over, as a series that the replica lacks
				stored.take(c.live)
			}
			if last := has[len(has)-1]; isRecent(has, w.relabelledPatience(), usualStep(has)) {
				form.sendersFrom = math.MaxInt64 // The sender delivers another series under these labels, and so not this one.
				if n := len(form.samples); n > 0 && form.samples[n-1].time == last.time && form.samples[n-1].stale() == last.stale() {
					form.sendersFrom = max(last.time+1, p.targets.relabelledFrom)
				}
			}
		}
		if err := w.addSeries(ctx, c.pieces, p, stored, &form); err != nil {
			return err
		}
	}
	return nil
}

// A liveForm is what stands for a changed series in the cluster.
type liveForm struct {
	samples     []sample
	sendersFrom int64 // from then on, a live sender may have yet to deliver it
}

// readLiveForms returns what the cluster has under the live labels of some series, and the source's series that would get
// those labels, among which are these, unless they are too many to read. Both are by those labels, and valid until done is called.
func (r *run) readLiveForms(ctx context.Context, some []changed, p part) (live, claimants storedSeries, done func(), _ error) {
	o := outline{labels.EmptyLabels(), map[string][]string{}}
	for _, c := range some {
		c.live.Range(func(l labels.Label) { o.values[l.Name] = append(o.values[l.Name], l.Value) })
	}
	pieces, err := r.readOutlined(ctx, part{span: p.widened()}, o)
	if err != nil || len(pieces) == 0 {
		return nil, nil, func() {}, err
	}
	for _, c := range some { // A rival may have any value of a label that the rules change. But all metrics would be too much to read.
		name := c.pieces[0].name
		for label, values := range o.values {
			if own := name.Get(label); own != c.live.Get(label) && label == model.MetricNameLabel {
				o.values[label] = append(values, own)
			} else if own != c.live.Get(label) {
				delete(o.values, label)
			}
		}
	}
	own, done, err := p.targets.from.read(ctx, part{span: p.widened(), selector: o.choices()})
	if _, isLarge := errors.AsType[tooLarge](err); isLarge { // Dividing the series or their part need not shrink this read.
		r.Logger.Warn("too many series could have the same labels after relabelling to check whether any two do, so each is taken to have its own", "series", some[0].pieces[0].name)
		own, err = nil, nil
	}
	claimants = storedSeries{}
	for _, piece := range own {
		name, _ := r.Relabelling.apply(piece.name)
		key := string(name.Bytes(nil))
		claimants[key] = append(claimants[key], piece)
	}
	return storedOf(pieces), claimants, done, err
}

// shareOf returns the samples under a series' live labels, with a stale marker for each that stands for another of the claimants.
// Where two are scraped at once, a sample stands for one that has it, and else for neither. If both do, it is the one that has more of all.
// shared says that a claimant is sent under those very labels. Its time is left out.
func (w *writer) shareOf(c changed, has []sample, claimants []piece) (share []sample, shared bool, _ error) {
	var own, sentAsIs []sample
	var rivals [][]sample
	earlier := 0 // of the rivals sort before it
	for series := range bySeries(claimants) {
		if len(series) == len(claimants) && labels.Equal(series[0].name, c.pieces[0].name) {
			return slices.Clone(has), false, nil // It must outlast w.decoded.
		}
		samples, err := w.decode(series, false)
		switch order := labels.Compare(series[0].name, c.pieces[0].name); {
		case err != nil:
			return nil, false, err
		case order == 0:
			own = samples
		case labels.Equal(series[0].name, c.live):
			sentAsIs = samples
		case order < 0:
			earlier++
			fallthrough
		default:
			rivals = append(rivals, samples)
		}
	}
	share = outside(sentAsIs, has)
	var likelier [][]sample
	owns := countShared(own, share)
	for i, rival := range rivals {
		if n := countShared(rival, share); n > owns || n == owns && i < earlier {
			likelier = append(likelier, rival)
		}
	}
	for i, s := range share {
		hasIt := func(samples []sample) bool { return countShared(samples, share[i:i+1]) > 0 }
		isScraped := func(samples []sample) bool {
			before := span{s.time - lookback, s.time + 1}.of(samples)
			return len(before) > 0 && !before[len(before)-1].stale() && samples[len(samples)-1].time >= s.time
		}
		if slices.ContainsFunc(likelier, hasIt) || !hasIt(own) && slices.ContainsFunc(rivals, isScraped) {
			share[i] = markerAt(s.time)
		}
	}
	return share, len(sentAsIs) > 0, nil
}

// countShared returns how many of some samples a series has.
func countShared(series, samples []sample) (n int) {
	for _, s := range samples {
		if same := (span{s.time, s.time + 1}).of(series); len(same) > 0 && sameValue(same[0], s) {
			n++
		}
	}
	return n
}

func markerAt(t int64) sample { return sample{time: t, value: math.Float64frombits(value.StaleNaN)} }

// outside returns those of some samples at whose times a query does not see another series.
func outside(other, samples []sample) (kept []sample) {
	reach := lookback
	if len(other) > 1 {
		reach = max(reach, usualStep(other))
	}
	last := sample{time: never}
	for _, s := range samples {
		for len(other) > 0 && other[0].time <= s.time {
			last, other = other[0], other[1:]
		}
		if last.stale() || s.time-last.time >= reach {
			kept = append(kept, s)
		}
	}
	return kept
}

// yieldTo leaves out of some offered samples the time of a series' live form, and ends the series wherever that takes over.
// has is what the cluster has under the series' own labels. beyond has the marker that follows the span's last sample, if it lies
// after the span: no later part need have the series.
func (r *run) yieldTo(form *liveForm, offered, has []sample, within span) (all, beyond []sample) {
	uncovered := outside(form.samples, offered)
	kept := span{math.MinInt64, min(form.sendersFrom, r.Until)}.of(uncovered)
	n := len(within.of(uncovered))
	r.count(Tally{Relabelled: int64(len(within.of(offered)) - n), Recent: int64(n - len(within.of(kept)))})
	for i, s := range kept {
		all = append(all, s)
		until := span{s.time + 1, s.time + lookback}
		if i+1 < len(kept) {
			until.end = min(until.end, kept[i+1].time)
		}
		next := until.of(form.samples)
		if j := slices.IndexFunc(next, func(s sample) bool { return !s.stale() }); j >= 0 && !s.stale() && !hasAt(has, next[j].time) {
			all = append(all, markerAt(next[j].time))
			if within.start <= s.time && s.time < within.end && within.end <= next[j].time {
				beyond = []sample{markerAt(next[j].time)}
			}
		}
	}
	return all, beyond
}

// withoutEnds returns what the cluster has of a series, less the markers that yieldTo may have put where the source has a sample.
func (r *run) withoutEnds(name labels.Labels, has []sample) []sample {
	if _, changes := r.Relabelling.apply(name); !changes {
		return has
	}
	return slices.DeleteFunc(slices.Clone(has), sample.stale)
}

// relabelledPatience is how far the sender of a changed series may be behind. A running server may be that sender, with a backlog.
func (r *run) relabelledPatience() int64 {
	if r.server == nil {
		return r.patience()
	}
	return max(r.patience(), r.LateWindow.Milliseconds())
}

// findRelabelledSender sets relabelledFrom, if the cluster has lately got some of the source's `up` under their live labels.
func (ts *targets) findRelabelledSender(ctx context.Context, ups []piece) error {
	now := time.Now().UnixMilli()
	lately := span{now - ts.relabelledPatience() - lookback, now + ahead.Milliseconds()}
	if ts.Relabelling == nil || ts.day.end < lately.start {
		return nil
	}
	ups = slices.Clone(ups)
	for i := range ups {
		ups[i].name, _ = ts.Relabelling.apply(ups[i].name)
	}
	o := outlineOf(ups)
	pieces, err := inTimeSlices(part{span: lately}, func(p part) ([]piece, error) { return ts.readOutlined(ctx, p, o) })
	if err != nil {
		return err
	}
	stored := storedOf(pieces)
	for _, up := range ups {
		var w writer
		has, err := w.decode(stored.take(up.name), true)
		if err != nil {
			return err
		}
		if len(has) > 0 && isRecent(has, ts.relabelledPatience(), usualStep(has)) {
			ts.relabelledFrom = max(ts.relabelledFrom, has[len(has)-1].time-sendersSpread)
		}
	}
	return nil
}
