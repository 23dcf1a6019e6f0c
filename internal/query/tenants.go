package query

import (
	"context"
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

var everySeries = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, "")}}

// CountSeries counts the series that have a sample between two times. It reads only the index.
func (n *Node) CountSeries(ctx context.Context, o Options, from, to int64) (int64, error) {
	account := n.config.Pool.Open()
	defer account.Close()
	f := plan.NewLookup(plan.SendSamples, plan.Lookup{Matchers: everySeries, MinT: from, MaxT: min(to, math.MaxInt64/4)})
	f.SizeOnly = true
	read, err := n.Begin(ctx, f.Lookup.MinT, f.Lookup.MaxT, o, account)
	if err != nil {
		return 0, err
	}
	result, err := read.Scatter(ctx, f)
	if err != nil {
		return 0, err
	}
	return int64(result.Count.Series), nil
}

// Seal returns the least of the shards' seals, as far as this node has heard.
func (n *Node) Seal() int64 { return n.View().Seal }

// OtherQueryNodes names those of the topology.
func (n *Node) OtherQueryNodes() (names []string) {
	for _, other := range n.topology.Load().WithRole(topology.Query) {
		if other.Name != n.config.Name {
			names = append(names, other.Name)
		}
	}
	return names
}

// CallQueryNode calls one of those.
func (n *Node) CallQueryNode(ctx context.Context, name, method string, request []byte) ([]byte, error) {
	peer := n.config.Peers.Get(name)
	if peer == nil {
		return nil, failure.New(failure.Unavailable, "%s has left the topology", name)
	}
	return peer.Call(ctx, method, request)
}
