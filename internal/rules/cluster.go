package rules

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/remotewrite"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/rules/notify"
)

// A cluster is all that a ruler sees of the world.
type cluster interface {
	// These are the query node's.
	Clocks() (earlier, later time.Time)
	Wall() time.Time
	Readiness() error
	View() *feed.View
	Settings() settings.Settings
	LastTurnedAway() int64
	SetQuiet(stamp int64)
	QuietAt(node string) int64

	// of returns the cluster for the next four as a tenant sees it. If the cluster has tenants, they fail without that.
	of(tenant string) cluster
	// query returns a vector that the caller may change, and the stores' price for it.
	query(context.Context, query.Request, *budget.Account) (_ promql.Vector, cpuSeconds float64, _ error)
	// samples returns the raw samples in [from, to] that match a selector.
	samples(ctx context.Context, from, to time.Time, strong bool, _ *budget.Account, selector ...*labels.Matcher) (promql.Matrix, error)
	// record reports whether some series had another value at that time, which stays.
	// It fails if any has been deleted since the work began.
	record(_ promql.Vector, began time.Time) (conflict bool, _ error)
	notify(expr string, alerts []*prom.Alert, validity time.Duration, stands notify.Stands)

	callRuleStore(context.Context, *rulestore.Request) (*rulestore.Reply, error)

	// topology returns the cluster and the version of the node's.
	topology() (cluster string, version int64)
	// others names the other query nodes.
	others() []string
	call(ctx context.Context, node, method string, request []byte) ([]byte, error)
}

// A node is the cluster as a query node reaches it.
type node struct {
	*query.Node
	config        Config
	alertmanagers notify.Notifier
	tenant        string
}

func (n node) of(tenant string) cluster {
	n.tenant = tenant
	return n
}

func (n node) scope() (tenant.Scope, error) {
	if !n.config.HasTenants {
		return tenant.Scope{}, nil
	}
	return n.Settings().Scope(n.tenant)
}

func (n node) query(ctx context.Context, request query.Request, account *budget.Account) (_ promql.Vector, _ float64, err error) {
	if request.Tenants, err = n.scope(); err != nil {
		return nil, 0, err
	}
	result, err := n.Query(ctx, request, account)
	if err != nil {
		return nil, 0, err
	}
	vector, err := vectorOf(result, request.Start, account)
	return vector, result.Stats.CPUSeconds, err
}

// vectorOf returns a result as a vector that the library may change.
func vectorOf(result *query.Result, at int64, account *budget.Account) (vector promql.Vector, err error) {
	switch v := result.Value.(type) {
	case promql.Vector:
		vector = slices.Clone(v)
	case promql.Scalar:
		vector = promql.Vector{{T: v.T, F: v.V, Metric: labels.EmptyLabels()}}
	case nil:
		table, err := result.Runs.Table(account)
		if err != nil {
			return nil, err
		}
		for _, row := range table.Rows {
			if row.Histograms != nil && row.Histograms[0] != nil {
				vector = append(vector, promql.Sample{Metric: row.Labels, T: at, H: row.Histograms[0]})
			} else if row.Has(0) {
				vector = append(vector, promql.Sample{Metric: row.Labels, T: at, F: row.Floats[0]})
			}
		}
	default:
		return nil, fmt.Errorf("a rule must give a vector or a scalar, not a %s", v.Type())
	}
	// A sample is held again with the rule's labels, as an alert or a key for staleness, and in a write.
	const copies, bytesEach = 8, 512
	var size int64
	for _, s := range vector {
		size += copies*int64(s.Metric.ByteSize()) + bytesEach
	}
	return vector, account.Reserve(size)
}

func (n node) samples(ctx context.Context, from, to time.Time, strong bool, account *budget.Account, selector ...*labels.Matcher) (promql.Matrix, error) {
	ctx, cancel := context.WithTimeout(ctx, n.config.Timeout)
	defer cancel()
	l := plan.Lookup{Matchers: [][]*labels.Matcher{selector}, MinT: from.UnixMilli(), MaxT: to.UnixMilli(), RuleState: true}
	scope, err := n.scope()
	if err != nil {
		return nil, err
	}
	read, err := n.Begin(ctx, l.MinT, l.MaxT, query.Options{Tenants: scope, Rule: true, Strong: strong}, account)
	if err != nil {
		return nil, err
	}
	return root.Samples(ctx, l, read, account)
}

func (n node) record(samples promql.Vector, began time.Time) (conflict bool, _ error) {
	scope, err := n.scope()
	if err != nil {
		return false, err
	}
	var request remotewrite.Request
	for _, s := range samples {
		request.Series(s.Metric)
		if s.H != nil {
			request.FloatHistogram(s.T, s.H)
		} else {
			request.Float(s.T, s.F)
		}
	}
	return n.config.Ingest.Record(scope, request.Bytes(), began)
}

func (n node) notify(expr string, alerts []*prom.Alert, validity time.Duration, stands notify.Stands) {
	link := n.config.ExternalURL.String() + strutil.TableLinkForExpression(expr)
	if n.tenant != "" {
		link += "&tenant=" + url.QueryEscape(n.tenant)
	}
	n.alertmanagers.Send(n.tenant, alerts, link, validity, stands)
}

func (n node) callRuleStore(ctx context.Context, request *rulestore.Request) (*rulestore.Reply, error) {
	return n.config.Admin.CallRuleStore(ctx, request)
}

func (n node) topology() (cluster string, version int64) {
	t := n.config.Topology()
	return t.Cluster, int64(t.Version)
}

func (n node) others() []string { return n.OtherQueryNodes() }

func (n node) call(ctx context.Context, name, method string, request []byte) ([]byte, error) {
	return n.CallQueryNode(ctx, name, method, request)
}
