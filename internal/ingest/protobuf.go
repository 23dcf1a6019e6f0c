package ingest

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

var errProtobuf = errors.New("the body is not a remote write request in protobuf")

// fields walks over a protobuf message in place. The generated decoders
// allocate every label, which costs more than all the rest of a write. It moves
// offsets, not slices, since storing a pointer is slow while the collector runs.
type fields struct {
	message []byte
	at      int
	broken  bool

	tag    uint64 // the field's number and wire type
	number uint64 // its value, or the length of that
}

// Tags are a field's number << 3, plus its wire type.
const (
	asVarint  = uint64(protowire.VarintType)
	asFixed64 = uint64(protowire.Fixed64Type)
	asBytes   = uint64(protowire.BytesType)
	asFixed32 = uint64(protowire.Fixed32Type)
)

func (f *fields) more() bool { return f.at < len(f.message) }

// next reads one field. It returns false at the end of the message, or where it is broken.
func (f *fields) next() bool {
	if !f.more() {
		return false
	}
	// Nearly every field is a short string or message.
	if b := f.message[f.at:]; len(b) >= 2 && b[0]&0x87 == byte(asBytes) && b[0] >= 8 && b[1] < 0x80 && int(b[1]) <= len(b)-2 {
		f.tag, f.number = uint64(b[0]), uint64(b[1])
		f.at += 2 + int(b[1])
		return true
	}
	f.tag = f.varint()
	switch f.tag & 7 {
	case asBytes:
		f.number = f.varint()
		f.skip(f.number)
	case asVarint:
		f.number = f.varint()
	case asFixed64:
		if f.skip(8); !f.broken {
			f.number = binary.LittleEndian.Uint64(f.message[f.at-8:])
		}
	case asFixed32:
		f.skip(4)
	default:
		f.fail()
	}
	if number := f.tag >> 3; number == 0 || number > uint64(protowire.MaxValidNumber) { // other decoders would wrap it round
		f.fail()
	}
	return !f.broken
}

// bytes returns the value of a field that has a length.
func (f *fields) bytes() []byte { return f.message[f.at-int(f.number) : f.at] }

func (f *fields) varint() uint64 {
	if f.more() && f.message[f.at] < 0x80 {
		f.at++
		return uint64(f.message[f.at-1])
	}
	v, n := protowire.ConsumeVarint(f.message[f.at:])
	if n <= 0 {
		f.fail()
		return 0
	}
	f.at += n
	return v
}

func (f *fields) skip(n uint64) {
	if n > uint64(len(f.message)-f.at) {
		f.fail()
		return
	}
	f.at += int(n)
}

func (f *fields) fail() { f.broken, f.at = true, len(f.message) }

func (f *fields) err() error {
	if f.broken {
		return errProtobuf
	}
	return nil
}
