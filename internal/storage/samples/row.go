package samples

// AppendRow is Renew and Append for the floats of a scrape, which have one time. It stops before the first that is not the usual
// case: the newest sample of an active series, which fits in its last slot. It returns how many it has stored.
func (db *DB) AppendRow(t int64, ids []ID, values []float64) (stored int) {
	w := &db.writer
	if t < w.floor || w.undo.entry.index == 0 {
		return 0
	}
	for stored < len(ids) {
		n, whole := w.appendInPage(t, ids[stored:], values[stored:])
		if stored += n; !whole {
			break
		}
	}
	w.head.samples += stored
	return stored
}

// appendInPage is AppendRow for the leading series that share a page of ids. It also reports whether it has stored all of those.
func (w *writer) appendInPage(t int64, ids []ID, values []float64) (stored int, whole bool) {
	h, u, first := w.head, w.undo, ids[0]
	spans, page, records := w.spans.table.page(first), h.table.page(first), u.series.page(first)
	if spans == nil || page == nil || records == nil || !spans.owned {
		return 0, false
	}
	usual, times, tips, slabs := spans.marks.active()&page.opened, spans.times.Load(), page.tips, h.slabs.Load()
	if times == nil || tips == nil { // which also spares the loads by which the compiler would check them
		return 0, false
	}
	values = values[:len(ids)]
	for i, id := range ids {
		if id/pageIDs != first/pageIDs {
			return i, true
		}
		at, v := id%pageIDs, values[i]
		if usual&bit(id) == 0 || t <= times[at].last.Load() {
			return i, false
		}
		end := &tips[at]
		s := slabs.slot(end.slot)
		st := h.place(slabs, s, end, t, v)
		if st == 0 {
			return i, false
		}
		if previous := u.previous(records, id); !u.shares(t, previous) {
			u.addRecord(t, previous)
		}
		u.join(records, id)
		if t > h.maxT.Load() {
			h.maxT.Store(t)
		}
		h.show(s, end, st, t, v)
		releaseInt64(&times[at].last, t)
		spans.marks.current |= bit(id)
	}
	return len(ids), true
}
