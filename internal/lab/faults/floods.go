package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// floodMemory is each node's --memory-limit in the faults of this file, which try to make one pass it.
const floodMemory = 128 << 20

// An attack is one hostile request, which clients send again and again. n counts them from 0.
type attack struct {
	name    string
	clients int
	send    func(ctx context.Context, c *client.Client, n int) (*client.Reply, error)
}

// flood runs attacks side by side until meanwhile returns. Any of the contract's
// refusals is a fair reply, but each attack must get some reply.
func (t *trial) flood(meanwhile func() error, attacks ...attack) error {
	var urls []string
	for _, n := range t.WithRole(topology.Query) {
		urls = append(urls, "http://"+n.HTTP)
	}
	c := client.New(urls...)
	defer c.Close()
	ctx, stop := context.WithCancel(t.ctx)
	var clients sync.WaitGroup
	var mu sync.Mutex
	var unfair error
	statuses := make([]map[int]int, len(attacks))
	for i, a := range attacks {
		statuses[i] = map[int]int{}
		var sent atomic.Int64
		for range a.clients {
			clients.Go(func() {
				for ctx.Err() == nil {
					reply, err := a.send(t.ctx, c, int(sent.Add(1)-1))
					if err != nil {
						reply = new(client.Reply) // A node may refuse a body without reading it all.
					}
					mu.Lock()
					if statuses[i][reply.Status]++; reply.Status == http.StatusInternalServerError {
						unfair = fmt.Errorf("%s: %w", a.name, reply.Err())
					}
					mu.Unlock()
					if reply.Status/100 != 2 {
						sleep.For(ctx, 100*time.Millisecond)
					}
				}
			})
		}
	}
	err := meanwhile()
	stop()
	clients.Wait()
	for i, a := range attacks {
		t.say("%s, by status: %v", a.name, statuses[i])
		if delete(statuses[i], 0); len(statuses[i]) == 0 {
			err = errors.Join(err, fmt.Errorf("%s got no reply", a.name))
		}
	}
	return errors.Join(err, unfair)
}

// floodFor runs attacks that excuse no failure: the witness must get its answers throughout.
func (t *trial) floodFor(name string, hold time.Duration, attacks ...attack) error {
	return t.during(named("%s", name), func() error {
		return t.flood(func() error { t.sleep(hold); return nil }, attacks...)
	})
}

// during keeps a wound open for as long as work takes.
func (t *trial) during(w witness.Wound, work func() error) error {
	return t.wound(w, 0, func() (func() error, error) { return work, nil })
}

func (t *trial) writing(name string, clients int, fill func(b *client.Batch, n int)) attack {
	return attack{name, clients, func(ctx context.Context, c *client.Client, n int) (*client.Reply, error) {
		var b client.Batch
		fill(&b, n)
		return t.witness.WriteBeside(ctx, c, b.Take())
	}}
}

func asking(name, path string, form url.Values) attack {
	form.Set("timeout", "10s")
	return attack{name, 4, func(ctx context.Context, c *client.Client, _ int) (*client.Reply, error) {
		return c.Post(ctx, "/api/v1/"+path, form)
	}}
}

func querying(text string, start, end time.Time, steps int) attack {
	seconds := func(t time.Time) []string { return []string{fmt.Sprintf("%.3f", float64(t.UnixMilli())/1000)} }
	if steps == 1 {
		return asking(text, "query", url.Values{"query": {text}, "time": seconds(end)})
	}
	step := fmt.Sprintf("%dms", max(end.Sub(start).Milliseconds()/int64(steps), 1))
	return asking(text, "query_range", url.Values{"query": {text}, "start": seconds(start), "end": seconds(end), "step": {step}})
}

func floodSeries(metric string, id int, more ...labels.Label) []labels.Label {
	return append([]labels.Label{{Name: "__name__", Value: metric}, {Name: "id", Value: strconv.Itoa(id)}, {Name: "job", Value: "flood"}}, more...)
}

// seriesBurst offers new series as fast as they are taken, restarts a store in the
// midst of that, and then asks for all of them in every way that lists them.
func (t *trial) seriesBurst(hold time.Duration) error {
	const perRequest = 2000
	began := time.Now()
	burst := t.writing(fmt.Sprintf("%d new series", perRequest), 8, func(b *client.Batch, n int) {
		for id := n * perRequest; id < (n+1)*perRequest; id++ {
			request := labels.Label{Name: "request", Value: fmt.Sprintf("%032x", uint64(id)*0x9e3779b97f4a7c15)}
			b.Add(floodSeries("burst", id, request), []int64{time.Now().UnixMilli()}, []float64{1})
		}
	})
	victim := t.any(topology.Store)
	err := t.during(named("a burst of new series, during which %v restarts", victim), func() error {
		return t.flood(func() error {
			t.sleep(hold * 3 / 4)
			err := errors.Join(t.stop(victim, 0), t.start(victim))
			t.sleep(hold / 4)
			return err
		}, burst)
	})
	if err != nil {
		return err
	}
	return t.floodFor("look-ups of the burst", hold/2,
		asking("one selector 400 times", "series", url.Values{"match[]": slices.Repeat([]string{"burst"}, 400)}),
		asking("all series", "series", url.Values{"match[]": {`{__name__=~".+"}`}}),
		asking("all values of a label", "label/request/values", url.Values{}),
		asking("those that match", "label/request/values", url.Values{"match[]": {`{id=~".*[0-8]", request=~".+"}`}}),
		asking("label names", "labels", url.Values{"match[]": {`{request!=""}`}}),
		querying("count(burst)", began, time.Now(), 100),
		querying("count by (request) (burst)", began, time.Now(), 1),
	)
}

// hugeSamples writes what is largest in every way but the number of series, and then reads it.
func (t *trial) hugeSamples(hold time.Duration) error {
	const buckets, densePerRequest = 100_000, 50_000
	began := time.Now()
	wide := &histogram.Histogram{Schema: 8, Count: buckets, PositiveSpans: []histogram.Span{{Length: buckets}}, PositiveBuckets: make([]int64, buckets)}
	wide.PositiveBuckets[0] = 1
	past := began.Add(-24 * time.Hour)
	backfilling := func(name string, fill func(b *client.Batch, n int)) attack {
		return attack{name, 1, func(ctx context.Context, c *client.Client, n int) (*client.Reply, error) {
			var b client.Batch
			fill(&b, n)
			return c.Backfill(ctx, b.Take())
		}}
	}
	err := t.floodFor("huge writes", hold,
		t.writing("labels of 60 KB", 2, func(b *client.Batch, n int) {
			for id := n * 16; id < (n+1)*16; id++ {
				b.Add(floodSeries("long", id, labels.Label{Name: "text", Value: fmt.Sprintf("%060000d", id)}), []int64{time.Now().UnixMilli()}, []float64{1})
			}
		}),
		t.writing("histograms of 100,000 buckets", 1, func(b *client.Batch, n int) {
			b.AddHistogram(floodSeries("wide", 0), time.Now().UnixMilli(), wide)
		}),
		backfilling("a sample every millisecond", func(b *client.Batch, n int) {
			ts := make([]int64, densePerRequest)
			for i := range ts {
				ts[i] = past.UnixMilli() + int64(n*densePerRequest+i)%(20*time.Hour).Milliseconds()
			}
			b.Add(floodSeries("dense", 0), ts, make([]float64, len(ts)))
		}),
	)
	if err != nil {
		return err
	}
	now := time.Now()
	return t.floodFor("queries of the huge writes", hold/2,
		asking("all long series", "series", url.Values{"match[]": {"long"}}),
		querying("count by (text) (long)", began, now, 1),
		querying("sum_over_time(wide[1s])", began, now, 10_000),
		querying("histogram_count(sum(rate(wide[1h])))", began, now, 1),
		querying("wide[1h]", began, now, 1),
		querying("max_over_time(dense[2d])", began, now, 1),
		querying("quantile_over_time(0.5, dense[2d])", began, now, 1),
		querying("dense[2d]", began, now, 1),
	)
}

// hoggedConnections opens connections to a store and a query node, and leaves each
// where it holds the most. That query node need not answer meanwhile.
func (t *trial) hoggedConnections(hold time.Duration) error {
	const connections = 600 // to each node
	var lines strings.Builder
	for i := 0; lines.Len() < 300<<10; i++ {
		fmt.Fprintf(&lines, "%x:\r\n", i)
	}
	form := func(body string) string {
		return fmt.Sprintf("POST /api/v1/query HTTP/1.1\r\nHost: h\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	}
	quoted := form("query=1&time=" + strings.Repeat("\x01", 1<<20-100)) // Its error quotes it, five times as long.
	requests := []string{
		"",
		"GET /api/v1/query?query=" + strings.Repeat("1", 300<<10),
		"GET /-/healthy HTTP/1.1\r\n" + lines.String(),
		quoted[:len(quoted)-1],
		quoted,
		strings.Repeat("GET /metrics HTTP/1.1\r\nHost: h\r\nAccept-Encoding: gzip\r\n\r\n", 20),
	}
	query := t.any(topology.Query)
	victims := append(t.any(topology.Store), query...)
	return t.wound(witness.Wound{Name: fmt.Sprint("hog the connections of ", victims), Out: query, Crowded: true}, hold, func() (func() error, error) {
		ctx, hangUp := context.WithCancel(t.ctx)
		var clients sync.WaitGroup
		for i := range connections * len(victims) {
			node, _ := t.Node(victims[i/connections])
			clients.Go(func() {
				// A node that is short of memory leaves a connection waiting, or closes it.
				if conn, err := new(net.Dialer).DialContext(ctx, "tcp", node.HTTP); err == nil {
					context.AfterFunc(ctx, func() { conn.Close() })
					_, _ = conn.Write([]byte(requests[i%len(requests)]))
				}
			})
		}
		return func() error { hangUp(); clients.Wait(); return nil }, nil
	})
}
