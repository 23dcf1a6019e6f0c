package deflate

import (
	"math/bits"
	"slices"
)

// A code is some bits of a deflate stream, the first in the lowest place.
type code struct {
	bits uint32
	len  uint32
}

func (c code) then(extra, len int) code {
	return code{c.bits | uint32(extra)<<c.len, c.len + uint32(len)}
}

// These are deflate's own (RFC 1951).
const (
	endOfBlock                  = 256
	firstLength                 = 257
	literalSymbols, distSymbols = 286, 30
	longestMatch, window        = 258, 32 << 10
)

// narrow has the bytes whose codes take four bits. They are all that a point has of its own.
const narrow = `",.0123456789`

var (
	literalLengths, distanceLengths = codeLengths()
	literalCodes                    = [literalSymbols]code(canonical(literalLengths))
	distanceCodes                   = [distSymbols]code(canonical(distanceLengths))
)

// codeLengths returns the two Huffman codes that all streams use. Each is complete, as decoders demand.
func codeLengths() (literals, distances []int) {
	literals = slices.Repeat([]int{12}, literalSymbols)
	for length, members := range map[int]string{4: narrow, 8: "abcdefilmnoprst-", 9: "ghkuvwxy_:/{}[]", 11: "jqz "} {
		for _, c := range members {
			literals[c] = length
		}
	}
	// The codes of 7 bits are for matches of 9 to 14 bytes: what a point shares with the one before.
	copy(literals[firstLength:], []int{12, 9, 11, 11, 11, 11, 7, 7, 7, 7, 11, 11, 11, 11, 11, 11, 11, 11, 11, 11, 11})
	// And those of 2 bits are for distances of 17 to 48 bytes: a point's length.
	distances = slices.Repeat([]int{7}, distSymbols)
	copy(distances[8:], []int{2, 2, 2, 7, 6, 6, 6, 6, 6})
	return literals, distances
}

// canonical returns the codes that some lengths stand for.
func canonical(lengths []int) []code {
	codes, next := make([]code, len(lengths)), uint32(0)
	for length := 1; length <= slices.Max(lengths); length++ {
		next *= 2
		for symbol := range lengths {
			if lengths[symbol] == length {
				codes[symbol] = code{bits.Reverse32(next) >> (32 - length), uint32(length)}
				next++
			}
		}
	}
	return codes
}

// ranged returns the code of n in an alphabet whose symbols stand for ever larger ranges: so many bits of n
// after its first choose the symbol, and the rest follow it.
func ranged(alphabet []code, n, symbolBits int) code {
	extra := max(bits.Len(uint(n))-1-symbolBits, 0)
	return alphabet[extra<<symbolBits+n>>extra].then(n&(1<<extra-1), extra)
}

func distanceCode(distance int) code { return ranged(distanceCodes[:], distance-1, 1) }

var lengthCodes, nearCodes = func() (lengths [longestMatch + 1]code, near [longestRecord + 1]code) {
	for n := 3; n < longestMatch; n++ {
		lengths[n] = ranged(literalCodes[firstLength:], n-3, 2)
	}
	lengths[longestMatch] = literalCodes[literalSymbols-1]
	for distance := 1; distance < len(near); distance++ {
		near[distance] = distanceCode(distance)
	}
	return lengths, near
}()

// pairCodes has the codes of any two narrow bytes, as they lie in a little-endian word. For another byte it has 1111, which is no code.
var pairCodes = func() (pairs [1 << 16]byte) {
	nibble := func(b int) uint32 {
		if c := literalCodes[b]; c.len == 4 {
			return c.bits
		}
		return 0b1111
	}
	for i := range pairs {
		pairs[i] = byte(nibble(i&0xff) | nibble(i>>8)<<4)
	}
	return pairs
}()

// opening is how every stream begins: gzip's header, and that of a last block with our codes.
var opening, afterOpening = func() ([]byte, cursor) {
	out := new(buffer)
	c := cursor{at: uint(copy(out[:], "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"))}
	c = c.put(out, 0b101|(literalSymbols-257)<<3|(distSymbols-1)<<8|(19-4)<<13, 17)

	// The lengths are themselves coded: in four bits each, as is the symbol that repeats the last one.
	const repeat, mostRepeats = 16, 6
	ofLengths := append(append([]int{0}, slices.Repeat([]int{4}, 16)...), 0, 0)
	for _, symbol := range []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15} {
		c = c.put(out, uint64(ofLengths[symbol]), 3)
	}
	codes, all := canonical(ofLengths), slices.Concat(literalLengths, distanceLengths)
	for i := 0; i < len(all); {
		same := 0
		for i > 0 && i+same < len(all) && same < mostRepeats && all[i+same] == all[i-1] {
			same++
		}
		if same >= 3 {
			c, i = c.putCode(out, codes[repeat].then(same-3, 2)), i+same
		} else {
			c, i = c.putCode(out, codes[all[i]]), i+1
		}
	}
	return slices.Clone(out[:c.at]), c
}()
