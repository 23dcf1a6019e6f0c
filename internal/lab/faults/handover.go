package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const (
	handoverGroup, handoverTargets = "handover", 4
	// handoverDue is about how long after a leader's last scrape the stores find that its twin has taken over.
	handoverDue = 15 * time.Second
)

// haHandover has a pair's leader leave, and then return while its twin leaves. At each of the two takeovers, a store that leads
// a shard is killed together with one query node, and then another together with the other.
// Pods are replaced faster than a takeover takes, so if the old leader's series did not end, every pod would count twice.
func (t *trial) haHandover(time.Duration) error {
	senders := []*podScraper{
		{index: 0, group: handoverGroup, metric: "held", targets: handoverTargets},
		{index: 1, group: handoverGroup, metric: "held", targets: handoverTargets},
	}
	senders[1].away.Store(true) // The first to write leads.
	c, stop := t.startPodScrapers(senders)
	t.sleep(5 * time.Second)
	from := witness.Now()
	var err error
	for leader, s := range senders {
		senders[1-leader].away.Store(false)
		t.sleep(10 * time.Second)
		t.say("sender %d is away", leader)
		s.away.Store(true)
		t.sleep(handoverDue - 4*time.Second + t.upTo(8*time.Second))
		for _, query := range t.names(topology.Query) {
			err = errors.Join(err, t.killLeaderWith(query))
		}
		t.sleep(10 * time.Second)
	}
	whole := client.Query{Start: from, End: witness.Now() - 2*podScrape, Step: podScrape / 8, NoStore: true}
	t.audits = append(t.audits, func() error { return auditHandovers(t.ctx, c, whole) })
	return errors.Join(err, stop())
}

// killLeaderWith kills a query node, and a store that leads a shard.
func (t *trial) killLeaderWith(query string) error {
	names, err := t.leader()
	if err != nil {
		return err
	}
	names = append(names, query)
	return t.wound(witness.Wound{Name: fmt.Sprint("kill ", names), Out: names[1:], Restarts: true}, 2*time.Second, t.kill(names))
}

// auditHandovers demands that at every step, each target reads as one scrape of one sender that is no older than a takeover.
func auditHandovers(ctx context.Context, c *client.Client, q client.Query) error {
	const senderOf = `(held_bucket or histogram_sum(held_native))`
	oldest := takeoverLimit.Seconds() + 2*podScrape/1000
	failed := requireConstants(ctx, c, q, map[string]float64{
		`count(held_bucket)`: pods * podBuckets,
		`count(held_native)`: pods,
		`sum(max by (instance) ` + senderOf + ` - min by (instance) ` + senderOf + `)`: 0,
		fmt.Sprintf(`max(time() - timestamp(held_bucket)) > bool %g`, oldest):          0,
	})
	q.Text = `max by (instance) (held_bucket)`
	answer, err := c.Answer(ctx, q)
	if err != nil {
		return errors.Join(failed, err)
	}
	for _, series := range answer.Series {
		var turns []float64
		for _, p := range series.Floats {
			turns = slices.Compact(append(turns, p.F))
		}
		if !slices.Equal(turns, []float64{0, 1, 0}) {
			failed = errors.Join(failed, fmt.Errorf("at %s the senders took the turns %v", series.Metric, turns))
		}
	}
	return failed
}
