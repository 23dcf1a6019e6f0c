package samples

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// A pairWriter has the senders a and b scrape every 15 s. One scrape in 1,000 fails.
type pairWriter struct {
	t         *testing.T
	db        *DB
	senders   []pairs.Sender
	series    int
	turns     pairs.Turns
	at        int64 // of the next scrapes
	entry     uint64
	hasNative bool // the first series
}

const firstDay = 20_000 * dayMillis

// newPairWriter has the lead pass at noon of so many days.
func newPairWriter(t *testing.T, series, takeovers int, senders ...pairs.Sender) *pairWriter {
	w := &pairWriter{t: t, db: openTest(t, t.TempDir(), Options{}), senders: senders, series: series, at: firstDay, turns: pairs.Turns{{From: firstDay, Order: senders}}}
	for day := range int64(takeovers) {
		noon, order := firstDay+day*dayMillis+dayMillis/2, w.turns[len(w.turns)-1].Order
		w.turns = append(w.turns, pairs.Turn{From: noon, Order: order[1:]}, pairs.Turn{From: noon + 120_000, Order: []pairs.Sender{order[1], order[0]}})
	}
	w.db.quietFlushes = 0
	w.db.KeepPins(math.MinInt64 / 2)
	return w
}

const senderA, senderB pairs.Sender = "__replica__=a", "__replica__=b"

// scrapeUntil writes one log entry, which also sets the horizon.
func (w *pairWriter) scrapeUntil(end, horizon int64) {
	w.entry++
	w.db.BeginEntry(w.entry)
	w.db.SetTurns(&Turns{Groups: map[pairs.Group]pairs.Turns{1: w.turns}, ReplicaLabels: []string{"__replica__"}, Horizon: horizon})
	for n, sender := range w.senders {
		for i := range w.series {
			id, err := w.db.Create(AppendKey(nil, labels.NewBuilder(numbered(i)).Set(pairs.StoredLabel, pairs.Source{Group: 1, Sender: sender}.Value()).Labels()))
			require.NoError(w.t, err)
			for slot := w.at; slot < end && err == nil; slot += interval {
				random := rand.NewPCG(uint64(slot), uint64(2*i+n)).Uint64()
				t, v := slot+int64(7_000*n+10*i), float64((slot-firstDay)/1000*int64(1+i)+int64(random>>40%16))
				switch {
				case sender != "" && !slices.Contains(w.turns.During(t, t)[0].Order, sender):
				case random%1000 == 0:
					_, err = w.db.Append(id, t, math.Float64frombits(promvalue.StaleNaN))
				case i == 0 && w.hasNative:
					_, err = w.db.AppendHistogram(id, t, &histogram.FloatHistogram{Count: v, Sum: v, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{v}})
				default:
					_, err = w.db.Append(id, t, v)
				}
			}
			require.NoError(w.t, err)
		}
	}
	w.at = end
}

// save lets the pins go, and then has a checkpoint and compaction.
func (w *pairWriter) save() {
	w.entry++
	w.db.BeginEntry(w.entry)
	checkpoint(w.t, w.db, int(w.entry))
}

type shownSample struct {
	t    int64
	bits uint64
	hint histogram.CounterResetHint
}

// shownBy returns all that a view gives for some matchers in a window.
func shownBy(t *testing.T, v *View, mint, maxt int64, ms ...*labels.Matcher) map[string][]shownSample {
	search, all := v.Search([][]*labels.Matcher{append(ms, labels.MustNewMatcher(labels.MatchEqual, "__name__", "m"))}, mint, maxt, nil), map[string][]shownSample{}
	require.NoError(t, search.Series(t.Context(), func(id ID) error {
		series := search.View().Series(id, mint, maxt)
		it, name := series.Iterator(nil), series.Labels().String()
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			s := shownSample{t: it.AtT()}
			if kind == chunkenc.ValFloat {
				_, v := it.At()
				s.bits = math.Float64bits(v)
			} else {
				_, h := it.AtFloatHistogram(nil)
				s.bits, s.hint = math.Float64bits(h.Sum), h.CounterResetHint
			}
			all[name] = append(all[name], s)
		}
		return it.Err()
	}))
	return all
}

func (w *pairWriter) read(as func(*View) *View, mint, maxt int64, ms ...*labels.Matcher) map[string][]shownSample {
	v := w.db.View()
	defer v.Close()
	return shownBy(w.t, as(v), mint, maxt, ms...)
}

func mergedView(v *View) *View { return v.For(nil) }

func (w *pairWriter) stored() map[string][]shownSample {
	return w.read(func(v *View) *View { return v }, firstDay, w.at)
}

func (w *pairWriter) requireCount(atLeast, atMost float64) {
	w.t.Helper()
	n, err := count(w.db)
	require.NoError(w.t, err)
	perSender := float64(n) / float64(int64(w.series)*(w.at-firstDay)/interval)
	require.True(w.t, atLeast <= perSender && perSender <= atMost, "it has %.2f times one sender's samples", perSender)
}

func TestAThinnedPairTakesLittleMoreDiskThanOneSender(t *testing.T) {
	t.Parallel()
	const days, series = 4, 12
	diskOf := func(w *pairWriter) float64 {
		for day := range int64(days) {
			w.scrapeUntil(firstDay+(day+1)*dayMillis, firstDay+(day+1)*dayMillis)
			w.save()
		}
		return float64(w.db.Stats().DiskBytes)
	}
	lone := diskOf(newPairWriter(t, series, 0, ""))
	for _, takeovers := range []int{0, 1, days} {
		ratio := diskOf(newPairWriter(t, series, takeovers, senderA, senderB)) / lone
		t.Logf("with %d takeovers: %.2f", takeovers, ratio)
		require.Less(t, ratio, 1.3)
	}
}

// Replicas flush and thin at different times. They must read the same throughout, and have the same samples of a day in the end.
func TestReplicasThinADayToTheSameSamples(t *testing.T) {
	t.Parallel()
	const end = firstDay + dayMillis + 2*hourMillis
	start := func() *pairWriter {
		w := newPairWriter(t, 3, 1, senderA, senderB)
		w.hasNative = true
		return w
	}
	kept, atOnce := start(), start()
	kept.scrapeUntil(end, 0)
	kept.save()
	atOnce.scrapeUntil(end, firstDay+dayMillis)
	atOnce.save()
	for seed := range uint64(4) {
		w, random := start(), rand.New(rand.NewPCG(seed, 0))
		for w.db.quietFlushes = 100; w.at < end; {
			through := min(end, w.at+(1+random.Int64N(1500))*interval)
			w.scrapeUntil(through, min(through-hourMillis/2, firstDay+dayMillis))
			w.save()
			from := firstDay + random.Int64N(w.at-firstDay)
			require.Equal(t, kept.read(mergedView, from, w.at-hourMillis/2), w.read(mergedView, from, w.at-hourMillis/2))
		}
		w.db.quietFlushes = 0
		require.NoError(t, w.db.compact(t.Context()))
		require.Equal(t, atOnce.stored(), w.stored())
	}
	require.NotEqual(t, kept.stored(), atOnce.stored())

	// A block remembers that it has been thinned.
	turns := atOnce.db.writer.undo.turns.Load()
	require.NoError(t, atOnce.db.Reload(atOnce.db.dir))
	atOnce.db.SetTurns(turns)
	v := atOnce.db.View()
	defer v.Close()
	require.False(t, v.awaitsThinning(v.blocks[0]) || atOnce.db.Thinning())
}

func TestThinningWaitsForACheckpointAndForPins(t *testing.T) {
	t.Parallel()
	const end = firstDay + 6*hourMillis
	w := newPairWriter(t, 2, 0, senderA, senderB)
	w.scrapeUntil(end, 0)
	w.save()
	w.scrapeUntil(end, end)
	require.True(t, w.db.Due(), "an idle shard has no other checkpoint coming")
	w.db.BeginEntry(w.entry + 1)
	require.NoError(t, w.db.compact(t.Context()))
	w.requireCount(2, 2) // The log would be replayed from before the horizon.

	w = newPairWriter(t, 2, 0, senderA, senderB)
	w.db.KeepPins(1 << 50)
	w.senders = []pairs.Sender{senderB}
	w.scrapeUntil(end, 0)
	want := w.read(mergedView, firstDay, end)
	w.senders, w.at = []pairs.Sender{senderA}, firstDay
	w.scrapeUntil(end, end)
	w.save()
	require.Equal(t, want, w.read(func(v *View) *View {
		require.NoError(t, v.Pin(1))
		return v.For(nil)
	}, firstDay, end))
	w.db.KeepPins(math.MinInt64 / 2)
	w.save()
	w.requireCount(1, 1.1)
}

func TestAThinnedSenderReadsAsTheLeaderInItsHoles(t *testing.T) {
	t.Parallel()
	const end = firstDay + dayMillis + 3*hourMillis
	w, random := newPairWriter(t, 3, 1, senderA, senderB), rand.New(rand.NewPCG(0, 0))
	w.hasNative = true
	w.scrapeUntil(end, 0)
	sent := w.read((*View).AsSent, firstDay, end)
	w.scrapeUntil(end, end-hourMillis)
	w.save()
	w.requireCount(0.6, 0.9) // It counts no histograms.
	whole := w.read((*View).AsSent, firstDay, end)
	for i := range w.series {
		name := func(replica string) string {
			return labels.NewBuilder(numbered(i)).Set("__replica__", replica).Labels().String()
		}
		times := map[int64]uint64{}
		for _, s := range slices.Concat(sent[name("a")], sent[name("b")]) {
			times[s.t] = s.bits
		}
		for _, replica := range []string{"a", "b"} {
			got := whole[name(replica)]
			require.InEpsilon(t, len(sent[name(replica)]), len(got), 0.01)
			for n, s := range got {
				require.Equal(t, times[s.t], s.bits)
				require.True(t, n == 0 || s.t-got[n-1].t >= pairs.Spacing && s.t-got[n-1].t < 150_000, "%d follows %d", s.t, got[max(n-1, 0)].t)
			}
		}
	}
	for round := range 100 {
		mint := firstDay + random.Int64N(end-firstDay)
		maxt := mint + random.Int64N([]int64{20_000, hourMillis, dayMillis}[round%3])
		got := w.read(func(v *View) *View {
			if round%2 == 0 {
				v.HideBefore(mint)
			}
			return v.AsSent()
		}, mint, maxt)
		for name, all := range whole {
			at := func(samples []shownSample) (times []int64) {
				for _, s := range samples {
					if mint+int64(1-round%2)*2*interval <= s.t && s.t <= maxt {
						times = append(times, s.t)
					}
				}
				return times
			}
			require.Equal(t, at(all), at(got[name]), fmt.Sprint(name, mint, maxt, round))
		}
	}
}

// A reader of stretches takes what it gets for all that the leader has. It needs nothing of the times in which a copy has stood by.
func TestTheTablesOfACopyLeaveOutOnlyTheTimesInWhichItStoodBy(t *testing.T) {
	t.Parallel()
	const end, brief = firstDay + dayMillis, firstDay + 20*hourMillis
	for _, term := range []int64{0, interval, 40 * interval, 2 * hourMillis} {
		w := newPairWriter(t, 1, 0, senderA, senderB)
		if term > 0 {
			for i, from := range []int64{firstDay + hourMillis, firstDay + 5*hourMillis, brief, brief + term} {
				w.turns = append(w.turns, pairs.Turn{From: from, Order: []pairs.Sender{w.senders[1-i%2], w.senders[i%2]}})
			}
		}
		w.scrapeUntil(end, end)
		w.save()
		v, r := w.db.View(), Reader{readsTerms: true}
		r.Reset(v, firstDay, end)
		require.NoError(t, r.ReadCells(1, chunk.WholeCells))
		has := slices.ContainsFunc(slices.Concat(r.Tables, r.Chunks), func(c chunk.Chunk) bool { return c.MinT <= brief+7_000 && brief+7_000 <= c.MaxT })
		require.Equal(t, term > 0, has, "a term of %d ms", term)
		require.Equal(t, term == interval, len(r.Chunks) > 0, "only one sample is too few for a table")
		v.Close()
	}
}
