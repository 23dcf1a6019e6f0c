//go:build !amd64 || purego

package chunk

func (p *packed) unpack(from int, base int64, out []int64) { p.unpackPortable(from, base, out) }

func (p *packed) accumulate(from int, base, sum int64, out []int64) {
	p.accumulatePortable(from, base, sum, out)
}

func (p *packed) sum(from, to int) int64 { return p.sumPortable(from, to) }

// Scale is described in table_amd64.go.
func (s *Stretch) Scale(from int, factor, least float64, out []float64) int {
	return s.scalePortable(from, factor, least, out)
}

func pick(out, from []int64, every int, l line) { pickPortable(out, from, every, l) }

func pickValues(out []float64, from []int64, every int, divisor float64) {
	pickValuesPortable(out, from, every, divisor)
}

func (c *crossing) choose(lead int64, every int) { c.choosePortable(lead, every) }

func (p *packed) addEvery(out []int32, from, every int, base, sign int32) {
	p.addEveryPortable(out, from, every, base, sign)
}

func runningTotals(list []int32) { runningTotalsPortable(list) }
