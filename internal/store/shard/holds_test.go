package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/known"
)

var staleMarker = math.Float64frombits(value.StaleNaN)

// relabelledEntry takes a hash beside each record.
func (l *leader) relabelledEntry(records []write.Record, sentAs []uint64) []byte {
	var batch write.RecordWriter
	list := new(write.Relabelled)
	for i := range records {
		batch.Write(&records[i])
		if sentAs[i] != asSent {
			list.Records, list.SentAs = append(list.Records, uint32(i)), append(list.SentAs, sentAs[i])
		}
	}
	entry, _, err := l.prepare(batch.B, write.Origin{After: l.now, Relabelled: list})
	require.NoError(l.t, err)
	return entry
}

// sendRelabelled commits samples at some second. Each has its series' name, its hash as a digit, and "!" if it is a stale marker.
func (l *leader) sendRelabelled(at int64, texts string) (sent int, _ []write.Refusal) {
	var records []write.Record
	var sentAs []uint64
	for text := range strings.FieldsSeq(texts) {
		r := float(text[:1], epoch+at*second, 1)
		if name := text[:1]; strings.EqualFold(name, "h") { // the copies of two senders
			r.Labels = samples.AppendKey(nil, labels.FromStrings("__name__", "h", pairs.StoredLabel, pairs.Source{Group: 1, Sender: pairs.Sender(name)}.Value()))
		}
		if text[0] == 't' { // of another tenant
			r.Labels = samples.AppendKey(nil, labels.FromStrings("__name__", "t", tenant.StoredLabel, "other"))
		}
		if strings.HasSuffix(text, "!") {
			r.F = staleMarker
		}
		records, sentAs = append(records, r), append(sentAs, uint64(text[1]-'0'))
	}
	return len(records), l.commit(l.relabelledEntry(records, sentAs)).receipt.Refusals
}

func newLeaderAt(t *testing.T, v version.Cluster) *leader {
	l := newLeader(t, testLimits)
	l.change(func(s *settings.Settings) { s.ClusterVersion = v })
	return l
}

func TestRelabellingMergesNoSeriesThatAreSentAtOnce(t *testing.T) {
	type request struct {
		second  int64
		samples string
		stored  int
	}
	for name, story := range map[string][]request{
		"in one request":         {{0, "a1 a2", 1}, {15, "a2 a1", 1}},
		"in several":             {{0, "a1", 1}, {1, "a2", 0}, {15, "a1", 1}, {16, "a2", 0}, {290, "a1", 1}, {0, "a1", 1}},
		"the second is earlier":  {{7, "a1", 1}, {0, "a2", 0}, {15, "a2", 0}, {22, "a1", 1}},
		"beside an unchanged":    {{0, "a0 a1", 1}, {15, "a1", 0}, {16, "a0", 1}, {30, "a1", 0}, {31, "b0 a0 c0", 3}},
		"before an unchanged":    {{0, "a1 b0", 2}, {15, "b0 a0", 1}, {16, "a1", 1}, {316, "a0", 0}, {317, "a0", 1}},
		"after an unchanged":     {{0, "a0 b0", 2}, {15, "a0! b0", 2}, {16, "a1 b1", 1}, {316, "b1", 1}},
		"after a silence":        {{0, "a1", 1}, {301, "a2", 1}, {0, "a1", 1}, {1, "a1", 1}, {316, "a2", 1}, {317, "a1", 0}},
		"after a marker":         {{0, "a1", 1}, {15, "a1!", 1}, {0, "a1", 1}, {16, "a2", 1}, {15, "a1!", 1}, {31, "a2", 1}},
		"in the marker's scrape": {{0, "a1 b0", 2}, {15, "a2 b1 c0 a1! b0!", 5}, {15, "a2 b1 c0 a1! b0!", 5}, {30, "a2 b1", 2}},
		"before a late marker":   {{0, "a1", 1}, {16, "a2", 0}, {15, "a1!", 1}, {16, "a2", 0}, {31, "a2", 1}, {16, "a2", 0}},
		"the successor is first": {{300, "a2", 1}, {0, "a1", 1}, {315, "a2", 1}, {270, "a1", 1}, {285, "a1!", 1}, {290, "a2", 1}},
		"so is an unchanged one": {{300, "a0", 1}, {0, "a1", 1}, {285, "a1", 1}, {301, "a1", 0}},
		"in an HA sender's copy": {{0, "h1", 1}, {1, "h2", 0}, {17, "h1", 0}, {16, "h2!", 0}, {17, "h1", 0}, {30, "h1", 1}, {0, "h1", 1}},
		"a copy with two rivals": {{0, "h1 h2 h3", 1}, {15, "h1 h2 h3!", 0}, {30, "h1", 0}, {316, "h1", 1}},
		"the third is second":    {{0, "a1", 1}, {15, "a1!", 1}, {60, "a3", 1}, {30, "a2", 1}, {45, "a2!", 1}},
		"different series":       {{0, "a1 b1 c2", 3}, {15, "a1", 1}},
	} {
		l := newLeaderAt(t, version.V5)
		for i, step := range story {
			records, refusals := l.sendRelabelled(step.second, step.samples)
			require.Len(t, refusals, records-step.stored, "%s: request %d", name, i)
			for _, refusal := range refusals {
				require.Equal(t, write.Merged, refusal.Reason)
			}
			checkpoint(t, l.Machine)
			require.NoError(t, l.load()) // as after a restart
		}
	}
}

// Three series come and go under one name, out of order and with resends. A sample's value is its series' hash.
func TestStoredSamplesOfRelabelledSeriesNeverOverlap(t *testing.T) {
	takeovers := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		l, follower := newLeaderAt(t, version.V5), found(t, testLimits)
		type sample struct {
			t        int64
			sentAs   uint64
			isMarker bool
		}
		var sent, stored []sample
		accepted := map[sample]bool{}
		sending := uint64(0)
		for len(sent) < 150 {
			l.wait(second * []int64{1, 1, 1, 1, 15, 15, 15, 60}[random.IntN(8)])
			if random.IntN(15) == 0 {
				sending = random.Uint64N(3)
			}
			s := sample{(l.now/second-random.Int64N(20))*second + int64(len(sent)), sending, random.IntN(6) == 0}
			if n := random.IntN(30); n == 0 {
				s.sentAs = random.Uint64N(3)
			} else if n < 8 && len(sent) > 0 {
				s = sent[max(len(sent)-n, 0)]
			}
			r := float("a", s.t, float64(s.sentAs))
			if s.isMarker {
				r.F = staleMarker
			}
			refusals := []write.Refusal{{Reason: write.HolderLags}}
			for try := 0; len(refusals) > 0 && refusals[0].Reason == write.HolderLags; try++ {
				l.wait(int64(try) * second)
				refusals = l.commit(l.relabelledEntry([]write.Record{r}, []uint64{s.sentAs})).receipt.Refusals
			}
			ok := len(refusals) == 0
			if before, isResend := accepted[s]; isResend {
				require.Equal(t, before, ok, "seed %d: a resend has the first one's fate", seed)
			} else if ok {
				// It goes on from a sample of its own, or from one that has ended. It does not begin just before the first.
				place, _ := slices.BinarySearchFunc(stored, s.t, func(other sample, t int64) int { return int(other.t - t) })
				goesOn := place > 0 && stored[place-1].sentAs == s.sentAs
				if place > 0 && !goesOn {
					takeovers++
					require.True(t, stored[place-1].isMarker || s.t-stored[place-1].t > lookback, "seed %d: %v follows %v", seed, s, stored[place-1])
				}
				if place == 0 && len(stored) > 0 && stored[0].sentAs != s.sentAs {
					require.GreaterOrEqual(t, stored[place].t-s.t, int64(together), "seed %d: %v precedes %v", seed, s, stored[place])
				}
				stored = slices.Insert(stored, place, s)
			}
			sent, accepted[s] = append(sent, s), ok
			follower = l.disturb(follower, random.IntN(60))
			for _, e := range l.log[follower.applied:] {
				_, err := follower.Apply(e)
				require.NoError(t, err)
			}
		}
		// Late samples may run up to a successor's first. But an origin that has been cut off so does not come back while the successor lives.
		for i := 1; i < len(stored); i++ {
			joins := func(i int) bool {
				return stored[i].sentAs != stored[i-1].sentAs && !stored[i-1].isMarker && stored[i].t-stored[i-1].t <= lookback
			}
			if next := slices.IndexFunc(stored[i:], func(s sample) bool { return s.sentAs != stored[i].sentAs }); joins(i) && next > 0 {
				require.False(t, joins(i+next) && stored[i+next].sentAs == stored[i-1].sentAs, "seed %d: origins alternate at %v", seed, stored[i])
			}
		}
		require.Len(t, contents(t, l.Machine), len(stored), "seed %d", seed)
		require.Equal(t, contents(t, l.Machine), contents(t, follower))
		require.Equal(t, l.state().Holds.String(), follower.state().Holds.String())
		require.NoError(t, follower.Close())
		l.wait(8 * minute)
		require.Zero(t, l.holds, "holds lapse")
	}
	require.Greater(t, takeovers, 40)
}

func TestASuccessorsFirstSampleStandsInPlaceOfTheMarker(t *testing.T) {
	l := newLeaderAt(t, version.V5)
	l.sendRelabelled(0, "a1")
	l.sendRelabelled(15, "a2 a1!")
	found, err := l.db.Check(0, epoch+15*second, 1)
	require.NoError(t, err)
	require.Equal(t, samples.Duplicate, found)
}

func TestAChangedSeriesGoesOnFromSamplesOfUnknownOrigin(t *testing.T) {
	l := newLeaderAt(t, version.V4)
	untold := func(origin write.Origin, r write.Record) {
		var batch write.RecordWriter
		batch.Write(&r)
		origin.After = l.now
		entry, _, err := l.prepare(batch.B, origin)
		require.NoError(t, err)
		require.Empty(t, l.commit(entry).receipt.Refusals)
		checkpoint(t, l.Machine)
		require.NoError(t, l.load())
	}
	refused := func(at int64, texts string) int {
		_, refusals := l.sendRelabelled(at, texts)
		return len(refusals)
	}
	untold(write.Origin{}, float("a", epoch, 1))
	l.change(func(s *settings.Settings) { s.ClusterVersion = version.V5 })
	require.Zero(t, refused(15, "a1 b0"), "after the upgrade")
	require.Equal(t, 2, refused(16, "a2 b1"), "a newer series is judged at once")
	untold(write.Origin{}, float("a", epoch+30*second, 1)) // from a query node that has yet to hear of the upgrade

	l.wait(11 * minute)
	untold(write.Origin{Backfill: true}, float("c", l.now, 1))
	require.Zero(t, refused(11*60+15, "c1 d0"), "after an import")
	require.Equal(t, 1, refused(11*60+16, "d1"))
}

func TestKnownASuccessorThatOvertakesTheMarkerIsStored(t *testing.T) {
	l := newLeaderAt(t, version.V5)
	l.sendRelabelled(0, "a1")
	_, refusals := l.sendRelabelled(16, "a2")
	l.sendRelabelled(15, "a1!")
	known.Bug(t, "SE2", func(t known.T) { require.Empty(t, refusals) })
}

func TestHoldsStaySmallHoweverManySeriesComeAndGo(t *testing.T) {
	l := newLeaderAt(t, version.V5)
	const series, bytes = 3 * pageIDs, 1 << 20
	send := func(at int64, sentAs uint64) (refused int) {
		records := make([]write.Record, series)
		for i := range records {
			records[i] = float(fmt.Sprint("s", i), epoch+at*second, 1)
		}
		l.room.Store(&room{bytes: bytes})
		return len(l.commit(l.relabelledEntry(records, slices.Repeat([]uint64{sentAs}, series))).receipt.Refusals)
	}
	require.Zero(t, send(0, 1))
	require.Less(t, len(l.encodeState()), 5*series)
	require.Equal(t, series, send(1, 2))
	require.LessOrEqual(t, l.holds.wholeBytes(), int64(bytes/8))
	checkpoint(t, l.Machine)
	require.NoError(t, l.load())
	require.Equal(t, series, send(16, 2), "those that are not kept whole are judged too")
	require.Zero(t, send(15, 1))
	l.wait(8 * minute)
	require.Zero(t, l.holds)
}

func TestARivalsExemplarIsNotTheHolders(t *testing.T) {
	l := newLeaderAt(t, version.V5)
	l.sendRelabelled(0, "a0 b1")
	for _, name := range []string{"a", "b"} {
		digest := samples.DigestOf(float(name, 0, 0).Labels)
		var items []exemplars.Item
		for sentAs := range 3 {
			items = append(items, exemplars.Item{Series: digest[:], Exemplar: exemplars.Exemplar{Labels: labels.FromStrings("id", fmt.Sprint(name, sentAs)), T: epoch}})
		}
		list := &write.Relabelled{Exemplars: []uint32{1, 2}, ExemplarsSentAs: []uint64{1, 2}}
		entry, _, err := l.prepare(nil, write.Origin{After: l.now, Relabelled: list, Exemplars: exemplars.ListOf(slices.Values(items))})
		require.NoError(t, err)
		l.commit(entry)
	}
	var kept []string
	for item := range l.exemplars.All() {
		kept = append(kept, item.Labels.Get("id"))
	}
	require.Equal(t, []string{"a0", "b1"}, kept)
}

func TestKnownRelabellingMergesNoSeriesOfDifferentSenders(t *testing.T) {
	l := newLeaderAt(t, version.V5)
	refused := 0
	for at := int64(0); at < 300; at += 15 {
		for _, texts := range []string{"h1", "H0"} {
			_, refusals := l.sendRelabelled(at, texts)
			refused += len(refusals)
		}
	}
	known.Bug(t, "YN2", func(t known.T) { require.NotZero(t, refused) })
}

func TestASuccessorWaitsForAHoldersBacklog(t *testing.T) {
	l := newLeaderAt(t, version.V5)
	l.sendRelabelled(0, "a1 b1 c1 t1")
	l.sendRelabelled(15, "a1 b1 c1 t1")
	l.now += 2 * minute // an outage
	send := func(at int64, texts string) write.Reason {
		checkpoint(t, l.Machine)
		require.NoError(t, l.load())
		if _, refusals := l.sendRelabelled(at, texts); len(refusals) > 0 {
			return refusals[0].Reason
		}
		return write.Accepted
	}
	for at := int64(30); at < 90; at += 15 { // in all, longer than one wait
		require.Equal(t, write.HolderLags, send(100, "a2"))
		require.Equal(t, write.HolderLags, send(115, "a2!"))
		l.wait(8 * second)
		require.Equal(t, write.Accepted, send(at, "a1"))
	}
	require.Equal(t, write.Accepted, send(90, "a1!"))
	require.Equal(t, write.Accepted, send(100, "a2"))

	require.Equal(t, write.HolderLags, send(100, "b2"))
	l.wait(holderPatience)
	require.Equal(t, write.Merged, send(100, "b2"), "its holder sends nothing")
	require.Equal(t, write.Merged, send(100, "c2"), "and then the sender is not stalled again")
	require.Equal(t, write.HolderLags, send(100, "t2"))
}
