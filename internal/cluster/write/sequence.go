package write

import (
	"errors"
	"hash/crc32"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// A sequence stands for many records: floats in time order, of the series of the record before, with no sender. It holds them as
// a chunk, which takes a fifth of their bytes and is read ten times as fast. The samples of a backfill go so from cluster version 4 on.
//
// A RecordReader returns them as ordinary records, unless its caller takes the sequence whole.

const (
	// sequenceMark follows senderTag in place of a sender. No sender has it.
	sequenceMark = 4

	// A sequence should have at least LeastSequence samples. It may have MostSequence, less than LongestSequence apart.
	LeastSequence, MostSequence = 32, 8192
	LongestSequence             = 24 * 3600_000 // ms
	// Its times are within this of the epoch.
	farthestSequence = 1 << 60
)

// Logs hold chunks, so this fails to compile when their encoding changes.
const _ = uint(chunk.Version-3) + uint(3-chunk.Version)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errSequence = errors.New("a sequence of samples is malformed")
)

// MayFollow reports whether a sequence whose times are so far, and which may be empty, can go on with another.
func MayFollow(times []int64, t int64) bool {
	n := len(times)
	return -farthestSequence < t && t < farthestSequence && (n == 0 || n < MostSequence && t > times[n-1] && t-times[0] < LongestSequence)
}

// WriteSequence appends floats of the last record's series. That record has no sender, and each time passes MayFollow.
func (w *RecordWriter) WriteSequence(times []int64, values []float64) {
	w.chunk = chunk.Encode(w.chunk[:0], times, values)
	w.B = append(w.B, senderTag, sequenceMark)
	w.Uint64(uint64(crc32.Checksum(w.chunk, castagnoli)))
	w.Bytes(w.chunk)
	w.lastT = times[len(times)-1]
}

// A Sequence is one that a reader has unpacked.
type Sequence struct {
	Chunk  chunk.Chunk
	Times  []int64 // at least one
	Values []float64
	taken  int // of those
}

func (r *RecordReader) inSequence() bool { return r.sequence.taken < len(r.sequence.Times) }

func (r *RecordReader) atSequence() bool {
	return len(r.in.B) >= 2 && r.in.B[0] == senderTag && r.in.B[1] == sequenceMark
}

// NextSequence reads a sequence if that comes next, or else returns nil. It is valid until the reader is next used.
func (r *RecordReader) NextSequence() *Sequence {
	if r.inSequence() || !r.atSequence() || !r.unpack() {
		return nil
	}
	r.sequence.taken = len(r.sequence.Times)
	return &r.sequence
}

// CopySequence appends r's next sequence, if that comes next, and returns how many records it stands for.
// w must have been given all of r's earlier records.
func (w *RecordWriter) CopySequence(r *RecordReader) int {
	before := r.in.B
	s := r.NextSequence()
	if s == nil {
		return 0
	}
	w.B, w.lastT = append(w.B, before[:len(before)-len(r.in.B)]...), r.lastT
	return len(s.Times)
}

// readInSequence is read within a sequence, or at its start.
func (r *RecordReader) readInSequence(record *Record) bool {
	s := &r.sequence
	if !r.inSequence() && !r.unpack() {
		return false
	}
	*record = Record{T: s.Times[s.taken], F: s.Values[s.taken]}
	s.taken++
	return true
}

func (r *RecordReader) unpack() (ok bool) {
	s := &r.sequence
	defer func() {
		if recover() != nil || !ok { // Package chunk trusts its input.
			ok, s.Times = false, nil
			r.in.Fail(errSequence)
		}
	}()
	r.in.Take(2)
	sum, data := r.in.Uint64(), r.in.Bytes()
	if len(data) == 0 || sum != uint64(crc32.Checksum(data, castagnoli)) || r.sender != 0 || r.group != 0 {
		return false
	}
	s.Chunk.Data = slices.Grow(append(s.Chunk.Data[:0], data...), chunk.Slack)
	s.Times, s.Values = chunk.Decode(s.Chunk.Data, math.MinInt64, math.MaxInt64, s.Times[:0], s.Values[:0])
	for i := 1; i < len(s.Times); i++ {
		if s.Times[i] <= s.Times[i-1] {
			return false
		}
	}
	s.Chunk.MinT, s.Chunk.MaxT = s.Times[0], s.Times[len(s.Times)-1]
	s.taken, r.lastT = 0, s.Chunk.MaxT
	return true
}
