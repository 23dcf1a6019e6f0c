// Package wire holds the primitives of Fanout's binary formats.
//
// A Decoder never panics and never allocates more than a small multiple of its
// input, whatever the bytes. Its first error sticks and later reads return
// zero, so a caller decodes a whole message and checks once.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sys/cpu"
)

// ErrMalformed reports bytes that no Encoder wrote.
var ErrMalformed = errors.New("malformed message")

// An Encoder appends values to B. The zero value is ready to use.
type Encoder struct{ B []byte }

func (e *Encoder) Byte(v byte)      { e.B = append(e.B, v) }
func (e *Encoder) Uvarint(v uint64) { e.B = binary.AppendUvarint(e.B, v) }
func (e *Encoder) Varint(v int64)   { e.B = binary.AppendVarint(e.B, v) }
func (e *Encoder) Uint64(v uint64)  { e.B = binary.LittleEndian.AppendUint64(e.B, v) }

// Int writes a number that is not negative, such as an index.
func (e *Encoder) Int(v int) { e.Uvarint(uint64(v)) }

// Count writes the length of a list whose elements follow.
func (e *Encoder) Count(n int) { e.Int(n) }

// Float keeps every bit, so stale markers survive.
func (e *Encoder) Float(v float64) { e.Uint64(math.Float64bits(v)) }

func (e *Encoder) Bool(v bool) {
	if v {
		e.Byte(1)
	} else {
		e.Byte(0)
	}
}

func (e *Encoder) Bytes(v []byte) {
	e.Count(len(v))
	e.B = append(e.B, v...)
}

func (e *Encoder) String(v string) {
	e.Count(len(v))
	e.B = append(e.B, v...)
}

func (e *Encoder) Floats(vs []float64) {
	e.Count(len(vs))
	e.RawFloats(vs)
}

// RawFloats is Floats without the count.
func (e *Encoder) RawFloats(vs []float64) {
	if !cpu.IsBigEndian {
		e.B = append(e.B, bytesOf(vs)...)
		return
	}
	for _, v := range vs {
		e.Float(v)
	}
}

// CopyFloats fills vs from what RawFloats wrote.
func CopyFloats(vs []float64, b []byte) {
	if !cpu.IsBigEndian {
		copy(bytesOf(vs), b[:8*len(vs)])
		return
	}
	for i := range vs {
		vs[i] = math.Float64frombits(binary.LittleEndian.Uint64(b[8*i:]))
	}
}

func bytesOf(vs []float64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(vs))), 8*len(vs))
}

func (e *Encoder) Labels(ls labels.Labels) {
	e.Count(ls.Len())
	ls.Range(func(l labels.Label) {
		e.String(l.Name)
		e.String(l.Value)
	})
}

// A Decoder consumes values from the front of B.
type Decoder struct {
	B       []byte
	err     error
	scratch labels.ScratchBuilder
}

// NewDecoder reads b in place.
func NewDecoder(b []byte) *Decoder { return &Decoder{B: b} }

// Err returns the first error met so far.
func (d *Decoder) Err() error { return d.err }

// Finish is Err for the end of a message: bytes left over are an error too.
func (d *Decoder) Finish() error {
	if len(d.B) > 0 {
		d.Fail(ErrMalformed)
	}
	return d.err
}

// Fail records err, unless an earlier one is recorded, and ends the input.
func (d *Decoder) Fail(err error) {
	if d.err == nil {
		d.err = err
	}
	d.B = nil
}

// Take returns the next n bytes without copying them.
func (d *Decoder) Take(n int) []byte {
	if n < 0 || n > len(d.B) {
		d.Fail(ErrMalformed)
		return nil
	}
	v := d.B[:n:n]
	d.B = d.B[n:]
	return v
}

func (d *Decoder) Byte() byte {
	if b := d.Take(1); b != nil {
		return b[0]
	}
	return 0
}

func (d *Decoder) Uvarint() uint64 {
	v, n := binary.Uvarint(d.B)
	if n <= 0 {
		d.Fail(ErrMalformed)
		return 0
	}
	d.B = d.B[n:]
	return v
}

func (d *Decoder) Varint() int64 {
	v := d.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

func (d *Decoder) Uint64() uint64 {
	if b := d.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Int reads a number in [0, 2^31).
func (d *Decoder) Int() int { return d.atMost(math.MaxInt32) }

// Count reads the length of a list whose elements take a byte or more each.
// A length that the remaining input cannot hold is an error, so the result is
// safe to allocate by.
func (d *Decoder) Count() int { return d.atMost(len(d.B) - 1) }

// CountUpTo is Count for a list whose elements are far larger in memory than on the wire.
func (d *Decoder) CountUpTo(most int) int { return d.atMost(min(len(d.B)-1, most)) }

func (d *Decoder) atMost(limit int) int {
	v := d.Uvarint()
	if v > uint64(max(limit, 0)) {
		d.Fail(ErrMalformed)
		return 0
	}
	return int(v)
}

func (d *Decoder) Float() float64 { return math.Float64frombits(d.Uint64()) }
func (d *Decoder) Bool() bool     { return d.Byte() != 0 }

// Bytes returns a slice of the input, not a copy.
func (d *Decoder) Bytes() []byte  { return d.Take(d.Count()) }
func (d *Decoder) String() string { return string(d.Bytes()) }

func (d *Decoder) Floats() []float64 {
	b := d.Take(8 * d.Count())
	if len(b) == 0 {
		return nil
	}
	vs := make([]float64, len(b)/8)
	CopyFloats(vs, b)
	return vs
}

func (d *Decoder) Labels() labels.Labels {
	const longest = 1<<24 - 1 // labels.Labels panics on a longer string
	d.scratch.Reset()
	for range d.Count() {
		name, value := d.Bytes(), d.Bytes()
		if len(name) > longest || len(value) > longest {
			d.Fail(ErrMalformed)
		}
		if d.err != nil {
			return labels.EmptyLabels()
		}
		d.scratch.Add(string(name), string(value))
	}
	return d.scratch.Labels()
}

// JoinSevens returns the value of a varint's bytes. A loop over them would be mispredicted where their number varies.
func JoinSevens(x uint64) uint64 {
	x = x&0x007f007f007f007f | x&0x7f007f007f007f00>>1
	x = x&0x00003fff00003fff | x&0x3fff00003fff0000>>2
	return x&0x000000000fffffff | x&0x0fffffff00000000>>4
}
