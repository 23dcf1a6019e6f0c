package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/wal"
)

// A record in the write-ahead log is a shard, one of these kinds, and the rest.
const (
	stateRecord = iota + 1
	entryRecord
	emptyRecord // the log has no entries
)

func (p position) encode(e *wire.Encoder) {
	e.Uvarint(p.term)
	e.Uvarint(p.index)
}

func decodePosition(d *wire.Decoder) position { return position{decodeNumber(d), decodeNumber(d)} }

// decodeNumber reads a term or an index.
func decodeNumber(d *wire.Decoder) uint64 {
	n := d.Uvarint()
	if n > maxNumber {
		d.Fail(wire.ErrMalformed)
	}
	return n
}

func (f fork) encode(e *wire.Encoder) {
	e.Uvarint(f.term)
	f.kept.encode(e)
}

func decodeFork(d *wire.Decoder) fork {
	f := fork{decodeNumber(d), decodePosition(d)}
	if !f.possible() {
		d.Fail(fmt.Errorf("%w: no operator makes the fork %v", wire.ErrMalformed, f))
	}
	return f
}

func (b base) encode(e *wire.Encoder) {
	b.position.encode(e)
	e.Varint(b.stamp)
	b.configuration.encode(e)
}

func decodeBase(d *wire.Decoder) base {
	return base{decodePosition(d), d.Varint(), decodeConfiguration(d)}
}

func (b base) bytes() []byte {
	var e wire.Encoder
	b.encode(&e)
	return e.B
}

func parseBase(b []byte) (base, error) {
	d := wire.NewDecoder(b)
	return decodeBase(d), d.Finish()
}

// The flags of a state's record.
const (
	corruptBit = 1 << iota
	damagedBit
	splitBit // refilledTo and the seed's births follow
)

func (s state) record(shard int) []byte {
	e := wire.Encoder{B: make([]byte, 0, 96)}
	e.Int(shard)
	e.Byte(stateRecord)
	e.Uvarint(s.term)
	e.Uvarint(s.vote)
	e.Uvarint(s.commit)
	s.base.encode(&e)
	e.Bool(s.lost)
	var flags byte
	if s.machineCorrupt {
		flags |= corruptBit
	}
	if s.machineDamaged {
		flags |= damagedBit
	}
	if s.refilledTo > 0 || len(s.seed.births) > 0 {
		flags |= splitBit
	}
	e.Byte(flags)
	if flags&splitBit != 0 {
		e.Uvarint(s.refilledTo)
		e.Message(s.seed.births.message())
	}
	e.Uvarint(s.founder)
	s.boundFor.encode(&e)
	if s.backs.term != 0 || s.seed.term != 0 {
		e.String(s.backs.store)
		e.Uvarint(s.backs.term)
		s.seed.encode(&e)
		e.Varint(s.seed.stamp)
		encodeIdentities(&e, s.seed.ancestors)
	}
	return e.B
}

// records returns what saves the log's state. A cut may have dropped entries that are still on disk. Nothing in
// a base tells those from entries that follow it, so a log without entries says so.
func (l *log) records(shard int) [][]byte {
	if len(l.slots) > 0 {
		return [][]byte{l.record(shard)}
	}
	var e wire.Encoder
	e.Int(shard)
	e.Byte(emptyRecord)
	return [][]byte{e.B, l.record(shard)}
}

func decodeState(d *wire.Decoder) state {
	s := state{term: d.Uvarint(), vote: d.Uvarint(), commit: d.Uvarint(), base: decodeBase(d), lost: d.Bool()}
	flags := d.Byte()
	s.machineCorrupt, s.machineDamaged = flags&corruptBit != 0, flags&damagedBit != 0
	if flags&splitBit != 0 {
		s.refilledTo, s.seed.births = d.Uvarint(), decodeBirths(d)
	}
	s.founder, s.boundFor = d.Uvarint(), decodeConfiguration(d)
	if len(d.B) > 0 {
		s.backs, s.seed = pledge{d.String(), d.Uvarint()}, seed{decodeFork(d), d.Varint(), decodeIdentities(d), s.seed.births}
	}
	return s
}

func recordOf(shard int, entry *raftpb.Entry) []byte {
	e := wire.Encoder{B: make([]byte, 0, 32+len(entry.Data))}
	e.Int(shard)
	e.Byte(entryRecord)
	encodeEntry(&e, entry)
	return e.B
}

func encodeEntry(e *wire.Encoder, entry *raftpb.Entry) {
	e.Uvarint(entry.GetTerm())
	e.Uvarint(entry.GetIndex())
	e.Byte(byte(entry.GetType()))
	e.Bytes(entry.Data)
}

func decodeEntry(d *wire.Decoder) *raftpb.Entry {
	return &raftpb.Entry{Term: new(d.Uvarint()), Index: new(d.Uvarint()), Type: new(raftpb.EntryType(d.Byte())), Data: d.Bytes()}
}

func (l *log) read(at wal.Position) (*raftpb.Entry, error) {
	record, err := l.file.Read(at)
	if err != nil {
		return nil, err
	}
	return entryIn(record)
}

func entryIn(record []byte) (*raftpb.Entry, error) {
	d := wire.NewDecoder(record)
	_, _ = d.Int(), d.Byte()
	return decodeEntry(d), d.Finish()
}

// openLogs replays the write-ahead log into a log for each shard in it.
func openLogs(disk wal.Disk, segmentBytes int) (*wal.Log, map[int]*log, error) {
	logs := map[int]*log{}
	file, err := wal.Open(disk, segmentBytes, func(at wal.Position, record []byte) error {
		d := wire.NewDecoder(record)
		shard, kind := d.Int(), d.Byte()
		if logs[shard] == nil {
			logs[shard] = &log{}
		}
		switch l := logs[shard]; kind {
		case stateRecord:
			s := decodeState(d)
			l.cut(s.base)
			l.state = s
		case entryRecord:
			l.add(decodeEntry(d), at)
		case emptyRecord:
			l.slots, l.configurations = nil, nil
		default:
			return fmt.Errorf("a record is of unknown kind %d: run the version of Fanout that wrote it", kind)
		}
		return d.Finish()
	})
	if err != nil {
		return nil, nil, err
	}
	for _, l := range logs {
		l.file, l.dirty = file, file.Damage() != nil
		l.lost = l.lost || file.Damage() != nil
		// See neverHad.
		neverBegun := !l.exists() && !l.lost && len(l.slots) == 0
		if !neverBegun && (!l.exists() || l.first != l.base.index+1) { // its start is missing
			l.erase(l.base.configuration)
		}
		l.commit = min(l.commit, l.last().index)
		l.savedCommit = l.commit
	}
	return file, logs, nil
}

// foundingTerm is that of a new shard, before its first election.
const foundingTerm = 1

func foundingBase(stores []string) base {
	r := configuration{index: FoundingIndex, holders: stores, voters: stores}
	return base{position: position{foundingTerm, FoundingIndex}, configuration: r}
}

// found writes the first log of a node in a new cluster.
func found(disk wal.Disk, name string, shards [][]string, mark uint64) error {
	return writeFirstLog(disk, name, shards, func(shard int) (state, error) {
		b := foundingBase(shards[shard])
		return state{term: b.term, commit: b.index, base: b, founder: mark}, nil
	})
}

func writeFirstLog(disk wal.Disk, name string, shards [][]string, stateOf func(shard int) (state, error)) error {
	var records [][]byte
	for shard, stores := range shards {
		if slices.Contains(stores, name) {
			s, err := stateOf(shard)
			if err != nil {
				return err
			}
			records = append(records, s.record(shard))
		}
	}
	file, logs, err := openLogs(disk, defaultLogBytes)
	if err != nil {
		return err
	}
	if len(logs) > 0 {
		err = errors.New("this store already belongs to a cluster: start it instead, or use an empty folder")
	} else if len(records) > 0 {
		_, err = file.Append(records)
	}
	return errors.Join(err, file.Close())
}

// A proposal is the data of a normal entry. Raft's own entries have none.
type proposal struct {
	stamp        int64
	previous     int64  // the stamp of the proposal before it in the log, or 0 if that is not known
	id           uint64 // finds the caller, on the leader that made it
	recovery     uint64 // as in Entry
	wallOffset   int64  // Entry.Wall less the stamp
	appliedByAll uint64
	data         []byte
}

func (p proposal) encode() []byte {
	e := wire.Encoder{B: make([]byte, 0, 48+len(p.data))}
	e.Uint64(uint64(p.stamp))
	e.Uint64(p.id)
	e.Varint(p.stamp - p.previous)
	e.Uvarint(p.recovery)
	e.Varint(p.wallOffset)
	e.Uvarint(p.appliedByAll)
	return append(e.B, p.data...)
}

// entry goes by the upper half of the id, which a replica draws when it starts. It counts in the lower half.
func (p proposal) entry(e *raftpb.Entry) Entry {
	return Entry{Index: e.GetIndex(), Lead: p.id>>32<<32 + e.GetTerm(), Stamp: p.stamp, Wall: p.stamp + p.wallOffset, AppliedByAll: p.appliedByAll, Recovery: p.recovery, Data: p.data}
}

func proposalIn(e *raftpb.Entry) (proposal, bool) {
	if e.GetType() != raftpb.EntryNormal || len(e.Data) == 0 {
		return proposal{}, false
	}
	d := wire.NewDecoder(e.Data)
	p := proposal{stamp: int64(d.Uint64()), id: d.Uint64()}
	p.previous, p.recovery, p.wallOffset, p.appliedByAll = p.stamp-d.Varint(), d.Uvarint(), d.Varint(), d.Uvarint()
	p.data = d.B
	return p, d.Err() == nil
}
