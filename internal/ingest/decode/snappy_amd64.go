package decode

import (
	"encoding/binary"

	"github.com/klauspost/compress/snappy"
)

// decompress is snappy.Decode into a message of the right length.
//
// A write is mostly short copies and literals in no pattern, on which the library's branches are mispredicted. The loop
// in snappy_amd64.s takes two fifths of its time. Whatever that loop does not take, good or bad, is left to the library.
func decompress(message, body []byte) error {
	if hasAVX512 && cap(message)-len(message) >= snappySlack && cap(body)-len(body) >= snappySlack {
		if size, n := binary.Uvarint(body); n > 0 && size == uint64(len(message)) && decompressAVX512(message, body[n:], &elements) {
			return nil
		}
	}
	_, err := snappy.Decode(message, body)
	return err
}

// An element is what a tag of snappy's says, if that is of a short literal or of a copy with a short offset.
type element struct {
	length     uint8  // of its output, or 0 for any other tag
	bytes      uint8  // that it takes
	highOffset uint16 // which is added to the offset that follows the tag
}

var elements = func() (all [256]element) {
	for tag := range all {
		switch n := uint8(tag >> 2); {
		case tag&3 == 0 && n < 60:
			all[tag] = element{n + 1, n + 2, 0}
		case tag&3 == 1:
			all[tag] = element{4 + n&7, 2, uint16(tag >> 5 << 8)}
		case tag&3 == 2:
			all[tag] = element{n + 1, 3, 0}
		}
	}
	return all
}()

// decompressAVX512 reports whether the elements of body make exactly message. It needs snappySlack after both.
//
//go:noescape
func decompressAVX512(message, body []byte, elements *[256]element) bool
