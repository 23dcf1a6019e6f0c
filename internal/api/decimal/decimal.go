// Package decimal writes a sample's value as Prometheus's API does: the shortest decimal that reads back as the same float.
//
// It gives strconv's bytes in a fraction of the time, because nearly all values lie between 1e-6 and 2^53. There one
// multiplication scales a float to 17 digits exactly, and eight digits at a time are spelled out in a register.
package decimal

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// Room is the bytes that Put may overwrite. No value is longer than 25.
const Room = 32

// Append appends v to b.
func Append(b []byte, v float64) []byte {
	b = slices.Grow(b, Room)
	return b[:len(b)+Put((*[Room]byte)(b[len(b):cap(b)]), v)]
}

// Put writes v at the start of out, and returns its length.
func Put(out *[Room]byte, v float64) int {
	if !(v >= 1e-6 && v < 1<<53) {
		return putRare(out, v)
	}
	whole := uint64(int64(v))
	if float64(int64(whole)) == v {
		return putWhole(out, whole)
	}
	digits, decimals := shortest(v)
	// This moves the whole part up by one digit, which leaves a zero where the point goes. There are then 18 digits.
	digits += 9 * whole * powersOf10[decimals%32]
	upper := digits / 1e8
	first := upper / 1e8
	middle, last := spell(upper-first*1e8), spell(digits-upper*1e8)

	from := max(decimals-16, 0) % 8 // below 1, the first digit is the point or a zero after it
	binary.LittleEndian.PutUint64(out[:], zeros)
	tens := first * 103 >> 10
	binary.LittleEndian.PutUint16(out[from:], uint16(tens|(first-10*tens)<<8|zeros&0xffff))
	binary.LittleEndian.PutUint64(out[from+2:], middle|zeros)
	binary.LittleEndian.PutUint64(out[from+10:], last|zeros)
	out[max(17-decimals, 1)%Room] = '.'
	switch {
	case last != 0:
		return from + 18 - bits.LeadingZeros64(last)/8
	case middle != 0:
		return from + 10 - bits.LeadingZeros64(middle)/8
	}
	return from + 2
}

func putRare(out *[Room]byte, v float64) int {
	format := byte('f')
	switch size := math.Abs(v); {
	case math.Float64bits(v) == 0:
		out[0] = '0'
		return 1
	case v <= -1e-6 && v > -(1<<53):
		n := Put(out, size)
		copy(out[1:], out[:n])
		out[0] = '-'
		return n + 1
	case size != 0 && size < 1e-6 || size >= 1e21:
		format = 'e'
	}
	return len(strconv.AppendFloat(out[:0], v, format, -1, 64))
}

// putWhole takes a number from 1 to 2^53.
func putWhole(out *[Room]byte, whole uint64) int {
	if whole < 1e8 {
		text := spell(whole)
		leading := bits.TrailingZeros64(text) / 8
		binary.LittleEndian.PutUint64(out[:], text>>(8*leading&63)|zeros)
		return 8 - leading
	}
	n := putWhole(out, whole/1e8)
	binary.LittleEndian.PutUint64(out[n:], spell(whole%1e8)|zeros)
	return n + 8
}

const zeros = 0x3030303030303030 // in ASCII

// spell returns the eight digits of n, one in each byte and the first in the lowest. It
// halves them three times, and each multiplication divides all the parts at once.
func spell(n uint64) uint64 {
	n += n * 109951163 >> 40 * (1<<32 - 1e4)
	n += n * 10486 >> 20 & 0x7f0000007f * (1<<16 - 100)
	n += n * 103 >> 10 & 0xf000f000f000f * (1<<8 - 10)
	return bits.ReverseBytes64(n)
}

// shortest returns 17 digits, of which as many as can be are trailing zeros, and how many decimals the last is from
// the point. v is a fraction between 1e-6 and 2^53.
//
// As in Giulietti's Schubfach, v is scaled so that floats lie 1 to 10 apart. At most one multiple of ten then reads
// back as v. If none does, the nearest whole number is right. In this range a point half way between two floats has too many
// decimals to be a candidate, and a power of two, whose lower neighbour is nearer, is itself a multiple of ten.
func shortest(v float64) (digits uint64, decimals int) {
	const mantissaBits = 52
	b := math.Float64bits(v)
	s := &scales[(1023+mantissaBits-b>>mantissaBits)%uint64(len(scales))]
	scaled, fraction := bits.Mul64((b&(1<<mantissaBits-1)|1<<mantissaBits)<<(64-point), s.gap)

	tens := scaled / 10 * 10
	aboveTens := (scaled-tens)<<point | fraction>>(64-point)
	_, roundsUp := bits.Sub64(1<<63, fraction|scaled&1, 0) // a tie goes to the even one
	digits = scaled + roundsUp
	if aboveTens < s.gap/2 {
		digits = tens
	}
	if 10<<point-aboveTens < s.gap/2 {
		digits = tens + 10
	}
	short := (digits - 1e16) >> 63
	return digits * (1 + 9*short), s.decimals + int(short)
}

// point is how many bits of a gap are its fraction.
const point = 60

// A scale is for the floats that lie 2^-i apart, where i is its index.
type scale struct {
	decimals int
	gap      uint64 // 2^-i * 10^decimals, exactly, which is from 1 up to 10
}

var scales, powersOf10 = func() (scales [128]scale, powers [32]uint64) {
	const finest = 72 // for 1e-6
	s := scale{0, 1 << point}
	for i := range finest + 1 {
		scales[i] = s
		s.gap /= 2
		if s.gap < 1<<point {
			s = scale{s.decimals + 1, 10 * s.gap}
		}
	}
	powers[0] = 1
	for i := 1; i <= 16; i++ { // With more decimals, the whole part is zero.
		powers[i] = 10 * powers[i-1]
	}
	return scales, powers
}()
