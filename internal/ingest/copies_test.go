package ingest

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// testCopies runs a test on a new cluster.
func testCopies(t *testing.T, test func(t *testing.T, c *cluster)) {
	bubble.Test(t, func(t *testing.T) { test(t, startCluster(t)) })
}

// from gives some series the labels of an HA sender.
func from(group, sender string, series ...prompb.TimeSeries) []prompb.TimeSeries {
	for i := range series {
		series[i].Labels = append(series[i].Labels, prompb.Label{Name: "cluster", Value: group}, prompb.Label{Name: "__replica__", Value: sender})
	}
	return series
}

// sentBy returns a sample of a series of the group "east", at the present time.
func sentBy(sender, metric string, more ...string) prompb.TimeSeries {
	ls := labels.FromStrings(append(more, "__name__", metric, "cluster", "east", "__replica__", sender)...)
	return prompb.TimeSeries{Labels: prompb.FromLabels(ls, nil), Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}}}
}

// eachShard yields a view of each shard that has all acknowledged writes.
func (c *cluster) eachShard(yield func(topology.Range, *samples.View) bool) {
	for _, r := range c.Stores[0].Shards() {
		require.Eventually(c.t, func() bool { _, err := r.ReadIndex(c.t.Context()); return err == nil }, time.Minute, 10*time.Millisecond)
		view := r.Samples().View()
		defer view.Close()
		if !yield(r.Status().Range, view) {
			return
		}
	}
}

// copies lists the stored series, each as its labels but for the group's, and its sender. A stand-in's has a "~" before it.
func (c *cluster) copies() (all []string) {
	for _, r := range c.Stores[0].Shards() {
		require.Eventually(c.t, func() bool { _, err := r.ReadIndex(c.t.Context()); return err == nil }, time.Minute, 10*time.Millisecond)
		view, names := r.Samples().View(), r.Samples().Names()
		for id := range view.Generation().Next {
			if _, _, exists := view.Span(id); !exists {
				continue
			}
			stored := samples.KeyLabels(names.AppendKey(nil, id))
			var hash topology.Hash
			pairs.Shown(stored).Range(func(l labels.Label) { hash.Add(l.Name, l.Value) })
			require.True(c.t, r.Status().Range.Has(hash), "%s is in another shard than its history", stored)
			source := pairs.ParseSource(stored.Get(pairs.StoredLabel))
			shown := labels.NewBuilder(pairs.Shown(stored)).Del("cluster", tenant.StoredLabel).Labels()
			all = append(all, fmt.Sprint(shown, map[bool]string{true: "~"}[source.StandIn], source.Sender.Labels().Get("__replica__")))
		}
		names.Close()
		view.Close()
	}
	slices.Sort(all)
	return all
}

// requireLeads checks that every shard has the same turns, and that by those some senders lead their groups now.
func (c *cluster) requireLeads(want ...string) {
	var first *samples.Turns
	for _, view := range c.eachShard {
		if first == nil {
			first = view.Turns()
		}
		require.Equal(c.t, first, view.Turns())
	}
	var got []string
	for _, turns := range first.Groups {
		sender, _, _ := turns.Leader(time.Now().UnixMilli())
		got = append(got, sender.Labels().Get("__replica__"))
	}
	require.ElementsMatch(c.t, want, got)
}

func TestEverySenderIsStoredAndEveryShardHasTheTurns(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		other := c.withRouter()
		for round := range 12 {
			if round < 4 {
				requireStatus(t, http.StatusNoContent, c.write(sentBy("b", "m")))
				c.requireLeads("b")
			}
			time.Sleep(time.Second)
			requireStatus(t, http.StatusNoContent, other.write(sentBy("a", "m")))
			time.Sleep(4 * time.Second)
		}
		c.requireLeads("a")
		require.Equal(t, []string{`{__name__="m"}a`, `{__name__="m"}b`}, c.copies())

		report := other.router.Senders(tenant.Scope{})[0]
		source := pairs.ParseSource(report.Source)
		leads, err := c.router.LeadingSenders(t.Context(), []pairs.Group{source.Group})
		require.NoError(t, err)
		require.Equal(t, []any{"east", "a", source.Sender}, []any{report.Group, report.Name, leads[source.Group]})
	})
}

// restorable has a Generation that a test can raise.
type restorable struct {
	leader.Histories
	generation func() uint64
}

func (r restorable) Generation() uint64 { return r.generation() }

func TestAPulseIsSentOnceUnlessAShardMayHaveLostIt(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		var generation, step uint64
		c.router.leaders.Histories = restorable{c.router.leaders.Histories, func() uint64 { generation += step; return generation }}
		series := sentBy("a", "m")
		batchesFor := func(status int) float64 {
			before := testutil.ToFloat64(c.router.metrics.batches)
			requireStatus(t, status, c.write(series))
			return testutil.ToFloat64(c.router.metrics.batches) - before
		}
		require.GreaterOrEqual(t, batchesFor(http.StatusNoContent), 3.0)
		require.Equal(t, 1.0, batchesFor(http.StatusNoContent))
		generation++
		require.Equal(t, 3.0, batchesFor(http.StatusNoContent))
		step = 1
		batchesFor(http.StatusServiceUnavailable)
	})
}

func TestPulsesReachTheShardsThatSplitsHaveMadeMeanwhile(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		requireStatus(t, http.StatusNoContent, c.write(sentBy("a", "m")))
		time.Sleep(time.Second)
		synctest.Wait() // for the router, which has asked who leads, and so read the topology
		c.SplitTo(t, 12)
		time.Sleep(time.Minute)
		requireStatus(t, http.StatusNoContent, c.behind().write(sentBy("b", "m")))
		require.Len(t, c.Stores[0].Shards(), 12)
		c.requireLeads("b")
	})
}

func TestAWholeQuantileHasAStandInForItsOtherSpelling(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		reply := c.write(sentBy("a", "m", "quantile", "1"), sentBy("a", "m", "quantile", "0.5"), sentBy("b", "m", "quantile", "1.0"))
		requireStatus(t, http.StatusNoContent, reply)
		require.Equal(t, "3", reply.Header().Get(samplesWrittenHeader))
		require.Equal(t, []string{
			`{__name__="m", quantile="0.5"}a`,
			`{__name__="m", quantile="1"}a`, `{__name__="m", quantile="1"}~b`,
			`{__name__="m", quantile="1.0"}b`, `{__name__="m", quantile="1.0"}~a`,
		}, c.copies())

		old := sentBy("a", "m", "quantile", "0")
		old.Samples[0].Timestamp -= day
		reply = c.write(old)
		requireStatus(t, http.StatusBadRequest, reply)
		require.Contains(t, reply.Body.String(), `refused 1 of the request's samples, and kept the others: sample {__name__="m", __replica__="a", cluster="east", quantile="0"} at`)
	})
}

func TestOnlyRemoteWriteMakesCopies(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		forged := point("i", time.Now().UnixMilli(), 1)
		forged.Labels = append(forged.Labels, prompb.Label{Name: pairs.StoredLabel, Value: pairs.Source{Group: 1, Sender: "r=a"}.Value()})
		requireStatus(t, http.StatusBadRequest, c.write(forged))
		requireStatus(t, http.StatusBadRequest, c.backfill(forged))
		message, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{forged}}).Marshal()
		require.NoError(t, err)
		_, err = c.router.Record(tenant.Scope{}, message, time.Now())
		require.ErrorContains(t, err, "is reserved")

		requireStatus(t, http.StatusNoContent, c.backfill(sentBy("a", "m")))
		require.Equal(t, []string{`{__name__="m"}`}, c.copies())
	})
}

func TestOneRequestFromSeveralSenders(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		now := pairs.Pulse(time.Now().UnixMilli())
		requireStatus(t, http.StatusNoContent, c.write(slices.Concat(
			from("east", "a", point("east", now, 1)), from("east", "b", point("east", now+1, 2)), from("west", "b", point("west", now, 3)),
			from("east", "", point("no replica", now, 4)), from("", "x", point("no group ", now, 5)))...))

		reply := c.write(slices.Concat(
			from("east", "a", point("east", now+day, 6), point("east", now+10_000, 7)),
			from("east", strings.Repeat("x", 513), point("east", now, 8)))...)
		requireStatus(t, http.StatusBadRequest, reply)
		require.Regexp(t, `(?s)refused 2 .*at most 512 bytes.*too far in the future`, reply.Body.String())

		// The sample of tomorrow has not kept the standby out until then.
		time.Sleep(time.Minute)
		requireStatus(t, http.StatusNoContent, c.write(from("east", "c", point("east", now+60_000, 9))...))
		c.requireStored(map[string][]float64{"east": {1, 7, 9}, "west": {3}, "no replica": {4}, "no group x": {5}})
	})
}

func TestTenantsAndSitesHaveTheirOwnGroups(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		c.router.tenants, c.router.haSites = byHeader{}, []string{"site"}
		requireStatus(t, http.StatusNoContent, c.writeAs("x", sentBy("a", "m", "site", "1"), sentBy("b", "m", "site", "2"), sentBy("c", "m")))
		requireStatus(t, http.StatusNoContent, c.writeAs("y", sentBy("d", "m", "site", "1"), sentBy("e", "m", "site", "1")))
		c.requireLeads("a", "b", "c", "d")
	})
}

func TestTooManySendersOfAGroupAreRefused(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		var all []prompb.TimeSeries
		for i := range 300 {
			all = append(all, sentBy(fmt.Sprintf("%0512d", i), "m")) // Their pulses need two bundles.
		}
		reply := c.write(all...)
		requireStatus(t, http.StatusBadRequest, reply)
		require.Contains(t, reply.Body.String(), "HA group that has too many")
		require.Len(t, c.copies(), 256)
	})
}

func TestTooManySendersInOneRequestAreRefused(t *testing.T) {
	r := newRequest(topology.FirstLayout(1), nil)
	for i := range mostSenders + 1 {
		n, err := r.senderOf(&decode.Sender{ID: fmt.Sprint(i)})
		if i == mostSenders {
			require.ErrorIs(t, err, decode.ErrTooLarge)
		} else if int(n) != i+1 {
			require.Fail(t, "a sender has a wrong number", "%d for %d: %v", n, i+1, err)
		}
	}
}

// An exporter with a label `cluster` of its own makes a group of each series.
func TestEachSeriesOfABatchMayHaveItsOwnSender(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		const groups, pod = 2100, "prometheus-kube-prometheus-stack-prometheus-0"
		all := []prompb.TimeSeries{point("plain", time.Now().UnixMilli(), 1)}
		for i := range groups {
			all = append(all, from(fmt.Sprint("service-", i), pod, point("proxy", time.Now().UnixMilli(), 1))...)
		}
		all = append(all, sentBy(pod, "m", "quantile", "1")) // which needs a stand-in
		requireStatus(t, http.StatusNoContent, c.write(all...))
		require.Len(t, c.copies(), groups+3)
		c.requireLeads(slices.Repeat([]string{pod}, groups+1)...)
	})
}

// withRoom is a tenant that may begin so many series.
type withRoom struct {
	noTenants
	room *int
}

func (withRoom) LimitsSeries(tenant.Scope) bool { return true }

func (w withRoom) GrantSeries(_ context.Context, _ tenant.Scope, lives []Life) (Grant, error) {
	grant := Grant{Settle: func() {}, Refusal: "it is full"}
	for range lives {
		grant.Denied, *w.room = append(grant.Denied, *w.room == 0), max(*w.room-1, 0)
	}
	return grant, nil
}

func TestATenantsLimitCountsASeriesOnce(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		c.router.tenants = withRoom{room: new(4)}
		old := sentBy("a", "old")
		old.Labels = slices.DeleteFunc(old.Labels, func(l prompb.Label) bool { return l.Name == "__replica__" })
		requireStatus(t, http.StatusNoContent, c.write(old))
		requireStatus(t, http.StatusNoContent, c.write(sentBy("a", "both"), sentBy("b", "both")))
		requireStatus(t, http.StatusNoContent, c.write(sentBy("a", "old"), sentBy("a", "h", "le", "1")))
		requireStatus(t, http.StatusNoContent, c.write(sentBy("b", "old"), sentBy("b", "h", "le", "1.0"), sentBy("b", "s", "quantile", "0")))
		stored := c.copies()
		require.Len(t, stored, 9)
		requireStatus(t, http.StatusBadRequest, c.write(sentBy("a", "over", "quantile", "0")))
		require.Equal(t, stored, c.copies())
	})
}

// One shard alone has had a pulse by which the second sender was first, as if the others had lost theirs in a restore.
func TestShardsThatHaveDifferentLeadersComeToAgree(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		requireStatus(t, http.StatusNoContent, c.write(sentBy("b", "m")))
		source := pairs.ParseSource(c.router.Senders(tenant.Scope{})[0].Source)
		early := &write.Pulses{Group: uint64(source.Group), Sender: strings.TrimSuffix(string(source.Sender), "b") + "a"}
		early.SetTimes([]int64{pairs.Pulse(time.Now().UnixMilli() - 2000)})
		odd := c.leaderOf(0).Shard(0)
		_, err := odd.Write(t.Context(), nil, write.Origin{Pulses: []*write.Pulses{early}})
		require.NoError(t, err)
		for i := range 40 {
			time.Sleep(time.Second)
			requireStatus(t, http.StatusNoContent, c.write(sentBy("a", "m"), sentBy("b", "m")))
			if i == 5 {
				require.Equal(t, []string{early.Sender}, odd.Leads([]uint64{early.Group}))
			}
		}
		for id := range 3 {
			r := c.leaderOf(id).Shard(id)
			require.Equal(t, []string{string(source.Sender)}, r.Leads([]uint64{early.Group}))
			view := r.Samples().View()
			_, from, _ := view.Turns().Of(source.Group).Leader(time.Now().UnixMilli())
			require.Equal(t, id == 0, from > early.Times()[0]+2000, "only the odd shard has a takeover")
			require.Equal(t, []string{"__replica__"}, view.Turns().ReplicaLabels)
			view.Close()
		}
	})
}

func TestMetricsNameUnrelatedSendersAndTheLabelOfTheirSites(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		for range 8 {
			var all []prompb.TimeSeries
			for i := range 12 {
				own := fmt.Sprint("instance-", i)
				up := func(more ...string) prompb.TimeSeries {
					ls := labels.FromStrings(append(more, "__name__", "up")...)
					return prompb.TimeSeries{Labels: prompb.FromLabels(ls, nil), Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}}}
				}
				for n, sender := range []string{"a", "b"} {
					all = slices.Concat(all,
						from("pair", sender, up("instance", own, "zone", fmt.Sprint(i%2))),
						from("sites", sender, up("instance", own, "region", sender)),
						from("strangers", sender, up("instance", fmt.Sprint(i+6*n))),
						from("shards", []string{"p-0", "p-shard-1-0"}[n], up("instance", own+sender), up("instance", own)))
					all[len(all)-1].Labels[0].Value = "job:up:sum"
				}
			}
			requireStatus(t, http.StatusNoContent, c.write(all...))
			time.Sleep(5 * time.Second)
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(&c.router.roster)
		families, err := registry.Gather()
		require.NoError(t, err)
		var raised []string
		for _, family := range families {
			for _, m := range family.Metric {
				if name := strings.TrimPrefix(family.GetName(), "fanout_ingest_ha_sender_"); m.Gauge.GetValue() == 1 && name != "leads" && name != "mixed" {
					for _, l := range slices.Delete(m.Label, 1, 2) {
						name += " " + l.GetValue()
					}
					raised = append(raised, name)
				}
			}
		}
		require.ElementsMatch(t, []string{
			"collides strangers b", "collides shards p-0", "collides shards p-shard-1-0", "undeclared_sites sites region a", "undeclared_sites sites region b",
		}, raised)
	})
}
