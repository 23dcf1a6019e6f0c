package ingest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/known"
)

const testShards = 7

func line(id int, series labels.Labels, t int64, v float64) string {
	return fmt.Sprintf("%d %s %d %x", id, series, t, math.Float64bits(v))
}

// decoded lists the records that a message becomes, with a histogram's sum for its value.
func decoded(t *testing.T, read func(*decode.Decoder, []byte) error, message []byte) ([]string, error) {
	r := newRequest(topology.FirstLayout(testShards), nil)
	defer r.release()
	if err := read(decode.New(r, decode.Source{}), message); err != nil {
		return nil, err
	}
	r.split()
	var lines []string
	for _, p := range r.parts {
		for _, s := range p.samples() {
			series, v := r.series[s.series], s.f
			require.True(t, samples.ValidKey(r.at(series.key)))
			require.Equal(t, samples.DigestOf(r.at(series.key)), series.digest)
			if s.histogram != (span{}) {
				h, _, err := write.ParseHistogram(r.at(s.histogram))
				require.NoError(t, err)
				v = h.Sum
			}
			lines = append(lines, line(p.Shard, samples.KeyLabels(r.at(series.key)), s.t, v))
		}
	}
	slices.Sort(lines)
	return lines, nil
}

// expected is the plain twin of the decoder, over Prometheus's own types and checks.
func expected(message *prompb.WriteRequest) []string {
	var lines []string
	for _, ts := range message.Timeseries {
		all := ts.ToLabels(new(labels.ScratchBuilder), nil)
		_, twice := all.HasDuplicateLabelNames()
		unnamed := slices.ContainsFunc(ts.Labels, func(l prompb.Label) bool { return l.Name == "" })
		series := all.WithoutEmpty()
		if twice || unnamed || !series.Has(model.MetricNameLabel) || !series.IsValid(model.UTF8Validation) {
			continue
		}
		id := topology.ShardOf(series, testShards)
		for _, s := range ts.Samples {
			lines = append(lines, line(id, series, s.Timestamp, s.Value))
		}
		for _, h := range ts.Histograms {
			lines = append(lines, line(id, series, h.Timestamp, h.Sum))
		}
	}
	slices.Sort(lines)
	return lines
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// awkward returns the same random series in both versions.
func awkward(random *rand.Rand) (*prompb.WriteRequest, *writev2.Request) {
	v1, v2, symbols := new(prompb.WriteRequest), new(writev2.Request), writev2.NewSymbolTable()
	for range 20 {
		var s1 prompb.TimeSeries
		var s2 writev2.TimeSeries
		for range random.IntN(5) {
			name := pick(random, "__name__", "__name__", "__name__", "a", "B", "le", "job", "größe", "", "\xc3", strings.Repeat("n", 200))
			text := pick(random, "x", "y", "z", "", "日本", "\xff", strings.Repeat("v", 127)+"\xe2\x82", strings.Repeat("v", 300))
			s1.Labels = append(s1.Labels, prompb.Label{Name: name, Value: text})
			s2.LabelsRefs = append(s2.LabelsRefs, symbols.Symbolize(name), symbols.Symbolize(text))
		}
		for range random.IntN(3) {
			t, v := pick(random, 0, -1, math.MaxInt64, random.Int64()), pick(random, 0, 7, -0.5, math.Inf(1), math.Float64frombits(value.StaleNaN))
			s1.Samples = append(s1.Samples, prompb.Sample{Timestamp: t, Value: v})
			s2.Samples = append(s2.Samples, writev2.Sample{Timestamp: t, Value: v})
		}
		if t := random.Int64N(5); t > 2 {
			h := pick(random, tsdbutil.GenerateTestHistogram(t), tsdbutil.GenerateTestCustomBucketsHistogram(t))
			s1.Histograms = append(s1.Histograms, prompb.FromIntHistogram(t, h))
			s2.Histograms = append(s2.Histograms, writev2.FromIntHistogram(0, t, h))
		}
		v1.Timeseries, v2.Timeseries = append(v1.Timeseries, s1), append(v2.Timeseries, s2)
	}
	v2.Symbols = symbols.Symbols()
	return v1, v2
}

func marshal(t testing.TB, message interface{ Marshal() ([]byte, error) }) []byte {
	encoded, err := message.Marshal()
	require.NoError(t, err)
	return encoded
}

func TestDecodersMatchPrometheus(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	total := 0
	for range 500 {
		v1, v2 := awkward(random)
		want := expected(v1)
		total += len(want)
		got, err := decoded(t, (*decode.Decoder).Version1, marshal(t, v1))
		require.NoError(t, err)
		require.Equal(t, want, got)
		got, err = decoded(t, (*decode.Decoder).Version2, marshal(t, v2))
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	require.Greater(t, total, 500)
}

// Whatever gets past the decoder must be fit for a shard.
func FuzzDecoders(f *testing.F) {
	v1, v2 := awkward(rand.New(rand.NewPCG(7, 8)))
	f.Add(marshal(f, v1))
	f.Add(marshal(f, v2))
	f.Fuzz(func(t *testing.T, message []byte) {
		_, _ = decoded(t, (*decode.Decoder).Version1, message)
		_, _ = decoded(t, (*decode.Decoder).Version2, message)
	})
}

// The router has no peers, so a request that got as far as a shard would panic.
func TestHostileBodiesAreRefused(t *testing.T) {
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	pool := budget.NewPool("query-0", 8<<20)
	router := New(Config{Shards: 3, Holders: func(id int) []string { return layout.Shards[id] }, Pool: pool, Logger: slog.New(slog.DiscardHandler)})
	const version2 = decode.MediaType + ";proto=" + decode.Message2

	good := marshal(t, &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{point("a", 1, 1), point("b", 1, 1)}})
	wide := point("a", 1, 1)
	for i := range decode.MaxLabels {
		wide.Labels = append(wide.Labels, prompb.Label{Name: fmt.Sprint("l", i), Value: "v"})
	}
	one := func(refs ...uint32) []writev2.TimeSeries {
		return []writev2.TimeSeries{{LabelsRefs: refs, Samples: []writev2.Sample{{Timestamp: 1}}}}
	}
	symbols := []string{"", "__name__", strings.Repeat("x", 60_000)}

	for name, c := range map[string]struct {
		contentType string
		body        []byte
		status      int
		says        string
	}{
		"json":             {"application/json", nil, 415, "Content-Type"},
		"unknown message":  {decode.MediaType + ";proto=other", nil, 415, decode.Message2},
		"no body":          {decode.MediaType, nil, 400, "snappy"},
		"not compressed":   {decode.MediaType, good, 400, "snappy"},
		"cut short":        {decode.MediaType, snappy.Encode(nil, good[:len(good)-1]), 400, "protobuf"},
		"1.0 sent as 2.0":  {version2, snappy.Encode(nil, good), 400, "is remote write 1.0"},
		"2.0 sent as 1.0":  {decode.MediaType, compress(&writev2.Request{Symbols: symbols, Timeseries: one(1, 2)}), 400, "is remote write 2.0"},
		"lying length":     {decode.MediaType, binary.AppendUvarint(nil, 1<<30), 400, "snappy"},
		"snappy bomb":      {decode.MediaType, snappy.Encode(nil, make([]byte, 16<<20)), 413, "too large"},
		"huge body":        {decode.MediaType, make([]byte, 16<<20), 413, "too large"},
		"symbol bomb":      {version2, compress(&writev2.Request{Symbols: symbols, Timeseries: slices.Repeat(one(1, 2), 10_000)}), 413, "too large"},
		"empty symbols":    {version2, snappy.Encode(nil, bytes.Repeat([]byte{4<<3 | 2, 0}, 1<<20)), 413, "too large"},
		"missing symbol":   {version2, compress(&writev2.Request{Symbols: symbols, Timeseries: one(1, 3)}), 400, "symbol"},
		"odd references":   {version2, compress(&writev2.Request{Symbols: symbols, Timeseries: one(1, 2, 1)}), 400, "no value"},
		"too many labels":  {decode.MediaType, compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{wide}}), 400, "at most 4096 labels"},
		"only metadata":    {"", compress(&prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{Help: "help"}}}), 204, ""},
		"an empty message": {decode.MediaType, compress(&prompb.WriteRequest{}), 204, ""},
	} {
		t.Run(name, func(t *testing.T) {
			reply := post(router.ServeWrite, c.contentType, c.body)
			requireStatus(t, c.status, reply)
			require.Contains(t, reply.Body.String(), c.says)
			require.Zero(t, pool.Used())
		})
	}

	takeAll(t, pool)
	requireStatus(t, http.StatusServiceUnavailable, post(router.ServeWrite, decode.MediaType, snappy.Encode(nil, good)))
}

// Nothing of these messages is kept, but a client that stays could have them read for hours.
func TestTextsCountAsOftenAsTheyAreReferredTo(t *testing.T) {
	router := New(Config{Shards: 3, Pool: budget.NewPool("query-0", 64<<20), Logger: slog.New(slog.DiscardHandler)})
	for name, series := range map[string]writev2.TimeSeries{
		"a name with no value": {LabelsRefs: []uint32{1, 2, 3, 0}},
		"a help text":          {LabelsRefs: []uint32{1, 2}, Metadata: writev2.Metadata{HelpRef: 3}},
	} {
		for times, status := range map[int]int{60_000: 204, 70_000: 413} {
			message := &writev2.Request{Symbols: []string{"", "__name__", "m", strings.Repeat("z", 4000)}, Timeseries: slices.Repeat([]writev2.TimeSeries{series}, times)}
			require.Equal(t, status, post(router.ServeWrite, decode.MediaType+";proto="+decode.Message2, compress(message)).Code, name)
		}
	}
}

func TestOnlyALongRequestIsGivenUpWithItsSender(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pool := budget.NewPool("query-0", 64<<20)
		router := New(Config{Shards: 3, Pool: pool, Logger: slog.New(slog.DiscardHandler)})
		left, leave := context.WithCancel(t.Context())
		leave()
		for takes, status := range map[time.Duration]int{lastChance / 2: 204, 2 * lastChance: 503} {
			time.AfterFunc(takes, takeAll(t, pool))
			requireStatus(t, status, post(func(w http.ResponseWriter, r *http.Request) { router.ServeWrite(w, r.WithContext(left)) }, decode.MediaType, emptySeries(1)))
			time.Sleep(takes)
		}
		require.Zero(t, pool.Used())
	})
}

// emptySeries is a small body that stands for n series.
func emptySeries(n int) []byte { return snappy.Encode(nil, bytes.Repeat([]byte{1<<3 | 2, 0}, n)) }

func TestWhatCanNeverFitGets413WhateverElseIsInFlight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pool := budget.NewPool("query-0", 64<<20)
		router := New(Config{Shards: 3, Pool: pool, Logger: slog.New(slog.DiscardHandler)})
		fits, never := emptySeries(500_000), emptySeries(2_000_000)
		require.Less(t, allocatedBy(func() { requireStatus(t, 413, post(router.ServeWrite, decode.MediaType, never)) }), 32<<20, "it is counted, not kept")

		others := pool.Open()
		require.NoError(t, others.Reserve(48<<20))
		requireStatus(t, 413, post(router.ServeWrite, decode.MediaType, never))
		requireStatus(t, 503, post(router.ServeWrite, decode.MediaType, fits))

		require.NoError(t, others.Reserve(8<<20)) // now there is no room even for the message
		time.AfterFunc(decode.MemoryPatience/2, func() { others.Release(8 << 20) })
		requireStatus(t, 413, post(router.ServeWrite, decode.MediaType, never))
		others.Close()

		router.waiting.Store(pool.Size()) // as when a shard is down
		requireStatus(t, 413, post(router.ServeWrite, decode.MediaType, never))
		requireStatus(t, 503, post(router.ServeWrite, decode.MediaType, fits))
		router.waiting.Store(0)
		requireStatus(t, 204, post(router.ServeWrite, decode.MediaType, fits))
		require.Zero(t, pool.Used())
	})
}

// takeAll leaves nothing of a pool, until the result is called.
func takeAll(t *testing.T, pool *budget.Pool) (giveBack func()) {
	var accounts []*budget.Account
	for pool.Used() < pool.Size() { // No one account may hold all of it.
		accounts = append(accounts, pool.Open())
		require.NoError(t, accounts[len(accounts)-1].Reserve(pool.Size()/128))
	}
	return func() {
		for _, a := range accounts {
			a.Close()
		}
	}
}

// The node has no memory at all, so it can go only by the lengths of the body and the message.
func TestAMessageThatCanNeverBeReadGets413FromAFullNode(t *testing.T) {
	noise := make([]byte, 20<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	bubble.Test(t, func(t *testing.T) {
		pool := budget.NewPool("query-0", 16<<20)
		router := New(Config{Shards: 3, Pool: pool, Logger: slog.New(slog.DiscardHandler)})
		send := func(handler http.HandlerFunc, body []byte) int {
			reply := httptest.NewRecorder()
			req := httptest.NewRequest(http.MethodPost, "/", io.MultiReader(bytes.NewReader(body))) // of no stated length
			req.Header.Set("Content-Type", decode.MediaType)
			handler(reply, req)
			return reply.Code
		}
		refused := 0
		for size := 1 << 20; size < len(noise); size += size / 8 {
			for _, c := range []struct {
				handler http.HandlerFunc
				body    []byte
			}{
				{router.ServeWrite, snappy.Encode(nil, make([]byte, size))},
				{router.ServeWrite, snappy.Encode(nil, append([]byte{7}, noise[:size]...))},
				{router.ServeWrite, snappy.Encode(nil, append(make([]byte, size), noise[:size/2]...))},
				{router.ServeOTLP, append([]byte{7}, noise[:size]...)},
			} {
				want := http.StatusServiceUnavailable // An idle node that can read it finds that it is no protobuf.
				if send(c.handler, c.body) == http.StatusRequestEntityTooLarge {
					want, refused = http.StatusRequestEntityTooLarge, refused+1
				}
				giveBack := takeAll(t, pool)
				require.Equal(t, want, send(c.handler, c.body), "%d bytes in a body of %d", size, len(c.body))
				giveBack()
			}
		}
		require.InDelta(t, 52, refused, 40)
	})
}

func TestHASendersCountTowardsARequestsSize(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pool := budget.NewPool("query-0", 64<<20)
		router := New(Config{Shards: 3, Pool: pool, HA: HALabels{{Replica: "r", Cluster: "c"}}, Logger: slog.New(slog.DiscardHandler)})
		inTurn := func(senders int) []byte {
			all := make([]prompb.TimeSeries, 100_000)
			for i := range all {
				all[i].Labels = []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "c", Value: "x"}, {Name: "r", Value: fmt.Sprint(i % senders)}}
			}
			return compress(&prompb.WriteRequest{Timeseries: all})
		}
		fits, never := inTurn(20), inTurn(100_000)
		requireStatus(t, 204, post(router.ServeWrite, decode.MediaType, fits))
		requireStatus(t, 413, post(router.ServeWrite, decode.MediaType, never))
		require.NoError(t, pool.Open().Reserve(48<<20))
		requireStatus(t, 503, post(router.ServeWrite, decode.MediaType, fits))
		requireStatus(t, 413, post(router.ServeWrite, decode.MediaType, never))
	})
}

// Rules may keep a third of the pool for good, so waiting for that memory would be waiting for ever.
func TestAnIdleNodeWithRulesTakesARequestOrRefusesItForGood(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pool := budget.NewPool("query-0", 64<<20)
		router := New(Config{Shards: 3, Pool: pool, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, pool.Lasting().Reserve(pool.Size()/3))
		statuses := map[int]bool{}
		for series := 400_000; series < 1_500_000; series += 100_000 {
			statuses[post(router.ServeWrite, decode.MediaType, emptySeries(series)).Code] = true
		}
		require.Equal(t, map[int]bool{204: true, 413: true}, statuses)
	})
}

// Version 2.0 spells labels once, so nearly all that such a request holds, it still holds while it is sent.
func TestTheLargestRequestLeavesRoomForItsBatches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.router.pool = budget.NewPool("query-0", 16<<20)
		message := &writev2.Request{Symbols: []string{"", "__name__", strings.Repeat("x", 60_000)}}
		for i := range int64(280) {
			message.Timeseries = append(message.Timeseries, writev2.TimeSeries{LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: time.Now().UnixMilli() - i}}})
		}
		for refused := false; ; refused = true {
			reply := post(c.router.ServeWrite, decode.MediaType+";proto="+decode.Message2, compress(message))
			if reply.Code != http.StatusRequestEntityTooLarge {
				requireStatus(t, http.StatusNoContent, reply)
				require.True(t, refused)
				return
			}
			message.Timeseries = message.Timeseries[1:]
		}
	})
}

// allocatedBy returns the bytes of heap that work takes, garbage included.
func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestALargeRequestIsCountedAndThenKeptOnce(t *testing.T) {
	const series = 60_000
	v1, v2, symbols := new(prompb.WriteRequest), new(writev2.Request), writev2.NewSymbolTable()
	for i := range series {
		ls := labels.FromStrings("__name__", "m", "i", fmt.Sprint(i))
		if i%(series/3) == 0 {
			ls = labels.FromStrings("no", "name")
		}
		v1.Timeseries = append(v1.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(ls, nil), Samples: []prompb.Sample{{Timestamp: 1}}})
		v2.Timeseries = append(v2.Timeseries, writev2.TimeSeries{LabelsRefs: symbols.SymbolizeLabels(ls, nil), Samples: []writev2.Sample{{Timestamp: 1}}})
	}
	v2.Symbols = symbols.Symbols()
	run := func(read func(*decode.Decoder, []byte) error, message []byte) {
		r, passes := newRequest(topology.FirstLayout(testShards), budget.NewPool("query-0", 64<<20).Open()), 0
		d := decode.New(r, decode.Source{})
		require.NoError(t, r.Fill(func() error { passes++; return read(d, message) }))
		require.Equal(t, 2, passes)
		require.Equal(t, []int{series, series - 3, 3}, []int{len(r.series), len(r.samples), r.counts[invalid]})
		require.LessOrEqual(t, r.used, r.account.Held())
	}
	run((*decode.Decoder).Version1, marshal(t, v1))
	run((*decode.Decoder).Version2, marshal(t, v2))
}

// BenchmarkDecode reads requests like a Prometheus's: 2,000 series of a sample each.
func BenchmarkDecode(b *testing.B) {
	const count = 2000
	v1, v2, symbols := new(prompb.WriteRequest), new(writev2.Request), writev2.NewSymbolTable()
	fleet, err := dataset.New(dataset.Spec{Size: "medium", Seed: 1, End: 1_800_000_000_000, History: 3_600_000})
	require.NoError(b, err)
	var scraped []dataset.Series
	for slot := 0; len(scraped) < count; slot++ {
		for target := range fleet.TargetsIn(slot, fleet.Spec().End, fleet.Spec().End) {
			for _, family := range dataset.Families {
				scraped = slices.AppendSeq(scraped, target.Series(family))
			}
		}
	}
	for i := range count {
		series := scraped[i].Labels()
		t, v := int64(1_800_000_000_000+i), float64(i*i)
		v1.Timeseries = append(v1.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(series, nil), Samples: []prompb.Sample{{Timestamp: t, Value: v}}})
		v2.Timeseries = append(v2.Timeseries, writev2.TimeSeries{LabelsRefs: symbols.SymbolizeLabels(series, nil), Samples: []writev2.Sample{{Timestamp: t, Value: v}}})
	}
	v2.Symbols = symbols.Symbols()
	run := func(name string, body []byte, read func(*decode.Decoder, []byte) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				r := newRequest(topology.FirstLayout(300), nil)
				require.NoError(b, decode.ReadMessage(bytes.NewReader(body), nil, func(message []byte) error { return read(decode.New(r, decode.Source{}), message) }))
				r.split()
				r.release()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/sample")
		})
	}
	run("1.0", compress(v1), (*decode.Decoder).Version1)
	run("2.0", compress(v2), (*decode.Decoder).Version2)
	run("1.0 generated", compress(v1), func(_ *decode.Decoder, message []byte) error {
		var generated prompb.WriteRequest
		err := generated.Unmarshal(message)
		var builder labels.ScratchBuilder
		for _, ts := range generated.Timeseries {
			topology.ShardOf(ts.ToLabels(&builder, nil), 300)
		}
		return err
	})
}

func TestKnownAFullNodeCannotTellThatAMessageStandsForTooMuch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pool := budget.NewPool("query-0", 64<<20)
		router := New(Config{Shards: 3, Pool: pool, Logger: slog.New(slog.DiscardHandler)})
		never := emptySeries(2_000_000)
		requireStatus(t, 413, post(router.ServeWrite, decode.MediaType, never))
		takeAll(t, pool)
		status := post(router.ServeWrite, decode.MediaType, never).Code
		known.Bug(t, "BX1", func(t known.T) { require.Equal(t, 413, status) })
	})
}
