package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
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
	account := c.account.Scope()
	defer account.Close()
	read, err := s.Query.Begin(ctx, minTime, maxTime, query.Options{Tenants: c.tenants, Strong: true, NoStore: true}, account)
	if err != nil {
		return nil, err
	}
	l := plan.Lookup{Name: model.MetricNameLabel, Matchers: selectors, MinT: minTime, MaxT: maxTime}
	found, err := root.LookUp(ctx, plan.SendLabelValues, l, s.Query.Sources(read), account)
	for _, row := range found.Rows {
		names = append(names, root.Text(row))
	}
	return names, err
}

// familiesAtOnce is how many families one look-up names, if the list of all metrics is over a budget.
const familiesAtOnce = 32

// eraseMetadata forgets all of a tenant's families that have no series, and reports whether there were any. No selector could tell
// which of them a deletion means: their series may have been refused, or taken by an earlier request. Senders that run report theirs again.
func (s *server) eraseMetadata(ctx context.Context, c *call) (erased bool, _ error) {
	s.Metadata.Sync(ctx)
	entries, err := s.Metadata.Entries(c.tenants, c.account)
	if err != nil || len(entries) == 0 {
		return false, err
	}
	gone := map[string]bool{}
	for _, entry := range entries {
		gone[entry.Name] = true
	}
	spare := func(selectors [][]*labels.Matcher) error {
		metrics, err := s.metricsOf(ctx, c, selectors)
		for _, metric := range metrics {
			for _, family := range metadata.Families(metric) {
				delete(gone, family)
			}
		}
		return err
	}
	if err = spare(nil); failure.KindOf(err) == failure.Execution {
		for families := range slices.Chunk(slices.Collect(maps.Keys(gone)), familiesAtOnce) {
			if err = spare(selectorsOf(families)); err != nil {
				break
			}
		}
	}
	if err != nil || len(gone) == 0 {
		return false, err
	}
	s.Metadata.Erase(c.tenants.Stored(), gone)
	return true, s.spreadMetadata(c)
}

func selectorsOf(families []string) (selectors [][]*labels.Matcher) {
	for _, family := range families {
		for _, metric := range metadata.Metrics(family) {
			selectors = append(selectors, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric)})
		}
	}
	return selectors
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
