package witness

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

// A Growth is the traffic of one tenant whose jobs grow until limits on series stop them, and the record of that. Each request goes to
// the next query node, as behind a balancer, and is sent again until it is stored or refused. Exemplars follow their samples in a request of their own.
type Growth struct {
	Tenant string
	Seed   uint64
	Jobs   []Job
	Rounds int // each job is scraped so often, and has its full size in the last
	// These are the tenant's limit on series, and a job's times the shards. The run must be too short for any series to go idle.
	TenantLimit, JobLimit int

	mu       sync.Mutex
	requests []*growthRequest
	// What the cluster has in the end.
	samples, exemplars map[grown]bool
}

// A Job gains pods, and then metrics of those pods, which cannot go to another window.
type Job struct {
	Name          string
	Pods, Metrics int
}

// DroppedLabel is on every series of a Growth. The tenant's relabelling may drop it, which merges none.
const DroppedLabel = "template"

// A grown is a sample or an exemplar. Without its time, it is a series.
type grown struct {
	job         string
	pod, metric int
	t           int64
}

func (s grown) series() grown { return grown{job: s.job, pod: s.pod, metric: s.metric} }

func (s grown) String() string {
	return fmt.Sprintf("grown_%d of pod %d of %s at %d", s.metric, s.pod, s.job, s.t)
}

type growthRequest struct {
	Exchange
	items     []grown
	exemplars bool
}

// scrape returns the job's samples, once some part of the run has passed.
func (j Job) scrape(part float64, t int64) (all []grown) {
	pods, metrics := max(int(float64(j.Pods)*min(2*part, 1)), 1), max(int(float64(j.Metrics)*(2*part-1)), 1)
	for pod := range pods {
		for metric := range metrics {
			all = append(all, grown{j.Name, pod, metric, t})
		}
	}
	return all
}

// Run writes through some query nodes, and then reads everything back. It calls between after each round.
func (g *Growth) Run(ctx context.Context, urls []string, between func(round int)) error {
	var nodes []*client.Client
	for _, url := range urls {
		nodes = append(nodes, client.New(url).As(g.Tenant))
		defer nodes[len(nodes)-1].Close()
	}
	random, began, t := rand.New(rand.NewPCG(g.Seed, 0)), Now(), int64(0)
	for round := range g.Rounds {
		t = max(Now(), t+1)
		queues := make([][]grown, len(nodes))
		for _, job := range g.Jobs {
			for _, s := range job.scrape(float64(round+1)/float64(g.Rounds), t) {
				i := random.IntN(len(queues))
				queues[i] = append(queues[i], s)
			}
		}
		var senders sync.WaitGroup
		for node, queue := range queues {
			senders.Go(func() {
				const batch = 500
				for some := range slices.Chunk(queue, batch) {
					node = g.deliver(ctx, nodes, node, some, false)
					node = g.deliver(ctx, nodes, node, slices.DeleteFunc(slices.Clone(some), func(s grown) bool { return s.metric > 0 }), true)
				}
			})
		}
		senders.Wait()
		between(round)
	}
	for { // until the cluster is whole
		err := cmp.Or(g.readSamples(ctx, nodes[0], t, t-began+second), g.readExemplars(ctx, nodes[0]))
		if err == nil || !sleepMillis(ctx, second) {
			return err
		}
	}
}

// deliver returns the node for the next request.
func (g *Growth) deliver(ctx context.Context, nodes []*client.Client, node int, items []grown, exemplars bool) int {
	var message prompb.WriteRequest
	for _, s := range items {
		ls := labels.FromStrings("__name__", fmt.Sprint("grown_", s.metric), "job", s.job, "pod", strconv.Itoa(s.pod), DroppedLabel, "1")
		series := prompb.TimeSeries{Labels: prompb.FromLabels(ls, nil), Samples: []prompb.Sample{{Timestamp: s.t, Value: 1}}}
		if exemplars {
			series.Samples, series.Exemplars = nil, []prompb.Exemplar{{Labels: []prompb.Label{{Name: "at", Value: fmt.Sprint(s.t)}}, Timestamp: s.t}}
		}
		message.Timeseries = append(message.Timeseries, series)
	}
	encoded, _ := message.Marshal() // It has no field that can fail.
	for body := snappy.Encode(nil, encoded); len(items) > 0; {
		n := node % len(nodes)
		r := &growthRequest{exchange(fmt.Sprint("node ", n), timeout, func(ctx context.Context) (*client.Reply, error) { return nodes[n].Write(ctx, body) }), items, exemplars}
		g.mu.Lock()
		g.requests = append(g.requests, r)
		g.mu.Unlock()
		if node++; !r.asksForResend() || !sleepMillis(ctx, 100) {
			break
		}
	}
	return node
}

func (e *Exchange) asksForResend() bool {
	return e.Status == 0 || e.Status == http.StatusServiceUnavailable
}

func grownOf(label func(string) string, t int64) (s grown, err error) {
	s = grown{job: label("job"), t: t}
	_, err = fmt.Sscanf(label("__name__")+" "+label("pod"), "grown_%d %d", &s.metric, &s.pod)
	return s, err
}

const allGrown = `{__name__=~"grown_.+"}`

func (g *Growth) readSamples(ctx context.Context, node *client.Client, last, length int64) error {
	q := client.Instant(fmt.Sprintf("%s[%dms]", allGrown, length), last)
	q.Strong, q.NoStore = true, true
	answer, err := node.Answer(ctx, q)
	if err != nil {
		return err
	}
	g.samples = map[grown]bool{}
	for _, series := range answer.Series {
		for _, p := range series.Floats {
			s, err := grownOf(series.Metric.Get, p.T)
			if err != nil {
				return err
			}
			g.samples[s] = true
		}
	}
	return nil
}

func (g *Growth) readExemplars(ctx context.Context, node *client.Client) error {
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "X-Read-Consistency": {"strong"}}
	reply, err := node.Send(ctx, "/api/v1/query_exemplars", header, []byte(url.Values{"query": {allGrown}}.Encode()))
	if err != nil {
		return err
	}
	body, err := reply.Body()
	var answer struct {
		Data []struct {
			SeriesLabels map[string]string
			Exemplars    []struct {
				Labels struct {
					At int64 `json:",string"`
				}
			}
		}
	}
	if err := cmp.Or(reply.Err(), err, json.Unmarshal(body, &answer)); err != nil {
		return err
	}
	g.exemplars = map[grown]bool{}
	for _, series := range answer.Data {
		for _, e := range series.Exemplars {
			s, err := grownOf(func(name string) string { return series.SeriesLabels[name] }, e.Labels.At)
			if err != nil {
				return err
			}
			g.exemplars[s] = true
		}
	}
	return nil
}
