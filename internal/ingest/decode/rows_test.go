package decode

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
)

type rowSink struct {
	resultSink
	room []byte
	lent int // of room
	rows int
}

// KeyRoom is now and then short.
func (r *rowSink) KeyRoom() []byte {
	r.lent = cmp.Or(len(r.results)%16/15*(100+len(r.results)%1000), 1<<15)
	r.room = bytes.Repeat([]byte{'?'}, r.lent+2*pairSlack)
	return r.room[:r.lent]
}

func (r *rowSink) AddRows(rows []Row) error {
	if bytes.Count(r.room[r.lent:], []byte{'?'}) != 2*pairSlack {
		panic("a key has passed its room")
	}
	sender, start := r.results[len(r.results)-1].sender, 0
	for _, row := range rows {
		own := result{key: string(r.room[start:row.KeyEnd]), hash: row.Hash, sender: sender, mayHaveCounterpart: row.MayHaveCounterpart()}
		own.jobHash, own.targetHash = row.Target()
		own.samples = [][2]uint64{{uint64(row.T), math.Float64bits(row.F)}}
		r.results, start = append(r.results, own), row.KeyEnd
	}
	r.rows += len(rows)
	return nil
}

// requireRowsAsSeries checks that a sink gets the same of a message whether or not it takes rows. It returns how many those were.
func requireRowsAsSeries(t *testing.T, message []byte, from Source) int {
	want, got := new(resultSink), new(rowSink)
	read := func(sink Sink) error {
		d := New(sink, from)
		return d.Fill(func() error { return d.Version1(message) })
	}
	require.Equal(t, read(want), read(got))
	require.Len(t, got.results, len(want.results))
	for i, r := range want.results {
		if got.results[i].taken = r.taken; !reflect.DeepEqual(r, got.results[i]) {
			require.Equal(t, r, got.results[i], "series %d from %+v", i, from)
		}
	}
	return got.rows
}

// messageOfRows has series that mostly come again with one sample, so that the decoder knows their labels.
func messageOfRows(t *testing.T, random *rand.Rand, count int) []byte {
	var message prompb.WriteRequest
	all := randomSeries(random, count)
	for i := range all {
		message.Timeseries = append(message.Timeseries, all[i])
		for range random.IntN(5) {
			sample := prompb.Sample{Timestamp: pick(random, 1<<35+random.Int64N(1<<41), random.Int64N(1<<43), 1_800_000_000_000), Value: pick(random, 0, random.NormFloat64())}
			message.Timeseries = append(message.Timeseries, prompb.TimeSeries{Labels: all[max(i-random.IntN(2), 0)].Labels, Samples: []prompb.Sample{sample}})
		}
	}
	encoded, err := message.Marshal()
	require.NoError(t, err)
	return encoded
}

func TestRowsAreDecodedAsOtherSeriesAre(t *testing.T) {
	withEachKernel(func() {
		rows := 0
		for seed := range uint64(40) {
			random := rand.New(rand.NewPCG(seed, 1000))
			rows += requireRowsAsSeries(t, messageOfRows(t, random, pick(random, 100, 100, 100, 1000)), randomSource(random))
		}
		require.Greater(t, rows, 1000)
	})
}

func TestDamagedRowsAreDecodedAsOtherSeriesAre(t *testing.T) {
	withEachKernel(func() {
		for seed := range uint64(25) {
			random := rand.New(rand.NewPCG(seed, 1001))
			whole, from := messageOfRows(t, random, 4), randomSource(random)
			for range 20 {
				message := slices.Clone(whole[:len(whole)-pick(random, 0, 0, random.IntN(len(whole)))])
				message[random.IntN(len(message))] ^= 1 << random.IntN(8)
				requireRowsAsSeries(t, message, from)
			}
		}
	})
}

func TestNearlyAllSeriesOfUsualSendersAreRows(t *testing.T) {
	const count = 3000
	for name, arrange := range map[string]func([]prompb.Label){
		"Prometheus": func(ls []prompb.Label) {
			slices.SortFunc(ls, func(a, b prompb.Label) int { return cmp.Compare(a.Name, b.Name) })
		},
		"vmagent": func([]prompb.Label) {},
	} {
		var sent prompb.WriteRequest
		for i := range count {
			ls := []prompb.Label{
				{Name: "__name__", Value: fmt.Sprint("metric_", i/7)}, {Name: "container_id", Value: strings.Repeat("c", 80)}, {Name: "container", Value: fmt.Sprint(i % 5)},
				{Name: "job", Value: "api"}, {Name: "instance", Value: fmt.Sprint("host-", i/500)}, {Name: "prometheus", Value: "k8s"}, {Name: "prometheus_replica", Value: "k8s-0"},
			}
			arrange(ls)
			sent.Timeseries = append(sent.Timeseries, prompb.TimeSeries{Labels: ls, Samples: []prompb.Sample{{Timestamp: 1_800_000_000_000, Value: float64(i % 3)}}})
		}
		message, err := sent.Marshal()
		require.NoError(t, err)
		withEachKernel(func() {
			from := Source{HA: []HALabelPair{{"prometheus_replica", "prometheus"}}, Version: version.Newest, Owner: "team-a"}
			require.Greater(t, requireRowsAsSeries(t, message, from), count*9/10, name)
		})
	}
}

func TestRanksAgreeWithTheOrderOfNames(t *testing.T) {
	random := rand.New(rand.NewPCG(0, 1002))
	for _, nameOf := range []func(int) string{
		func(i int) string { return fmt.Sprintf("n%04d", i) },
		func(i int) string { return fmt.Sprintf("N%04d", 9999-i) },
		func(int) string { return fmt.Sprint(random.IntN(1000)) },
	} {
		var ranks nameRanks
		var given []nameRank
		for i := range 3 * mostRanked {
			name := nameOf(i)
			given = append(given, nameRank{name, ranks.orderOf(name)})
		}
		slices.SortFunc(given, func(a, b nameRank) int { return cmp.Compare(a.name, b.name) })
		for i, r := range given {
			require.Equal(t, r.order, ranks.orderOf(r.name))
			require.LessOrEqual(t, given[max(i-1, 0)].order, r.order)
		}
	}
}
