package ingest

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

var errProtobuf = errors.New("the body is not a remote write request in protobuf")

// fields walks over a protobuf message in place. The generated decoders
// allocate every label, which costs more than all the rest of a write.
type fields struct {
	rest   []byte
	broken bool

	tag    uint64 // the field's number and wire type
	number uint64 // its value, if that is a varint or 64 bits
	bytes  []byte // its value, if that has a length
}

// Tags are a field's number << 3, plus its wire type.
const (
	asVarint  = uint64(protowire.VarintType)
	asFixed64 = uint64(protowire.Fixed64Type)
	asBytes   = uint64(protowire.BytesType)
	asFixed32 = uint64(protowire.Fixed32Type)
)

// next reads one field. It returns false at the end of the message, or where it is broken.
func (f *fields) next() bool {
	// Nearly every field is a short string or message.
	if b := f.rest; len(b) >= 2 && b[0]&0x87 == byte(asBytes) && b[0] >= 8 && b[1] < 0x80 && int(b[1]) <= len(b)-2 {
		end := 2 + int(b[1])
		f.tag, f.bytes, f.rest = uint64(b[0]), b[2:end], b[end:]
		return true
	}
	return len(f.rest) > 0 && f.nextOfAnyKind()
}

func (f *fields) nextOfAnyKind() bool {
	f.tag = f.varint()
	switch f.tag & 7 {
	case asBytes:
		f.bytes = f.take(f.varint())
	case asVarint:
		f.number = f.varint()
	case asFixed64:
		if b := f.take(8); b != nil {
			f.number = binary.LittleEndian.Uint64(b)
		}
	case asFixed32:
		f.take(4)
	default:
		f.broken = true
	}
	f.broken = f.broken || f.tag>>3 == 0
	return !f.broken
}

func (f *fields) varint() uint64 {
	v, n := binary.Uvarint(f.rest)
	if n <= 0 {
		f.broken, f.rest = true, nil
		return 0
	}
	f.rest = f.rest[n:]
	return v
}

func (f *fields) take(n uint64) []byte {
	if n > uint64(len(f.rest)) {
		f.broken, f.rest = true, nil
		return nil
	}
	b := f.rest[:n]
	f.rest = f.rest[n:]
	return b
}

func (f *fields) err() error {
	if f.broken {
		return errProtobuf
	}
	return nil
}
