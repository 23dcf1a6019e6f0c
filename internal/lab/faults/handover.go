package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const (
	handoverGroup, handoverTargets = "handover", 4
	// handoverDue is about how long after a sender leaves or returns its targets change hands. Their sweeps follow within 10 s.
	handoverDue = 20 * time.Second
)

// haHandover has a pair's elected sender leave and return. At each of the two handovers, the store that leads the deciding
// shard is killed together with one query node, and then its successor together with the other, before the sweeps are due.
// Pods are replaced faster than a handover takes, so without its sweep every pod would count twice.
func (t *trial) haHandover(time.Duration) error {
	senders := []*podScraper{
		{index: 0, group: handoverGroup, metric: "held", targets: handoverTargets},
		{index: 1, group: handoverGroup, metric: "held", targets: handoverTargets},
	}
	senders[1].away.Store(true) // The first to write is preferred.
	c, stop := t.startPodScrapers(senders)
	t.sleep(5 * time.Second)
	senders[1].away.Store(false)
	from := witness.Now()
	t.sleep(10 * time.Second)
	var err error
	for _, away := range []bool{true, false} {
		t.say("sender 0 is away: %t", away)
		senders[0].away.Store(away)
		t.sleep(handoverDue - 2*time.Second + t.upTo(8*time.Second))
		for _, query := range t.names(topology.Query) {
			err = errors.Join(err, t.killDecider(query))
		}
		t.sleep(15 * time.Second)
	}
	whole := client.Query{Start: from, End: witness.Now() - 2*podScrape, Step: podScrape / 8, NoStore: true}
	t.audits = append(t.audits, func() error { return auditHandovers(t.ctx, c, whole) })
	return errors.Join(err, stop())
}

// killDecider kills a query node, and the store that leads the shard which decides for the pair.
func (t *trial) killDecider(query string) error {
	status, err := statusOf(t.ctx, t.WithRole(topology.Query)[0])
	deciding := topology.ShardOf(labels.FromStrings("cluster", handoverGroup), len(t.Shards))
	for _, s := range status.Stores {
		for _, r := range s.Replicas {
			if r.Leader && r.Shard == deciding {
				names := []string{s.Name, query}
				return t.wound(witness.Wound{Name: fmt.Sprint("kill ", names), Out: names[1:], Restarts: true}, 2*time.Second, t.kill(names))
			}
		}
	}
	return errors.Join(err, fmt.Errorf("no store leads shard %d", deciding))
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
