package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const (
	pods, podBuckets = 12, 4
	// In milliseconds. The second sender scrapes half an interval after the first.
	podScrape, podLife = 2000, 14_000
)

// A podScraper is one sender of an HA pair whose targets are replaced all the time. As Prometheus does, it
// ends a series with a stale marker, and sends one scrape in several requests that race.
type podScraper struct {
	index         int
	group, metric string
	targets       int         // how many targets with an up expose the pods; with 0, the series have no instance
	away          atomic.Bool // it scrapes nothing
}

// podAt names the pod that has a place at a time.
func podAt(place int, t int64) string {
	return fmt.Sprint(place, "-", (t+int64(place)*podLife/pods)/podLife)
}

// add puts a pod's series into the batches. Every value, and a native histogram's sum, names the sender.
func (s *podScraper) add(batches *[podBuckets]client.Batch, place int, pod string, t int64, ended bool) {
	v := float64(s.index)
	if ended {
		v = math.Float64frombits(value.StaleNaN)
	}
	for i := range batches {
		batches[i].Add(s.series(s.metric+"_bucket", place, strconv.Itoa(i), pod), []int64{t}, []float64{v})
	}
	batches[0].AddHistogram(s.series(s.metric+"_native", place, "", pod), t, &histogram.Histogram{Sum: v})
}

func (s *podScraper) series(metric string, place int, le, pod string) []labels.Label {
	var instance string
	if s.targets > 0 {
		instance = strconv.Itoa(place % s.targets)
	}
	pairs := []labels.Label{
		{Name: "__name__", Value: metric}, {Name: "__replica__", Value: strconv.Itoa(s.index)}, {Name: "cluster", Value: s.group},
		{Name: "instance", Value: instance}, {Name: "le", Value: le}, {Name: "pod", Value: pod},
	}
	return slices.DeleteFunc(pairs, func(l labels.Label) bool { return l.Value == "" })
}

func (s *podScraper) run(ctx, over context.Context, c *client.Client, random *rand.Rand) error {
	var last [pods]string
	for t := witness.Now()/podScrape*podScrape + podScrape + int64(s.index)*podScrape/2; ; t += podScrape {
		if sleep.Until(over, time.UnixMilli(t)); over.Err() != nil {
			return nil
		}
		if s.away.Load() {
			last = [pods]string{}
			continue
		}
		var batches [podBuckets]client.Batch
		for place, old := range last {
			if last[place] = podAt(place, t); old != "" && old != last[place] {
				s.add(&batches, place, old, t, true)
			}
			s.add(&batches, place, last[place], t, false)
		}
		for target := range s.targets {
			batches[target%podBuckets].Add(s.series("up", target, "", ""), []int64{t}, []float64{1})
		}
		var requests errgroup.Group
		for i := range batches {
			body, delay := batches[i].Take(), time.Duration(random.Int64N(podScrape*3/4))*time.Millisecond
			requests.Go(func() error {
				sleep.For(ctx, delay)
				return await(ctx, func(ctx context.Context) error {
					reply, err := c.Write(ctx, body)
					if err != nil {
						return err
					}
					return reply.Err()
				})
			})
		}
		if err := requests.Wait(); err != nil {
			return fmt.Errorf("sender %d: %w", s.index, err)
		}
	}
}

// startPodScrapers has some senders write through every query node, until they are stopped.
func (t *trial) startPodScrapers(senders []*podScraper) (c *client.Client, stop func() error) {
	t.witness.ExpectPairs()
	c = client.New(t.urls()...)
	t.undo = append(t.undo, func() error { c.Close(); return nil })
	over, end := context.WithCancel(t.ctx)
	var running errgroup.Group
	for _, s := range senders {
		random := rand.New(rand.NewPCG(t.Seed, uint64(s.index)))
		running.Go(func() error { return s.run(t.ctx, over, c, random) })
	}
	return c, func() error {
		end()
		return running.Wait()
	}
}

// haChurn judges a pair by what queries make of it. Whenever no sender has come or gone for a takeover's
// time, each pod must count once, and all series of a pod must be one sender's.
func (t *trial) haChurn(hold time.Duration) error {
	senders := []*podScraper{{index: 0, group: "churn", metric: "pod"}, {index: 1, group: "churn", metric: "pod"}}
	c, stop := t.startPodScrapers(senders)
	var err error
	leaver := senders[t.random.IntN(len(senders))]
	for _, away := range []bool{false, true, false} {
		t.say("sender %d is away: %t", leaver.index, away)
		leaver.away.Store(away)
		t.sleep(takeoverLimit + 2*podScrape*time.Millisecond)
		from := witness.Now()
		err = errors.Join(err, t.killStore(hold/8))
		t.sleep(hold / 8)
		settled := client.Query{Start: from, End: witness.Now() - podScrape, Step: podScrape / 8, NoStore: true}
		t.audits = append(t.audits, func() error { return auditPods(t.ctx, c, settled) })
	}
	return errors.Join(err, stop())
}

func auditPods(ctx context.Context, c *client.Client, q client.Query) error {
	const senderOf = `(pod_bucket or histogram_sum(pod_native))`
	return requireConstants(ctx, c, q, map[string]float64{
		`count(pod_bucket)`: pods * podBuckets,
		`count(pod_native)`: pods,
		`sum(max by (pod) ` + senderOf + ` - min by (pod) ` + senderOf + `)`: 0,
	})
}

// requireConstants demands that each of some queries has one value at all the steps of q.
func requireConstants(ctx context.Context, c *client.Client, q client.Query, wanted map[string]float64) (failed error) {
	for text, want := range wanted {
		q.Text = text
		answer, err := c.Answer(ctx, q)
		if err != nil {
			return err
		}
		if len(answer.Series) != 1 || len(answer.Series[0].Floats) != q.Steps() {
			failed = errors.Join(failed, fmt.Errorf("steps are missing from %s", q))
			continue
		}
		for _, p := range answer.Series[0].Floats {
			if p.F != want {
				failed = errors.Join(failed, fmt.Errorf("%s is %v at %d, not %v", q, p.F, p.T, want))
				break
			}
		}
	}
	return failed
}
