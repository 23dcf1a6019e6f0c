package index

import "iter"

// Sums yields, in order, each series from an id on, with the sum of what weigh returns for its labels. A label that
// many series of a segment share is weighed about once.
func (x Index) Sums(from ID, weigh func(name, value string) uint64) iter.Seq2[ID, uint64] {
	return func(yield func(ID, uint64) bool) {
		for _, p := range x {
			more := true
			switch p := p.(type) {
			case *Segment:
				more = p.Last() < from || p.sums(from, weigh, yield)
			case *Recent:
				more = p.sums(from, weigh, yield)
			}
			if !more {
				return
			}
		}
	}
}

func (s *Segment) sums(from ID, weigh func(name, value string) uint64, yield func(ID, uint64) bool) bool {
	const places = 1 << 16
	type weighed struct {
		after  uint32 // 1 + the pair
		weight uint64
	}
	known := make([]weighed, min(places, s.pairs.starts.Len()))
	for row, _ := s.row(max(from, s.first())); int(row) < s.Len(); row++ {
		var sum uint64
		for _, pair := range s.rows.at(row) {
			k := &known[pair%places]
			if k.after != pair+1 {
				name, value, _ := cutPair(alias(s.pairs.at(pair)))
				*k = weighed{pair + 1, weigh(name, value)}
			}
			sum += k.weight
		}
		if !yield(s.id(row), sum) {
			return false
		}
	}
	return true
}

func (r *Recent) sums(from ID, weigh func(name, value string) uint64, yield func(ID, uint64) bool) bool {
	keys := r.snapshot()
	for id := max(from, r.base); int(id-r.base) < len(keys); id++ {
		var sum uint64
		for key := keys[id-r.base]; key != ""; {
			var name, value string
			name, value, key = cutPair(key)
			sum += weigh(name, value)
		}
		if !yield(id, sum) {
			return false
		}
	}
	return true
}
