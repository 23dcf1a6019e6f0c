package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
)

const (
	// Of the metric erasable, so many series have each of two tokens. Those with the first are deleted.
	erasableSeries             = 60
	leakedToken, harmlessToken = "leaked-7f3a9c", "harmless"
	leakedSelector             = `erasable{token=~"leaked.+"}` // Caches keep the text of queries, so it must not have the token.
)

// An eraser writes the same series and deletes them, again and again, each time with another value.
type eraser struct {
	ctx   context.Context
	any   *client.Client
	nodes []*client.Client
	job   []labels.Label
	at    int64 // the time of each series' last sample, which is sealed
}

// deletions has series deleted and written again while stores fail.
func (t *trial) deletions(hold time.Duration) error {
	e := &eraser{ctx: t.ctx, job: t.job(), at: time.Now().Add(-3 * time.Hour).Truncate(time.Minute).UnixMilli()}
	var urls []string
	for _, n := range t.WithRole(topology.Query) {
		urls = append(urls, "http://"+n.HTTP)
		e.nodes = append(e.nodes, client.New("http://"+n.HTTP))
	}
	e.any = client.New(urls...)
	if err := e.write(harmlessToken, 1); err != nil {
		return err
	}
	var work errgroup.Group
	var over atomic.Bool
	rounds := 0
	work.Go(func() (err error) {
		for ; err == nil && (rounds < 3 || !over.Load()); rounds++ {
			err = e.round(float64(rounds + 1))
		}
		return err
	})
	for range 4 {
		work.Go(func() (err error) {
			for ; err == nil && !over.Load(); t.sleep(20 * time.Millisecond) {
				err = e.checkOneState()
			}
			return err
		})
	}
	t.sleep(hold / 2)
	var err error
	for _, fault := range []func(time.Duration) error{t.killStore, t.pauseZone, t.emptyDisk, t.killAll} {
		if t.sleep(t.upTo(3 * time.Second)); err == nil {
			err = fault(2 * time.Second)
		}
	}
	over.Store(true)
	if err = errors.Join(err, work.Wait()); err != nil {
		return err
	}
	t.say("series were deleted %d times", rounds)
	t.audits = append(t.audits, func() error { return e.check(0, true) })
	if _, err := e.insist(func() (*client.Reply, error) { return e.any.Post(e.ctx, "/api/v1/admin/tsdb/clean_tombstones", nil) }); err != nil {
		return err
	}
	return await(t.ctx, func(context.Context) error { // for the snapshots that were offered to the empty disk, and for the query nodes' caches
		for _, name := range t.everyone() {
			if files := FilesWith(t.data(name), leakedToken); len(files) > 0 {
				return fmt.Errorf("a deleted label is still in %v", files)
			}
		}
		return nil
	})
}

// FilesWith lists the files under a folder that have some text.
func FilesWith(dir, text string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error { // Files come and go meanwhile.
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
		}
		return nil
	})
	return paths
}

func (e *eraser) round(value float64) error {
	if err := e.write(leakedToken, value); err != nil {
		return err
	}
	if err := e.check(value, false); err != nil {
		return err
	}
	var batch client.Batch
	batch.Add(e.erasable("live", leakedToken), []int64{time.Now().UnixMilli()}, []float64{value})
	live := batch.Take()
	writeLive := func() (*client.Reply, error) { return e.any.Write(e.ctx, live) }
	if reply, err := e.insist(writeLive); err != nil && !isRefusal(reply) { // A long outage may have sealed its time.
		return err
	}
	_, err := e.insist(func() (*client.Reply, error) {
		return e.any.Post(e.ctx, "/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {leakedSelector}})
	})
	if err != nil {
		return err
	}
	if reply, err := e.insist(writeLive); !isRefusal(reply) {
		return cmp.Or(err, errors.New("a late copy of a deleted write has been taken"))
	}
	return e.check(0, false)
}

func isRefusal(reply *client.Reply) bool {
	return reply != nil && reply.Status == http.StatusBadRequest
}

func (e *eraser) erasable(i, token string) []labels.Label {
	return slices.Insert([]labels.Label{{Name: "__name__", Value: "erasable"}, {Name: "i", Value: i}, {Name: "token", Value: token}}, 2, e.job...)
}

// insist repeats a request for as long as the cluster is unavailable.
func (e *eraser) insist(send func() (*client.Reply, error)) (reply *client.Reply, _ error) {
	err := await(e.ctx, func(context.Context) (err error) {
		if reply, err = send(); err == nil && (reply.Status == http.StatusServiceUnavailable || reply.Status == http.StatusTooManyRequests) {
			return reply.Err()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return reply, reply.Err()
}

// write gives each series an exemplar too, which has the token and the value.
func (e *eraser) write(token string, value float64) error {
	var request prompb.WriteRequest
	for i := range erasableSeries {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels:    prompb.FromLabels(labels.New(e.erasable(fmt.Sprint(i), token)...), nil),
			Samples:   []prompb.Sample{{Timestamp: e.at - time.Hour.Milliseconds(), Value: value}, {Timestamp: e.at, Value: value}},
			Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: traceOf(token, value)}}, Timestamp: e.at}},
		})
	}
	message, err := request.Marshal()
	if err == nil {
		_, err = e.insist(func() (*client.Reply, error) { return e.any.Backfill(e.ctx, snappy.Encode(nil, message)) })
	}
	return err
}

func traceOf(token string, value float64) string { return fmt.Sprintf("%s/%v/", token, value) }

// checkExemplars demands those of the harmless series, and of the leaked ones only those of the last write.
func (e *eraser) checkExemplars(node *client.Client, value float64) error {
	reply, err := e.insist(func() (*client.Reply, error) { return node.Get(e.ctx, "/api/v1/query_exemplars?query=erasable") })
	if err != nil {
		return err
	}
	found, err := reply.Body()
	count, leaked := func(text string) int { return bytes.Count(found, []byte(text)) }, erasableSeries*int(min(value, 1))
	if err == nil && (count(traceOf(harmlessToken, 1)) != erasableSeries || count(traceOf(leakedToken, value)) != leaked || count("trace_id") != erasableSeries+leaked) {
		return fmt.Errorf("a deletion or a write does not show: with the value %v, the exemplars are %s", value, found)
	}
	return err
}

// check demands that every query node shows the leaked series with some value, or not at all if that is 0, and the others untouched.
func (e *eraser) check(value float64, noStore bool) error {
	q := client.Query{Text: "sum(erasable)", Start: e.at - time.Hour.Milliseconds(), End: e.at, Step: time.Minute.Milliseconds(), NoStore: noStore}
	want := erasableSeries * (1 + value)
	for _, node := range e.nodes {
		reply, err := e.insist(func() (*client.Reply, error) { return node.Query(e.ctx, q) })
		if err != nil {
			return err
		}
		answer, err := reply.Answer()
		if err != nil {
			return err
		}
		if len(answer.Series) != 1 || len(answer.Series[0].Floats) != 6 || answer.Series[0].Floats[0].F != want || answer.Series[0].Floats[5].F != want {
			return fmt.Errorf("a deletion or a write does not show: %s is %v, and should be %v", q, answer.Series, want)
		}
		reply, err = e.insist(func() (*client.Reply, error) { return node.Get(e.ctx, "/api/v1/label/token/values") })
		if err != nil {
			return err
		}
		if tokens, err := reply.Body(); err != nil || bytes.Contains(tokens, []byte(leakedToken)) != (value != 0) {
			return fmt.Errorf("a deletion or a write does not show: with the value %v, the tokens are %s", value, tokens)
		}
		if err := e.checkExemplars(node, value); err != nil {
			return err
		}
	}
	return nil
}

// checkOneState counts the same series in two fragments of one query.
func (e *eraser) checkOneState() error {
	q := client.Instant("count(erasable) - scalar(count(max_over_time(erasable[10m])))", e.at)
	q.NoStore = true
	answer, err := e.any.Answer(e.ctx, q)
	if err == nil && (len(answer.Series) != 1 || answer.Series[0].Floats[0].F != 0) {
		return fmt.Errorf("a deletion has torn a query: %s is %v", q, answer.Series)
	}
	return nil // The witness judges failures.
}
