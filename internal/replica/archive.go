package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/wal"
)

// An archive holds committed entries that have been cut from the write-ahead
// log, for as long as some replica of their shard lacks them. It is empty on a
// healthy cluster. Raft does not know of it, a restart does not read it, and
// losing any part of it costs only a snapshot.
type archive struct {
	disk  wal.Disk
	files []archiveFile // oldest first
	bytes atomic.Int64  // of the files

	writing bool
	tried   map[int]uint32 // by shard: the last segment that was archived, or could not be
}

// An archiveFile holds one shard's entries from one segment of the log:
//
//	offset of each entry, and of the end (4 each) | entries
//	entry: CRC of the rest (4) | term of the entry before (8) | its record in the log
type archiveFile struct {
	segment     uint32
	shard       int
	first, last uint64
	size        int64
}

const (
	archivePattern     = "%010d-%d-%d-%d.entries"
	archiveEntryHeader = 12
)

// archiveLimit returns how large an archive of that size may be: a tenth of the
// disk, but never so large that compactions and the log itself run out of room.
func archiveLimit(size, free, total int64) int64 {
	return min(total/10, size+free-min(total/20, 8<<30))
}

func (f archiveFile) name() string {
	return fmt.Sprintf(archivePattern, f.segment, f.shard, f.first, f.last)
}

// load lists the files. One whose entries are still in the log may have been cut short by a crash.
func (a *archive) load(logs map[int]*log) error {
	a.tried = map[int]uint32{}
	names, err := a.disk.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		var f archiveFile
		if _, err := fmt.Sscanf(name, archivePattern, &f.segment, &f.shard, &f.first, &f.last); err != nil || name != f.name() {
			continue
		}
		file, size, err := a.disk.Open(name)
		if err != nil {
			continue // which costs a snapshot at worst
		}
		f.size = size
		a.add(f)
		if err := file.Close(); err != nil {
			return err
		}
	}
	a.remove(math.MaxInt, func(f archiveFile) bool { return logs[f.shard] == nil || f.last > logs[f.shard].base.index })
	return nil
}

func (a *archive) add(f archiveFile) {
	a.files = append(a.files, f)
	a.bytes.Add(f.size)
}

// remove deletes up to limit of the unwanted files, oldest first.
func (a *archive) remove(limit int, unwanted func(archiveFile) bool) {
	a.files = slices.DeleteFunc(a.files, func(f archiveFile) bool {
		if limit == 0 || !unwanted(f) {
			return false
		}
		limit--
		a.bytes.Add(-f.size)
		_ = a.disk.Remove(f.name()) // or else the next start finds it again
		return true
	})
}

// find returns the file that holds an entry.
func (a *archive) find(shard int, index uint64) (archiveFile, bool) {
	for _, f := range a.files {
		if f.shard == shard && f.first <= index && index <= f.last {
			return f, true
		}
	}
	return archiveFile{}, false
}

// write makes the file from the entries that follow one of priorTerm.
func (f *archiveFile) write(disk wal.Disk, priorTerm uint64, slots []slot, read func(wal.Position) ([]byte, error)) (err error) {
	file, _, err := disk.Open(f.name())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	f.size = 4 * int64(len(slots)+1)
	offsets := binary.LittleEndian.AppendUint32(nil, uint32(f.size))
	for _, s := range slots {
		f.size += archiveEntryHeader + int64(s.at.Size())
		offsets = binary.LittleEndian.AppendUint32(offsets, uint32(f.size))
	}
	w := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), 256<<10) // keeps its first error for Flush
	_, _ = w.Write(offsets)
	var entry []byte
	for _, s := range slots {
		record, err := read(s.at)
		if err != nil {
			return err
		}
		entry = append(binary.LittleEndian.AppendUint64(append(entry[:0], 0, 0, 0, 0), priorTerm), record...)
		binary.LittleEndian.PutUint32(entry, crc32.ChecksumIEEE(entry[4:]))
		_, _ = w.Write(entry)
		priorTerm = s.term
	}
	if err := w.Flush(); err != nil {
		return err
	}
	return errors.Join(file.Sync(), disk.Sync())
}

// read returns the entries from index on: one, and more while they fit in maxBytes.
func (f archiveFile) read(disk wal.Disk, index uint64, maxBytes int) (b excerpt, err error) {
	file, size, err := disk.Open(f.name())
	if err != nil {
		return excerpt{}, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	errDamaged := fmt.Errorf("%s is damaged", f.name())
	offsets := make([]byte, 4*(f.last-index+2))
	if n, _ := file.ReadAt(offsets, 4*int64(index-f.first)); n < len(offsets) {
		return excerpt{}, errDamaged
	}
	offset := func(i int) int64 { return int64(binary.LittleEndian.Uint32(offsets[4*i:])) }
	count := 0
	for ; count < len(offsets)/4-1 && (count == 0 || offset(count+1)-offset(0) <= int64(maxBytes)); count++ {
		if offset(count+1) < offset(count)+archiveEntryHeader || offset(count+1) > size {
			return excerpt{}, errDamaged
		}
	}
	data := make([]byte, offset(count)-offset(0))
	if n, _ := file.ReadAt(data, offset(0)); n < len(data) {
		return excerpt{}, errDamaged
	}
	for i := range count {
		entry := data[offset(i)-offset(0) : offset(i+1)-offset(0)]
		if binary.LittleEndian.Uint32(entry) != crc32.ChecksumIEEE(entry[4:]) {
			return excerpt{}, errDamaged
		}
		record := entry[archiveEntryHeader:]
		e, err := entryIn(record)
		if err != nil || wire.NewDecoder(record).Int() != f.shard || e.GetIndex() != index+uint64(i) {
			return excerpt{}, errDamaged
		}
		b.entries = append(b.entries, e)
	}
	b.previous = position{binary.LittleEndian.Uint64(data[4:]), index - 1}
	return b, nil
}

// readArchive reads on another goroutine. A file that cannot be read is given up, and yields no entries.
func (c *core) readArchive(f archiveFile, index uint64, maxBytes int, done func(excerpt)) {
	c.host.run(func() func() {
		b, err := f.read(c.archive.disk, index, maxBytes)
		return func() {
			if err != nil {
				c.logger.Warn("cannot read archived entries; a replica that needs them will get them elsewhere", "err", err)
				c.archive.remove(1, func(other archiveFile) bool { return other == f })
			}
			done(b)
		}
	})
}

// compact drops the log's oldest segment once no sound machine needs its
// entries, and those that any other replica lacks are in the archive.
func (c *core) compact() {
	c.pruneArchive()
	length := c.file.Segments() // as release goes by it
	if c.hurriesLog() {
		if length == 1 {
			c.file.EndSegment()
		}
		length = max(length, keptSegments+1)
	}
	if c.file.Segments() <= 1 || c.writeErr != nil || c.archive.writing {
		return
	}
	oldest, free := c.file.Oldest(), true
	for _, g := range c.held() {
		free = g.release(g.log.lastIn(oldest), length) && free
	}
	if !free || c.startArchiving(oldest) {
		return
	}
	for _, l := range c.logs {
		// Even a log with no entry in the segment may have its state there.
		l.cut(l.baseAt(l.lastIn(oldest)))
	}
	if !c.save(nil) {
		return
	}
	if err := c.file.DropOldest(); err != nil {
		c.logger.Warn("cannot delete a segment of the log", "err", err)
	}
}

// release reports whether the log can be cut at index. If it cannot, release starts what will allow
// it, such as a checkpoint. A short log waits until every replica has saved its entries. A longer one
// waits only for peers that Raft is still feeding, and at mostSegments for no peer.
func (g *Group) release(index uint64, segments int) bool {
	l := g.log
	switch {
	case index == l.base.index:
		return true
	case index > l.commit:
		if segments > keptSegments+len(g.core.held()) {
			g.rewriteUncommitted()
		}
		return false
	case g.dependsOnOwnFiles() && g.machine.Durable() < index:
		return false // a reload will need the entries
	case g.sound() && g.machine.Durable() < index:
		if g.applied >= index && segments > keptSegments {
			g.checkpoint()
		}
		return false
	case segments <= keptSegments:
		return g.leastNeed() >= index
	case !g.peersShowLog(index):
		return false // its machine lacks the entries
	}
	// A peer that Raft is still feeding would otherwise have to stop, and start again from the archive.
	return segments >= mostSegments || !slices.ContainsFunc(l.configuration().members(), func(name string) bool {
		r := g.recentReport(name)
		return r != nil && l.base.index <= r.last.index && r.last.index < index
	})
}

// rewriteUncommitted moves the entries that cannot be cut to the log's newest
// segment. A replica that has fallen behind may never hear that they were committed.
func (g *Group) rewriteUncommitted() {
	l := g.log
	if entries, _ := l.Entries(l.commit+1, l.last().index+1, math.MaxUint64); l.damage == nil {
		g.core.save([]ready{{g, raft.Ready{Entries: entries, MustSync: true}}})
	}
}

// need returns the index up to which this replica could recover from its own disk, if it restarted
// now. Peers keep the entries after it. It is 0 while the replica needs a snapshot.
func (g *Group) need() uint64 {
	l, durable := g.log, g.machine.Durable()
	switch {
	case !g.canReplay():
		return 0
	case durable < l.base.index:
		return durable
	}
	return max(durable, min(l.commit, l.savedCommit))
}

// leastNeed returns the least need of any store that has the shard, or is to get it.
func (g *Group) leastNeed() uint64 {
	least := g.need()
	for _, name := range slices.Concat(g.log.configuration().members(), g.wanted) {
		if r := g.reportOf(name); r != nil {
			least = min(least, r.need)
		} else if name != g.core.name {
			return 0
		}
	}
	return least
}

// startArchiving reports whether a segment has entries to archive before it is dropped.
func (c *core) startArchiving(segment uint32) bool {
	a := &c.archive
	for _, g := range c.held() {
		l := g.log
		f := archiveFile{segment: segment, shard: g.shard, first: l.base.index + 1, last: l.lastIn(segment)}
		if a.tried[g.shard] == segment || f.last < f.first || g.leastNeed() >= f.last {
			continue
		}
		priorTerm, slots, read := l.base.term, slices.Clone(l.slots[:f.last-l.base.index]), c.file.OldestReader()
		a.writing, a.tried[g.shard] = true, segment
		c.host.run(func() func() {
			err := f.write(a.disk, priorTerm, slots, read)
			return func() {
				a.writing = false
				if a.add(f); err != nil {
					c.logger.Warn("cannot keep log entries for a replica that lacks them; it may need a snapshot", "shard", f.shard, "err", err)
					a.remove(1, func(other archiveFile) bool { return other == f })
				}
			}
		})
		return true
	}
	return false
}

// pruneArchive deletes a few files that nobody needs, or that the disk has no room for.
func (c *core) pruneArchive() {
	a := &c.archive
	if len(a.files) == 0 {
		return
	}
	needs := map[int]uint64{}
	for _, g := range c.held() {
		if g.log.exists() {
			needs[g.shard] = g.leastNeed()
		}
	}
	// A log that starts anew might not continue the same history, so none of its files may stay.
	a.remove(math.MaxInt, func(f archiveFile) bool { _, kept := needs[f.shard]; return !kept })
	free, total := c.host.diskSpace()
	limit := archiveLimit(a.bytes.Load(), free, total)
	a.remove(4, func(f archiveFile) bool { return f.last <= needs[f.shard] || a.bytes.Load() > limit })
}
