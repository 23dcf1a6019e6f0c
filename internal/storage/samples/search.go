package samples

import (
	"cmp"
	"context"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// RuleState names the series in which rule groups store their state. They are the cluster's own: no
// selection, and no list of labels, has them unless it is a Search that says so.
const RuleState = "__fanout_rule_state__"

// ImportedTenant names the series in which imports record their tenants. Only a selector that
// asks for exactly this name has them.
const ImportedTenant = "__fanout_imported_tenant__"

// Such a record has the tenant, and the labels that the import added.
const ImportedTenantLabel, ImportedWithLabel = "tenant", "labels"

// ImportsWith selects the records of the imports that added just these labels.
func ImportsWith(added labels.Labels) []*labels.Matcher {
	return []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, nameLabel, ImportedTenant),
		labels.MustNewMatcher(labels.MatchEqual, ImportedWithLabel, added.String()),
	}
}

const nameLabel = "__name__"

// notHidden has a matcher that leaves out each hidden metric.
var notHidden = []*labels.Matcher{
	labels.MustNewMatcher(labels.MatchNotEqual, nameLabel, RuleState),
	labels.MustNewMatcher(labels.MatchNotEqual, nameLabel, ImportedTenant),
}

func isHidden(metric string) bool {
	return slices.ContainsFunc(notHidden, func(not *labels.Matcher) bool { return not.Value == metric })
}

func withoutHidden(ms []*labels.Matcher) []*labels.Matcher {
	for _, not := range notHidden {
		if !slices.ContainsFunc(ms, func(m *labels.Matcher) bool {
			matcher := pattern.Matcher{Matcher: m}
			return m.Name == nameLabel && (!matcher.Matches(not.Value) || m.Type == labels.MatchEqual && m.Value == ImportedTenant)
		}) {
			ms = append(slices.Clip(ms), not)
		}
	}
	return ms
}

// A Search finds the series that match any of some selectors, and their labels.
// It holds four bytes for each series however many selectors there are, and
// reserves those first.
//
// Series, LabelNames and LabelValues cover exactly the series with a sample in
// the window. Prometheus may add others, by the accident of where its chunks and
// blocks end; here that would let replicas disagree.
type Search struct {
	RuleState bool // its selectors may match the series of that name, and other hidden ones
	AsStored  bool // its selectors are of stored labels, and must themselves say whose series they mean

	view          *View
	window        timeRange // in which a series may have a sample, to be a match
	selectors     [][]*labels.Matcher
	account       *budget.Account
	reader        Reader
	ends          chunk.Ends
	inWindow      *index.Set // what present returns, once it has been called
	seen, checkAt int        // series looked at
	err           error      // the first; after it no series has a sample

	floorOf func(ID) int64    // see View.Floors
	above   map[int64]*Search // see searchOf

	// These are for a view that Merges: see joinFor.
	candidates, joinedApart int
	joinedAll               bool
}

// Search starts a search of [mint, maxt]. No selectors means every series. What
// the search reserves from account, the caller gives back.
func (v *View) Search(selectors [][]*labels.Matcher, mint, maxt int64, account *budget.Account) *Search {
	if len(selectors) == 0 && !v.tenants.IsZero() { // It then costs by the tenants' own series.
		selectors = [][]*labels.Matcher{nil}
	}
	s := &Search{view: v, selectors: selectors, account: account, floorOf: v.Floors(mint)}
	s.window.from, s.window.to = v.Around(mint, maxt)
	s.reader.ReserveFrom(account)
	s.reader.Reset(v, mint, maxt)
	return s
}

// Candidates returns, in order, the matching series that may have a sample in
// the window, as View.Within judges that. It reads no samples. They must be read through the search's View.
func (s *Search) Candidates(ctx context.Context) ([]ID, error) {
	ids, err := s.matches(ctx, s.selectors)
	if err != nil || !s.view.Merges() {
		return ids, err
	}
	return s.join(ctx, ids)
}

// View returns the view that can read the Candidates, once those have been found.
func (s *Search) View() *View { return s.view }

// matches is Candidates for some selectors, but gives every copy of a merged series.
func (s *Search) matches(ctx context.Context, selectors [][]*labels.Matcher) (all []ID, err error) {
	defer s.view.Catch(debug.SetPanicOnFault(true), &err)
	if len(selectors) == 0 {
		selectors = [][]*labels.Matcher{nil}
	}
	for _, ms := range selectors {
		if err = ctx.Err(); err == nil {
			all, err = s.addMatches(all, s.view.index(), ms)
		}
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// count notes that more series were looked at, and now and then asks whether the search should go on.
func (s *Search) count(ctx context.Context, series int) error {
	const betweenChecks = 4096
	if s.seen += series; s.seen < s.checkAt {
		return nil
	}
	s.checkAt = s.seen + betweenChecks
	return ctx.Err()
}

// shown returns a selector that leaves out the series that the search must not find.
func (s *Search) shown(ms []*labels.Matcher) []*labels.Matcher {
	if s.RuleState {
		return ms
	}
	return withoutHidden(ms)
}

// addMatches adds those in some parts of the view's index.
func (s *Search) addMatches(all []ID, x index.Index, ms []*labels.Matcher) ([]ID, error) {
	scope := s.account.Scope()
	defer scope.Close()
	var ids []ID
	var err error
	if ms, in := s.shown(ms), (index.Bounds{To: s.view.next, Wanted: s.present}); s.AsStored {
		ids, err = x.Select(ms, in, scope)
	} else {
		ids, err = s.view.selectIn(x, ms, in, scope)
	}
	if err = cmp.Or(err, s.err); err != nil {
		return nil, err
	}
	ids = s.view.Within(ids[:0], ids, s.window.from, s.window.to)
	if all, err = budget.Grow(s.account, all, len(ids)); err != nil {
		return nil, err
	}
	// Merging from the back needs no third list.
	old := all
	all = all[:len(old)+len(ids)]
	for len(ids) > 0 {
		if last := len(old) + len(ids) - 1; len(old) > 0 && old[len(old)-1] > ids[len(ids)-1] {
			all[last], old = old[len(old)-1], old[:len(old)-1]
		} else {
			all[last], ids = ids[len(ids)-1], ids[:len(ids)-1]
		}
	}
	return slices.Compact(all), nil
}

// Series visits each series once. Long stretches of them come in the order of their labels.
func (s *Search) Series(ctx context.Context, visit func(ID) error) (err error) {
	defer s.view.Catch(debug.SetPanicOnFault(true), &err)
	ids, err := s.found(ctx)
	if err == nil {
		err = s.view.index().SortByLabels(ids, s.account)
	}
	for i := 0; i < len(ids) && err == nil; i++ {
		err = cmp.Or(visit(ids[i]), s.count(ctx, 1))
	}
	return err
}

// CountLabels returns the number of series, and visits their labels as index.Index.CountPairs does.
func (s *Search) CountLabels(ctx context.Context, visit func(name, value string, series int) error) (series int, err error) {
	defer s.view.Catch(debug.SetPanicOnFault(true), &err)
	ids, err := s.found(ctx)
	if err != nil {
		return 0, err
	}
	if s.view.tenants.Several() {
		ownerOf := s.view.Label(tenant.ShownLabel)
		for _, id := range ids {
			if err := cmp.Or(visit(tenant.ShownLabel, ownerOf(id), 1), s.count(ctx, 1)); err != nil {
				return 0, err
			}
		}
	}
	return len(ids), s.view.index().CountPairs(ids, s.account, func(name, value string, series int) error {
		if name == tenant.StoredLabel {
			return nil
		}
		if s.hides(name) {
			return s.view.shownFor(value).Validate(func(l labels.Label) error { return visit(l.Name, l.Value, series) })
		}
		return cmp.Or(visit(s.view.tenants.ShownName(name), value, series), s.count(ctx, 1))
	})
}

// found returns the candidates that have a sample in the window.
func (s *Search) found(ctx context.Context) ([]ID, error) {
	ids, err := s.Candidates(ctx)
	ids = slices.DeleteFunc(ids, func(id ID) bool { return !s.hasSample(ctx, id) })
	return ids, cmp.Or(err, s.err)
}

// present returns the series that the window's blocks and heads have. After an error it returns none.
func (s *Search) present() *index.Set {
	if s.inWindow != nil {
		return s.inWindow
	}
	if s.err = cmp.Or(s.err, s.account.Reserve(index.SetBytes(s.view.next))); s.err != nil {
		return seriesIn(nil, nil, 0, 0, 0)
	}
	s.inWindow = s.view.present(max(s.window.from, s.view.floor), s.window.to)
	return s.inWindow
}

// LabelNames visits each name at least once, in no order. Whoever keeps a name should clone it.
func (s *Search) LabelNames(ctx context.Context, visit func(string) error) (err error) {
	defer s.view.Catch(debug.SetPanicOnFault(true), &err)
	tenants := s.view.tenants
	visitStored := func(name string) error {
		switch {
		case name == tenant.StoredLabel, s.hides(name):
			return nil
		case tenants.Several(): // The heir's series show that label too.
			return cmp.Or(visit(tenant.ShownLabel), visit(tenants.ShownName(name)))
		}
		return visit(name)
	}
	c := s.collector(ctx, visitStored)
	if len(s.selectors) == 0 {
		s.view.index().Names(s.present(), c)
	} else {
		ofSenders := s.senderCollector(ctx, func(l labels.Label) error { return visit(l.Name) })
		s.byExamples(ctx, index.AllNames, c.Once(visitStored), func(ids []ID) {
			s.view.index().NamesOf(ids, c)
			ofSenders(ids)
		})
	}
	return s.err
}

// LabelValues is LabelNames for the values of one label.
func (s *Search) LabelValues(ctx context.Context, name string, visit func(string) error) (err error) {
	defer s.view.Catch(debug.SetPanicOnFault(true), &err)
	c := s.collector(ctx, visit)
	switch name := s.view.tenants.StoredName(name); {
	case name == tenant.StoredLabel:
		s.collectOwners(ctx, c)
	case s.hides(name), name == "":
	case len(s.selectors) == 0:
		s.view.index().Values(name, s.present(), c)
	default:
		ofSenders := s.senderCollector(ctx, func(l labels.Label) error {
			if l.Name != name {
				return nil
			}
			return visit(l.Value)
		})
		s.byExamples(ctx, index.Subject(name), visit, func(ids []ID) {
			s.view.index().ValuesOf(name, ids, c)
			ofSenders(ids)
		})
	}
	return s.err
}

// collectOwners collects the tenants of the series. The index does not have the heir's name.
func (s *Search) collectOwners(ctx context.Context, c *index.Collector) {
	ownerOf, taken := s.view.Label(tenant.ShownLabel), map[string]bool{}
	s.inBatches(ctx, func(ids []ID) {
		for _, id := range ids {
			if owner := ownerOf(id); !taken[owner] && c.Accept(owner, id) {
				taken[strings.Clone(owner)] = true
			}
		}
	})
}

// collector visits a string once a series that has it turns out to have a sample in the window.
func (s *Search) collector(ctx context.Context, visit func(string) error) *index.Collector {
	const entryBytes, bytesAtOnce = 48, 64 * 48 // in a map that has just grown, beside its string
	spare, metricOf, tenantOf := 0, s.view.Label(nameLabel), s.view.index().Label(tenant.StoredLabel)
	return &index.Collector{Accept: func(text string, id ID) bool {
		if !s.hasSample(ctx, id) || len(s.selectors) == 0 && (isHidden(metricOf(id)) || tenantOf(id) != "") {
			return false
		}
		spare -= entryBytes + len(text)
		if s.err = visit(text); s.err == nil && spare < 0 {
			s.err, spare = s.account.Reserve(int64(bytesAtOnce-spare)), bytesAtOnce
		}
		return s.err == nil
	}}
}

// inBatches visits the candidates until the search fails. So a narrow selector
// costs what it selects, however many other series the shard has.
func (s *Search) inBatches(ctx context.Context, visit func([]ID)) {
	var ids []ID
	ids, s.err = s.matches(ctx, s.selectors)
	s.candidates = len(ids)
	s.visitAll(ctx, ids, visit)
}

func (s *Search) visitAll(ctx context.Context, ids []ID, visit func([]ID)) {
	for batch := range slices.Chunk(ids, 4096) {
		if s.err == nil {
			s.err = s.count(ctx, len(batch))
		}
		if s.err != nil {
			return
		}
		visit(batch)
	}
}

func (s *Search) hasSample(ctx context.Context, id ID) bool {
	if s.floorOf != nil && s.err == nil {
		if own := s.searchOf(id); own != s {
			has := own.hasSample(ctx, id)
			s.err = own.err
			return has
		}
	}
	r := &s.reader
	if s.view.Merges() {
		if has, isMerged := s.hasMergedSample(ctx, id); isMerged {
			return has
		}
	}
	first, last, alive := s.view.spans.get(id)
	if s.err == nil {
		s.err = s.count(ctx, 1)
	}
	if !alive || s.err != nil {
		return false
	}
	// The first and last time of a series, or of a chunk, are samples' times, but for a copy's first (see trimSpans): most windows need no decoding.
	if max(first, r.MinT) > min(last, r.MaxT) {
		return false
	}
	if s.err = r.findHidden(id); s.err != nil {
		return false
	}
	if len(r.hidden) == 0 && (r.inside(first) && s.view.turns == nil || r.inside(last) || r.endsInside(id)) {
		return true
	}
	s.ends.Reset(1, steps.Grid{Start: r.MaxT, Len: 1}, r.MaxT-r.MinT+1, r.MinT, chunk.NeedLatest) // the width may wrap, and then wraps back
	if s.err = r.Ends([]ID{id}, &s.ends); s.err != nil || !s.ends.Skipped[0] {
		return s.err == nil && s.ends.Last.Rank[0] >= 0
	}
	if s.err = r.Read(id); s.err != nil {
		return false
	}
	r.decodeFrom(0)
	return len(r.T) > 0 || r.Histograms
}
