package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
)

var senderA, senderB = pairs.Source{Group: 7, Sender: "replica=a"}, pairs.Source{Group: 7, Sender: "replica=b"}

func pulsesOf(s pairs.Source, times ...int64) *write.Pulses {
	p := &write.Pulses{Group: uint64(s.Group), Sender: string(s.Sender)}
	p.SetTimes(times)
	return p
}

func (l *leader) pulse(pulses []*write.Pulses, records ...write.Record) write.Receipt {
	var batch write.RecordWriter
	for i := range records {
		batch.Write(&records[i])
	}
	entry, _, err := l.prepare(batch.B, write.Origin{After: l.now, Range: l.owned.Range, Pulses: pulses})
	require.NoError(l.t, err)
	return l.commit(entry).receipt
}

// send writes records as one sender's copies, with their pulses.
func (l *leader) send(s pairs.Source, records ...write.Record) []write.Refusal {
	var times []int64
	records = slices.Clone(records)
	for i := range records {
		records[i].Labels = samples.SetLabel(slices.Clone(records[i].Labels), pairs.StoredLabel, s.Value())
		times = append(times, pairs.Pulse(records[i].T))
	}
	return l.pulse([]*write.Pulses{pulsesOf(s, times...)}, records...).Refusals
}

// scrape has some senders write a series every 5 s, for some time.
func (l *leader) scrape(name string, duration int64, senders ...pairs.Source) {
	for end := l.now + duration; l.now < end; l.wait(5 * second) {
		for _, s := range senders {
			require.Empty(l.t, l.send(s, float(name, l.now, 1)))
		}
	}
}

func turnsOf(m *Machine) *samples.Turns {
	view := m.db.View()
	defer view.Close()
	return view.Turns()
}

func leaderAt(m *Machine, t int64) pairs.Sender {
	sender, _, _ := turnsOf(m).Of(senderA.Group).Leader(t)
	return sender
}

func TestTurnsOutlastARestartAndASplit(t *testing.T) {
	l := newParent(t, testLimits)
	require.Nil(t, turnsOf(l.Machine))
	l.scrape("m", minute, senderA, senderB)
	beforeTakeover := l.applied
	l.scrape("m", minute, senderB)
	l.scrape("m", minute, senderA, senderB)
	want := turnsOf(l.Machine)
	require.Equal(t, []string{"replica"}, want.ReplicaLabels)
	require.Equal(t, senderA.Sender, leaderAt(l.Machine, epoch))
	require.Equal(t, senderB.Sender, leaderAt(l.Machine, l.now))

	child := l.split()
	for _, half := range []*leader{l, child} {
		view := half.db.View()
		require.NoError(t, view.Pin(beforeTakeover))
		require.Len(t, view.Turns().Of(senderA.Group), 1)
		view.Close()

		half.commit(half.Tick())
		checkpoint(t, half.Machine)
		require.NoError(t, half.Close())
		half.Machine = reopen(t, half.config)
		require.Equal(t, want, turnsOf(half.Machine))
		for range 12 {
			half.wait(5 * second)
			half.pulse([]*write.Pulses{pulsesOf(senderA, half.now)})
		}
		require.Equal(t, senderA.Sender, leaderAt(half.Machine, half.now))
	}
	require.Equal(t, turnsOf(l.Machine), turnsOf(child.Machine))

	entry, _, err := l.prepare(nil, write.Origin{Range: allHashes, Pulses: []*write.Pulses{pulsesOf(senderB, l.now)}})
	require.NoError(t, err)
	require.True(t, l.commit(entry).receipt.Moved, "or the child would never get those pulses")
}

func TestTheSealOfAShardWithCopiesIsEarlierAndNeverMovesBack(t *testing.T) {
	l := newLeader(t, testLimits)
	l.wait(minute)
	before := l.status(replica.Status{})
	require.Zero(t, before.Hindsight)
	began := l.now
	for l.now < began+pairs.Hindsight+minute {
		l.scrape("m", 5*second, senderA)
		s := l.status(replica.Status{})
		require.GreaterOrEqual(t, s.Seal-s.Hindsight, before.Seal-before.Hindsight)
		require.GreaterOrEqual(t, s.Settled, before.Settled)
		require.LessOrEqual(t, s.Settled, s.Seal-s.Hindsight)
		for _, c := range l.changesSince(l.now - 5*second) {
			require.Greater(t, c.MinT, before.Seal-before.Hindsight)
		}
		before = s
	}
	require.EqualValues(t, pairs.Hindsight, before.Hindsight)
	require.Equal(t, l.now-30*second, before.Seal)
}

func TestChangesCoverAllThatASampleOrATurnCanReach(t *testing.T) {
	limits := testLimits
	limits.LateWindow *= 60
	l := newLeader(t, limits)
	l.scrape("m", 10*minute, senderA)

	late := l.now - 2*minute
	bucket := write.Record{Labels: samples.AppendKey(nil, labels.FromStrings("__name__", "h", "le", "1")), T: late}
	require.Empty(t, l.send(senderA, bucket))
	want := changes.Change{MinT: late - pairs.Hindsight, MaxT: math.MaxInt64, First: late, Last: late, Stamp: l.now, Lateness: 2, Shared: labels.FromStrings("__name__", "h"), Kinds: kindsOf("h")}
	require.Equal(t, []changes.Change{want}, l.changesSince(l.now))

	l.wait(second)
	l.pulse([]*write.Pulses{pulsesOf(senderB, late)})
	require.Equal(t, l.applied, l.written.Load())
	require.True(t, slices.ContainsFunc(l.changesSince(l.now), func(c changes.Change) bool {
		return c.MinT <= late-pairs.Hindsight && c.MaxT == math.MaxInt64 && c.Shared.IsEmpty()
	}))
}

func TestPulsesThatAreSealedOrTooNewChangeNoTurn(t *testing.T) {
	l := newLeader(t, testLimits)
	l.scrape("m", minute, senderB)
	want := turnsOf(l.Machine)
	require.False(t, l.pulse([]*write.Pulses{pulsesOf(senderA, epoch-second, epoch)}).LacksPulses)
	require.True(t, l.pulse([]*write.Pulses{pulsesOf(senderA, l.now+11*minute)}).LacksPulses)
	require.Same(t, want, turnsOf(l.Machine))
}

func TestGroupsAndSendersAreBounded(t *testing.T) {
	l := newLeader(t, testLimits)
	var all []*write.Pulses
	for i := range mostGroupsOfTenant + 1 {
		all = append(all, pulsesOf(pairs.Source{Group: pairs.Group(i), Sender: senderA.Sender}, l.now))
	}
	ofAnother := pulsesOf(pairs.Source{Group: 1 << 40, Sender: senderA.Sender}, l.now)
	ofAnother.Tenant = 1
	require.False(t, l.pulse(append(all, ofAnother)).LacksPulses)
	require.Len(t, turnsOf(l.Machine).Groups, mostGroupsOfTenant+1)
	require.NotEmpty(t, turnsOf(l.Machine).Of(1<<40))
	require.Empty(t, l.send(pairs.Source{Group: mostGroupsOfTenant, Sender: senderA.Sender}, float("beyond", l.now, 1)), "its samples are kept")

	for i := range mostSendersOfGroup - 1 {
		l.pulse([]*write.Pulses{pulsesOf(pairs.Source{Group: senderA.Group, Sender: pairs.Sender(fmt.Sprint("replica=", i))}, l.now)})
	}
	require.Equal(t, []write.Refusal{{Reason: write.HALimit}}, l.send(senderB, float("m", l.now, 1)))
	require.Empty(t, l.send(senderA, float("m", l.now, 1)))
}

func TestAGroupGoesWithItsLastSeries(t *testing.T) {
	for name, remove := range map[string]func(l *leader){
		"deletion": func(l *leader) {
			l.delete("other")
			l.wait(hour)
			require.Equal(t, senderA.Sender, leaderAt(l.Machine, epoch))
			l.delete("m")
		},
		"deletion while other shards may have some": func(l *leader) {
			l.delete("m|other")
			require.Equal(t, senderB.Sender, leaderAt(l.Machine, l.now))
			l.wait(hour)
		},
		"its series are all in other shards": func(l *leader) {
			l.pulse([]*write.Pulses{pulsesOf(pairs.Source{Group: 8, Sender: senderA.Sender}, l.now)})
			l.wait(hour)
			require.Len(t, turnsOf(l.Machine).Groups, 1)
			l.delete("m|other")
		},
		"retention": func(l *leader) {
			l.wait(hour)
			l.idle(46)
			l.wait(2 * minute)
			require.Equal(t, senderA.Sender, leaderAt(l.Machine, epoch))
			l.idle(28)
			l.wait(2 * minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t, testLimits)
			l.scrape("m", minute, senderA, senderB)
			l.scrape("other", minute, senderB)
			remove(l)
			require.Empty(t, turnsOf(l.Machine).Groups)
			require.Zero(t, l.groups.bytes)
			require.NotContains(t, string(l.encodeState()), "replica=")
		})
	}
}

func TestLimitsCountASeriesOnceWhoeverSendsIt(t *testing.T) {
	l := limitedTo(t, 100)
	series := many("j*", "m*", 0, 110, l.now)
	require.Empty(t, l.write(series[:50]...), "as before an upgrade")
	for _, s := range []pairs.Source{senderB, senderA} {
		l.wait(second)
		requireAdmits(t, 100, 110, samples.ActiveSeries, write.ShardScope, l.send(s, series...))
	}
	require.EqualValues(t, 250, l.db.Count(samples.StoredSeries))
	require.Contains(t, *l.limiter.usage.Load(), Usage{Population: samples.ActiveSeries, Scope: write.ShardScope, Series: 100, Limit: 100})
}

// A follower restarts, replays and is copied at random, while senders come and go and the shard is at its limit.
func TestReplicasAgreeOnTurnsAndCopies(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	l, follower := limitedTo(t, 30), found(t, testLimits)
	defer func() { require.NoError(t, follower.Close()) }()
	for round := range 150 {
		l.wait((1 + random.Int64N(20)) * second)
		source := pairs.Source{Group: pairs.Group(random.IntN(2)), Sender: pairs.Sender(fmt.Sprint("replica=", random.IntN(3)))}
		l.send(source, many("j*", "m*", round/4+random.IntN(30), 10, l.now-random.Int64N(40*second))...)
		if round%40 == 39 {
			l.delete("m.*")
		}
		follower = l.disturb(follower, random.IntN(12))
		for _, e := range l.log[follower.applied-replica.FoundingIndex:] {
			_, err := follower.Apply(e)
			require.NoError(t, err)
		}
		require.Equal(t, l.shownHash.Load(), follower.shownHash.Load(), "round %d", round)
		require.Equal(t, l.state().Copies.String(), follower.state().Copies.String(), "round %d", round)
		require.Equal(t, turnsOf(l.Machine), turnsOf(follower), "round %d", round)
	}
	require.NotZero(t, l.limitedAt)
}

// What is left of a thinned copy would otherwise show, and differ between replicas.
func TestADeletionKeepsAllCopiesIfOneHasJustBeenWrittenTo(t *testing.T) {
	l := newestLeader(t)
	l.scrape("m", minute, senderA, senderB)
	l.scrape("other", 5*second, senderA)
	_, entry := l.deletionOf("m|other", math.MinInt64, l.now-1, math.MaxUint32)
	require.Empty(t, l.send(senderB, float("m", l.now, 1)))
	deleted := l.commit(entry).deleted
	require.EqualValues(t, 1, deleted.Series)
	require.NotNil(t, deleted.Straddler)

	surveyed, entry := l.deletionOf("m", math.MinInt64, l.now-1, math.MaxUint32)
	require.NotNil(t, surveyed.Straddler)
	require.Zero(t, l.commit(entry).deleted.GetSeries())
}

func TestADeletionTakesNoMatcherOfAReplicaLabel(t *testing.T) {
	l := newestLeader(t)
	l.scrape("x", 20*second, senderA, senderB)
	for _, selector := range []string{`{replica="b"}`, `x{replica!="a"}`, `x{replica=~"b|"}`, `x{replica=""}`} {
		_, _, err := l.survey(Deletion{Selectors: selectorsOf(t, selector), MinT: math.MinInt64, MaxT: math.MaxInt64}, math.MaxUint32, nil)
		require.ErrorContains(t, err, "leave the replica label out", selector)
	}
}

func selectorsOf(t *testing.T, texts ...string) [][]*labels.Matcher {
	selectors, err := parser.NewParser(parser.Options{}).ParseMetricSelectors(texts)
	require.NoError(t, err)
	return selectors
}

func TestStandInsHaveTheLimitsOfSeriesAgain(t *testing.T) {
	l := limitedTo(t, 100)
	l.change(func(s *settings.Settings) { s.ClusterVersion = version.V5 })
	series := many("j*", "m*", 0, 110, l.now)
	for _, standIn := range []bool{true, false} {
		for _, s := range []pairs.Source{senderB, senderA} {
			l.wait(second)
			s.StandIn = standIn
			requireAdmits(t, 100, 110, samples.ActiveSeries, write.ShardScope, l.send(s, series...))
			l.restart()
		}
	}
	require.EqualValues(t, 400, l.db.Count(samples.StoredSeries))
}

func TestLimitsCountEachSpellingOfABoundOnceFromVersion5(t *testing.T) {
	l := limitedTo(t, 100)
	bucket := func(le string) write.Record { return sampleOf(l.now, "b", "job", "other", "le", le) }
	require.Empty(t, l.send(senderA, bucket("1800000")))
	l.send(senderA, many("j*", "m*", 0, 110, l.now)...)
	l.wait(second)
	require.NotEmpty(t, l.send(senderB, bucket("1.8e+06")), "as replicas of version 4 decide")
	l.change(func(s *settings.Settings) { s.ClusterVersion = version.V5 })
	l.wait(second)
	require.Empty(t, l.send(senderB, bucket("1.8e+06")))
}

func TestASlowSenderKeepsTheLeadFromVersion5(t *testing.T) {
	for v, want := range map[version.Cluster]pairs.Sender{version.V4: senderB.Sender, version.V5: senderA.Sender} {
		l := newLeader(t, testLimits)
		l.change(func(s *settings.Settings) { s.ClusterVersion = v })
		for range 5 {
			for _, s := range []pairs.Source{senderA, senderB} {
				l.wait(300 * second)
				require.Empty(t, l.send(s, float("x", l.now, 1)))
			}
			l.restart()
		}
		require.Equal(t, want, leaderAt(l.Machine, l.now))
	}
}
