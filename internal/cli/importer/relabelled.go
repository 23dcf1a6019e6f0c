package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"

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
	live, namesakes, done, err := w.readLiveForms(ctx, some, p)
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
		has, hasErr := w.decode(live.of(c.live), true)
		sentAsIs, err := w.decode(namesakes.of(c.live), false)
		if err := cmp.Or(hasErr, err); err != nil {
			return err
		}
		if len(has) > 0 && len(sentAsIs) == 0 { // or it would be ended where another replica takes over, as a series that the replica lacks
			stored.take(c.live)
		}
		if err := w.addSeries(ctx, c.pieces, p, stored, outside(sentAsIs, has)); err != nil {
			return err
		}
	}
	return nil
}

// readLiveForms returns what the cluster has under the live labels of some series, and what the source has under those. The latter
// are series of their own, which the rules would merge with these. Both are valid until done is called.
func (r *run) readLiveForms(ctx context.Context, some []changed, p part) (live, namesakes storedSeries, done func(), _ error) {
	o := outline{labels.EmptyLabels(), map[string][]string{}}
	for _, c := range some {
		c.live.Range(func(l labels.Label) { o.values[l.Name] = append(o.values[l.Name], l.Value) })
	}
	pieces, err := r.readOutlined(ctx, part{span: p.widened()}, o)
	if err != nil || len(pieces) == 0 {
		return nil, nil, func() {}, err
	}
	for _, c := range some { // The source's namesakes lack the labels that the rules drop.
		c.pieces[0].name.Range(func(l labels.Label) { o.values[l.Name] = append(o.values[l.Name], "") })
	}
	own, done, err := p.targets.from.read(ctx, part{span: p.widened(), selector: o.choices()})
	namesakes = storedSeries{}
	for _, piece := range own {
		key := string(piece.name.Bytes(nil))
		namesakes[key] = append(namesakes[key], piece)
	}
	return storedOf(pieces), namesakes, done, err
}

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

// yieldTo leaves out of some offered samples the time of a series' relabelled form, and ends the series wherever that takes over.
// has is what the cluster has under the series' own labels.
func (r *run) yieldTo(relabelled, offered, has []sample, within span) (all []sample) {
	kept := outside(relabelled, offered)
	r.count(Tally{Relabelled: int64(len(within.of(offered)) - len(within.of(kept)))})
	for i, s := range kept {
		all = append(all, s)
		until := span{s.time + 1, s.time + lookback}
		if i+1 < len(kept) {
			until.end = min(until.end, kept[i+1].time)
		}
		next := until.of(relabelled)
		if j := slices.IndexFunc(next, func(s sample) bool { return !s.stale() }); j >= 0 && !s.stale() && !hasAt(has, next[j].time) {
			all = append(all, sample{time: next[j].time, value: math.Float64frombits(value.StaleNaN)})
		}
	}
	return all
}
