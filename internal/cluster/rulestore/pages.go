package rulestore

// pageBytes bounds the texts in a reply, but for its last.
const pageBytes = 1 << 20

// CutToPage leaves only the hashes of the groups that do not fit in a page. Update asks for those again.
func (r *Reply) CutToPage() {
	var sent int
	for i, g := range r.Groups {
		if sent >= pageBytes && len(g.Text) > 0 {
			r.Groups[i] = &Group{Hash: g.Hash}
		} else {
			sent += len(g.Text)
		}
	}
}

// learn adds a page's groups to those that are known, and reports whether another page is due.
func (r *Request) learn(page *Reply, known map[uint64]*Group) bool {
	had, lacks := len(known), false
	for _, g := range page.Groups {
		if len(g.Text) > 0 {
			r.Known, known[g.Hash] = append(r.Known, g.Hash), g
		}
		lacks = lacks || known[g.Hash] == nil
	}
	return lacks && len(known) > had
}
