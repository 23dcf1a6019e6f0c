package write

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Record is one sample in a batch or a log entry. It names its series by Labels,
// by Digest, by ID, or not at all if the record before it has the same series.
// What it points to belongs to whoever holds the encoded bytes.
type Record struct {
	Labels []byte          // as samples.AppendKey writes them
	Digest *samples.Digest // only in a batch, or from RecordReader.Digest
	ID     uint64          // 1 + a samples.ID, or 0; only in the log

	Group  uint64 // a hash of the name of the sender's HA group; only in entries of cluster version 1
	Sender Sender

	T         int64
	F         float64
	Histogram []byte // if not nil, F is unused; see ParseHistogram
}

// A Sender stands for one member of an HA group. It is 0 for a sample that comes from no such group.
type Sender uint64

// SomeSender is the sender of what the cluster writes for a group: a sweep's markers, and samples that had been set aside. No name has it.
const SomeSender Sender = 2

// SenderOf returns the rank of a member's name, above a hash of that name and its group's.
//
// Only the elections of cluster version 1 go by that rank. It fits in a few bits, and is alphabetical for names that differ in
// their first byte, or in only one: it goes by the first byte, and then by the sum of all.
func SenderOf(group, name string) Sender {
	var first, sum uint64
	for i := range len(name) {
		first, sum = uint64(name[0]), min(sum+uint64(name[i]), math.MaxUint16)
	}
	hash := sha256.Sum256([]byte(group + "\xff" + name))
	return Sender(first<<56 | sum<<40 | binary.LittleEndian.Uint64(hash[:])>>24 | 1)
}

// Outranks reports whether those elections prefer s to another member of its group.
func (s Sender) Outranks(other Sender) bool { return s < other }

// The low bits of a record's tag say how its value is written, and the others
// how its series is. A tag with the low bits of senderTag, and some others too, is that of a short record.
const (
	valueFloat = iota
	valueInteger
	valueHistogram
	senderTag // a whole tag, and no record: the sender of the records that follow, and its group
	valueBits = 2

	seriesSame   = 0
	seriesLabels = 1
	seriesDigest = 2 // and above it, 2 + Record.ID
)

// shortTag returns the tag of a short record, which has no time: it has that of the record before, as the samples of
// one scrape do. Their ids are mostly close too, so the tag has the step from the last id. value is valueFloat or valueInteger.
func shortTag(step int64, value uint64) uint64 {
	return (2*protowire.EncodeZigZag(step)+value+1)<<valueBits | senderTag
}

func parseShortTag(tag uint64) (step int64, value uint64) {
	fields := tag>>valueBits - 1
	return protowire.DecodeZigZag(fields >> 1), fields & 1
}

// A RecordWriter appends records to B.
type RecordWriter struct {
	wire.Encoder
	lastT  int64
	lastID uint64
	sender Sender
	group  uint64
	chunk  []byte // see WriteSequence
}

func (w *RecordWriter) setSender(sender Sender, group uint64) {
	if sender != w.sender || group != w.group {
		w.Uvarint(senderTag)
		w.Uvarint(uint64(sender))
		w.Uvarint(group)
		w.sender, w.group = sender, group
	}
}

// isInteger reports whether a value is written as valueInteger.
func isInteger(f float64) bool {
	return uint64(int64(f)) < 1<<48 && math.Float64bits(float64(int64(f))) == math.Float64bits(f)
}

func (w *RecordWriter) Write(r *Record) {
	w.setSender(r.Sender, r.Group)
	value := uint64(valueFloat)
	switch {
	case r.Histogram != nil:
		value = valueHistogram
	case isInteger(r.F):
		value = valueInteger
	}
	short := r.ID != 0 && r.T == w.lastT && value != valueHistogram
	switch {
	case short:
		w.Uvarint(shortTag(int64(r.ID-w.lastID), value))
		w.lastID = r.ID
	case r.Labels != nil:
		w.Uvarint(seriesLabels<<valueBits | value)
		w.Bytes(r.Labels)
	case r.Digest != nil:
		w.Uvarint(seriesDigest<<valueBits | value)
		w.B = append(w.B, r.Digest[:]...)
	case r.ID != 0:
		w.Uvarint((seriesDigest+r.ID)<<valueBits | value)
		w.lastID = r.ID
	default:
		w.Uvarint(seriesSame<<valueBits | value)
	}
	if !short {
		w.Varint(r.T - w.lastT)
		w.lastT = r.T
	}
	switch value {
	case valueFloat:
		w.Float(r.F)
	case valueInteger:
		w.Uvarint(uint64(r.F))
	case valueHistogram:
		w.Bytes(r.Histogram)
	}
}

// RecordsAtOnce is how many records a reader returns together, so that their caller can
// prefetch for them. It is few enough that what is fetched stays in the nearest caches.
const RecordsAtOnce = 256

// A RecordReader reads what a RecordWriter wrote.
type RecordReader struct {
	in      wire.Decoder
	lastT   int64
	lastID  uint64
	sender  Sender
	group   uint64
	records [RecordsAtOnce]Record
	rows    Rows

	digests  [RecordsAtOnce]samples.Digest
	digester samples.Digester
	plain    plainRecords
	sequence Sequence
}

var recordReaders = sync.Pool{New: func() any { return new(RecordReader) }}

// NewRecordReader reads in place: each Record points into encoded.
func NewRecordReader(encoded []byte) *RecordReader {
	r := recordReaders.Get().(*RecordReader)
	r.in, r.lastT, r.lastID, r.sender, r.group = wire.Decoder{B: encoded}, 0, 0, 0, 0
	r.sequence.taken = len(r.sequence.Times)
	return r
}

// Release lets the reader's memory be used again. Its records are then no longer valid.
func (r *RecordReader) Release() { recordReaders.Put(r) }

// Next returns the next few records, which are valid until the next call. It
// returns none at the end, or after an error.
func (r *RecordReader) Next() []Record {
	n := 0
	for n < len(r.records) && r.hasMore(n) && (r.readUsual(&r.records[n]) || r.read(&r.records[n])) {
		n++
	}
	return r.records[:n]
}

// hasMore reports whether to go on after so many records. A sequence is left for the next call, so that it can be taken whole.
func (r *RecordReader) hasMore(after int) bool {
	return r.inSequence() || len(r.in.B) > 0 && (after == 0 || !r.atSequence())
}

// Digest gives a Digest to each of the records from the last call of Next that has Labels.
func (r *RecordReader) Digest(records []Record) {
	for i := range records {
		if record := &records[i]; record.Labels != nil {
			record.Digest = &r.digests[i]
			r.digester.Add(record.Labels, record.Digest)
		}
	}
	r.digester.Flush()
}

// readUsual is a quicker read for nearly all records: a float at the time of the record before, with a nearby id or a digest.
// It reads nothing of any other, nor of the last few.
func (r *RecordReader) readUsual(record *Record) bool {
	b := r.in.B
	if len(b) < 2+digestBytes+8 || r.inSequence() {
		return false
	}
	var id uint64
	var digest *samples.Digest
	tag, at := uint64(b[0]), 1
	value := tag & (1<<valueBits - 1)
	switch {
	case value == senderTag && tag != senderTag && tag < 0x80:
		var step int64
		step, value = parseShortTag(tag)
		id = r.lastID + uint64(step)
	case tag>>valueBits == seriesDigest && value <= valueInteger && b[1+digestBytes] == 0:
		digest, at = (*samples.Digest)(b[1:]), 2+digestBytes
	default:
		return false
	}
	word, size := binary.LittleEndian.Uint64(b[at:]), 8
	f := math.Float64frombits(word)
	if value == valueInteger {
		if size = varintBytes(word); size > 8 {
			return false
		}
		f = float64(int64(wire.JoinSevens(word & (1<<(8*size-1) - 1))))
	}
	if digest == nil {
		r.lastID = id
	}
	record.Labels, record.Digest, record.ID, record.Group, record.Sender = nil, digest, id, r.group, r.sender
	record.T, record.F, record.Histogram = r.lastT, f, nil
	r.in.B = b[at+size:]
	return true
}

func (r *RecordReader) read(record *Record) bool {
	if r.inSequence() || r.atSequence() {
		return r.readInSequence(record)
	}
	tag := r.in.Uvarint()
	if tag == senderTag {
		r.sender, r.group, tag = Sender(r.in.Uvarint()), r.in.Uvarint(), r.in.Uvarint()
	}
	*record = Record{Group: r.group, Sender: r.sender}
	value := tag & (1<<valueBits - 1)
	if value == senderTag && tag != senderTag {
		var step int64
		step, value = parseShortTag(tag)
		r.lastID += uint64(step)
		record.ID = r.lastID
	} else {
		r.readSeries(record, tag>>valueBits)
		r.lastT += r.in.Varint()
	}
	record.T = r.lastT
	switch value {
	case valueFloat:
		record.F = r.in.Float()
	case valueInteger:
		record.F = float64(r.in.Uvarint())
	case valueHistogram:
		record.Histogram = r.in.Bytes()
	default:
		r.in.Fail(wire.ErrMalformed)
	}
	return r.in.Err() == nil
}

func (r *RecordReader) readSeries(record *Record, series uint64) {
	switch series {
	case seriesSame:
	case seriesLabels:
		record.Labels = r.in.Bytes()
	case seriesDigest:
		if digest := r.in.Take(len(record.Digest)); digest != nil {
			record.Digest = (*samples.Digest)(digest)
		}
	default:
		r.lastID = series - seriesDigest
		record.ID = r.lastID
	}
}

func (r *RecordReader) Err() error { return r.in.Err() }
