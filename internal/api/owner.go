package api

import (
	"cmp"
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	tenants "github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// findOwner returns whose series a cluster has, when neither its settings nor a flag has told this node. It returns "" to a reader
// if nothing is stored, and an error to anyone if its owner is unknown. A stray reader thus claims nothing, and so locks no sender out.
func (s *server) findOwner(ctx context.Context, tenant string, writes bool) (string, error) {
	if known := s.Query.Settings(); known.HasTenants && tenant != known.Heir() {
		return "", failure.New(failure.BadData, "a header names the tenant %q, but this cluster has run with --tenants, and a node without that flag has only the series of %q: "+
			"start it with --tenants, or run `fanout settings --single-tenant=%[1]s` to give those series away", tenant, known.Heir())
	}
	records, err := s.lookUpOne(ctx, plan.SendSeries, samples.ImportsWith(labels.EmptyLabels()))
	if err != nil {
		return "", err
	}
	var imported string
	if len(records) > 0 {
		imported = records[0].Labels.Get(samples.ImportedTenantLabel)
	}
	takesAll := s.Query.Settings().HasTenants // in which case it is the heir
	switch {
	case imported == tenant || imported == "" && writes && takesAll:
		return s.claim(tenant)
	case imported != "":
		owner, err := s.claim("")
		return cmp.Or(owner, imported), err
	}
	names, err := s.lookUpOne(ctx, plan.SendLabelNames)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), claimTimeout) // as in lookUpOne
	defer cancel()
	groups, err := s.Rules.StoredGroups(ctx, tenants.Scope{})
	if err != nil {
		return "", err
	}
	empty := len(names)+len(groups) == 0
	if empty && writes {
		return s.claim(tenant)
	}
	owner, err := s.claim("") // only now, since a tenant claims before it writes
	if err == nil && owner == "" && !empty {
		err = failure.New(failure.BadData, "a header names the tenant %q, but nothing says whose series and rule groups this cluster holds: "+
			"if they are that tenant's, run `fanout settings --single-tenant=%[1]s`, or start the query nodes with --single-tenant=%[1]s", tenant)
	}
	return owner, err
}

// lookUpOne returns at most one row, of all that has been acknowledged.
func (s *server) lookUpOne(ctx context.Context, output plan.Output, selectors ...[]*labels.Matcher) ([]steps.Row, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), claimTimeout) // A failure must be the cluster's, since it holds the seal.
	defer cancel()
	account := s.Pool.Open()
	defer account.Close()
	l := plan.Lookup{MinT: minTime, MaxT: maxTime, Matchers: selectors, Limit: 1}
	read, err := s.Query.Begin(ctx, l.MinT, l.MaxT, query.Options{Strong: true}, account)
	if err != nil {
		return nil, err
	}
	found, err := root.LookUp(ctx, output, l, s.Query.Sources(read), account)
	if err != nil {
		return nil, err
	}
	return found.Rows, nil
}
