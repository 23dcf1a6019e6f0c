package deflate

import (
	"encoding/binary"
	"math/bits"
)

const (
	longestRecord = 63
	// Overread is how far beyond its last record Records may look. The text must have that capacity.
	Overread = 16
	// stride is how many narrow bytes one put takes.
	stride = 14
	// unusualRun is how many records putRecords takes when putUsualRecords stops, since such records come in runs.
	unusualRun = 4
)

// Records compresses the start of a piece, ahead of its Write, up to the last of some bounds. Between each two is a record of 1 to 63
// bytes, which should begin as the one before it does, and go on with numbers, commas and quotes.
func (z *Writer) Records(text []byte, bounds []int32) {
	const batch = batchBytes / longestRecord
	if len(bounds) < 3 {
		return
	}
	z.search(text[:bounds[1]])
	z.done = int(bounds[len(bounds)-1])
	text = text[:cap(text)]
	for i := 0; i+2 < len(bounds); i += batch {
		z.makeRoom()
		rest := bounds[i:min(i+2+batch, len(bounds))]
		for len(rest) > 2 {
			rest = rest[z.putUsualRecords(text, rest):]
			few := min(len(rest)-2, unusualRun)
			z.cursor, rest = z.putRecords(&z.out, text, rest[:few+2]), rest[few:]
		}
	}
}

// putRecords adds all records but the first. This is where a large reply spends its time.
func (c cursor) putRecords(out *buffer, text []byte, bounds []int32) cursor {
	from := int(bounds[1])
	distance := from - int(bounds[0])
	before := (*[Overread]byte)(text[bounds[0]:])
	for _, bound := range bounds[2:] {
		to := int(bound)
		start := (*[Overread]byte)(text[from : from+Overread])
		same := bits.TrailingZeros64(binary.LittleEndian.Uint64(start[:])^binary.LittleEndian.Uint64(before[:])) / 8
		if same == 8 {
			same += bits.TrailingZeros64(binary.LittleEndian.Uint64(start[8:])^binary.LittleEndian.Uint64(before[8:])|1<<48) / 8
		}
		length := to - from
		if same >= shortestMatch && same <= length {
			l, d := lengthCodes[same], nearCodes[distance]
			c, from = c.put(out, uint64(l.bits|d.bits<<(l.len%32)), uint(l.len+d.len)), from+same
		}
		for ; from < to; from += stride {
			n := uint(min(to-from, stride))
			t := (*[stride]byte)(text[from : from+stride])
			nibbles := (pair(t[0:]) | pair(t[2:])<<8 | pair(t[4:])<<16 | pair(t[6:])<<24 | pair(t[8:])<<32 | pair(t[10:])<<40 | pair(t[12:])<<48) & (1<<(4*n%64) - 1)
			if full := nibbles & (nibbles >> 2); full&(full>>1)&0x11111111111111 != 0 {
				c = c.putLiterals(out, t[:n])
				continue
			}
			c = c.put(out, nibbles, 4*n)
		}
		from, distance, before = to, length, start
	}
	return c
}

func pair(text []byte) uint64 { return uint64(pairCodes[binary.LittleEndian.Uint16(text)]) }
