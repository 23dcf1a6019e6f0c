package rules

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A node may stop before it has retired a rule, and a rule may be removed while no node runs. The stores show such a *leftover*:
// it has a mark that has not ended. Whoever is given a group looks for the rules that have left it. And whenever the nodes or
// their groups change, each node looks for whole groups that none has.
//
// A tenant whose last group is gone has leftovers too. So the nodes keep a *roll* of the tenants that have groups, among the heir's series.
const (
	rollPeriod = outageTolerance / 6
	// mostExcluded bounds the groups or rules that a selector leaves out by name.
	mostExcluded = 1000
)

var rollSeries = labels.FromStrings(model.MetricNameLabel, samples.RuleState, partLabel, tenantPart)

// A search is one node's for the groups that are left over.
type search struct {
	*Ruler
	parting sync.Map // the same as ending, until their removal is stored
	ending  sync.Map // the ids of the groups that have been found, until they are retired
}

func (r *Ruler) followLeftovers(ctx context.Context) {
	s, hadFiles := &search{Ruler: r}, r.hasHadFiles()
	for searched := ""; sleep.For(ctx, deadAfter); {
		stores := r.cluster.Settings().StoresRules
		if r.cluster.Readiness() != nil || stores && r.stored.loaded.Load() == nil || !stores && !hadFiles {
			continue
		}
		if now := r.membership(); now != searched && !outOfReach(s.run(ctx)) {
			searched = now
		}
	}
}

// membership changes with the live nodes, and with the groups of each.
func (r *Ruler) membership() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	versions := map[string]uint64{r.config.Name: r.ruleSet().Version}
	for name, m := range r.live() {
		versions[name] = m.Version
	}
	return fmt.Sprint(versions, len(r.ruleSet().Refused), r.ruleSet().Since) // A group may have come and gone since the last look.
}

// takesNoRules reports whether the node gets groups neither from files nor by the API.
func (r *Ruler) takesNoRules() bool {
	return len(r.config.Files) == 0 && !r.cluster.Settings().StoresRules
}

// exists reports whether any live node has a group, or a file that is refused may have it. A node
// that takes no rules knows only of the groups that it was the last to evaluate.
func (r *Ruler) exists(tenant string, id uint64, from origin) bool {
	if r.takesNoRules() && (from.at == 0 || from.node != nodeHash(r.config.Name)) {
		return true
	}
	return r.isLoaded(id) || r.ruleSet().MayLack(tenant, from.Trace)
}

// isLoaded reports whether any live node has a group.
func (r *Ruler) isLoaded(id uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.live() {
		if _, has := slices.BinarySearch(m.Ids, id); has {
			return true
		}
	}
	for _, s := range r.ruleSet().Groups {
		if s.FormerID == id {
			return true
		}
	}
	return r.ruleSet().Groups[id] != nil
}

// enroll keeps a tenant on the roll.
func (r *Ruler) enroll(ctx context.Context, tenant string) {
	if tenant == r.heir() {
		return
	}
	if due, ok := r.enrolled.Load(tenant); ok && time.Now().Before(due.(time.Time)) {
		return
	}
	r.enrolled.Store(tenant, time.Now().Add(slack))
	now, _ := r.cluster.Clocks()
	entry := promql.Sample{Metric: labels.NewBuilder(rollSeries).Set(seriesLabel, tenant).Labels(), T: now.UnixMilli()}
	if _, err := r.record(ctx, r.heir(), promql.Vector{entry}); err == nil {
		r.enrolled.Store(tenant, time.Now().Add(rollPeriod))
	}
}

func (s *search) run(ctx context.Context) error {
	now, _ := s.cluster.Clocks()
	from, known := now.Add(-outageTolerance), map[string][]string{s.heir(): nil}
	if s.config.HasTenants {
		err := s.read(ctx, s.heir(), from.Add(-rollPeriod), now, true, rulefile.SelectorOf(rollSeries), func(entry promql.Series) {
			known[strings.Clone(entry.Metric.Get(seriesLabel))] = nil
		})
		if err != nil {
			return err
		}
	}
	for id, g := range s.ruleSet().Groups {
		known[g.Tenant] = append(known[g.Tenant], strconv.FormatUint(id, 16))
	}
	for tenant, ids := range known {
		if err := s.runFor(ctx, tenant, from, now, excluding(groupLabel, ids)); outOfReach(err) {
			return err
		}
	}
	return nil
}

// runFor searches among some groups of a tenant. Their beginnings end at once, since one that was never evaluated has nothing else to retire.
func (s *search) runFor(ctx context.Context, tenant string, from, to time.Time, groups *labels.Matcher) error {
	origins, err := s.readOrigins(ctx, tenant, from, to, groups)
	if outOfReach(err) {
		return err
	}
	selector, beginnings := rulefile.SelectorOf(labels.FromStrings(model.MetricNameLabel, samples.RuleState, ruleLabel, wholeGroup)), seriesSet{}
	err = s.read(ctx, tenant, from, to, true, append(selector, anyOf(partLabel, markPart, beginningPart), groups), func(stored promql.Series) {
		id, _ := strconv.ParseUint(stored.Metric.Get(groupLabel), 16, 64) // Only stateSeries writes it.
		came := origins[stored.Metric.Get(groupLabel)]
		exists := func() bool { return s.exists(tenant, id, came) }
		switch n := len(stored.Floats); {
		case n == 0 || value.IsStaleNaN(stored.Floats[n-1].F) || exists():
		case stored.Metric.Get(partLabel) == beginningPart:
			beginnings.note(stored.Metric.Copy(), timeOf(stored.Floats[n-1].T))
		default:
			s.retire(ctx, tenant, id, stored.Floats, came)
		}
	})
	if !outOfReach(err) {
		_, err = s.record(ctx, tenant, beginnings.staleMarkers(time.Time{}))
	}
	return err
}

// excluding spares a read most of the series that have some values of a label.
func excluding(label string, values []string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchNotRegexp, label, strings.Join(values[:min(len(values), mostExcluded)], "|"))
}

// retire retires a group that is left over, in the background. While its last node is down, that may still
// have it in files of its own. So until it is retired, it may go on as after an outage.
func (s *search) retire(ctx context.Context, tenant string, id uint64, marks []promql.FPoint, came origin) {
	last, interval := lastOf(marks, s.config.Interval)
	spec, exists := &rulefile.Group{ID: id, Tenant: tenant, Interval: interval}, func() bool { return s.exists(tenant, id, came) }
	from := last.Add(-interval - leastHole) // A rule may have been failing.
	if !s.isDown(came) {
		s.once(&s.parting, id, func() {
			for !exists() && outOfReach(s.remnant(spec).noteRemoval(ctx, from)) && sleep.For(ctx, helloPeriod) {
			}
		})
	}
	s.once(&s.ending, id, func() { s.remnant(spec).endLeftovers(ctx, from, exists) })
}

// once starts some work for a group, unless that is under way.
func (s *search) once(underWay *sync.Map, id uint64, work func()) {
	if _, found := underWay.LoadOrStore(id, true); !found {
		s.running.Go(func() {
			defer underWay.Delete(id)
			work()
		})
	}
}

// remnant returns a group that has no rules, and serves only to read.
func (r *Ruler) remnant(s *rulefile.Group) *group {
	return &group{ruler: r, spec: s, interval: r.intervalOf(s), offset: r.offsetOf(s), logger: r.config.Logger}
}

// addLeftMarks adds, to a group's last marks, the earlier ones of rules that have left it. Those had been failing, or were being retired.
func (g *group) addLeftMarks(ctx context.Context, marks map[string]mark, until time.Time) (unreachable error) {
	if marks[wholeGroup].at.IsZero() {
		return nil
	}
	keys := []string{wholeGroup}
	for _, r := range g.rules {
		keys = append(keys, r.key)
	}
	left, err := g.selectMarks(ctx, g.oldestState, until, true, append(g.stateSelector(markParts), excluding(ruleLabel, keys)))
	maps.Copy(marks, g.ofDeparted(left))
	return ifOutOfReach(err)
}

// endLeftovers retires the marks of a group that is gone, with their series, unless it has come back when that is due.
func (g *group) endLeftovers(ctx context.Context, from time.Time, exists func() bool) {
	find := func() (map[string]mark, error) {
		_, later := g.ruler.cluster.Clocks()
		marks, err := g.readMarks(ctx, from, later.Add(clockTolerance), true)
		isBack := exists()
		maps.DeleteFunc(marks, func(_ string, m mark) bool { return m.at.IsZero() || isBack })
		return marks, err
	}
	found, err := find()
	for outOfReach(err) && sleep.For(ctx, deadAfter) {
		found, err = find()
	}
	if err != nil || len(found) == 0 {
		return
	}
	var last reading
	foundAt := map[string]time.Time{} // No more of the marks is kept during the wait.
	for key, m := range found {
		foundAt[strings.Clone(key)] = m.at
		if key != wholeGroup && m.at.After(last.at) {
			last = reading{m.at, m.offset}
		}
	}
	g.offset = last.offset
	t := g.retirement(seriesSet{}, slices.Collect(maps.Keys(foundAt))...)
	t.late = max(t.at.Sub(latest(last.at, from).Add(-last.offset).Add(g.interval)), 0)
	if goneFor := time.Since(g.ruler.ruleSet().Since); t.at.Add(-goneFor).After(last.through()) { // A successor may have begun then.
		t.late = max(t.late, goneFor)
	}
	readSeries := func() error {
		marks, err := find()
		for key, m := range marks {
			if err == nil && m.at.Equal(foundAt[key]) {
				err = g.addSeriesOf(ctx, t.series, key, m)
			}
		}
		return err
	}
	// A node that still has them in memory goes first.
	for t.shelved = true; t.shelved; t.patience = 0 {
		t.wait(ctx, t.patience+2*deadAfter, nil)
		t.shelved = ctx.Err() == nil && outOfReach(g.ruler.catchingUp.do(ctx, readSeries))
	}
	for key, s := range t.series { // A later sample is a successor's, which may be due at the same times.
		if !s.isState() {
			t.series[key] = series{s.labels, min(s.last, t.at.UnixMilli())}
		}
	}
	t.run(ctx)
}

// noteRemoval bids a group that is gone farewell and ends its definitions, as retireAll does.
func (g *group) noteRemoval(ctx context.Context, from time.Time) error {
	now, later := g.ruler.cluster.Clocks()
	marks, err := g.readMarks(ctx, from, later.Add(clockTolerance), true)
	if outOfReach(err) {
		return err
	}
	open, ended := seriesSet{}, seriesSet{}
	for _, m := range marks {
		if !m.at.IsZero() && !m.left {
			open.note(m.own, m.at)
		}
	}
	g.ruler.bidFarewell(ctx, g.spec.Tenant, open)
	err = g.ruler.read(ctx, g.spec.Tenant, from, now, true, g.stateSelector(definitionPart), func(s promql.Series) {
		for _, p := range s.Floats[max(len(s.Floats)-1, 0):] {
			if !value.IsStaleNaN(p.F) && !g.ruler.ruleSet().Has(identityOf(s.Metric.Get(ruleLabel)), uint64(p.F)) {
				ended.note(s.Metric, timeOf(p.T))
			}
		}
	})
	if err == nil {
		_, err = g.ruler.record(ctx, g.spec.Tenant, ended.staleMarkers(time.Time{}))
	}
	return err
}

// addSeriesOf adds a mark to a set, with the series that are known to be its rule's.
func (g *group) addSeriesOf(ctx context.Context, set seriesSet, key string, m mark) (unreachable error) {
	set.note(m.own, m.at)
	if key == wholeGroup {
		return nil
	}
	s, err := g.readState(ctx, m, true)
	if err == nil && (m.listing || s.count <= m.count) {
		set.add(s.series)
	}
	return ifOutOfReach(err)
}
