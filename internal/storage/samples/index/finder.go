package index

// A Finder is Lookup for many digests, and for a caller to whom a wrong miss does no harm.
//
// A sender brings a target's series in the same order at every scrape, and that is the order in which they got their
// ids. So a series is mostly in the row after the one before it, and the search of a hash table, with its cache miss, can be spared.
type Finder struct {
	Files  []*SegmentFile
	Recent []*Recent

	file *SegmentFile // where the last series was, if in a file
	row  uint32
}

// AppendFound appends, for each digest, 1 + the id of its series, or 0.
func (f *Finder) AppendFound(dst []uint64, digests []*Digest, alive func(ID) bool) []uint64 {
	// After so many searches in a row, the digests seem to be in no order, and the next few are prefetched.
	const unordered, prefetched = 3, 64
	searches := 0
	for i, d := range digests {
		if id, ok := f.guess(d); ok && alive(id) {
			dst, searches = append(dst, uint64(id)+1), 0
			continue
		}
		if searches%prefetched == unordered {
			f.Prefetch(digests[i:min(i+prefetched, len(digests))])
		}
		searches++
		if id, ok := f.search(d, alive); ok {
			dst = append(dst, uint64(id)+1)
		} else {
			dst = append(dst, 0)
		}
	}
	return dst
}

func (f *Finder) guess(d *Digest) (ID, bool) {
	if f.file == nil {
		return 0, false
	}
	f.row++
	return f.file.hitAt(f.row, d)
}

func (f *Finder) search(d *Digest, alive func(ID) bool) (ID, bool) {
	for _, file := range f.Files {
		if id, row, ok := file.hit(d); ok && alive(id) {
			f.file, f.row = file, row
			return id, true
		}
	}
	f.file = nil
	for _, r := range f.Recent {
		if id, ok := r.lookup(d); ok && alive(id) {
			return id, true
		}
	}
	return 0, false
}

// Prefetch makes the coming searches for some digests cheaper.
func (f *Finder) Prefetch(digests []*Digest) {
	rest := append(make([]*Digest, 0, 256), digests...)
	for _, file := range f.Files {
		rest = file.Prefetch(rest)
	}
	for _, r := range f.Recent {
		r.Prefetch(rest)
	}
}
