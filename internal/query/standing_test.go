package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// A lateFleet has two busy query nodes, and a late sender that adds one sample each second to one step of every panel.
type lateFleet struct {
	t       *testing.T
	cluster *storetest.Cluster
	nodes   []*Node
	at      time.Time // of that step
	written int
}

func startLateFleet(t *testing.T) *lateFleet {
	f := &lateFleet{t: t, at: time.Now().Truncate(leastStandingStep).Add(-4 * leastStandingStep)}
	f.cluster, f.nodes = startPairOn(t, new(transporttest.Throttle), nil)
	for _, n := range f.nodes {
		keepBusy(t, n)
	}
	f.pass(10)
	return f
}

// pass lets so many seconds go by, in which each node is also asked for panels that never come again.
func (f *lateFleet) pass(seconds int) {
	for range seconds {
		f.written++
		writeOne(f.t, f.cluster, 1000, f.at.Add(-time.Minute+time.Duration(f.written)*time.Millisecond), write.Origin{})
		for i, n := range f.nodes {
			f.ask(n, 1000+2*f.written+i)
		}
		time.Sleep(time.Second)
	}
}

// ask returns how many of the late samples a panel shows.
func (f *lateFleet) ask(n *Node, panel int) (shown int, _ Stats) {
	end := time.Now().Truncate(leastStandingStep)
	text := fmt.Sprintf(`sum(count_over_time(m{n=~"1000|x%d"}[5m%dms]))`, panel, panel+1)
	result, err := n.Query(f.t.Context(), Request{Text: text, Start: end.Add(-6 * time.Hour).UnixMilli(), End: end.UnixMilli(), Step: leastStandingStep.Milliseconds()}, nil)
	require.NoError(f.t, err)
	for _, row := range result.Table.Rows {
		shown = int(row.Floats[result.Table.Grid.Index(f.at.UnixMilli())])
	}
	return shown, result.Stats
}

func (f *lateFleet) renewals() (sum float64) {
	for _, n := range f.nodes {
		sum += testutil.ToFloat64(n.standing.outcomes.WithLabelValues(fromStores))
	}
	return sum
}

func TestNobodyWaitsForAStandingPanel(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		f := startLateFleet(t)
		for round := range 10 { // past a new step
			for panel := range 6 {
				for _, n := range f.nodes {
					shown, stats := f.ask(n, panel)
					require.InDelta(t, f.written, shown, 25, "a late sample must show within 25 s")
					if round == 1 { // The node that was asked first took the panel for a new one, but its owner has seen it twice.
						require.NotEqual(t, fromStores, sourceOf(stats))
					} else if round > 1 {
						require.Equal(t, fromCache, sourceOf(stats), "round %d", round)
					}
				}
			}
			f.pass(39)
		}
	})
}

func TestNoPanelStandsThroughADeletion(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		f := startLateFleet(t)
		f.ask(f.nodes[0], 0)
		f.ask(f.nodes[0], 0)
		require.NotEmpty(t, f.nodes[0].standing.list(0))
		require.Empty(t, f.nodes[0].standing.list(1))
	})
}

func TestRenewalsArePaidForByRequests(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		f := startLateFleet(t)
		f.pass(40)
		require.Zero(t, f.renewals(), "each panel was asked for once")

		f.ask(f.nodes[0], 0)
		f.ask(f.nodes[0], 0)
		f.pass(150)
		require.EqualValues(t, renewalsPerAsk, f.renewals())
		require.Empty(t, f.nodes[0].standing.list(0))
	})
}

func TestNoPanelIsRenewedWhileRequestsQueue(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		f := startLateFleet(t)
		f.ask(f.nodes[0], 0)
		f.ask(f.nodes[0], 0)
		fill(t, f.nodes[0], scatter.Heaviest)
		f.pass(20)
		require.Zero(t, f.renewals())
	})
}
