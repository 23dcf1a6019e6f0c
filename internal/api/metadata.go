package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
)

func (s *server) metadata(c *call) error {
	number := func(name string) int {
		n, err := strconv.Atoi(cmp.Or(c.Form.Get(name), "-1"))
		if err != nil {
			c.reject("%s must be a number", name)
		}
		return n
	}
	limit, limitEach, only := number("limit"), number("limit_per_metric"), c.Form.Get("metric")
	entries, err := s.Metadata.Entries(c.tenants, c.account)
	if err := cmp.Or(c.err, err); err != nil {
		return err
	}
	families := map[string][]metadata.Entry{}
	for _, e := range entries {
		name, listed := e.Name, len(families[e.Name])
		if only != "" && name != only || listed == 0 && len(families) == limit || listed > 0 && listed == limitEach {
			continue
		}
		e.Name = "" // It is the key.
		families[name] = append(families[name], e)
	}
	return c.replyWith(families)
}

// metricsOf returns the names of the stored series that match any of some selectors, or of all.
func (s *server) metricsOf(ctx context.Context, c *call, selectors [][]*labels.Matcher) (names []string, _ error) {
	defer c.account.ForgetWork()
	read, err := s.Query.Begin(ctx, minTime, maxTime, query.Options{Tenants: c.tenants, Strong: true, NoStore: true}, c.account)
	if err != nil {
		return nil, err
	}
	l := plan.Lookup{Name: model.MetricNameLabel, Matchers: selectors, MinT: minTime, MaxT: maxTime}
	found, err := root.LookUp(ctx, plan.SendLabelValues, l, s.Query.Sources(read), c.account)
	for _, row := range found.Rows {
		names = append(names, root.Text(row))
	}
	return names, err
}

// eraseMetadata forgets the families of which a deletion has left no series. metrics are those that its selectors had matched.
func (s *server) eraseMetadata(ctx context.Context, c *call, selectors [][]*labels.Matcher, metrics []string) error {
	for _, m := range slices.Concat(selectors...) {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual { // An earlier try may have deleted its series.
			metrics = append(metrics, m.Value)
		}
	}
	s.Metadata.Sync(ctx)
	entries, err := s.Metadata.Entries(c.tenants, c.account)
	gone := map[string]bool{}
	mark := func(metrics []string, as bool) {
		for _, metric := range metrics {
			for _, family := range metadata.Families(metric) {
				gone[family] = as
			}
		}
	}
	if mark(metrics, true); slices.ContainsFunc(entries, func(e metadata.Entry) bool { return gone[e.Name] }) {
		if metrics, err = s.metricsOf(ctx, c, nil); err == nil {
			mark(metrics, false)
			s.Metadata.Erase(c.tenants.Stored(), gone)
			err = s.spreadMetadata(c)
		}
	}
	if err != nil {
		return failure.New(failure.Unavailable, "the series were deleted, but not their metadata, so send the request again: %v", err)
	}
	return nil
}

const methodSyncMetadata = "metadata.sync"

func (s *server) serveSyncMetadata(ctx context.Context, _ []byte) ([]byte, error) {
	return json.Marshal(s.Metadata.Sync(ctx))
}

// spreadMetadata has the query nodes that are in reach merge this one's, and fails unless some have saved it.
func (s *server) spreadMetadata(c *call) error {
	saved, _, err := gatherFor(s, c, methodSyncMetadata, nil, "metadata", 0, func(ctx context.Context) (bool, error) { return s.Metadata.Sync(ctx), nil })
	if err == nil && !slices.Contains(saved, true) {
		return errors.New("no query node can write to its data folder")
	}
	return err
}
