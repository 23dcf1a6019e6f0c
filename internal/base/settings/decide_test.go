package settings

import (
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/version"
)

const day = 24 * time.Hour

type byTenant = map[string]time.Duration

var noon = time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)

func having(p retention.Policy) Settings {
	s := Defaults()
	s.Version, s.ClusterVersion, s.Retentions = 1, version.V5, s.Retentions.WithPolicy(p)
	return s
}

func named(s Settings, heir string) Settings {
	s.Tenant = heir
	return s
}

func TestTheHeirKeepsItsRetentionsUnderANewName(t *testing.T) {
	for want, p := range map[time.Duration]retention.Policy{
		400 * day: {FromFile: byTenant{"anonymous": 400 * day}},
		90 * day:  {Tenants: byTenant{"anonymous": 90 * day}, FromFile: byTenant{"a": 45 * day}},
		30 * day:  {Tenants: byTenant{"a": 7 * day}},
	} {
		s := having(p)
		next, shortened, err := s.Decide(named(s, "a"), Wish{}, noon)
		require.NoError(t, err)
		require.Empty(t, shortened)
		require.Equal(t, want, next.Rules().OfTenant("a", next.Retention))
	}
	s := having(retention.Policy{})
	_, _, err := s.Decide(named(s, "a"), Wish{Files: Files{Detached: "query-1"}}, noon)
	require.ErrorContains(t, err, "first give a the keys of anonymous")

	old, next := retention.Filter{Selector: `{__tenant_id__="anonymous",job="x"}`, Keep: 400 * day}, retention.Filter{Selector: `{__tenant_id__="a",job="x"}`, Keep: 400 * day}
	s = having(retention.Policy{Filters: []retention.Filter{old}})
	_, _, err = s.Decide(named(s, "a"), Wish{}, noon)
	require.ErrorContains(t, err, "match both names")
	_, shortened, err := s.Decide(named(s, "a"), Wish{Change: retention.Change{Filters: []retention.Filter{next}}}, noon)
	require.NoError(t, err)
	require.Empty(t, shortened)
}

func TestNoEditShortensWhatNoWishStates(t *testing.T) {
	s := having(retention.Policy{FromFile: byTenant{"a": 90 * day}, Filters: []retention.Filter{{Selector: `{job="x"}`, Keep: 400 * day}}})
	for _, edit := range []func(*Settings){
		func(s *Settings) { s.Retention = 7 * day },
		func(s *Settings) {
			s.Retentions = s.Retentions.WithPolicy(retention.Policy{Filters: s.Rules().Filters})
		},
		func(s *Settings) {
			s.Retentions = s.Retentions.WithPolicy(retention.Policy{FromFile: s.Rules().FromFile})
		},
	} {
		edited := s
		edit(&edited)
		_, _, err := s.Decide(edited, Wish{User: "ann", Change: retention.Change{Tenants: byTenant{"b": 90 * day}}}, noon)
		require.ErrorContains(t, err, "which nobody has asked for")
	}
}

func TestACutOfTheClustersRetentionSparesWhatAFileKeeps(t *testing.T) {
	s := having(retention.Policy{}).With(Values{RetentionName: int64(400 * day)})
	wish := Wish{Cluster: 30 * day, Files: Files{Longest: byTenant{"a": 400 * day, "b": 90 * day, "c": 7 * day}}}
	next, _, err := s.Decide(s.With(Values{RetentionName: int64(wish.Cluster)}), wish, noon)
	require.NoError(t, err)
	require.Equal(t, byTenant{"a": 400 * day, "b": 90 * day}, next.Rules().ByTenant())
}

func TestANoticeStandsForADayOrUntilItIsTakenBack(t *testing.T) {
	set := func(s Settings, keep time.Duration) Settings {
		s, _, err := s.Decide(s, Wish{User: "ann", Change: retention.Change{Tenants: byTenant{"a": keep}}}, noon)
		require.NoError(t, err)
		s, err = FromProto(s.Proto())
		require.NoError(t, err)
		return s
	}
	s := set(having(retention.Policy{}), 2*day)
	standing := s.Standing(s.Notices(), noon.Add(Grace-time.Second))
	require.Len(t, standing, 1)
	require.Equal(t, "The retention of tenant a was cut from 30d to 2d by the user ann. Any samples from 2026-12-11T12:00:00Z to 2027-01-08T12:00:00Z are hidden, "+
		"and will be deleted unless it is raised again by 2027-01-11T12:00:00Z.", standing[0].String())
	require.Empty(t, s.Standing(s.Notices(), noon.Add(Grace)))
	require.Equal(t, standing, set(s, 29*day).Notices())
	require.Empty(t, set(s, 0).Notices())

	s = having(retention.Policy{})
	s.ClusterVersion = version.V4
	require.Empty(t, set(s, 2*day).Notices(), "release 0.4.0 would drop it")
}

func TestARestoreTakesBackNothingThatProtectsSamples(t *testing.T) {
	restored := having(retention.Policy{Tenants: byTenant{"anonymous": 400 * day}})
	later := named(having(retention.Policy{Tenants: byTenant{"a": 90 * day}}), "a")
	later.Version, later.ExemplarMemory, later.Placement = 5, 64<<20, placement.Hash
	for _, local := range [][3]time.Duration{{2 * day, 20 * day, 20 * day}, {20 * day, 2 * day, 20 * day}, {0, 2 * day, 2 * day}, {2 * day, 0, 0}} {
		restored.LocalRetention, later.LocalRetention = local[0], local[1]
		want := later
		want.Version, want.LocalRetention = 6, local[2]
		want.Retentions = want.Retentions.WithPolicy(retention.Policy{Tenants: byTenant{"a": 400 * day}})
		require.Equal(t, want, restored.Succeeding(later))
	}
}

func TestTheMergeNamesEverySetting(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "merge.go", nil, 0)
	require.NoError(t, err)
	given := map[string]bool{"notices": true}
	for node := range ast.Preorder(file) {
		if pair, ok := node.(*ast.KeyValueExpr); ok {
			given[pair.Key.(*ast.Ident).Name] = true
		}
	}
	for field := range reflect.TypeFor[Settings]().Fields() {
		require.True(t, given[field.Name], "say in merged what a restore of the deciding shard does to %s", field.Name)
	}
}

func TestAFilterGoesOnKeepingSeriesWhoseLabelBecomesAReplicaLabel(t *testing.T) {
	const copies = `{cluster!="",job="x",replica=""}`
	wish := Wish{HA: []retention.HALabels{{Replica: "replica", Cluster: "cluster"}}}
	for given, added := range map[retention.Filter]time.Duration{
		{Selector: `{job="x",replica="a"}`, Keep: 400 * day}:  400 * day,
		{Selector: `{job="x",replica="b"}`, Keep: 3 * day}:    0,
		{Selector: `{job="x",replica!="a"}`, Keep: 3 * day}:   30 * day,
		{Selector: `{job="x",replica!="b"}`, Keep: 400 * day}: 0,
		{Selector: `{job="x"}`, Keep: 3 * day}:                0,
	} {
		s := having(retention.Policy{Filters: []retention.Filter{given}})
		next, shortened, err := s.Decide(s, wish, noon)
		require.NoError(t, err)
		require.Empty(t, shortened)
		require.Equal(t, s.Rules().With(retention.Change{Filters: []retention.Filter{{Selector: copies, Keep: added}}}), next.Rules().Policy, given)
		again, _, err := next.Decide(next, wish, noon)
		require.NoError(t, err)
		require.Equal(t, next, again)
	}
}
