package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/bucket"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

const (
	coldDay         = samples.DayMillis
	coldDeleteDelay = 20 * time.Second
)

// A chilled cluster is real stores with a bucket and a query node, beside a model: the first value that each series was given for each time.
type chilled struct {
	*routed
	folder place.Folder
	model  map[coldSeries]map[int64]float64

	faultMu sync.Mutex
	faultOf func(bucketRequest) bucketFault // nil while the bucket is well
	asked   map[string]int                  // requests, by kind
}

// A coldSeries is a number. Every fifth has native histograms.
type coldSeries int

func (s coldSeries) hasHistograms() bool { return s%5 == 4 }

func (s coldSeries) labels() labels.Labels {
	return labels.FromStrings("__name__", map[bool]string{true: "latency", false: "requests"}[s.hasHistograms()], "job", "api", "instance", strconv.Itoa(int(s)))
}

type coldSample struct {
	series coldSeries
	t      int64
	v      float64
}

type bucketRequest struct{ store, verb, key string }

// kind is the verb, and what the object is.
func (r bucketRequest) kind() string {
	_, suffix, found := strings.Cut(filepath.Base(r.key), ".")
	if !found {
		suffix = filepath.Base(r.key)
	}
	if r.verb == "list" && suffix != "claims" {
		suffix = "objects"
	}
	return r.verb + " " + suffix
}

type bucketFault int

const (
	noFault     bucketFault = iota
	refuses                 // and does nothing
	losesAnswer             // after it has done the work
	damages                 // a bit of the bytes that pass
	hangs                   // for a minute, as S3's client allows
	answersLate             // by more than the pruner's delay
)

// A faultyBucket is one store's way to the folder.
type faultyBucket struct {
	place.Folder
	c     *chilled
	store string
}

func (b faultyBucket) do(ctx context.Context, verb, key string, work func(spoil func([]byte) []byte) error) error {
	request, fault := bucketRequest{b.store, verb, key}, noFault
	b.c.faultMu.Lock()
	if b.c.asked[request.kind()]++; b.c.faultOf != nil {
		fault = b.c.faultOf(request)
	}
	b.c.faultMu.Unlock()
	switch fault {
	case refuses:
		return errors.New("refused")
	case hangs:
		sleep.For(ctx, time.Minute)
		return errors.New("silence")
	}
	err := work(func(data []byte) []byte {
		if fault == damages {
			data[len(data)/2] ^= map[bool]byte{true: 1, false: 2}[verb == "put"] // so that two faults do not cancel
		}
		return data
	})
	if fault == answersLate {
		sleep.For(ctx, 2*coldDeleteDelay)
	}
	if fault == losesAnswer {
		return errors.New("no answer")
	}
	return err
}

func (b faultyBucket) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	return b.do(ctx, "put", key, func(spoil func([]byte) []byte) error {
		data, err := io.ReadAll(r)
		if err != nil {
			return err
		}
		return b.Folder.Put(ctx, key, bytes.NewReader(spoil(data)), size)
	})
}

func (b faultyBucket) pass(ctx context.Context, verb, key string, w io.Writer, get func(io.Writer) error) error {
	return b.do(ctx, verb, key, func(spoil func([]byte) []byte) (err error) {
		var data bytes.Buffer
		if err = get(&data); err == nil {
			_, err = w.Write(spoil(data.Bytes()))
		}
		return err
	})
}

func (b faultyBucket) Get(ctx context.Context, key string, w io.Writer) error {
	return b.pass(ctx, "get", key, w, func(w io.Writer) error { return b.Folder.Get(ctx, key, w) })
}

func (b faultyBucket) GetRange(ctx context.Context, key string, offset, size int64, w io.Writer) error {
	return b.pass(ctx, "read", key, w, func(w io.Writer) error { return b.Folder.GetRange(ctx, key, offset, size, w) })
}

func (b faultyBucket) List(ctx context.Context, prefix string) (sizes map[string]int64, err error) {
	return sizes, b.do(ctx, "list", prefix, func(func([]byte) []byte) (err error) {
		sizes, err = b.Folder.List(ctx, prefix)
		return err
	})
}

func (b faultyBucket) Remove(ctx context.Context, key string) error {
	return b.do(ctx, "remove", key, func(func([]byte) []byte) error { return b.Folder.Remove(ctx, key) })
}

func startChilled(t *testing.T, seed uint64) *chilled {
	c := &chilled{folder: place.Folder(t.TempDir()), model: map[coldSeries]map[int64]float64{}, asked: map[string]int{}}
	cluster := storetest.StartWithBucket(t, 3, []placement.Mode{placement.Hash, placement.Windows}[seed%2], func(store string) bucket.Options {
		return bucket.Options{Place: faultyBucket{c.folder, c, store}, CacheBytes: 64 << 20, DeleteDelay: coldDeleteDelay}
	})
	c.routed = &routed{Cluster: cluster, Rand: rand.New(rand.NewPCG(seed, 974)), t: t}
	c.startQueryNode()
	require.NoError(t, c.node(0).router.Admin().RaiseVersion(t.Context(), c.node(0).Watcher, version.V4))
	c.setTo("late-window", settings.MinLateWindow)
	return c
}

func (c *chilled) startQueryNode() {
	c.nodes[0].Store(c.startNode())
	require.Eventually(c.t, c.node(0).Ready, time.Minute, 100*time.Millisecond)
}

func (c *chilled) setFaults(faultOf func(bucketRequest) bucketFault) {
	c.faultMu.Lock()
	defer c.faultMu.Unlock()
	c.faultOf = faultOf
}

// requests counts those so far whose kinds begin with some text.
func (c *chilled) requests(prefix string) (count int) {
	c.faultMu.Lock()
	defer c.faultMu.Unlock()
	for kind, n := range c.asked {
		if strings.HasPrefix(kind, prefix) {
			count += n
		}
	}
	return count
}

// until repeats an attempt for up to so many seconds.
func (c *chilled) until(seconds int, attempt func() error) {
	c.t.Helper()
	for err := attempt(); err != nil; err = attempt() {
		if seconds--; seconds == 0 {
			require.NoError(c.t, err)
		}
		time.Sleep(time.Second)
	}
}

func (c *chilled) set(name string, days int) { c.setTo(name, time.Duration(days)*24*time.Hour) }

func (c *chilled) setTo(name string, value time.Duration) {
	c.until(60, func() error {
		_, err := c.node(0).router.Admin().ChangeSettings(c.t.Context(), c.node(0).Watcher, admin.SettingsChange{Values: settings.Values{name: int64(value)}})
		return err
	})
}

func daysAgo(n int) int64 { return samples.FloorTo(time.Now().UnixMilli(), coldDay) - int64(n)*coldDay }

// history returns so many samples a day of some series, from one day up to another. They are dense enough for tables of cells from 900 on.
func history(first, end coldSeries, from, to int64, perDay int64) (all []coldSample) {
	for s := first; s < end; s++ {
		for t := from + int64(s); t < to; t += coldDay / perDay {
			all = append(all, coldSample{s, t, float64(t / 1000 % 1_000_000 * (int64(s) + 1))})
		}
	}
	return all
}

func (c *chilled) post(some []coldSample, backfill bool) (code int, text string) {
	var request prompb.WriteRequest
	for i, s := range some {
		if i == 0 || s.series != some[i-1].series {
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(s.series.labels(), nil)})
		}
		if series := &request.Timeseries[len(request.Timeseries)-1]; s.series.hasHistograms() {
			series.Histograms = append(series.Histograms, prompb.FromIntHistogram(s.t, &histogram.Histogram{Count: uint64(s.v), ZeroCount: uint64(s.v), Sum: s.v}))
		} else {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: s.t, Value: s.v})
		}
	}
	message, _ := request.Marshal()
	reply := c.node(0).post(c.t.Context(), snappy.Encode(nil, message), backfill)
	return reply.Code, reply.Body.String()
}

// store sends some samples until the cluster has decided on them, and requires a 400 just if any conflicts with the model.
func (c *chilled) store(some []coldSample, backfill bool) {
	c.t.Helper()
	want := http.StatusNoContent
	for _, s := range some {
		if c.model[s.series] == nil {
			c.model[s.series] = map[int64]float64{}
		}
		if old, has := c.model[s.series][s.t]; !has {
			c.model[s.series][s.t] = s.v
		} else if old != s.v {
			want = http.StatusBadRequest
		}
	}
	c.until(120, func() error {
		code, text := c.post(some, backfill)
		if code == http.StatusServiceUnavailable {
			return errors.New(text)
		}
		require.Equal(c.t, want, code, text)
		return nil
	})
}

func (c *chilled) writeNow() {
	c.store([]coldSample{{0, time.Now().UnixMilli(), 1}, {1, time.Now().UnixMilli(), 1}, {2, time.Now().UnixMilli(), 1}}, false)
}

func (c *chilled) delete(pattern string) {
	matcher := labels.MustNewMatcher(labels.MatchRegexp, "instance", pattern)
	var lookup wire.Encoder
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: [][]*labels.Matcher{{matcher}}, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&lookup)
	c.until(60, func() error {
		_, err := c.node(0).router.Admin().DeleteSeries(c.t.Context(), lookup.B)
		return err
	})
	maps.DeleteFunc(c.model, func(s coldSeries, _ map[int64]float64) bool { return matcher.Matches(strconv.Itoa(int(s))) })
	time.Sleep(2 * time.Second)
}

// passDays has the stores be down for most of so many.
func (c *chilled) passDays(n int) {
	c.t.Log("days pass")
	c.node(0).close()
	for range 2 * n {
		for _, s := range c.Stores {
			s.Stop()
		}
		time.Sleep(12 * time.Hour)
		for i, s := range c.Stores {
			c.Restart(c.t, i, s.Folder)
		}
		c.awaitStores()
	}
	c.startQueryNode()
	for range 3 { // which the seal waits for
		c.writeNow()
		time.Sleep(5 * time.Second)
	}
}

// answer evaluates a query at each hour of the last so many days.
func (c *chilled) answer(text string, days int) (string, error) {
	request := query.Request{Text: text, Start: daysAgo(days), End: daysAgo(0) - 1, Step: time.Hour.Milliseconds(), Options: query.Options{NoStore: true}}
	result, err := c.node(0).Query(c.t.Context(), request, nil)
	if err != nil {
		return "", err
	}
	return upstream.Matrix(result.Table).String(), nil
}

// contentsOf reads all of one store's replicas.
func (c *chilled) contentsOf(s *storetest.Store) (map[coldSeries]map[int64]float64, error) {
	all := map[coldSeries]map[int64]float64{}
	for _, r := range s.Shards() {
		if _, err := r.ReadIndex(c.t.Context()); err != nil {
			return nil, err
		}
		own := map[coldSeries]map[int64]float64{}
		err := s.ReadThroughCache(c.t.Context(), func() error {
			view := r.Samples().View()
			defer view.Close()
			clear(own)
			for id := range view.Stored() {
				series, values := view.Series(id, math.MinInt64, math.MaxInt64), map[int64]float64{}
				it := series.Iterator(nil)
				for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
					_, again := values[it.AtT()]
					require.False(c.t, again, "%s has two samples at %d", series.Labels(), it.AtT())
					if kind == chunkenc.ValFloat {
						_, values[it.AtT()] = it.At()
					} else {
						_, h := it.AtFloatHistogram(nil)
						values[it.AtT()] = h.Sum
					}
				}
				if number, _ := strconv.Atoi(series.Labels().Get("instance")); len(values) > 0 {
					own[coldSeries(number)] = values
				}
			}
			return view.Verify()
		})
		if err != nil {
			return nil, err
		}
		maps.Copy(all, own)
	}
	return all, nil
}

// requireModel requires each store to have just the model's samples that are inside retention.
func (c *chilled) requireModel() {
	c.t.Helper()
	for i, s := range c.Stores {
		var has map[coldSeries]map[int64]float64
		c.until(60, func() (err error) {
			has, err = c.contentsOf(s)
			return err
		})
		hidden := s.Shards()[0].Status().HiddenBefore
		for series, all := range c.model {
			want := maps.Clone(all)
			maps.DeleteFunc(want, func(t int64, _ float64) bool { return t < hidden })
			require.True(c.t, maps.Equal(want, has[series]), "store %d has %d samples of series %d, and the model %d, or their values differ", i, len(has[series]), series, len(want))
			delete(has, series)
		}
		require.Empty(c.t, slices.Collect(maps.Keys(has)), "series of store %d that the model lacks", i)
	}
}

// unsettled says why some cold day is not just once in the bucket, and only there.
func (c *chilled) unsettled() error {
	for i, s := range c.Stores {
		for _, r := range s.Shards() {
			cold := r.Cold()
			local := int(r.Settings().LocalRetention / (24 * time.Hour))
			if cold == nil || cold.Before < daysAgo(local) || r.Status().Leader && r.Samples().Checkpoint().Applied < cold.MovedAt {
				return fmt.Errorf("the boundary of shard %d is behind", r.ID)
			}
			listed := map[string]bool{}
			for _, p := range cold.Periods {
				for _, o := range shard.ObjectsOf(p) {
					listed[o.Key] = true
				}
				if !shard.IsClean(p) {
					return fmt.Errorf("shard %d has not listed the period from %d", r.ID, p.Start)
				}
			}
			if days := r.Samples().LocalDays(cold.Before); days > 0 || slices.ContainsFunc(r.Samples().Stubs(), func(o samples.Object) bool { return !listed[o.Key] }) {
				return fmt.Errorf("store %d has %d cold days of shard %d, or a stub that is not listed", i, days, r.ID)
			}
		}
	}
	return nil
}

func (c *chilled) awaitCold() {
	c.t.Helper()
	c.until(900, c.unsettled)
}

// awaitPruned returns the keys in the bucket, once they are just the listed ones. All of those must be there throughout.
func (c *chilled) awaitPruned() (keys []string) {
	c.t.Helper()
	c.until(300, func() error {
		stored, err := c.folder.List(c.t.Context(), c.Layout.Cluster+"/")
		require.NoError(c.t, err)
		keys = slices.Sorted(maps.Keys(stored))
		listed := map[string]bool{}
		for _, r := range c.Stores[0].Shards() {
			for _, o := range shard.ObjectsOf(r.Cold().Periods...) {
				require.Equal(c.t, o.Size, stored[o.Key], o.Key)
				listed[o.Key] = true
			}
		}
		if len(stored) > len(listed) {
			return fmt.Errorf("the bucket has %d objects that are not listed", len(stored)-len(listed))
		}
		return nil
	})
	return keys
}
