package shard

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/write"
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

func TestRelabellingMergesNoSeriesThatAreSentAtOnce(t *testing.T) {
	type request struct {
		second  int64
		samples string // each has the series' name, its hash as a digit, and "!" if it is a stale marker
		stored  int
	}
	for name, story := range map[string][]request{
		"in one request":        {{0, "a1 a2", 1}, {15, "a1 a2", 0}},
		"in several":            {{0, "a1", 1}, {1, "a2", 0}, {15, "a1", 0}, {290, "a1", 0}, {305, "a1", 1}, {0, "a1", 1}},
		"beside an unchanged":   {{0, "a0 a1", 1}, {15, "a1", 0}, {16, "a0", 1}, {30, "a1", 0}, {31, "b0 a0 c0", 3}},
		"before an unchanged":   {{0, "a1 b0", 2}, {15, "b0 a0", 1}, {16, "a1", 0}, {317, "a0", 1}},
		"after an unchanged":    {{0, "a0 b0", 2}, {15, "a0! b0", 2}, {16, "a1 b1", 1}, {316, "b1", 1}},
		"after a silence":       {{0, "a1", 1}, {301, "a2", 1}, {0, "a1", 1}, {1, "a1", 0}, {316, "a2", 1}},
		"after a marker":        {{0, "a1", 1}, {15, "a1!", 1}, {0, "a1", 1}, {16, "a2", 1}, {15, "a1!", 1}, {31, "a2", 1}},
		"before a late marker":  {{0, "a1", 1}, {16, "a2", 0}, {15, "a1!", 1}, {16, "a2", 0}, {31, "a2", 1}, {16, "a2", 0}},
		"once a rival has gone": {{0, "a1", 1}, {1, "a2", 0}, {17, "a1", 0}, {16, "a2!", 0}, {17, "a1", 0}, {30, "a1", 1}},
		"different series":      {{0, "a1 b1 c2", 3}, {15, "a1", 1}},
	} {
		l := newLeader(t, testLimits)
		for i, step := range story {
			var records []write.Record
			var sentAs []uint64
			for text := range strings.FieldsSeq(step.samples) {
				r := float(text[:1], epoch+step.second*second, 1)
				if strings.HasSuffix(text, "!") {
					r.F = staleMarker
				}
				records, sentAs = append(records, r), append(sentAs, uint64(text[1]-'0'))
			}
			refusals := l.commit(l.relabelledEntry(records, sentAs)).receipt.Refusals
			require.Len(t, refusals, len(records)-step.stored, "%s: request %d", name, i)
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
		l, follower := newLeader(t, testLimits), found(t, testLimits)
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
			ok := len(l.commit(l.relabelledEntry([]write.Record{r}, []uint64{s.sentAs})).receipt.Refusals) == 0
			if before, isResend := accepted[s]; isResend {
				require.Equal(t, before, ok, "seed %d: a resend has the first one's fate", seed)
			} else if ok {
				stored = append(stored, s)
			}
			sent, accepted[s] = append(sent, s), ok
			follower = l.disturb(follower, random.IntN(60))
			for _, e := range l.log[follower.applied:] {
				_, err := follower.Apply(e)
				require.NoError(t, err)
			}
		}
		slices.SortFunc(stored, func(a, b sample) int { return int(a.t - b.t) })
		for i := 1; i < len(stored); i++ {
			if before, s := stored[i-1], stored[i]; before.sentAs != s.sentAs {
				takeovers++
				require.True(t, before.isMarker || s.t-before.t > lookback, "seed %d: %v follows %v", seed, s, before)
			}
		}
		require.Len(t, contents(t, l.Machine), len(stored), "seed %d", seed)
		require.Equal(t, contents(t, l.Machine), contents(t, follower))
		require.Equal(t, l.holds.byID, follower.holds.byID)
		require.NoError(t, follower.Close())
		l.wait(8 * minute)
		require.Zero(t, l.holds, "holds lapse")
	}
	require.Greater(t, takeovers, 40)
}
