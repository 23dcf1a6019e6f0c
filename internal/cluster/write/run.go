package write

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Nearly all records of a batch are *plain*: floats that have no sender, and that name their series by
// digest or not at all. This file writes them, and puts ids in place of their digests, without a Record for each.

const (
	digestBytes = len(samples.Digest{})
	// MostPlainBytes is the most that a plain record takes.
	MostPlainBytes = 1 + digestBytes + binary.MaxVarintLen64 + 8
)

// A Run is plain records that have been encoded ahead of their batch. The first has a digest. The zero value is empty.
type Run struct {
	B             []byte // with room for MostPlainBytes at each call of Add
	firstT, lastT int64
}

// Add appends a record. digest is nil if it has the series of the one before.
func (r *Run) Add(digest *samples.Digest, t int64, f float64) {
	if len(r.B) == 0 {
		r.firstT, r.lastT = t, t
	}
	b, at, tag := (*[MostPlainBytes]byte)(r.B[len(r.B):cap(r.B)]), 1, byte(seriesSame<<valueBits)
	if digest != nil {
		*(*[16]byte)(b[1:]), at, tag = [16]byte(digest[:]), 1+digestBytes, seriesDigest<<valueBits // In two pieces, it takes no call.
		*(*[4]byte)(b[17:]) = [4]byte(digest[16:])
	}
	if t == r.lastT {
		b[at] = 0
		at++
	} else {
		at += binary.PutVarint(b[at:], t-r.lastT)
		r.lastT = t
	}
	word, size := math.Float64bits(f), 8
	if isInteger(f) {
		word, size = varintOf(uint64(int64(f)))
		tag |= valueInteger
	}
	b[0] = tag
	binary.LittleEndian.PutUint64(b[at:], word)
	r.B = r.B[:len(r.B)+at+size]
}

// varintOf returns the bytes of the varint of a number under 2^56, and how many they are.
func varintOf(n uint64) (word uint64, size int) {
	size = (bits.Len64(n|1) + 6) * 37 >> 8 // which divides by 7
	n = n&0x000000000fffffff | n&0x00fffffff0000000<<4
	n = n&0x00003fff00003fff | n&0x0fffc0000fffc000<<2
	n = n&0x007f007f007f007f | n&0x3f803f803f803f80<<1
	return n | 0x8080808080808080&(1<<((8*size-8)&63)-1), size
}

// varintBytes returns the length of the varint that a word begins with, or 9 if it is longer than the word.
func varintBytes(word uint64) int { return bits.TrailingZeros64(^word&0x8080808080808080)/8 + 1 }

// WriteRun appends the records of a run that is not empty.
func (w *RecordWriter) WriteRun(run *Run) {
	w.setSender(0, 0)
	w.B = append(w.B, run.B[:1+digestBytes]...)
	w.Varint(run.firstT - w.lastT)
	w.B, w.lastT = append(w.B, run.B[2+digestBytes:]...), run.lastT
}

// plainRecords are the next records of a reader, as far as they are plain.
type plainRecords struct {
	digests [RecordsAtOnce]*samples.Digest
	heads   [RecordsAtOnce]plainHead // beside digests
	count   int
	bytes   int
	lastT   int64
}

// A plainHead is a record that has a digest.
type plainHead struct{ at, number int32 }

// PeekPlain looks ahead over the records that are plain, up to some limit, and returns their digests. It stops before the last
// few of the batch. If it returns any, the caller may have the records copied by WriteWithIDs.
func (r *RecordReader) PeekPlain() []*samples.Digest {
	const mostBytes = 1 << 20
	p, b := &r.plain, r.in.B[:min(len(r.in.B), mostBytes)]
	heads, count, at, t := 0, 0, 0, r.lastT
	for ; at+MostPlainBytes <= len(b); count++ {
		record, next := (*[MostPlainBytes]byte)(b[at:]), 1
		tag := record[0]
		if tag&^valueInteger == seriesDigest<<valueBits && heads < RecordsAtOnce {
			next += digestBytes
		} else if tag&^valueInteger != seriesSame<<valueBits || heads == 0 {
			break
		}
		step, stepBytes := int64(0), 1
		if record[next] != 0 {
			word := binary.LittleEndian.Uint64(record[next:])
			if stepBytes = varintBytes(word); stepBytes > 8 {
				break
			}
			step = protowire.DecodeZigZag(wire.JoinSevens(word & (1<<((8*stepBytes-1)&63) - 1)))
		}
		valueBytes := varintBytes(binary.LittleEndian.Uint64(record[next+stepBytes:]))
		if tag&valueInteger == 0 {
			valueBytes = 8
		}
		if valueBytes > 8 {
			break
		}
		if next > 1 {
			p.digests[heads], p.heads[heads] = (*samples.Digest)(record[1:]), plainHead{int32(at), int32(count)}
			heads++
		}
		at, t = at+next+stepBytes+valueBytes, t+step
	}
	if r.sender != 0 || r.group != 0 || r.inSequence() {
		heads = 0
	}
	p.count, p.bytes, p.lastT = count, at, t
	return p.digests[:heads]
}

// NumberOf returns the place of the record of one of PeekPlain's digests, among the records that it has looked at.
func (r *RecordReader) NumberOf(digest int) int { return int(r.plain.heads[digest].number) }

// WriteWithIDs takes the records that r.PeekPlain has just looked at, and appends them with a Record.ID in place
// of each digest. w must have been given all of r's earlier records. It returns how many it has taken.
func (w *RecordWriter) WriteWithIDs(r *RecordReader, ids []uint64) int {
	p, in := &r.plain, r.in.B
	w.setSender(0, 0)
	out := slices.Grow(w.B, p.bytes+MostPlainBytes) // An id is shorter than a digest.
	at, lastID := len(out), w.lastID
	out = out[:cap(out)]
	for i, id := range ids {
		head, end := int(p.heads[i].at), p.bytes
		if i+1 < len(ids) {
			end = int(p.heads[i+1].at)
		}
		value, from := uint64(in[head]&valueInteger), head+1+digestBytes
		tag := (seriesDigest+id)<<valueBits | value
		if in[from] == 0 {
			tag, from = shortTag(int64(id-lastID), value), from+1
		}
		if lastID = id; tag < 0x80 {
			out[at] = byte(tag)
			at++
		} else {
			at += binary.PutUvarint(out[at:], tag)
		}
		if end-from <= 8 {
			binary.LittleEndian.PutUint64(out[at:], binary.LittleEndian.Uint64(in[from:]))
		} else {
			copy(out[at:], in[from:end])
		}
		at += end - from
	}
	w.B, w.lastID, w.lastT = out[:at], lastID, p.lastT
	r.in.B, r.lastT = in[p.bytes:], p.lastT
	return p.count
}
