// Package wal is a write-ahead log of opaque records, in checksummed segments.
//
// What Open replays is always a prefix of what was appended, in whole batches.
// Short of damage, that prefix holds every batch whose Append succeeded. The
// log cannot tell damage to its last batch from a write cut short by a crash,
// nor itself from an older copy: its user must allow for both.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	magic   = "fanout wal"
	version = 4
	pattern = "%010d.wal"

	// segmentRecords ends a segment of small records early, since the log's user
	// keeps a Position in memory for each. A large segment may have that many for each recordsBytes.
	segmentRecords = 16 << 10
	recordsBytes   = 16 << 20
)

// ErrUnreadable is wrapped in the error of an Open that could not read a segment. It has changed nothing.
var ErrUnreadable = errors.New("a segment cannot be read")

// A Position is where a record is, and how to know it when it is read back.
type Position struct {
	Segment           uint32
	offset, size, sum uint32
}

// Size returns the record's length in bytes.
func (p Position) Size() int { return int(p.size) }

type segment struct {
	id      uint32
	file    File
	size    int // bytes that are synced
	records int
}

// A Log is not safe for concurrent use.
type Log struct {
	disk         Disk
	segmentBytes int
	segments     []*segment // with consecutive ids
	ragged       bool       // a failed write may have left bytes behind the last batch
	beyond       []uint32   // files that do not continue the log
	owed         Keeper     // unless nil, it has yet to copy what will be cut off
	damage       error
	doubt        error
}

// Open replays the log on disk, which may be empty, and cuts off whatever
// follows its sound prefix. A record's bytes are valid only during the call.
func Open(disk Disk, segmentBytes int, replay func(Position, []byte) error) (*Log, error) {
	l := &Log{disk: disk, segmentBytes: segmentBytes}
	if err := l.load(replay); err != nil {
		return nil, errors.Join(fmt.Errorf("open the log: %w", err), l.Close())
	}
	return l, nil
}

func (l *Log) load(replay func(Position, []byte) error) error {
	ids, err := segmentsOn(l.disk)
	if err != nil {
		return err
	}
	for i := 0; i < len(ids) && l.damage == nil; i++ {
		if err := l.loadSegment(ids[i], i == len(ids)-1, replay); err != nil {
			return err
		}
	}
	l.beyond = ids[len(l.segments):]
	if keeper, ok := l.disk.(Keeper); ok && cmp.Or(l.damage, l.doubt) != nil {
		l.owed = keeper
	}
	if err := l.cutOff(); l.owed == nil || l.damage != nil || len(l.segments) == 0 {
		return err
	}
	// A power cut may have torn that batch, and must need no operator. So the log can be read, and Append tries again.
	l.ragged = true
	return errors.Join(l.newest().file.Sync(), l.disk.Sync())
}

// cutOff removes whatever follows the last sound batch.
func (l *Log) cutOff() error {
	if l.owed != nil {
		if err := l.keep(l.owed); err != nil {
			return fmt.Errorf("%w, and nothing is cut off until there is a copy (%w): free some space or replace the disk", cmp.Or(l.damage, l.doubt), err)
		}
		l.owed = nil
	}
	// Newest first, so that a crash in between still leaves a prefix.
	for i, id := range slices.Backward(l.beyond) {
		if err := l.disk.Remove(nameOf(id)); err != nil {
			return err
		}
		l.beyond = l.beyond[:i]
		if err := l.disk.Sync(); err != nil {
			return err
		}
	}
	if len(l.segments) == 0 {
		return nil
	}
	// A killed process leaves writes that can be read but are not yet durable.
	return errors.Join(l.trim(), l.disk.Sync())
}

func (l *Log) keep(keeper Keeper) error {
	s := l.newest()
	if s == nil {
		return keeper.Keep("")
	}
	if err := keeper.Keep(nameOf(s.id)); err != nil {
		return err
	}
	file, _, err := l.disk.Open(nameOf(s.id))
	if err != nil {
		return err
	}
	s.file, file = file, s.file
	return file.Close()
}

func segmentsOn(disk Disk) ([]uint32, error) {
	names, err := disk.List()
	var ids []uint32
	for _, name := range names {
		var id uint32
		if _, err := fmt.Sscanf(name, pattern, &id); err == nil && name == nameOf(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids, err
}

func nameOf(id uint32) string { return fmt.Sprintf(pattern, id) }

func (l *Log) loadSegment(id uint32, last bool, replay func(Position, []byte) error) error {
	file, size, err := l.disk.Open(nameOf(id))
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	} else if err != nil {
		return err
	}
	if last { // its last batch may be one whose sync failed, and nothing must be built on that
		file.Uncache()
	}
	s, data := &segment{id: id, file: file}, make([]byte, size)
	if n, err := file.ReadAt(data, 0); n < len(data) {
		return errors.Join(fmt.Errorf("%w: %w", ErrUnreadable, err), file.Close())
	}
	if s.size, err = l.checkPreface(id, data); s.size == 0 {
		err = errors.Join(err, file.Close())
	} else {
		l.segments = append(l.segments, s)
		err = s.replay(data, replay)
	}
	spoilt := s.size == 0 || s.size < len(data)
	if spoilt && (!last || hasFrameAfter(data, id, s.size)) {
		l.damage = fmt.Errorf("log segment %s is damaged at byte %d", nameOf(id), s.size)
	} else if spoilt && !isCutShort(data, id, s.size) {
		l.doubt = fmt.Errorf("the last batch of log segment %s is torn or damaged", nameOf(id))
	}
	return err
}

// preface is a segment's first record. It holds the size of the segment
// before, which shows when that one has lost whole batches from its end.
func preface(previousSize int) []byte {
	var e wire.Encoder
	e.String(magic)
	e.Int(version)
	e.Int(previousSize)
	return e.B
}

// checkPreface returns where a segment's records start, or 0 if the segment
// does not continue the log.
func (l *Log) checkPreface(id uint32, data []byte) (int, error) {
	body := frameAt(data, id, 0)
	if body == nil {
		return 0, nil
	}
	d := wire.NewDecoder(wire.NewDecoder(body).Bytes())
	if m, v := d.String(), d.Int(); m != magic || v != version {
		return 0, fmt.Errorf("%s has format %d, but this program reads only %d: run the version of Fanout that wrote it", nameOf(id), v, version)
	}
	if s := l.newest(); s != nil && (s.id+1 != id || s.size != d.Int()) {
		return 0, nil
	}
	return headerBytes + len(body), nil
}

func (s *segment) replay(data []byte, replay func(Position, []byte) error) error {
	for {
		body := frameAt(data, s.id, s.size)
		if body == nil {
			return nil
		}
		s.size += headerBytes + len(body)
		for d := wire.NewDecoder(body); len(d.B) > 0; s.records++ {
			record := d.Bytes()
			if err := errors.Join(d.Err(), replay(positionOf(record, s.id, s.size-len(d.B)), record)); err != nil {
				return err
			}
		}
	}
}

// Damage says why Open had to drop batches that were once durable, if it did.
func (l *Log) Damage() error { return l.damage }

// Doubt is not nil if Open has dropped a last batch that may once have been durable.
func (l *Log) Doubt() error { return l.doubt }

// Append writes one or more records as a batch, and syncs once. After an error
// the batch may or may not survive a crash, and the log can still be used.
func (l *Log) Append(records [][]byte) ([]Position, error) {
	if l.ragged {
		if err := l.cutOff(); err != nil {
			return nil, err
		}
	}
	s := l.newest()
	if s == nil || s.size >= l.segmentBytes || s.records >= l.mostRecords() {
		if err := l.roll(); err != nil {
			return nil, err
		}
		s = l.newest()
	}
	positions, err := s.write(records)
	l.ragged = err != nil
	return positions, err
}

func (s *segment) write(records [][]byte) ([]Position, error) {
	size := headerBytes
	for _, r := range records {
		size += 4 + len(r)
	}
	frame, positions := appendFrame(make([]byte, 0, size), s.id, s.size, records)
	if _, err := s.file.WriteAt(frame, int64(s.size)); err != nil {
		return nil, err
	}
	if err := s.file.Sync(); err != nil {
		_ = s.file.Truncate(int64(s.size)) // at once, since a restart might be unable to read what is left
		return nil, err
	}
	s.size += len(frame)
	s.records += len(records)
	return positions, nil
}

func (l *Log) trim() error {
	s := l.newest()
	if err := s.file.Truncate(int64(s.size)); err != nil {
		return err
	}
	return s.file.Sync()
}

func (l *Log) roll() error {
	previous := l.newest()
	if previous == nil {
		previous = &segment{}
	}
	file, _, err := l.disk.Open(nameOf(previous.id + 1))
	if err != nil {
		return err
	}
	s := &segment{id: previous.id + 1, file: file}
	if _, err = s.write([][]byte{preface(previous.size)}); err == nil {
		err = l.disk.Sync()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.segments = append(l.segments, s)
	return nil
}

func (l *Log) newest() *segment {
	if len(l.segments) == 0 {
		return nil
	}
	return l.segments[len(l.segments)-1]
}

// Read returns a record of a segment that has not been dropped.
func (l *Log) Read(p Position) ([]byte, error) { return l.segments[p.Segment-l.Oldest()].read(p) }

// OldestReader returns a Read for the first segment that any goroutine may call,
// until that segment is dropped.
func (l *Log) OldestReader() func(Position) ([]byte, error) { return l.segments[0].read }

func (s *segment) read(p Position) ([]byte, error) {
	record := make([]byte, p.size)
	if n, err := s.file.ReadAt(record, int64(p.offset)); n < len(record) {
		return nil, fmt.Errorf("read log segment %s: %w", nameOf(p.Segment), err)
	}
	if checksum(record) != p.sum {
		return nil, fmt.Errorf("log segment %s is damaged at byte %d", nameOf(p.Segment), p.offset)
	}
	return record, nil
}

func (l *Log) mostRecords() int { return segmentRecords * max(1, l.segmentBytes/recordsBytes) }

// EndSegment has the next Append begin a new segment.
func (l *Log) EndSegment() {
	if s := l.newest(); s != nil {
		s.records = l.mostRecords()
	}
}

// Segments returns how many segments the log has.
func (l *Log) Segments() int { return len(l.segments) }

// Oldest returns the number of the first segment. The log must have one.
func (l *Log) Oldest() uint32 { return l.segments[0].id }

// DropOldest deletes the first segment, which must not be the only one.
func (l *Log) DropOldest() error {
	s := l.segments[0]
	if err := l.disk.Remove(nameOf(s.id)); err != nil {
		return err
	}
	l.segments = l.segments[1:]
	return errors.Join(l.disk.Sync(), closeRemoved(s.file))
}

func (l *Log) Close() error {
	var err error
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	l.segments = nil
	return err
}
