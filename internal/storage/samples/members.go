package samples

// AppendStored appends the view's series from some id on, of all tenants and in order, until dst is full.
func (v *View) AppendStored(dst []ID, from ID) []ID {
	for base, p := range v.spans.table.pages() {
		if base+(pageIDs-1) < from {
			continue
		}
		for id := range members(base, p.alive.Load()) {
			if len(dst) == cap(dst) || id >= v.next {
				return dst
			}
			if id >= from {
				dst = append(dst, id)
			}
		}
	}
	return dst
}
