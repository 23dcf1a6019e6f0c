package index

import "github.com/fanoutdb/fanout/internal/base/budget"

// CountPairs visits each label of some series, whose ids ascend, with how many of them have it. It may
// visit a label several times, and those counts then add up. It reads no string twice in one segment.
func (x Index) CountPairs(ids []ID, account *budget.Account, visit func(name, value string, series int) error) error {
	for p, ids := range x.split(ids) {
		if err := p.countPairs(ids, account, visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *Segment) countPairs(ids []ID, account *budget.Account, visit func(name, value string, series int) error) error {
	// A segment with very many pairs takes several passes, each with a few counts for each series.
	pairs := s.pairs.starts.Len() - 1
	atOnce := min(pairs, max(2*len(ids), 1<<14))
	if err := account.Reserve(4 * int64(atOnce)); err != nil {
		return err
	}
	defer account.Release(4 * int64(atOnce))
	counts := make([]uint32, atOnce)
	for from := uint32(0); int(from) < pairs; {
		rows, next := rowFinder{Segment: s}, uint32(pairs)
		for _, id := range ids {
			row, ok := rows.find(id)
			if !ok {
				continue
			}
			for _, pair := range s.rows.at(row) {
				if int(pair-from) < atOnce {
					counts[pair-from]++
				} else if pair > from {
					next = min(next, pair)
					break
				}
			}
		}
		for i, n := range counts {
			if n == 0 {
				continue
			}
			name, value, _ := cutPair(alias(s.pairs.at(from + uint32(i))))
			if err := visit(name, value, int(n)); err != nil {
				return err
			}
		}
		if err := account.Err(); err != nil {
			return err
		}
		clear(counts)
		from = next
	}
	return nil
}

func (r *Recent) countPairs(ids []ID, _ *budget.Account, visit func(name, value string, series int) error) error {
	keys := r.snapshot()
	for _, id := range ids {
		for pair := range keys.pairsOf(int(id - r.base)) {
			name, value, _ := cutPair(pair)
			if err := visit(name, value, 1); err != nil {
				return err
			}
		}
	}
	return nil
}
