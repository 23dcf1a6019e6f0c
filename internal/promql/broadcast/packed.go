package broadcast

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// leastCompressed is the size of a side that is worth compressing.
const leastCompressed = 4 << 10

// Packed is a build side as it travels. A store that only passes it on, or has no series
// to join, never unpacks it. It is safe for concurrent use.
type Packed struct {
	plain int // the size of bytes when decompressed, or 0 if they are not compressed
	bytes []byte

	once sync.Once
	side *BuildSide
	err  error
}

// Pack returns a copy of s to send.
func (s *BuildSide) Pack() *Packed {
	e := wire.Encoder{B: make([]byte, 0, s.Size()+16)}
	e.Bytes(s.entries)
	e.Bytes(s.blocks)
	e.Bytes(s.payloads)
	if len(e.B) >= leastCompressed {
		// Floats hardly shrink, and are not worth each store's copying them.
		if compressed := compress(e.B); len(compressed) < len(e.B)/4*3 {
			return &Packed{plain: len(e.B), bytes: compressed}
		}
	}
	return &Packed{bytes: e.B}
}

// Size returns the bytes that travel.
func (p *Packed) Size() int64 { return int64(len(p.bytes)) }

// Inflated returns the bytes that Unpack decompresses them to, or 0 if it need not.
func (p *Packed) Inflated() int64 { return int64(p.plain) }

// Unpack returns the build side. The first call reserves the memory for all.
func (p *Packed) Unpack(reserve func(bytes int) error) (*BuildSide, error) {
	p.once.Do(func() { p.side, p.err = p.unpack(reserve) })
	return p.side, p.err
}

func (p *Packed) unpack(reserve func(bytes int) error) (_ *BuildSide, err error) {
	d := wire.NewDecoder(p.bytes)
	if p.plain > 0 {
		const slack = 16 // with which the decompressor copies whole words
		if err := reserve(p.plain + slack); err != nil {
			return nil, err
		}
		d.B, err = decompress(p.bytes, make([]byte, 0, p.plain+slack))
	}
	s := &BuildSide{entries: d.Bytes(), blocks: d.Bytes(), payloads: d.Bytes()}
	if err = cmp.Or(err, d.Finish()); err != nil {
		return nil, fmt.Errorf("unpacking a build side: %w", err)
	}
	return s, nil
}

// compress and decompress make their codecs anew, so that no query waits for another's, and an idle node keeps none.
func compress(plain []byte) []byte {
	e, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	if err != nil {
		panic(err) // the options are constants
	}
	return e.EncodeAll(plain, nil)
}

// decompress fails if the result does not fit in room's capacity.
func decompress(compressed, room []byte) ([]byte, error) {
	d, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		return nil, err
	}
	defer d.Close()
	return d.DecodeAll(compressed, room)
}

func (p *Packed) Encode(e *wire.Encoder) {
	e.Int(p.plain)
	e.Bytes(p.bytes)
}

// Decode reads what Encode wrote. The result points into d's input.
func Decode(d *wire.Decoder) *Packed { return &Packed{plain: d.Int(), bytes: d.Bytes()} }

// A Shape is a build side as far as an index can tell.
type Shape struct {
	Rows     float64
	Steps    int
	Constant bool // a row has one value, at the steps at which it has any
}

// Estimate returns the bytes of the rows that shards send, and the Size and Inflated of the packed side.
// Its figures lie between those of addresses and of pods' names in package root's BenchmarkSide.
func (s Shape) Estimate() (gathered, packed, inflated float64) {
	const gatheredRow, plainRow, packedRow = 35, 12, 4
	if !s.Constant {
		floats := 8 * float64(s.Steps)
		return s.Rows * (gatheredRow + floats), s.Rows * (plainRow + floats), 0
	}
	gaps := min(float64(s.Steps)/128, 8) // packed bytes, for rows that begin, end or miss a scrape
	if gathered, inflated = s.Rows*(gatheredRow+gaps), s.Rows*(plainRow+2*gaps); inflated < leastCompressed {
		return gathered, inflated, 0
	}
	return gathered, s.Rows * (packedRow + gaps), inflated
}
