package store_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
)

func (c *haCluster) change(name, value string) {
	values, err := settings.ParseValues(map[string]string{name: value})
	require.NoError(c.t, err)
	n := c.anyNode()
	_, err = n.router.Admin().ChangeSettings(c.t.Context(), n.Watcher, admin.SettingsChange{Values: values})
	require.NoError(c.t, err)
}

// sealAll comes when all has been delivered.
func (c *haCluster) sealAll() {
	c.t.Log("seal all")
	c.change("late-window", "30s")
	time.Sleep(2 * time.Minute)
	c.lateWindow = 30 * time.Second
}

// thin has some stores take a checkpoint, which lets them thin.
func (c *haCluster) thin() {
	c.t.Log("thin")
	for _, s := range c.Stores[:1+c.IntN(len(c.Stores))] {
		s.BackUp(c.t)
	}
	time.Sleep(time.Duration(c.IntN(30)) * time.Second)
}

// backfill writes a few samples without a sender among those of some series.
func (c *haCluster) backfill() {
	c.t.Log("backfill")
	var more []haSample
	for range 30 {
		s := c.written[c.IntN(len(c.written))]
		s.Labels, s.T = labels.NewBuilder(s.Labels).Del("__replica__", "prometheus_replica").Labels(), s.T-c.Int64N(c.interval)
		isTaken := func(o haSample) bool { return o.T == s.T && labels.Equal(o.Labels, s.Labels) }
		if !slices.Contains(c.deleted, s.Labels.Get("id")) && !slices.ContainsFunc(c.written, isTaken) && !slices.ContainsFunc(more, isTaken) {
			more = append(more, s)
		}
	}
	if len(more) > 0 {
		reply := c.post((*ingest.Router).ServeBackfill, more)
		require.Equal(c.t, http.StatusNoContent, reply.Code, reply.Body.String())
	}
	c.written, c.before = append(c.written, more...), nil
}

// resend repeats some sealed samples. All replicas must decide alike on those, however far each has thinned.
func (c *haCluster) resend() {
	c.t.Log("resend")
	from := c.IntN(len(c.written))
	again := slices.DeleteFunc(slices.Clone(c.written[from:min(from+500, len(c.written))]), func(s haSample) bool { return slices.Contains(c.deleted, s.Labels.Get("id")) })
	if reply := c.post((*ingest.Router).ServeWrite, again); reply.Code != http.StatusNoContent {
		require.Contains(c.t, reply.Body.String(), "at or before the seal")
	}
}

// checkSenders holds a selector of senders to what they have sent, or behind the seal to another sender's samples near those. It returns how many samples are replaced so.
func (c *haCluster) checkSenders(r query.Request, series map[string]labels.Labels, copies map[string]pairstest.History) (replaced int) {
	result, got, sent := c.ask(r), map[string]pairstest.History{}, map[seriesAt][]float64{}
	// The reported seal is no bound: it trails the shards' own by seconds, which are many minutes while the late window shrinks.
	horizon := time.Now().Add(-c.lateWindow - 5*time.Minute).UnixMilli()
	shown := func(l labels.Labels) string { return labels.NewBuilder(l).Del("__replica__").Labels().String() }
	for name, own := range copies {
		for _, s := range own {
			at := seriesAt{shown(series[name]), s.T}
			sent[at] = append(sent[at], s.V)
		}
	}
	matrix, _ := result.Value.(promql.Matrix)
	if result.Table != nil {
		matrix = upstream.Matrix(result.Table)
	}
	for at, v := range pointsOf(matrix) {
		require.Contains(c.t, sent[seriesAt{shown(series[at.series]), at.t}], v, "%v was not sent", at)
		require.True(c.t, at.t <= horizon || copies[at.series].Last(at.t).T == at.t, "%v is another sender's, and not sealed", at)
		got[at.series] = append(got[at.series], pairstest.Sample{T: at.t, V: v})
	}
	for name, own := range copies {
		if series[name].Get("__replica__") == "b" {
			continue
		}
		slices.SortFunc(got[name], func(a, b pairstest.Sample) int { return int(a.T - b.T) })
		for _, s := range own.Between(r.End-120*minute+1, r.End) {
			if near := 2*c.interval + 30*second; !got[name].Last(s.T).Equal(s) {
				require.Greater(c.t, got[name].Last(s.T+near).T, s.T-near, "%s has nothing near %v", name, s)
				require.LessOrEqual(c.t, s.T, horizon, "%s lacks %v", name, s)
				replaced++
			}
		}
	}
	return replaced
}

func TestAStandbysSealedHistoryIsThinnedUnlessASettingKeepsIt(t *testing.T) {
	for _, history := range []string{"thin", "all"} {
		t.Run(history, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startHACluster(t, 0)
				c.change(settings.HAHistoryName, history)
				c.sent, c.interval, c.start, c.end = nil, 15*second, time.Now().UnixMilli()-110*minute, time.Now().UnixMilli()
				for at := c.start; at < c.end-15*second; at += 15 * second {
					for i, sender := range []string{"b", "c"} {
						s := pairstest.Sample{T: at + int64(i)*7*second, V: float64(at - c.start)}
						c.sent = append(c.sent, haSample{Sent: pairstest.Sent{Sample: s, Labels: parseSeries("m id=0 cluster=east __replica__=" + sender)}})
					}
				}
				c.deliver(len(c.sent))
				c.sealAll()
				time.Sleep(time.Minute) // No other write comes, and nobody asks for a checkpoint.
				c.check()
				resend := func(sample int) int { return c.post((*ingest.Router).ServeWrite, c.written[sample:sample+1]).Code }
				if require.Equal(t, http.StatusNoContent, resend(100), "the leader's"); history == "all" {
					require.Zero(t, c.replaced)
					require.Equal(t, http.StatusNoContent, resend(101))
					return
				}
				require.Greater(t, c.replaced, len(c.written)/8)
				require.Equal(t, http.StatusBadRequest, resend(1), "not all that may be thinned is, and a replica must not look")
			})
		})
	}
}
