package workload

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStepsAndWindowsAreGrafanas(t *testing.T) {
	const screen = 1920 // Half of it is a panel of 940 pixels, and all of it one of 1,888.
	panel := Panel{Template: "$range $__interval $__range"}
	for _, c := range []struct {
		tile tile
		span time.Duration
		step time.Duration
		text string
	}{
		{tile{columns: 12}, time.Hour, 15 * time.Second, "1m0s 15s 3600s"},
		{tile{columns: 12}, 6 * time.Hour, 20 * time.Second, "1m0s 20s 21600s"},
		{tile{columns: 12}, fullDay, 2 * time.Minute, "2m15s 2m 86400s"},
		{tile{columns: 12}, 940 * 90 * time.Second, 2 * time.Minute, "2m15s 2m 84600s"},
		{tile{columns: 12}, 940*90*time.Second - time.Second, time.Minute, "1m15s 1m 84599s"},
		{tile{columns: 12}, Week, 10 * time.Minute, "10m15s 10m 604800s"},
		{tile{columns: 8}, Week, 15 * time.Minute, "15m15s 15m 604800s"},
		{tile{columns: 24}, Week, 5 * time.Minute, "5m15s 5m 604800s"},
		{tile{columns: 12}, month, time.Hour, "1h0m15s 1h 2592000s"},
		{tile{columns: 12, halved: true}, Week, 20 * time.Minute, "10m15s 20m 604800s"},
		{tile{columns: 12, minStep: time.Minute}, time.Hour, time.Minute, "4m0s 1m 3600s"},
		{tile{columns: 12, minStep: time.Minute}, Week, 10 * time.Minute, "11m0s 10m 604800s"},
		{tile{columns: 12, instant: true, fixedWindow: month}, fullDay - time.Millisecond, 0, "30d 2m 86400s"},
	} {
		c.tile.Panel = panel
		q := c.tile.question("", c.span, screen)
		assert.Equal(t, c.step, q.Step, c.text)
		assert.Equal(t, c.text, q.Text)
	}
}

func TestTimesAreAlignedAsGrafanaAlignsThem(t *testing.T) {
	at := func(clock string) int64 {
		parsed, err := time.Parse(time.RFC3339, "2027-01-08T"+clock+"Z")
		require.NoError(t, err)
		return parsed.UnixMilli()
	}
	const india = 330 * time.Minute
	for want, q := range map[[2]string]Question{
		{"09:00:00", "12:00:00"}:     {Span: 3 * time.Hour, Step: time.Hour},
		{"08:30:00", "11:30:00"}:     {Span: 3 * time.Hour, Step: time.Hour, UTCOffset: india},
		{"10:10:15", "11:10:15"}:     {Span: time.Hour, Step: 15 * time.Second, Ago: time.Hour},
		{"12:10:20.5", "12:10:20.5"}: {UTCOffset: india},
		{"11:10:00", "12:11:00"}:     {Class: Lookup, Span: time.Hour, Step: time.Minute},
	} {
		got := q.at(time.UnixMilli(at("12:10:20.5")))
		assert.Equal(t, []int64{at(want[0]), at(want[1])}, []int64{got.Start, got.End}, want)
	}
}

func TestSeveralValuesBecomeOnePattern(t *testing.T) {
	require.Equal(t, `job=~"a"`, anyOf("job", []string{"a"}))
	require.Equal(t, `instance=~"(10\\.0:1|b)"`, anyOf("instance", []string{"10.0:1", "b"}))
}

func people(t *testing.T, mix string, duration time.Duration) []Request {
	t.Parallel()
	return schedule(t, "slice", mix, func(c *Config) { c.RuleRate, c.Duration = 0, duration })
}

// count returns the number of dashboard queries that pass a test.
func count(requests []Request, passes func(Request) bool) (n float64) {
	for _, r := range requests {
		if r.Class.Dashboard() && passes(r) {
			n++
		}
	}
	return n
}

func every(Request) bool { return true }

func TestPeopleOnAnOrdinaryDay(t *testing.T) {
	requests := people(t, People, 2*time.Minute)
	all, panels := count(requests, every), []Class{Cached, NewPage, NewRange, NewVariable}
	assert.InEpsilon(t, 120*FullRate, all, 0.02)
	assert.InEpsilon(t, all/6, count(requests, func(r Request) bool { return r.Due < 20*time.Second }), 0.15, "the first seconds are like the rest")
	assert.InDelta(t, 0.2, count(requests, func(r Request) bool { return r.Class != Cached })/all, 0.03)
	assert.InDelta(t, 0.11, count(requests, func(r Request) bool { return r.Step == 0 })/all, 0.03)
	assert.InDelta(t, 0.81, share(requests, regexp.MustCompile(`(job|region|namespace)=~`), panels...), 0.08)
	assert.InDelta(t, 1-0.37, share(requests, regexp.MustCompile(`\b(sum|avg|max|count)\b`), panels...), 0.05)
	for _, shape := range []string{`irate\(`, `increase\(`, ` offset 1d`, `\}\[\w+:\] offset -`, `job=~"\(.*\|`, `=~"\.\+"`, `\[\d{3,}s\]`, `app_metric_`} {
		assert.Greater(t, share(requests, regexp.MustCompile(shape), panels...), 0.01, shape)
	}
	assert.Greater(t, share(requests, regexp.MustCompile(`^http_requests_total`), Lookup), 0.3)
	assert.Positive(t, count(requests, func(r Request) bool { return r.Ago > 0 }), "zooms and pans")
	assert.Positive(t, count(requests, func(r Request) bool { return r.End != 0 }), "past ranges")
	assert.Zero(t, count(requests, func(r Request) bool { return r.Class == Cached && (r.Ago != 0 || r.End != 0) }), "a fixed range is not refreshed")
	assert.Zero(t, count(requests, func(r Request) bool { return r.Span > Week }))
}

func TestPeopleWhoLookAtWeeks(t *testing.T) {
	requests := people(t, PeopleWeek, time.Minute)
	require.Zero(t, count(requests, func(r Request) bool { return r.Class == NewPage && r.Step > 0 && r.Span != Week }))
	require.Greater(t, count(requests, func(r Request) bool { return r.Span == Week }), 0.6*count(requests, every))
}

func TestAFifthOfThePeopleAreOnSLOPages(t *testing.T) {
	users, owners := map[string]bool{}, map[string]bool{}
	for _, r := range people(t, PeopleSLO, time.Minute) {
		users[r.User] = true
		if r.Class.Dashboard() && (r.Span == month || strings.Contains(r.Text, "[30d]")) {
			owners[r.User] = true
			require.Contains(t, []Class{Cached, NewMonth}, r.Class)
		}
	}
	require.InDelta(t, 0.2, float64(len(owners))/float64(len(users)), 0.02)
}

func TestAnOutageDoublesTheRateOnTheLargestJob(t *testing.T) {
	requests := people(t, PeopleOutage, 3*time.Minute)
	during := func(r Request) bool { return r.Due >= 30*time.Second && r.Due < 150*time.Second }
	assert.InEpsilon(t, 2*120*FullRate, count(requests, during), 0.03)
	assert.InEpsilon(t, 120*FullRate, count(requests, func(r Request) bool { return during(r) && strings.Contains(r.Text, "service-000") }), 0.05)
	assert.Greater(t, count(requests, func(r Request) bool { return r.Class == Typed }), 500.0)
	assert.Zero(t, count(requests, func(r Request) bool { return r.Class == Typed && (!during(r) || r.Dashboard != "") }))
}

func TestRowsRepeatByAVariable(t *testing.T) {
	up := tile{Panel: Panel{Template: "up{$filter}"}, columns: 12}
	v := view{
		page:    &page{tiles: []tile{up, up}, repeated: 1, allPattern: ".*"},
		choices: []choice{{label: "region", options: []string{"a", "b"}}},
	}
	var texts []string
	for _, q := range v.panels(NewPage, 1920) {
		texts = append(texts, q.Text)
	}
	require.Equal(t, []string{`up{region=~"a"}`, `up{region=~"b"}`, `up{region=~".*"}`}, texts)
}

// Generators that share a run each draw the schedule for themselves.
func TestTheSameSeedDrawsTheSamePeople(t *testing.T) {
	light := func(c *Config) { c.Rate, c.RuleRate, c.Duration = 50, 0, time.Minute }
	require.True(t, slices.EqualFunc(schedule(t, "small", PeopleOutage, light), schedule(t, "small", PeopleOutage, light), func(a, b Request) bool {
		return a.Due == b.Due && a.Asker == b.Asker && *a.Question == *b.Question
	}))
}
