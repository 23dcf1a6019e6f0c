package decimal

import "encoding/binary"

// BatchLen is the most values that a Batch holds.
const BatchLen = 64

// A Batch is the digits of some values, which vector instructions work out eight at a time. It is a short
// cut past Put for the usual values, on processors that have those instructions.
type Batch struct {
	// The bytes of a lead are the first two of the 18 digits, where those go, where the point goes, and the length. The others are zero.
	// The lead of a value that is left to Put is zero altogether.
	leads, middles, lasts [BatchLen]uint64
}

// Has reports whether the batch has the digits of its ith value.
func (b *Batch) Has(i int) bool { return b.leads[uint(i)%BatchLen] != 0 }

// Put is the package's Put for the ith value, which the batch must have.
func (b *Batch) Put(out *[Room]byte, i int) int {
	lead := b.leads[i]
	digits := out[lead>>16%8:][:18]
	binary.LittleEndian.PutUint64(out[:], zeros)
	binary.LittleEndian.PutUint16(digits, uint16(lead))
	binary.LittleEndian.PutUint64(digits[2:], b.middles[i])
	binary.LittleEndian.PutUint64(digits[10:], b.lasts[i])
	out[lead>>24%Room] = '.'
	return int(lead >> 32)
}
