package oracle

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

// lagging is the progress of a sender that is in the middle of sending one minute.
var lagging = ledger.Progress{Acknowledged: ledger.At(end - minute), Sent: ledger.At(end)}

func TestBoundsAllowEveryStateAndNoDoubledValue(t *testing.T) {
	o := newOracle(t)
	for _, text := range []string{
		`rate(container_cpu_usage_seconds_total[1m])`, // A series may be absent.
		`100 * irate(container_cpu_usage_seconds_total[5m])`,
		`container_memory_working_set_bytes - container_memory_working_set_bytes offset 1d`,
		`max by (region) (container_memory_working_set_bytes)`,
		`min by (region) (rate(container_cpu_usage_seconds_total[80s]))`,
		`count(rate(container_cpu_usage_seconds_total[80s]))`,
		`1 - sum(rate(http_requests_total{status="404"}[5m])) / (sum(rate(http_requests_total{status="200"}[5m])))`,
		`rate(http_request_duration_seconds_sum[90s]) / rate(http_request_duration_seconds_count[90s])`,
	} {
		q := client.Instant(text, end)
		for state := range uint64(8) {
			answer := serve(t, o, q, func(s dataset.Series) int64 {
				if state < 2 {
					return end - int64(state)*minute
				}
				return end - int64(s.Labels().Hash()*state%minute)
			})
			tally, err := o.Verify(t.Context(), q, answer, lagging)
			require.NoError(t, err)
			require.Equal(t, Tally{Bounded: 1}, tally, text)
		}
		doubled := serve(t, o, q, everything)
		for _, s := range doubled.Series {
			s.Floats[0].F *= 2
		}
		_, err := o.Verify(t.Context(), q, doubled, lagging)
		require.ErrorIs(t, err, ErrWrong, text)
	}
}

func TestASampleAcknowledgedPastTheFrontierMustShow(t *testing.T) {
	o, q := newOracle(t), client.Instant("container_memory_working_set_bytes", end)
	informed := o.Knowing(Knowledge{Acknowledged: func(s dataset.Series) int64 {
		if s.Target.Slot == 5 {
			return end
		}
		return math.MinInt64
	}})
	stale := serve(t, o, q, lagging.Acknowledged.Of)
	_, err := o.Verify(t.Context(), q, stale, lagging)
	require.NoError(t, err)
	_, err = informed.Verify(t.Context(), q, stale, lagging)
	require.ErrorIs(t, err, ErrWrong)
	_, err = informed.Verify(t.Context(), q, serve(t, o, q, everything), lagging)
	require.NoError(t, err)
}

func TestOnlyStepsThatReadExpiredSamplesAreLeftOpen(t *testing.T) {
	o, q := newOracle(t), lastHour(flagship)
	tally, err := o.Knowing(Knowledge{RetainedFrom: end - 50*minute}).Verify(t.Context(), q, serve(t, o, q, everything), settled)
	require.NoError(t, err)
	require.Equal(t, Tally{Exact: 5, Unchecked: 2}, tally)
}

func TestALookupMayLackOnlyWhatIsOnItsWay(t *testing.T) {
	const day = 24 * 60 * minute
	o, q := newOracle(t), client.Query{Lookup: "label/instance/values", Text: "up", Start: end - 2*day, End: end}
	instances := func(through int64) *client.Answer {
		answer := &client.Answer{}
		for s := range o.fleet.Select(q.Start, through, labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")) {
			answer.Found = append(answer.Found, s.Labels().Get("instance"))
		}
		return answer
	}
	least, most := instances(end-day), instances(end)
	require.Less(t, len(least.Found), len(most.Found))
	seen := ledger.Progress{Acknowledged: ledger.At(end - day), Sent: ledger.At(end)}
	require.NoError(t, o.VerifyLookup(q, least, seen))
	require.NoError(t, o.VerifyLookup(q, most, seen))
	require.ErrorIs(t, o.VerifyLookup(q, &client.Answer{Found: slices.Clone(least.Found[1:])}, seen), ErrWrong)
	require.ErrorIs(t, o.VerifyLookup(q, most, ledger.Settled(seen.Acknowledged)), ErrWrong)
	require.ErrorIs(t, o.Knowing(Knowledge{Acknowledged: everything}).VerifyLookup(q, least, seen), ErrWrong)
}
