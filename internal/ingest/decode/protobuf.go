package decode

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

var errProtobuf = Malformed("the body is not a remote write request in protobuf")

// Fields walks over a protobuf message in place. The generated decoders
// allocate every label, which costs more than all the rest of a write. It moves
// offsets, not slices, since storing a pointer is slow while the collector runs.
type Fields struct {
	Message []byte
	at      int
	Broken  bool

	Tag    uint64 // the field's number and wire type
	Number uint64 // its value, or the length of that
}

// Tags are a field's number << 3, plus its wire type.
const (
	asVarint  = uint64(protowire.VarintType)
	asFixed64 = uint64(protowire.Fixed64Type)
	AsBytes   = uint64(protowire.BytesType)
	asFixed32 = uint64(protowire.Fixed32Type)
)

func (f *Fields) more() bool { return f.at < len(f.Message) }

// Offset returns where the next field begins.
func (f *Fields) Offset() int { return f.at }

// Ended reports whether the last field has been read.
func (f *Fields) Ended() bool { return !f.more() }

// Next reads one field. It returns false at the end of the message, or where it is broken.
func (f *Fields) Next() bool {
	if !f.more() {
		return false
	}
	// Nearly every field is a short string or message.
	if b := f.Message[f.at:]; len(b) >= 2 && b[0]&0x87 == byte(AsBytes) && b[0] >= 8 && b[1] < 0x80 && int(b[1]) <= len(b)-2 {
		f.Tag, f.Number = uint64(b[0]), uint64(b[1])
		f.at += 2 + int(b[1])
		return true
	}
	if b := f.Message[f.at:]; len(b) >= 3 && b[0]&0x87 == byte(AsBytes) && b[0] >= 8 && b[1] >= 0x80 && b[2] < 0x80 { // or a series
		f.Tag, f.Number, f.at = uint64(b[0]), uint64(b[1]&0x7f)|uint64(b[2])<<7, f.at+3
		f.skip(f.Number)
		return !f.Broken
	}
	f.Tag = f.varint()
	switch f.Tag & 7 {
	case AsBytes:
		f.Number = f.varint()
		f.skip(f.Number)
	case asVarint:
		f.Number = f.varint()
	case asFixed64:
		if f.skip(8); !f.Broken {
			f.Number = binary.LittleEndian.Uint64(f.Message[f.at-8:])
		}
	case asFixed32:
		f.skip(4)
	default:
		f.fail()
	}
	if number := f.Tag >> 3; number == 0 || number > uint64(protowire.MaxValidNumber) { // other decoders would wrap it round
		f.fail()
	}
	return !f.Broken
}

// Bytes returns the value of a field that has a length.
func (f *Fields) Bytes() []byte { return f.Message[f.at-int(f.Number) : f.at] }

func (f *Fields) varint() uint64 {
	if f.more() && f.Message[f.at] < 0x80 {
		f.at++
		return uint64(f.Message[f.at-1])
	}
	v, n := protowire.ConsumeVarint(f.Message[f.at:])
	if n <= 0 {
		f.fail()
		return 0
	}
	f.at += n
	return v
}

func (f *Fields) skip(n uint64) {
	if n > uint64(len(f.Message)-f.at) {
		f.fail()
		return
	}
	f.at += int(n)
}

func (f *Fields) fail() { f.Broken, f.at = true, len(f.Message) }

func (f *Fields) err() error {
	if f.Broken {
		return errProtobuf
	}
	return nil
}
