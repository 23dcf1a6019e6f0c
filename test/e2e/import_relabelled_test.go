package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

const dropID = "overrides: {anonymous: {drop_labels: [id]}}"

// liveCounter is counter with a rate of 1, as a sender has delivered it.
func liveCounter(from, until int, name string, pairs ...string) prompb.TimeSeries {
	return harness.Series(origin.Add(time.Duration(from)*time.Second), 15*time.Second, (until-from)/15, func(i int) float64 { return float64(1e6 + from + 15*i) }, name, pairs...)
}

func TestAnImportKeepsTheSeriesThatRelabellingRefused(t *testing.T) {
	t.Parallel()
	c := small(t, "--runtime-config.file", file(t, dropID))
	c.Backfill(liveCounter(900, 1500, "offset"), liveCounter(900, 1500, "other"), liveCounter(900, 1500, "equal")).OK()
	harness.MustRun(t, importInto(t, c, "--exact-labels", snapshot(t,
		counter(7, 1500, 1, "offset", "id", "a"), counter(0, 1500, 1, "offset", "id", "b"),
		counter(0, 1500, 2, "other", "id", "a"), counter(0, 1500, 1, "other", "id", "b"),
		counter(0, 1500, 1, "equal", "id", "a"), counter(0, 1500, 1, "equal", "id", "b")))...)
	for second := 10; second < 1500; second += 100 {
		require.Equal(t, map[string]float64{"offset": 2, "other": 2, "equal": 2}, answer(t, c, `count by (__name__) ({__name__=~"offset|other|equal"})`, second), second)
		require.Len(t, answer(t, c, `{__name__=~"offset|other",id="a"}`, second), 2, second)
	}
}

func TestAnImportEndsARelabelledSeriesAfterItsOwnEnd(t *testing.T) {
	t.Parallel()
	c := small(t, "--runtime-config.file", file(t, dropID))
	c.Backfill(liveCounter(900, 1500, "ended"), liveCounter(900, 1500, "cut")).OK()
	harness.MustRun(t, importInto(t, c, "--exact-labels", snapshot(t, counter(0, 890, 1, "ended", "id", "a")))...)
	harness.MustRun(t, importInto(t, c, "--exact-labels", "--until", strconv.FormatInt(origin.Unix()+840, 10), snapshot(t, counter(0, 1500, 1, "cut", "id", "a")))...)
	for second := 10; second < 1500; second += 100 {
		require.Equal(t, map[string]float64{"ended": 1, "cut": 1}, answer(t, c, `count by (__name__) ({__name__=~"ended|cut"})`, second), second)
	}
}

func TestAnImportOfRelabelledTargetsCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := small(t, "--runtime-config.file", file(t, dropID))
	c.Backfill(liveCounter(900, 1500, "up", "job", "j")).OK()
	dir := snapshot(t, counter(0, 1500, 1, "up", "job", "j", "id", "a"))
	for range 2 {
		harness.MustRun(t, importInto(t, c, "--exact-labels", dir)...)
	}
}

func TestAnImportLeavesARelabelledSeriesToItsSender(t *testing.T) {
	t.Parallel()
	c, source := small(t, "--runtime-config.file", file(t, dropID)), small(t)
	now := time.Now().Truncate(time.Second)
	// The sender is 20 minutes behind.
	old := harness.Series(now.Add(-30*time.Minute), 15*time.Second, 40, func(int) float64 { return 1 }, "up", "instance", "old", "id", "a")
	fresh := harness.Sample(now, 1, "up", "instance", "fresh", "id", "a")
	source.Write(old, fresh).OK()
	c.Write(old).OK()
	require.Contains(t, harness.MustRun(t, importInto(t, c, "--from", source.URL)...), "1 of the newest samples were left out")
}
