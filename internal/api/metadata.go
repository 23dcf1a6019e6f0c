package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"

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

func familiesOf(metrics []string) map[string]bool {
	families := map[string]bool{}
	for _, metric := range metrics {
		for _, family := range metadata.Families(metric) {
			families[family] = true
		}
	}
	return families
}

// An erasure is the part of a deletion that concerns metadata.
type erasure struct {
	selectors [][]*labels.Matcher
	matched   map[string]bool // the families of their series
	settle    func()          // see metadata.Table.Doubt
}

// doubtMetadata comes before any series goes, so that another request can finish the erasure.
func (s *server) doubtMetadata(ctx context.Context, c *call, e *erasure) error {
	metrics, err := s.metricsOf(ctx, c, e.selectors)
	if failure.KindOf(err) == failure.Execution { // Series must be deletable even so. Then only the selectors name the families.
		return nil
	} else if err != nil {
		return err
	}
	s.Metadata.Sync(ctx)
	e.matched = familiesOf(metrics)
	if e.settle = s.Metadata.Doubt(c.tenants.Stored(), e.matched); e.settle != nil {
		_ = s.spreadMetadata(c) // Nor may a full disk keep them.
	}
	return nil
}

// names reports whether a selector spells out a metric of a family, or selects that by its name alone.
func (e *erasure) names(family string) bool {
	return slices.ContainsFunc(e.selectors, func(selector []*labels.Matcher) bool {
		whole := true
		for _, m := range selector {
			ofName := m.Name == model.MetricNameLabel
			if ofName && m.Type == labels.MatchEqual && strings.HasPrefix(m.Value, family) && slices.Contains(metadata.Families(m.Value), family) {
				return true
			}
			whole = whole && ofName && m.Matches(family)
		}
		return whole
	})
}

// eraseMetadata forgets the families that have no series left, among those of this deletion and of any that was cut short.
func (s *server) eraseMetadata(ctx context.Context, c *call, e *erasure) error {
	s.Metadata.Sync(ctx)
	entries, err := s.Metadata.Entries(c.tenants, c.account)
	if err != nil {
		return err
	}
	gone, hasOwn := s.Metadata.Doubted(c.tenants.Stored()), false
	for _, entry := range entries {
		if e.matched[entry.Name] || e.names(entry.Name) {
			gone[entry.Name], hasOwn = true, true
		}
	}
	if len(gone) == 0 {
		return nil
	}
	left, err := s.metricsOf(ctx, c, nil)
	if failure.KindOf(err) == failure.Execution && !hasOwn { // or else one doubt would fail all later requests
		return nil
	} else if err != nil {
		return err
	}
	for family := range familiesOf(left) {
		delete(gone, family)
	}
	if s.Metadata.Erase(c.tenants.Stored(), gone); e.settle != nil {
		e.settle()
	}
	return s.spreadMetadata(c)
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
