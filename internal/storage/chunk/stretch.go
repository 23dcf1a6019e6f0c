package chunk

// A Stretch is some consecutive windows, nearly all of which have no drop and have their first and last samples
// at the same distances from their edges, as punctual scrapes do. One factor extrapolates all of those.
type Stretch struct {
	From, To int // of the Seeker's windows
	// Before and After are the distances. Gaps bounds the gaps between a window's samples: see GapsSuffice.
	Before, After, Gaps int64
	// Odd has a bit for each window from From on that is not like the rest. Only for those does
	// the Seeker have First and Last, whose ranks may then also be just a bound.
	Odd []uint64

	// The integers of window From+i are item i*every of these. Its first is firsts plus bridges, if there are any.
	// Each list has room for 2*lanes more.
	firsts, bridges, lasts []int64
	every                  int
	divisor                float64
}

// GapsSuffice reports whether a bound on the gaps between a window's samples is as good to extrapolate by
// as their count. That only decides whether an edge is over 1.1 mean gaps from its sample, and
// if it is not with the most gaps, it is not with fewer. It is false for a window with under two samples.
func GapsSuffice(most, width, before, after int64) bool {
	return float64(max(before, after))*float64(most) < 1.09*float64(width-before-after)
}

// markOdd marks window From+i, and reports whether it was not marked before.
func (s *Stretch) markOdd(i int) bool {
	word, bit := &s.Odd[uint(i)/64], uint64(1)<<(uint(i)%64)
	was := *word & bit
	*word |= bit
	return was == 0
}

// Values returns the first and the last of window From+i, unless that is odd.
func (s *Stretch) Values(i int) (first, last float64) {
	x := s.firsts[i*s.every]
	if s.bridges != nil {
		x += s.bridges[i*s.every]
	}
	return toFloat(x, s.divisor), toFloat(s.lasts[i*s.every], s.divisor)
}

// scalePortable is Scale on any processor.
func (s *Stretch) scalePortable(from int, factor, least float64, out []float64) int {
	if s.divisor == 1 && from < len(out) {
		at := from * s.every
		if s.bridges == nil {
			return from + scaleWhole(s.firsts[at:], s.lasts[at:], s.every, factor, least, out[from:])
		}
		return from + scaleBridged(s.firsts[at:], s.bridges[at:], s.lasts[at:], s.every, factor, least, out[from:])
	}
	for i := from; i < len(out); i++ {
		first, last := s.Values(i)
		if first < (last-first)*least {
			return i
		}
		out[i] = (last - first) * factor
	}
	return len(out)
}

func scaleWhole(firsts, lasts []int64, every int, factor, least float64, out []float64) int {
	firsts = firsts[:len(lasts)]
	for i, at := 0, 0; i < len(out); i, at = i+1, at+every {
		last, first := float64(lasts[at]), float64(firsts[at])
		if first < (last-first)*least {
			return i
		}
		out[i] = (last - first) * factor
	}
	return len(out)
}

func scaleBridged(firsts, bridges, lasts []int64, every int, factor, least float64, out []float64) int {
	firsts, bridges = firsts[:len(lasts)], bridges[:len(lasts)]
	for i, at := 0, 0; i < len(out); i, at = i+1, at+every {
		last, first := float64(lasts[at]), float64(firsts[at]+bridges[at])
		if first < (last-first)*least {
			return i
		}
		out[i] = (last - first) * factor
	}
	return len(out)
}
