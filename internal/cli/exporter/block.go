package exporter

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
)

// A block is finished, and lies in a scratch folder.
type block struct {
	dir  string
	meta tsdb.BlockMeta
}

// A blockWriter takes series in any order, and in pieces. A block needs them sorted, so their chunks wait in a file.
type blockWriter struct {
	limit   int // on held
	publish func(block) error

	dir     string
	spool   *os.File
	buffer  *bufio.Writer
	spooled int64
	pieces  []piece
	held    int // bytes of pieces
}

// A piece is some consecutive chunks of a series.
type piece struct {
	name   labels.Labels
	at     int64 // in the spool
	chunks []spooledChunk
}

type spooledChunk struct {
	minTime, maxTime int64
	size             int32
	encoding         chunkenc.Encoding
}

// What a piece and a chunk take in memory, with the index's postings.
const pieceBytes, chunkBytes = 200, 24

func (w *blockWriter) add(ctx context.Context, name labels.Labels, all []prompb.Chunk) (err error) {
	if w.spool == nil {
		if w.dir, err = os.MkdirTemp("", "fanout-export"); err != nil {
			return err
		}
		if w.spool, err = os.Create(filepath.Join(w.dir, "spool")); err != nil {
			return err
		}
		w.buffer = bufio.NewWriterSize(w.spool, 1<<20)
	}
	p := piece{name, w.spooled, make([]spooledChunk, len(all))}
	for i, c := range all {
		p.chunks[i] = spooledChunk{c.MinTimeMs, c.MaxTimeMs, int32(len(c.Data)), chunkenc.Encoding(c.Type)}
		w.spooled += int64(len(c.Data))
		if _, err := w.buffer.Write(c.Data); err != nil {
			return err
		}
	}
	w.pieces = append(w.pieces, p)
	if w.held += pieceBytes + int(name.ByteSize()) + chunkBytes*len(all); w.held >= w.limit {
		return w.flush(ctx)
	}
	return nil
}

// flush publishes what has been added as one block, unless that is nothing.
func (w *blockWriter) flush(ctx context.Context) error {
	if len(w.pieces) == 0 {
		return nil
	}
	defer w.discard()
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	slices.SortFunc(w.pieces, func(a, b piece) int {
		return cmp.Or(labels.Compare(a.name, b.name), cmp.Compare(a.chunks[0].minTime, b.chunks[0].minTime))
	})
	id := ulid.Make()
	b := block{filepath.Join(w.dir, "block"), tsdb.BlockMeta{
		ULID: id, Version: 1, MinTime: math.MaxInt64, MaxTime: math.MinInt64,
		Compaction: tsdb.BlockMetaCompaction{Level: 1, Sources: []ulid.ULID{id}},
	}}
	if err := w.write(ctx, &b); err != nil {
		return err
	}
	meta, err := json.MarshalIndent(b.meta, "", "\t")
	if err == nil {
		err = os.WriteFile(filepath.Join(b.dir, metaFile), meta, 0o666)
	}
	if err != nil {
		return err
	}
	return w.publish(b)
}

func (w *blockWriter) write(ctx context.Context, b *block) (err error) {
	chunkFiles, err := chunks.NewWriter(filepath.Join(b.dir, "chunks"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, chunkFiles.Close()) }()
	indexFile, err := index.NewWriter(ctx, filepath.Join(b.dir, "index"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, indexFile.Close()) }()
	for _, symbol := range w.symbols() {
		if err := indexFile.AddSymbol(symbol); err != nil {
			return err
		}
	}
	var metas []chunks.Meta
	for i, p := range w.pieces {
		if metas, err = w.load(p, metas); err != nil {
			return err
		}
		if i+1 < len(w.pieces) && labels.Equal(p.name, w.pieces[i+1].name) {
			continue
		}
		if err := chunkFiles.WriteChunks(metas...); err != nil {
			return err
		}
		if err := indexFile.AddSeries(storage.SeriesRef(i), p.name, metas...); err != nil {
			return err
		}
		b.count(metas)
		metas = metas[:0]
	}
	return nil
}

func (w *blockWriter) symbols() []string {
	found := map[string]struct{}{}
	for _, p := range w.pieces {
		p.name.Range(func(l labels.Label) { found[l.Name], found[l.Value] = struct{}{}, struct{}{} })
	}
	return slices.SortedFunc(maps.Keys(found), strings.Compare)
}

// load appends a piece's chunks to metas.
func (w *blockWriter) load(p piece, metas []chunks.Meta) ([]chunks.Meta, error) {
	size := 0
	for _, c := range p.chunks {
		size += int(c.size)
	}
	data := make([]byte, size)
	if _, err := w.spool.ReadAt(data, p.at); err != nil {
		return nil, err
	}
	for _, c := range p.chunks {
		chunk, err := chunkenc.FromData(c.encoding, data[:c.size])
		if err != nil {
			return nil, err
		}
		metas, data = append(metas, chunks.Meta{MinTime: c.minTime, MaxTime: c.maxTime, Chunk: chunk}), data[c.size:]
	}
	return metas, nil
}

// count adds one series to the block's description.
func (b *block) count(series []chunks.Meta) {
	stats := &b.meta.Stats
	stats.NumSeries++
	for _, c := range series {
		n := uint64(c.Chunk.NumSamples())
		stats.NumChunks++
		stats.NumSamples += n
		if c.Chunk.Encoding() == chunkenc.EncXOR {
			stats.NumFloatSamples += n
		} else {
			stats.NumHistogramSamples += n
		}
		b.meta.MinTime, b.meta.MaxTime = min(b.meta.MinTime, c.MinTime), max(b.meta.MaxTime, c.MaxTime+1)
	}
}

// discard removes the scratch folder, and leaves the writer empty.
func (w *blockWriter) discard() {
	if w.spool != nil {
		w.spool.Close()
	}
	os.RemoveAll(w.dir)
	*w = blockWriter{limit: w.limit, publish: w.publish}
}
