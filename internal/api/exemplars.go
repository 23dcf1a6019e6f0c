package api

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/exemplars"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
)

// Query nodes call these of each other, with an encoded look-up.
const (
	methodExemplars, methodDropExemplars = "exemplars", "exemplars.drop"
	methodDropUndated                    = "exemplars.drop-undated" // needs cluster version 3
)

// exemplarReplyBytes bounds one node's answer to about 4,000 exemplars, which are more than a graph can show.
const exemplarReplyBytes = 512 << 10

// seriesAtOnce is how many series one look-up names in full.
const seriesAtOnce = 256

func (s *server) offerExemplars() {
	for _, method := range []string{methodExemplars, methodDropExemplars, methodDropUndated} {
		s.Server.Handle(method, func(ctx context.Context, lookup []byte) ([]byte, error) {
			found, err := s.ownExemplars(ctx, method, lookup)
			if err != nil {
				return nil, err
			}
			return s.Pool.ReplyJSON(ctx, found)
		})
		s.Server.InTurn(method)
	}
}

func (s *server) ownExemplars(ctx context.Context, method string, lookup []byte) (exemplars.Found, error) {
	account := s.Pool.OpenAs(budget.Bulk).Until(ctx)
	defer account.Close()
	if err := account.Reserve(plan.DecodedBytes(lookup)); err != nil {
		return exemplars.Found{}, err
	}
	f, err := plan.DecodeFragment(lookup)
	if err != nil {
		return exemplars.Found{}, err
	}
	q := exemplars.Query{Tenants: f.Tenants, Selectors: f.Lookup.Matchers, MinT: f.Lookup.MinT, MaxT: f.Lookup.MaxT}
	if method != methodExemplars {
		q.Undated = method == methodDropUndated
		s.costs.forgetQueries(q.Tenants) // since this is how a node hears whose series were deleted
		return exemplars.Found{}, s.dropExemplars(ctx, q, account)
	}
	if s.Exemplars.IsEmpty() {
		return exemplars.Found{}, nil
	}
	// A node that may begin a read has heard of every deletion that has been answered.
	if _, err := s.Query.Begin(ctx, q.MinT, q.MaxT, query.Options{Tenants: q.Tenants}, account); err != nil {
		return exemplars.Found{}, err
	}
	if err := s.Ingest.SweepExemplars(ctx); err != nil {
		return exemplars.Found{}, err
	}
	return s.Exemplars.Find(q, exemplarReplyBytes, account)
}

// dropExemplars forgets those of the series that a deletion has taken: all that it selects, but for those with samples
// outside its range. An exemplar's time does not show that, and any of the series may have started again.
func (s *server) dropExemplars(ctx context.Context, q exemplars.Query, account *budget.Account) error {
	var outside []plan.Lookup
	if q.MinT > minTime {
		outside = append(outside, plan.Lookup{Matchers: q.Selectors, MinT: minTime, MaxT: q.MinT - 1})
	}
	if q.MaxT < maxTime {
		outside = append(outside, plan.Lookup{Matchers: q.Selectors, MinT: q.MaxT + 1, MaxT: maxTime})
	}
	q.MinT, q.MaxT = minTime, maxTime
	return s.Exemplars.Drop(q, func(series []labels.Labels) (map[labels.Labels]bool, error) {
		kept := map[labels.Labels]bool{}
		for _, l := range outside {
			read, err := s.Query.Begin(ctx, l.MinT, l.MaxT, query.Options{Tenants: q.Tenants, Strong: true, NoStore: true}, account)
			if err != nil {
				return nil, err
			}
			stored, err := s.stillStored(ctx, read, l, series, account)
			if err != nil {
				return nil, err
			}
			for ls, is := range stored {
				kept[ls] = kept[ls] || is
			}
		}
		return kept, nil
	}, account)
}

// stillStored finds which of some series a look-up returns. If that is over a budget, it asks for just those series.
func (s *server) stillStored(ctx context.Context, read *dispatch.Read, l plan.Lookup, series []labels.Labels, account *budget.Account) (map[labels.Labels]bool, error) {
	stored, from := map[labels.Labels]bool{}, s.Query.Sources(read)
	for _, ls := range series {
		stored[ls] = false
	}
	look := func() error {
		scope := account.Scope()
		defer scope.Close()
		found, err := root.LookUp(ctx, plan.SendSeries, l, from, scope)
		for _, row := range found.Rows {
			if _, asked := stored[row.Labels]; asked {
				stored[row.Labels.Copy()] = true
			}
		}
		return err
	}
	if err := look(); failure.KindOf(err) != failure.Execution {
		return stored, err
	}
	from.Cache = nil // which would keep the labels of those that were deleted
	for some := range slices.Chunk(series, seriesAtOnce) {
		l.Matchers = make([][]*labels.Matcher, len(some))
		for i, ls := range some {
			ls.Range(func(label labels.Label) {
				l.Matchers[i] = append(l.Matchers[i], labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
			})
		}
		if err := look(); err != nil {
			return nil, err
		}
	}
	return stored, nil
}

// allExemplars has every query node find or drop the exemplars of a look-up.
func (s *server) allExemplars(c *call, method string, lookup []byte) (exemplars.Found, []string, error) {
	all, warnings, err := gatherFor(s, c, method, lookup, "exemplars", 0, func(ctx context.Context) (exemplars.Found, error) {
		return s.ownExemplars(ctx, method, lookup)
	})
	const copies = 3 // decoded, merged, and the slack of those lists
	var size int64
	for _, found := range all {
		for _, series := range found.Series {
			for _, e := range series.Exemplars {
				size += e.Size()
			}
		}
	}
	if err == nil {
		err = c.account.Reserve(copies * size)
	}
	if err != nil {
		return exemplars.Found{}, nil, err
	}
	return exemplars.Merge(all), warnings, nil
}

func (s *server) queryExemplars(c *call) error {
	l := plan.Lookup{MinT: c.timeOr("start", minTime), MaxT: c.timeOr("end", maxTime)}
	if l.MaxT < l.MinT {
		c.reject("end timestamp must not be before start timestamp")
	}
	expr, err := s.Parser.ParseExpr(c.Form.Get("query"))
	if err != nil {
		c.reject("%w", err)
		return c.err
	}
	l.Matchers = parser.ExtractSelectors(expr)
	if err := c.tenants.CheckCost(slices.Concat(l.Matchers...)); err != nil {
		return err
	}
	options := c.options()
	return s.read(c, c.Form.Get("query"), func(ctx context.Context) (stats query.Stats, _ error) {
		found, warnings, err := s.allExemplars(c, methodExemplars, c.encodeLookup(l))
		if err == nil && len(found.Series)+len(warnings) > 0 { // A node may be missing for want of stores, which fails the read.
			found.Series, stats, err = s.withoutDeleted(ctx, found.Series, l, options, c.account)
		}
		if err != nil {
			return stats, err
		}
		if found.Thinned {
			warnings = append(warnings, "there are too many exemplars, so only some are shown: select fewer series, or a shorter time")
		}
		return stats, c.reply(func(e *encoder) { list(e, found.Series, e.exemplars) }, warnings, nil)
	})
}

// withoutDeleted leaves out the series that the stores no longer have, since a query node that was out of reach during a deletion
// keeps the exemplars that it took before cluster version 3. It asks the stores only if some exemplar may have come before the last deletion.
func (s *server) withoutDeleted(ctx context.Context, all []exemplars.Series, l plan.Lookup, options query.Options, account *budget.Account) ([]exemplars.Series, query.Stats, error) {
	// An exemplar is older than the sample that it comes with.
	l.MinT, l.MaxT = l.MinT-s.Lookback.Milliseconds(), maxTime
	read, err := s.Query.Begin(ctx, l.MinT, l.MaxT, options, account)
	if err != nil {
		return nil, query.Stats{}, err
	}
	deletedAt := read.View.DeletedAt
	suspect := func(series exemplars.Series) bool {
		return deletedAt != 0 && series.Exemplars[0].T <= deletedAt+2*write.MaxAhead.Milliseconds()
	}
	var suspects []labels.Labels
	for _, series := range all {
		if suspect(series) {
			suspects = append(suspects, series.Labels)
		}
	}
	if len(suspects) == 0 {
		return all, read.Stats(), nil
	}
	stored, err := s.stillStored(ctx, read, l, suspects, account)
	return slices.DeleteFunc(all, func(series exemplars.Series) bool { return suspect(series) && !stored[series.Labels] }), read.Stats(), err
}

func (e *encoder) exemplars(series exemplars.Series) {
	e.raw(`{"seriesLabels":`)
	e.labels(series.Labels)
	e.raw(`,"exemplars":`)
	list(e, series.Exemplars, func(x exemplars.Exemplar) {
		e.raw(`{"labels":`)
		e.labels(x.Labels)
		e.raw(`,"value":`)
		e.float(math.Float64frombits(x.Bits))
		e.raw(`,"timestamp":`)
		e.b = appendTime(e.b, x.T)
		e.raw("}")
	})
	e.raw("}")
}
