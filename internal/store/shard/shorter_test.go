package shard

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A class is the series of one tenant and job. Each shard has one of each, so a whole answer has the same times from all shards.
type class struct{ tenant, job string }

var classes = []class{{"", "api"}, {"", "slo"}, {"x", "api"}, {"x", "debug"}, {"y", "api"}, {"y", "slo"}, {"y", "debug"}}

func (c class) record(shard int, t int64) write.Record {
	b := labels.NewBuilder(labels.FromStrings("__name__", "m", "job", c.job, "shard", fmt.Sprint(shard)))
	return write.Record{Labels: samples.AppendKey(nil, b.Set(tenant.StoredLabel, c.tenant).Labels()), T: t, F: 1}
}

// keptFor is the rule as the manual gives it, for filters of jobs.
func (c class) keptFor(s settings.Settings) time.Duration {
	p, longest := s.Retentions.Policy(), time.Duration(0)
	for _, f := range p.Filters {
		if f.Selector == `{job="`+c.job+`"}` || f.Selector == `{job!="api"}` && c.job != "api" {
			longest = max(longest, f.Keep)
		}
	}
	return cmp.Or(longest, p.Tenants[cmp.Or(c.tenant, tenant.Anonymous)], s.Retention)
}

// shownBy reads a replica as a query node with some settings would. It returns the times of each class, once for each of its series.
func shownBy(t *testing.T, m *Machine, s settings.Settings, now, hiddenBefore int64) map[class][]int64 {
	shown := map[class][]int64{}
	present := retention.NewPresent(s.Horizon(now, time.Hour), s.Retentions.CutSoFar(), hiddenBefore)
	for _, c := range classes {
		scope, err := s.Scope(cmp.Or(c.tenant, tenant.Anonymous))
		require.NoError(t, err)
		hidden, err := retention.NewResolver().Hidden(present.For(scope), m.settings.Retentions.Cuts, hiddenBefore)
		require.NoError(t, err)
		view := m.db.View()
		view.ShowTo(scope)
		view.HideBefore(hiddenBefore)
		view.HideSome(hidden)
		search := view.Search([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", c.job)}}, math.MinInt64, math.MaxInt64, nil)
		require.NoError(t, search.Series(t.Context(), func(id samples.ID) error {
			had, it := len(shown[c]), view.Series(id, math.MinInt64, math.MaxInt64).Iterator(nil)
			for it.Next() != chunkenc.ValNone {
				shown[c] = append(shown[c], it.AtT())
			}
			require.Greater(t, len(shown[c]), had, "a look-up finds only series that show a sample")
			return it.Err()
		}))
		view.Close()
	}
	return shown
}

func shorterLimits() settings.Settings {
	s := testLimits
	s.Retention, s.ClusterVersion = 1000*24*time.Hour, version.V4
	return s
}

func (l *leader) changeRetentions(change retention.Change) {
	l.change(func(s *settings.Settings) { s.Retentions = s.Retentions.WithPolicy(s.Retentions.Policy().With(change)) })
}

// cutDue does what a query node does.
func (l *leader) cutDue() {
	p := l.shownPolicy.Load()
	if due, _ := p.DueCut.Decode(); len(due) > 0 {
		l.change(func(s *settings.Settings) { s.Retentions = s.Retentions.WithCuts(due, p.LacksBefore) })
	}
}

// The model keeps, for each sample, since when it has been outside its retention without a break. One that is inside must
// show on every shard or on none, and may be missing only if it has once been outside for a day.
func TestShorterRetentionsLoseNothingEarlyAndShowNothingInPart(t *testing.T) {
	type sample struct {
		class
		t int64
	}
	var deleted, revived, refilled int
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 5))
		deciding, other := newParent(t, shorterLimits()), newParent(t, shorterLimits())
		other.config.Shard = 2
		twin, shards, children := found(t, shorterLimits()), []*leader{deciding, other}, []*leader{}
		twin.config.FirstRange, twin.owned.Range = allHashes, allHashes
		outsideSince, mayBeGone := map[sample]int64{}, map[sample]bool{}
		var backup string // of the other shard, while it has had no write since
		age := func() {
			for s, since := range outsideSince {
				switch keep := s.keptFor(deciding.settings).Milliseconds(); {
				case s.t >= deciding.now-keep:
					if outsideSince[s] = 0; since > 0 && !mayBeGone[s] {
						revived++
					}
				case since == 0:
					outsideSince[s] = deciding.now
				case deciding.now-since >= 24*hour:
					mayBeGone[s] = true
				}
			}
		}
		backfill := func(s sample) {
			inside := s.t >= deciding.now-s.keptFor(deciding.settings).Milliseconds()
			for i, l := range shards {
				l.follow(deciding)
				require.Equal(t, inside, len(l.backfill(s.record(i, s.t))) == 0, "seed %d, %v", seed, s)
			}
			if inside {
				if s.t < deciding.settings.Retentions.CutSoFar().Latest() {
					refilled++
				}
				outsideSince[s], mayBeGone[s], backup = 0, false, ""
			}
		}
		const rounds = 150
		for round := range rounds {
			keep := time.Duration(rng.IntN(6)) * 20 * time.Hour // or none
			switch draw := rng.IntN(20); {
			case round == rounds-40:
				other.follow(deciding)
				children, backup = append(children, other.split()), ""
			case draw < 2:
				deciding.changeRetentions(retention.Change{Tenants: map[string]time.Duration{[]string{tenant.Anonymous, "x", "y"}[rng.IntN(3)]: keep}})
			case draw < 3:
				deciding.changeRetentions(retention.Change{Filters: []retention.Filter{{Selector: []string{`{job="slo"}`, `{job="debug"}`, `{job!="api"}`}[rng.IntN(3)], Keep: keep}}})
			case draw < 8 && len(children) == 0:
				for range 8 {
					backfill(sample{classes[rng.IntN(len(classes))], deciding.now - rng.Int64N(110)*hour})
				}
			case draw < 9:
				backup = filepath.Join(t.TempDir(), "backup")
				require.NoError(t, os.Mkdir(backup, 0o755))
				checkpoint(t, other.Machine)
				_, err := other.Snapshot(backup)
				require.NoError(t, err)
			case draw < 11 && backup != "":
				require.NoError(t, other.Restore(backup))
				backup = ""
			case draw < 13:
				for _, l := range slices.Concat(shards[1:], children) {
					l.follow(deciding)
				}
			default:
				for range rng.IntN(16) {
					for _, l := range slices.Concat(shards, children) {
						l.idle(1)
					}
					age()
					deciding.cutDue()
				}
			}
			age()

			twin = deciding.disturb(twin, rng.IntN(12))
			for _, e := range deciding.log[twin.applied-replica.FoundingIndex:] {
				_, err := twin.Apply(e)
				require.NoError(t, err)
			}
			require.Equal(t, deciding.encodeState(), twin.encodeState(), "seed %d, round %d", seed, round)

			read := func(m *Machine) map[class][]int64 {
				return shownBy(t, m, deciding.settings, deciding.now, deciding.expiry.hidden())
			}
			shown, byOther := read(deciding.Machine), read(other.Machine)
			for _, child := range children {
				for c, times := range read(child.Machine) {
					byOther[c] = append(byOther[c], times...)
				}
			}
			require.Equal(t, shown, byOther, "seed %d, round %d", seed, round)
			require.Equal(t, shown, read(twin), "seed %d, round %d", seed, round)
			for s, since := range outsideSince {
				switch shows := slices.Contains(shown[s.class], s.t); {
				case since > 0:
					require.True(t, !shows || s.t >= deciding.now-s.keptFor(deciding.settings).Milliseconds()-hour, "seed %d, round %d: %v has expired", seed, round, s)
				case !shows:
					require.True(t, mayBeGone[s], "seed %d, round %d: %v is lost", seed, round, s)
					deleted++
				}
			}
		}
		require.NoError(t, twin.Close())
	}
	require.Positive(t, min(deleted, revived, refilled), "%d deleted, %d revived, %d refilled", deleted, revived, refilled)
}

func TestAShorterRetentionFreesItsDiskAndItsSeriesAfterADay(t *testing.T) {
	l := newLeader(t, shorterLimits())
	rng := rand.New(rand.NewPCG(1, 1))
	for day := range int64(10) {
		var records []write.Record
		for n := range 20 {
			for i := range int64(200) {
				r := classes[2*min(n, 1)].record(n+100*min(n, 1)*int(day), l.now-(day+1)*24*hour+i*minute)
				r.F = rng.Float64()
				records = append(records, r)
			}
		}
		require.Empty(t, l.backfill(records...))
	}
	checkpoint(t, l.Machine)
	before := l.db.Stats()
	l.changeRetentions(retention.Change{Tenants: map[string]time.Duration{"x": 24 * time.Hour}})
	l.idle(23)
	require.Empty(t, l.shownPolicy.Load().DueCut)
	l.idle(1)
	l.cutDue()
	require.Empty(t, l.shownPolicy.Load().DueCut)
	require.Eventually(t, func() bool { return l.db.Stats().DiskBytes < before.DiskBytes/3 }, time.Minute, 10*time.Millisecond, "with no write to cause a checkpoint")
	require.LessOrEqual(t, l.db.Stats().Series, 1+2*19)
	l.changeRetentions(retention.Change{Tenants: map[string]time.Duration{"x": 0}})
	require.Len(t, shownBy(t, l.Machine, l.settings, l.now, l.expiry.hidden())[classes[0]], 10*200)
}

func TestARecoveredDecidingShardBeginsTheDayOfAShorterRetentionAgain(t *testing.T) {
	l := newLeader(t, shorterLimits())
	l.changeRetentions(retention.Change{Tenants: map[string]time.Duration{"x": time.Hour}})
	l.idle(24)
	require.NotEmpty(t, l.shownPolicy.Load().DueCut)
	_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now, Recovery: 7, Data: l.Tick()})
	require.NoError(t, err)
	require.Empty(t, l.shownPolicy.Load().DueCut)
}

func TestARestoredDecidingShardLearnsOfTheCutsAndTheRaisesThatItHasMissed(t *testing.T) {
	lost, restored := newLeader(t, shorterLimits()), newLeader(t, shorterLimits())
	for _, l := range []*leader{lost, restored} {
		require.Empty(t, l.backfill(classes[2].record(0, epoch-100*hour), classes[2].record(0, epoch)))
		l.changeRetentions(retention.Change{Tenants: map[string]time.Duration{"x": time.Hour}})
	}
	lost.idle(24)
	lost.cutDue()
	lost.changeRetentions(retention.Change{Tenants: map[string]time.Duration{"x": 500 * time.Hour}})
	_, err := retention.NewResolver().Hidden("", lost.settings.Retentions.Cuts, lost.expiry.hidden())
	require.ErrorIs(t, err, retention.ErrDeleted, "a query node that knows of no cut would get a part")
	for range 3 { // so that its settings pass for the later ones
		restored.change(func(s *settings.Settings) { s.MaxSeries++ })
	}
	require.True(t, restored.settings.WentBackFrom(lost.settings))
	restored.commit(restored.tickOffering(restored.settings.Succeeding(lost.settings)))
	require.False(t, restored.settings.WentBackFrom(lost.settings))
	for _, l := range []*leader{lost, restored} {
		require.Equal(t, map[class][]int64{classes[2]: {epoch}}, shownBy(t, l.Machine, restored.settings, lost.now, lost.expiry.hidden()))
	}
}
