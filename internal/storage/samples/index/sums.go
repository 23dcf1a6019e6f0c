package index

import "github.com/fanoutdb/fanout/internal/storage/samples/mapped"

// A Sum is two numbers that are added up over a series' labels.
type Sum struct{ A, B uint64 }

func (s Sum) plus(more Sum) Sum { return Sum{s.A + more.A, s.B + more.B} }

// SumOf adds up a function over the labels of a key.
func SumOf(key []byte, of func(name, value string) Sum) (sum Sum) {
	for name, value := range KeyPairs(key) {
		sum = sum.plus(of(name, value))
	}
	return sum
}

// Sums returns SumOf as a function, for one goroutine, of a series' id. It is for a long pass in the order of ids: a label
// that many series share is read about once, and their rows push nothing out of the verified sectors that queries use.
func (x Index) Sums(of func(name, value string) Sum) func(ID) Sum {
	const places = 1 << 14
	type summed struct {
		after uint32 // 1 + the pair
		Sum
	}
	var known []summed
	var last *Segment
	var starts, items mapped.Window
	var key []byte
	return func(id ID) (sum Sum) {
		s, isSegment := x.part(id).(*Segment)
		if !isSegment {
			key = x.AppendKey(key[:0], id)
			return SumOf(key, of)
		}
		if s != last {
			last, known = s, make([]summed, places)
		}
		row, ok := s.row(id)
		if !ok {
			return sum
		}
		bounds := s.rows.starts.Through(&starts, int(row), int(row)+2)
		for _, pair := range s.rows.items.Through(&items, int(bounds[0]), int(bounds[1])) {
			k := &known[pair%places]
			if k.after != pair+1 {
				*k = summed{pair + 1, SumOf(s.pairs.at(pair), of)}
			}
			sum = sum.plus(k.Sum)
		}
		return sum
	}
}
