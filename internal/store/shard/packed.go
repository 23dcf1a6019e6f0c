package shard

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica"
)

// The labels of new series are most of an entry's bytes, and much alike. So from cluster version 4 such an entry is compressed.

// leastPackedBytes is a few dozen new series.
const leastPackedBytes = 4 << 10

var packedBodies = sync.Pool{New: func() any { return new([]byte) }}

// pack returns an entry of kindSamples as one of kindPackedSamples, if that halves it. decodeHeader undoes that.
func pack(entry []byte) []byte {
	if len(entry) < leastPackedBytes || len(entry) > replica.MaxEntryBytes {
		return entry
	}
	d := wire.NewDecoder(entry)
	if decodeHeader(d).version < version.V4 {
		return entry
	}
	body := packedBodies.Get().(*[]byte)
	defer packedBodies.Put(body)
	if *body = s2.EncodeSnappy((*body)[:cap(*body)], d.B); 2*len(*body) > len(d.B) {
		return entry
	}
	header := entry[:len(entry)-len(d.B)]
	packed := append(append(make([]byte, 0, len(header)+len(*body)), header...), *body...)
	packed[1] = byte(kindPackedSamples)
	return packed
}

// unpack replaces the rest of d, which is the body of a packed entry, by the body that it was.
func unpack(d *wire.Decoder) {
	body, err := s2.Decode(nil, d.B)
	if d.B = body; err != nil {
		d.Fail(fmt.Errorf("its samples cannot be decompressed: %w", err))
	}
}
