package shard

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func keyOf(pairs ...string) []byte { return samples.AppendKey(nil, labels.FromStrings(pairs...)) }

// claim commits a ruling on one scrape of an instance.
func (l *leader) claim(sender uint64, instance string, t int64) ha.Verdict {
	claim := &ha.Claim{Family: keyOf("instance", instance), Up: true, Packed: true, Times: []int64{t}, Healths: []ha.Health{ha.Health_ALIVE}, Witnesses: []uint64{1}}
	request := &ha.Request{Reports: []*ha.Report{{Sender: sender, Claims: []*ha.Claim{claim}}}}
	return l.commit(l.command(kindRulings, request)).rulings.Rulings[0].Verdicts[0]
}

func TestRefusedScrapesWinNoTarget(t *testing.T) {
	l := newLeader(t, testLimits)
	l.claim(1, "i", l.now)
	for i := range 20 {
		l.wait(2 * second)
		for _, at := range []int64{math.MinInt64, l.now - 31*second, l.now + hour, math.MaxInt64} {
			l.claim(1, "i", at)
		}
		require.Equal(t, i >= 10, l.claim(2, "i", l.now) == ha.Verdict_KEEP, i)
	}
}

func TestRulingsAreChargedToTheStoresMemory(t *testing.T) {
	l, pool := newLeader(t, testLimits), budget.NewPool("store", 1<<20)
	l.config.HA = pool.Share(0)
	l.wait(second)
	senders := uint64(1)
	for ; l.claim(senders, "i", l.now) != ha.Verdict_NO_ROOM; senders++ {
		require.Less(t, senders, uint64(1000))
	}
	require.Greater(t, senders, uint64(100))
	require.Equal(t, l.book.Bytes(), pool.Used())
	require.Equal(t, ha.Verdict_KEEP, l.claim(1, "another", l.now))
	l.idle(2)
	l.wait(5 * minute)
	require.Zero(t, pool.Used())
}

func TestASweepEndsOnlyWhatItsTargetHasLost(t *testing.T) {
	for name, c := range map[string]struct {
		delay int64
		at    string
	}{"in time": {0, "19999"}, "behind the seal": {minute, "32000"}} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t, testLimits)
			l.change(func(s *settings.Settings) { s.ClusterVersion = version.Newest })
			of := func(r write.Record, instance string) write.Record {
				r.Labels = keyOf("__name__", samples.KeyValue(r.Labels, "__name__"), "instance", instance)
				r.Sender = write.SenderOf("pair", "a")
				return r
			}
			plain := func(r write.Record) write.Record {
				r = of(r, "i")
				r.Sender = 0
				return r
			}
			require.Empty(t, l.write(
				of(float("lost", epoch, 1), "i"), of(buckets("lost_histogram", epoch, 0), "i"),
				of(float("kept", epoch, 1), "i"), of(float("kept", epoch+20*second, 1), "i"),
				of(float("back_later", epoch, 1), "i"), of(float("back_later", epoch+35*second, 1), "i"),
				of(float("ended", epoch-second, 1), "i"), of(float("ended", epoch, math.Float64frombits(value.StaleNaN)), "i"),
				of(float("of:a:rule", epoch, 1), "i"), of(float("of_another", epoch, 1), "j"),
				plain(float("of_no_group", epoch, 1)),
				of(float("left_the_group", epoch-second, 1), "i"), plain(float("left_the_group", epoch, 1)),
				plain(float("joined", epoch-second, 1)), of(float("joined", epoch, 1), "i"),
			))
			require.NoError(t, l.setState(l.encodeState()))
			want := append(contents(t, l.Machine), "lost@"+c.at+"=NaN", "joined@"+c.at+"=NaN", "lost_histogram@"+c.at+"=NaN", "back_later@"+c.at+"=NaN")
			l.wait(c.delay)
			l.requireSwept(t, &ha.Sweep{After: epoch + 9*second, At: epoch + 20*second - 1, Until: epoch + 33*second}, want)
		})
	}
}

func TestAPacedSweepMarksOnlyJustBeforeASampleThatWasDue(t *testing.T) {
	for name, c := range map[string]struct {
		times   []int64
		delay   int64
		markers []string
	}{
		"even":               {[]int64{-10000, -5000, 0}, 0, []string{"own@9959=NaN"}},
		"older timestamps":   {[]int64{-11500, -6500, -1500}, 0, []string{"own@8459=NaN"}},
		"slow":               {[]int64{-16000, -8000, 0}, 0, []string{"own@7959=NaN"}},
		"a late last scrape": {[]int64{-10015, -5015, 0}, 0, []string{"own@9959=NaN"}},
		"not yet due":        {[]int64{-24000, -12000, 0}, 0, nil},
		"uneven":             {[]int64{-9000, -5000, 0}, 0, nil},
		"new":                {[]int64{0}, 0, nil},
		"behind the seal":    {[]int64{-10000, -5000, 0}, minute, nil},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t, testLimits)
			l.change(func(s *settings.Settings) { s.ClusterVersion = version.Newest })
			for _, at := range c.times {
				r := float("own", epoch+at, 1)
				r.Labels, r.Sender = keyOf("__name__", "own", "instance", "i"), write.SenderOf("pair", "a")
				require.Empty(t, l.write(r))
			}
			want := append(contents(t, l.Machine), c.markers...)
			l.wait(c.delay)
			l.requireSwept(t, &ha.Sweep{After: epoch, At: epoch + 10*second, Until: epoch + 10*second, Paced: true}, want)
		})
	}
}

// requireSwept carries out a sweep of instance i twice.
func (l *leader) requireSwept(t *testing.T, sweep *ha.Sweep, want []string) {
	order := &ha.Order{Labels: keyOf("instance", "i"), Sweep: sweep}
	for range 2 {
		require.NoError(t, l.sweep(t.Context(), []*ha.Order{order}, budget.NewPool("store", 1<<20), func(batch []byte) (write.Receipt, error) {
			entry, _, err := l.prepare(batch, write.Origin{After: l.now})
			return l.commit(entry).receipt, err
		}))
		require.ElementsMatch(t, want, contents(t, l.Machine))
	}
}
