package partial

import (
	"math"
	"math/big"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// exactSums is an array of sums that never round.
//
// A cell's sum is hi + lo + spill, as real numbers. An addition's rounding error
// is itself a float; it goes from hi to lo, and from lo to spill. The pair holds
// about 100 bits, so ordinary data never spills. How a sum is divided among the
// three depends on order, but the sum does not, and only that is ever read.
//
// Once a cell has seen NaN or an infinity, hi alone is its sum.
type exactSums struct {
	meter  *meter
	hi, lo []float64 // hi is -0 until a value is added, and never afterwards
	spill  map[int]*big.Float
}

const (
	negativeZeroBits = 1 << 63

	// Enough bits for any sum of squares of floats, or square of a sum, to be exact.
	exactBits = 4400
	spillSize = 2 * exactBits / 8 // a big.Float adds out of place
)

var negativeZero = math.Float64frombits(negativeZeroBits)

func finite(v float64) bool { return math.Abs(v) <= math.MaxFloat64 }

func exactly(v float64) *big.Float { return new(big.Float).SetPrec(exactBits).SetFloat64(v) }

// twoSum returns a+b rounded, and what the rounding lost (Knuth). The second is
// not finite if anything overflowed.
func twoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	fromB := sum - a
	return sum, (a - (sum - fromB)) + (b - fromB)
}

func (s *exactSums) grow(cells int) {
	s.hi = extend(s.meter, s.hi, cells, negativeZero)
	s.lo = extend(s.meter, s.lo, cells, 0)
}

func (s *exactSums) has(cell int) bool { return math.Float64bits(s.hi[cell]) != negativeZeroBits }

// addRow adds values to consecutive cells, skipping absent ones.
func (s *exactSums) addRow(first int, values []float64) {
	if len(values) == 1 && !steps.IsAbsent(values[0]) { // an instant query
		s.add(first, values[0])
		return
	}
	hi, lo := s.hi[first:first+len(values)], s.lo[first:first+len(values)]
	for i := 0; i < len(values); i++ {
		if i += addPairs(hi[i:], lo[i:], values[i:]); i < len(values) {
			s.add(first+i, values[i])
		}
	}
}

// addPairsPlain adds values to the pairs until it meets one that two floats
// cannot hold, and returns how many it has done.
func addPairsPlain(hi, lo, values []float64) int {
	hi, lo = hi[:len(values)], lo[:len(values)]
	for i := 0; i < len(values); i++ {
		if i += addSmaller(hi[i:], lo[i:], values[i:]); i == len(values) {
			break
		}
		// Where one value is not smaller, the next are seldom so.
		for end := min(i+16, len(values)) - 1; ; i++ {
			h, carry := twoSum(hi[i], values[i]+0) // which is never -0
			// Taking the larger term from a sum is exact, so that gives back the other only if nothing was lost.
			if l := lo[i] + carry; l-lo[i] == carry && l-carry == lo[i] {
				hi[i], lo[i] = h, l
			} else if !steps.IsAbsent(values[i]) {
				return i
			}
			if i == end {
				break
			}
		}
	}
	return len(values)
}

// addSmaller is addPairsPlain for as long as each value lies from +0 up to its sum. The rounding error then takes two subtractions (Dekker).
func addSmaller(hi, lo, values []float64) int {
	hi, lo = hi[:len(values)], lo[:len(values)]
	for i, v := range values {
		sum, rest := hi[i], lo[i]
		h := sum + v
		carry := v - (h - sum)
		l := rest + carry
		if !(v < sum && v >= 0 && l-rest == carry && l-carry == rest) {
			return i
		}
		hi[i], lo[i] = h, l
	}
	return len(values)
}

// add adds any value to one cell.
func (s *exactSums) add(cell int, v float64) {
	h, carry := twoSum(s.hi[cell], v+0)
	l, lost := twoSum(s.lo[cell], carry)
	switch {
	case lost == 0:
		s.hi[cell], s.lo[cell] = h, l
	case finite(lost):
		s.hi[cell], s.lo[cell] = h, l
		s.addSpill(cell, big.NewFloat(lost))
	case finite(v) && finite(s.hi[cell]): // the pair would overflow
		s.addSpill(cell, big.NewFloat(v))
	default:
		if s.hi[cell] += v; math.IsNaN(s.hi[cell]) {
			s.hi[cell] = math.NaN() // one NaN for all, whatever their payloads
		}
	}
}

func (s *exactSums) addSpill(cell int, v *big.Float) {
	spill := s.spill[cell]
	if spill == nil {
		if !s.meter.take(spillSize) {
			return
		}
		if s.spill == nil {
			s.spill = map[int]*big.Float{}
		}
		spill = exactly(0)
		s.spill[cell] = spill
	}
	spill.Add(spill, v)
}

// whole returns a cell's sum, which must be finite.
func (s *exactSums) whole(cell int) *big.Float {
	sum := exactly(s.hi[cell])
	sum.Add(sum, big.NewFloat(s.lo[cell]))
	if spill := s.spill[cell]; spill != nil {
		sum.Add(sum, spill)
	}
	return sum
}

// rounded returns the float nearest to a cell's sum, and the float nearest to what that leaves out.
func (s *exactSums) rounded(cell int) (sum, rest float64) {
	if !finite(s.hi[cell]) {
		return s.hi[cell], 0
	}
	sum, rest = twoSum(s.hi[cell], s.lo[cell])
	if finite(rest) && s.spill[cell] == nil {
		return sum, rest
	}
	whole := s.whole(cell)
	if sum, _ = whole.Float64(); !finite(sum) {
		return sum, 0
	}
	rest, _ = whole.Sub(whole, big.NewFloat(sum)).Float64()
	return sum, rest
}

// remainder returns what rounding a cell's sum leaves out.
func (s *exactSums) remainder(cell int) float64 {
	_, rest := s.rounded(cell)
	return rest
}

// quotient returns a cell's sum divided by n: with n = 1, the float nearest to
// the sum. Like Prometheus, it divides the rounded sum and the remainder apart.
func (s *exactSums) quotient(cell int, n float64) float64 {
	sum, rest := s.rounded(cell)
	switch {
	case n == 1:
		return sum + 0
	case !finite(sum) && finite(s.hi[cell]): // the sum overflows, but the mean may not
		whole := s.whole(cell)
		mean, _ := whole.Quo(whole, big.NewFloat(n)).Float64()
		return mean
	}
	return sum/n + rest/n + 0
}

func (s *exactSums) encode(e *wire.Encoder, from, to int) {
	encodeRuns(e, s.hi[from:to], negativeZeroBits)
	encodeRuns(e, s.lo[from:to], 0)
	s.encodeSpills(e, from, to)
}

func (s *exactSums) encodeSpills(e *wire.Encoder, from, to int) {
	if len(s.spill) > 0 {
		for cell := from; cell < to; cell++ {
			if spill := s.spill[cell]; spill != nil {
				e.Int(1 + cell - from)
				e.String(spill.Text('p', 0))
			}
		}
	}
	e.Int(0)
}

func (s *exactSums) merge(d *decoder, from, to int) {
	for range 2 { // hi, then lo
		for cell, values := range d.runs(from, to) {
			s.addRow(cell, values)
		}
	}
	for cell := range d.cells(from, to) {
		s.mergeSpill(d, cell)
	}
}

func (s *exactSums) mergeSpill(d *decoder, cell int) {
	text := d.Bytes()
	if len(text) > exactBits {
		d.Fail(wire.ErrMalformed)
		return
	}
	v, _, err := big.ParseFloat(string(text), 0, exactBits, big.ToZero)
	if err != nil || v.IsInf() || max(v.MantExp(nil), -v.MantExp(nil)) > exactBits/2 {
		d.Fail(wire.ErrMalformed)
		return
	}
	s.addSpill(cell, v)
}
