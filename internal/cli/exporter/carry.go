package exporter

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/cli/blocks"
)

// A day that is written again replaces its earlier blocks, which may be the only copy of what has expired since. Retention takes a
// series' oldest samples. So the new blocks also get what the earlier ones have before each series' first sample in the cluster.
// Later samples come only from the cluster, since an HA pair's may now be those of the other sender.

// firsts has the time of each series' first sample, by the hash of its labels.
type firsts map[uint64]int64

func (f firsts) note(name labels.Labels, t int64) {
	if f != nil {
		f[name.Hash()] = min(t, f.of(name))
	}
}

func (f firsts) of(name labels.Labels) int64 {
	if t, known := f[name.Hash()]; known {
		return t
	}
	return math.MaxInt64
}

// carryOver adds those samples of one earlier block, and counts them. A block that somebody has taken away has none.
func (r *reader) carryOver(ctx context.Context, id string) (carried int64, err error) {
	names, err := r.To.Children(ctx, id+"/")
	if errors.Is(err, fs.ErrNotExist) || err == nil && !slices.Contains(names, metaFile) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	scratch, err := os.MkdirTemp("", "fanout-export")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(scratch)
	b, err := blocks.OpenIn(ctx, r.To, id, scratch)
	if err != nil {
		return 0, err
	}
	defer b.Close()
	q, err := tsdb.NewBlockQuerier(b, math.MinInt64, math.MaxInt64)
	if err != nil {
		return 0, err
	}
	defer q.Close()
	set := q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, "", "")) // The index's name for every series.
	for set.Next() {
		series := set.At()
		var chunks []prompb.Chunk
		it := storage.NewSeriesToChunkEncoder(before(series, r.firsts.of(series.Labels()))).Iterator(nil)
		for it.Next() {
			c := it.At()
			chunks = append(chunks, prompb.Chunk{MinTimeMs: c.MinTime, MaxTimeMs: c.MaxTime, Type: prompb.Chunk_Encoding(c.Chunk.Encoding()), Data: c.Chunk.Bytes()})
			carried += int64(c.Chunk.NumSamples())
		}
		if err = it.Err(); err == nil && len(chunks) > 0 {
			err = r.out.add(ctx, series.Labels().Copy(), chunks)
		}
		if err != nil {
			return carried, err
		}
	}
	return carried, set.Err()
}

// before leaves out a series' samples from some time on.
func before(s storage.Series, end int64) storage.Series {
	return &storage.SeriesEntry{Lset: s.Labels(), SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return endingIterator{s.Iterator(nil), end} }}
}

// An endingIterator is for readers that call only Next.
type endingIterator struct {
	chunkenc.Iterator
	end int64
}

func (it endingIterator) Next() chunkenc.ValueType {
	if kind := it.Iterator.Next(); kind != chunkenc.ValNone && it.AtT() < it.end {
		return kind
	}
	return chunkenc.ValNone
}
