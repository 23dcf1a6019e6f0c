package index

import "slices"

// SharedKey returns the key of the labels that all of some series have, with the same values. The ids may be in any order.
//
// Within a segment, a series' labels are a few ascending numbers. So it compares those, and reads the
// text of a series only if that lacks a label that all before it have.
func (x Index) SharedKey(ids []ID) (shared []byte) {
	var key []byte
	pairs := make([][]uint32, len(x)) // for each segment, nil or the numbers of the pairs in shared
	for n, id := range ids {
		i := len(x) - 1
		for i > 0 && x[i].first() > id {
			i--
		}
		var own []uint32
		s, ok := x[i].(*Segment)
		if ok {
			if row, found := s.row(id); found {
				own = s.rows.at(row)
			}
		}
		if pairs[i] != nil && hasAll(own, pairs[i]) {
			continue
		}
		key = x.AppendKey(key[:0], id)
		if n == 0 {
			shared = slices.Clone(key)
		}
		before := len(shared)
		if shared = keepPairsOf(shared, key); len(shared) == 0 {
			return nil
		}
		if len(shared) < before {
			clear(pairs)
		}
		for _, pair := range own {
			if name, _ := cutString(alias(s.pairs.at(pair))); KeyValue(shared, name) != "" {
				pairs[i] = append(pairs[i], pair)
			}
		}
	}
	return shared
}

// hasAll takes two ascending lists.
func hasAll(list, wanted []uint32) bool {
	for _, n := range list {
		if n == wanted[0] {
			if wanted = wanted[1:]; len(wanted) == 0 {
				return true
			}
		}
	}
	return false
}

// keepPairsOf removes from a key, in place, the pairs that another lacks.
func keepPairsOf(key, other []byte) []byte {
	kept := key[:0]
	for rest := alias(key); rest != ""; {
		name, value, after := cutPair(rest)
		if KeyValue(other, name) == value {
			kept = append(kept, rest[:len(rest)-len(after)]...)
		}
		rest = after
	}
	return kept
}
