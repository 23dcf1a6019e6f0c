package api

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
)

// methodHeldExemplars asks another query node for those that it holds, under cluster version 3. Its request is an encoded look-up.
const methodHeldExemplars = "exemplars"

func (s *server) offerExemplars() {
	s.Server.Handle(methodHeldExemplars, func(ctx context.Context, lookup []byte) ([]byte, error) {
		found, err := s.heldExemplars(ctx, lookup)
		if err != nil {
			return nil, err
		}
		return s.Pool.ReplyJSON(ctx, found)
	})
	s.Server.InTurn(methodHeldExemplars)
}

func (s *server) heldExemplars(ctx context.Context, lookup []byte) (exemplars.Found, error) {
	account := s.Pool.OpenAs(budget.Bulk).Until(ctx)
	defer account.Close()
	f, err := plan.DecodeWithin(lookup, account)
	if err != nil {
		return exemplars.Found{}, err
	}
	// A node that may begin a read has heard of every deletion that has been answered.
	read, err := s.Query.Begin(ctx, f.Lookup.MinT, f.Lookup.MaxT, query.Options{Tenants: f.Tenants}, account)
	if err != nil {
		return exemplars.Found{}, err
	}
	return s.Ingest.HeldExemplars(ctx, exemplars.Query{Tenants: f.Tenants, Selectors: f.Lookup.Matchers, MinT: max(f.Lookup.MinT, read.Demand.HiddenBefore), MaxT: f.Lookup.MaxT}, account)
}

// findExemplars asks the shards or, under cluster version 3, the query nodes.
func (s *server) findExemplars(ctx context.Context, c *call, l plan.Lookup, options query.Options) (all []exemplars.Found, warnings []string, err error) {
	lookup := c.encodeLookup(l)
	if s.Peers.Version().Get() >= version.V4 {
		_ = s.Ingest.SettleExemplars(ctx) // or else those from before the upgrade show a little later
		all, err = s.Query.Exemplars(ctx, l, lookup, options, c.account)
		return all, nil, err
	}
	if _, err := s.Query.Begin(ctx, l.MinT, l.MaxT, options, c.account); err != nil { // A lost shard is no mere warning.
		return nil, nil, err
	}
	return gatherFor(s, c, methodHeldExemplars, lookup, "exemplars", 0, func(ctx context.Context) (exemplars.Found, error) { return s.heldExemplars(ctx, lookup) })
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
		all, warnings, err := s.findExemplars(ctx, c, l, options)
		if err != nil {
			return stats, err
		}
		found, err := exemplars.Merge(all, c.account)
		if err != nil {
			return stats, err
		}
		if found.Thinned {
			warnings = append(warnings, "there are too many exemplars, so only some are shown: select fewer series, or a shorter time")
		}
		return stats, c.reply(func(e *response.Encoder) { response.List(e, found.Series, e.Exemplars) }, warnings, nil)
	})
}
