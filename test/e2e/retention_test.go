package e2e

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestRetentionByTenantAndBySelector(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--tenants")
	ruby, jade := of(c.Client, "ruby"), of(c.Client, "jade")
	h := history{t, time.Now().Truncate(time.Hour).Add(-10 * time.Hour)}
	for n := range 30 {
		for _, tenant := range []harness.Client{ruby, jade} {
			tenant.Backfill(harness.Series(h.end.Add(-38*time.Hour), time.Hour, 39, func(int) float64 { return 1 }, "past", "n", strconv.Itoa(n))).OK()
		}
	}
	require.Contains(t, changeSettings(t, c.Client, "--tenant", "ruby", "--retention", "2h"), "2h")
	h.requireCount(ruby, 0)
	h.requireCount(jade, wholeHistory)
	refused := ruby.Backfill(harness.Sample(h.end, 1, "new"))
	require.Equal(t, http.StatusBadRequest, refused.Code)
	require.Contains(t, refused.Body, "outside retention")

	shown := changeSettings(t, c.Client, "--retention-filter", `past{n=~"1|2"}:400d`, "--retention-filter", `{n=~"2|3",__tenant_id__="jade"}:3h`)
	require.Contains(t, shown, `{__name__="past",n=~"1|2"}:400d`)
	for _, node := range []string{"query-0", "query-1"} {
		h.requireCount(of(c.Via(node), "ruby"), 2*39)
		h.requireCount(of(c.Via(node), "jade"), wholeHistory-39)
		h.requireCount(of(c.Via(node), "ruby|jade"), wholeHistory+39)
	}
	var values []string
	ruby.Get("/api/v1/label/n/values").Data(&values)
	require.Equal(t, []string{"1", "2"}, values)
	yearAgo := h.end.AddDate(-1, 0, 0)
	jade.Backfill(harness.Sample(yearAgo, 1, "past", "n", "1")).OK()
	require.Len(t, jade.Query("past", yearAgo).Vector(), 1)
	require.Equal(t, http.StatusBadRequest, jade.Backfill(harness.Sample(yearAgo, 1, "past", "n", "5")).Code)
	require.Empty(t, settingsOf(jade).RetentionFilters, "they may name another tenant's series")

	changeSettings(t, c.Client, "--tenant", "ruby", "--retention", "default")
	h.requireCount(ruby, wholeHistory)
	for want, flags := range map[string][]string{
		"at least --late-window": {"--tenant", "ruby", "--retention", "1m"},
		"__tenant_id__":          {"--tenant", "ruby", "--retention-filter", "up:1d"},
		"SELECTOR:DURATION":      {"--retention-filter", "up"},
		"all senders' copies":    {"--retention-filter", `{__replica__!="a"}:1d`},
		"--tenant NAME":          {"--retention", "default"},
	} {
		out, err := harness.Run(t, fanout(append([]string{"settings", "--url", c.URL}, flags...)...)...)
		require.Error(t, err)
		require.Contains(t, out, want)
	}
}

func TestExemplarsExpireAndComeBackWithTheirSeries(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3")
	c.Backfill(traced(harness.Sample(time.Now().Add(-8*time.Hour), 1, "logins"), "abc")).OK()
	for _, step := range []struct {
		flag, value string
		shows       bool
	}{
		{"--retention-filter", "logins:2h", false}, {"--retention-filter", "logins:default", true}, {"--retention", "3h", false}, {"--retention", "1d", true},
	} {
		changeSettings(t, c.Client, step.flag, step.value)
		require.Equal(t, step.shows, exemplarsOf(c.Strong(), "logins") != noExemplars, step)
	}
}
