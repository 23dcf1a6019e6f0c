package samples

import "github.com/fanoutdb/fanout/internal/storage/samples/mapped"

// Most stored series have ended, and their spans no longer change. So a checkpoint leaves the times of its
// idle pages, which have had no write since the one before, in a second file that many checkpoints share.

// leastIdlePages is the fewest that are worth a file: 1.25 MiB.
const leastIdlePages = 1024

// idle reports whether the page's times are all in a file.
func (p *spanPage) idle() bool { return p.times.Load() == nil }

// saveSpans writes the frozen spans of the checkpoint that follows last, and hands the new files to files.
func (db *DB) saveSpans(frozen *spans, last *spanFile, files *draft) (_ *spanFile, err error) {
	idle := last.idle
	idleAt := func(p *spanPage) uint32 {
		if saved := p.saved.Load(); p.idle() && saved.file == idle {
			return saved.idleAt
		}
		return 0
	}
	var idlePages, shared int
	for _, p := range frozen.table.pages() {
		if p.idle() {
			idlePages++
		}
		if idleAt(p) != 0 {
			shared++
		}
	}
	if idle != nil && 2*shared <= len(idle.times()) { // It is mostly of series that are forgotten, or written to again.
		idle, shared = nil, 0
	}
	// A new idle file is written once the lack of it has cost twice its size.
	wasted := last.wasted + idlePages - shared
	if idlePages >= db.leastIdlePages && wasted >= 2*idlePages {
		path := files.newPath(db.dir, spansSuffix)
		if err := frozen.writeTimes(path, (*spanPage).idle, func(*mapped.Writer) {}); err != nil {
			return nil, err
		}
		if idle, err = openSpanFile(path); err != nil {
			return nil, err
		}
		wasted, idleAt = 0, countIdle()
	}
	f, err := frozen.save(files.newPath(db.dir, spansSuffix), idleAt)
	if err != nil {
		return nil, err
	}
	f.wasted, f.forgetting = wasted, frozen.forgetting
	f.link(idle)
	return f, nil
}

// countIdle returns a function that numbers the idle pages that it is given, from 1 on.
func countIdle() func(*spanPage) uint32 {
	var count uint32
	return func(p *spanPage) uint32 {
		if !p.idle() {
			return 0
		}
		count++
		return count
	}
}

func (f *spanFile) times() []savedSpans { return mapped.Cast[savedSpans](f.Section(0)) }

// link gives a file that nobody reads yet its idle file, which is nil if it has no idle pages.
func (f *spanFile) link(idle *spanFile) {
	f.idle = idle
	for i := range f.pages {
		if p := &f.pages[i]; p.idleAt != 0 {
			p.file, p.savedSpans = idle, &idle.times()[p.idleAt-1]
		}
	}
}

// files returns the file and then its idle file, as far as they exist.
func (f *spanFile) files() (files []*mapped.File) {
	for ; f != nil && f.File != nil; f = f.idle {
		files = append(files, f.File)
	}
	return files
}
