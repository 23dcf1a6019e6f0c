package server

import (
	"context"
	"math"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// markersAtOnce is how many stale markers share a log entry.
	markersAtOnce = 16 << 10
	// pastSealMillis is how far after the seal a marker stands whose own time is sealed. The seal moves on while it is written.
	pastSealMillis = 2000
)

// A marker is a stale marker that a sweep has found a series to need.
type marker struct {
	series samples.Digest
	t      int64
}

// Sweep carries out sweeps on this shard's series. It writes their markers as any sender would, so repeating it is harmless.
// It is incomplete if the shard has lost some of the hashes by the time that it returns.
func (r Server) Sweep(ctx context.Context, hashes topology.Range, orders []*ha.Order, pool *budget.Pool) error {
	if _, err := r.ReadIndex(ctx); err != nil {
		return err
	}
	earliest := int64(math.MinInt64)
	for range 3 {
		account := pool.Open().Until(ctx)
		markers, err := r.findMarkers(orders, earliest, account)
		done := true
		for some := range slices.Chunk(markers, markersAtOnce) {
			var receipt write.Receipt
			if receipt, err = r.WriteMarkers(ctx, hashes, encodeMarkers(some)); err != nil {
				break
			}
			if slices.ContainsFunc(receipt.Refusals, func(f write.Refusal) bool { return f.Reason == write.Sealed }) {
				earliest, done = receipt.Seal+pastSealMillis, false
			}
			done = done && !receipt.Again && len(receipt.Unknown) == 0
		}
		account.Close()
		if done || err != nil {
			return err
		}
	}
	return failure.New(failure.Unavailable, "shard %d: the seal keeps overtaking the stale markers of a sweep", r.Shard)
}

func encodeMarkers(markers []marker) []byte {
	var batch write.RecordWriter
	for i := range markers {
		batch.Write(&write.Record{Sender: write.SomeSender, Digest: &markers[i].series, T: markers[i].t, F: math.Float64frombits(value.StaleNaN)})
	}
	return batch.B
}

// findMarkers returns the markers that some sweeps need, with none before earliest.
func (r Server) findMarkers(orders []*ha.Order, earliest int64, account *budget.Account) (markers []marker, err error) {
	it := samples.NewIterator(account)
	for _, order := range orders {
		if markers, err = r.appendMarkers(markers, order, earliest, it, account); err != nil {
			return nil, err
		}
	}
	return markers, nil
}

func (r Server) appendMarkers(markers []marker, order *ha.Order, earliest int64, it chunkenc.Iterator, account *budget.Account) (_ []marker, err error) {
	const markerBytes = 96 // with the slack of a growing slice, and its record
	view := r.Samples().View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	sweep := order.GetSweep()
	from, until := sweep.GetAfter()-ha.Lookback, max(sweep.GetUntil(), sweep.GetAt(), earliest)
	search := view.Search([][]*labels.Matcher{order.Matchers()}, from, sweep.GetAfter(), account)
	search.AsStored = true
	ids, err := search.Candidates(context.Background())
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if r.Ungrouped.has(id) {
			continue
		}
		it = view.Series(id, from, until).Iterator(it)
		latest, shows := lastSamples(it)
		if err := it.Err(); err != nil {
			return nil, err
		}
		at, placed := sweep.MarkerTime(latest, earliest)
		if !shows || !placed || latest[len(latest)-1] > sweep.GetAfter() || order.Spares(view.AppendKey(nil, id)) {
			continue
		}
		if err := account.Reserve(markerBytes); err != nil {
			return nil, err
		}
		markers = append(markers, marker{samples.DigestOf(view.AppendKey(nil, id)), at})
	}
	return markers, view.Verify()
}

// lastSamples returns the times of an iterator's last samples, and whether it ends with one that is no stale marker.
func lastSamples(it chunkenc.Iterator) (latest ha.Latest, shows bool) {
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		if shows = !isMarker(it, kind); shows {
			latest.Add(it.AtT())
		}
	}
	return latest, shows
}

func isMarker(it chunkenc.Iterator, kind chunkenc.ValueType) bool {
	if kind == chunkenc.ValFloat {
		_, v := it.At()
		return value.IsStaleNaN(v)
	}
	_, h := it.AtFloatHistogram(nil)
	return value.IsStaleNaN(h.Sum)
}
