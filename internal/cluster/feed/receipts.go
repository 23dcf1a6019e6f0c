package feed

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/base/shm"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// The MemoryFile trails what a node has acknowledged by a second or so. So the node also notes each receipt and strong read in shared
// memory, before it answers. That takes no system call and no disk, and outlasts a kill. The next process adds it to what the file says.

const (
	// slotsAt leaves room for the folder's path, with which package shm wants the file to begin.
	slotsAt = 8 << 10
	// A shard's slot has a word that counts the entries of the last era, and then the history, its timeline and a checksum.
	// The word ends in 16 bits of that checksum, so a receipt in the same era is a single store to memory.
	slotBytes = 8 + 8 + 1 + MostEras*(8+binary.MaxVarintLen64) + 8 + 7
)

// receipts is that file. Watcher.mu guards it. The zero value keeps nothing.
type receipts struct {
	file   *os.File
	mapped []byte
	slots  []byte     // the part of that from slotsAt on
	noted  []notedEra // by shard, for each slot
}

// A notedEra is the one in which a slot's timeline ends.
type notedEra struct {
	history, id uint64
	check       uint16
}

// KeepReceipts has the node note its receipts in a directory in shared memory, and takes up those of its last
// process. Call it before the first read or write. A node that cannot keep them still runs.
func (w *Watcher) KeepReceipts(shared, memoryPath string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.receipts.open(shared, filepath.Dir(memoryPath)); err != nil {
		w.receipts.giveUp(err)
		return
	}
	if !w.resumed { // To delete the MemoryFile is how an operator accepts a loss.
		clear(w.receipts.slots)
	}
	later := false
	for shard := range w.shards {
		own := w.memoryOf(shard)
		noted := own
		noted.history, noted.timeline = w.receipts.read(shard)
		if noted.history == own.history && own.history != 0 && noted.laterThan(own) {
			w.adopt(shard, noted)
			later = true
		}
	}
	if later { // The stores' first reports may have been judged already.
		for _, s := range w.stores {
			w.void(s)
		}
		w.view.Store(nil)
	}
}

func (r *receipts) open(shared, folder string) (err error) {
	if folder, err = filepath.Abs(folder); err != nil {
		return err
	}
	if r.file, err = shm.Open(shared, folder); err != nil {
		return err
	}
	var header wire.Encoder
	header.String(folder)
	if _, err := r.file.WriteAt(header.B, 0); err != nil {
		return err
	}
	info, err := r.file.Stat()
	if err != nil || info.Size() < slotsAt+slotBytes {
		return err
	}
	return r.mapSlots(int(info.Size()-slotsAt) / slotBytes)
}

// grow writes the new slots, so that a full directory is an error here, and no fault later.
func (r *receipts) grow(shards int) error {
	if _, err := r.file.WriteAt(make([]byte, shards*slotBytes-len(r.slots)), int64(slotsAt+len(r.slots))); err != nil {
		return err
	}
	return r.mapSlots(shards)
}

func (r *receipts) mapSlots(shards int) error {
	all, err := unix.Mmap(int(r.file.Fd()), 0, slotsAt+shards*slotBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	err = r.unmap()
	r.mapped, r.slots = all, all[slotsAt:]
	r.noted = append(r.noted, make([]notedEra, shards-len(r.noted))...)
	return err
}

func (r *receipts) unmap() error {
	if r.mapped == nil {
		return nil
	}
	return unix.Munmap(r.mapped)
}

func (r *receipts) close() error {
	if r.file == nil {
		return nil
	}
	err := errors.Join(r.unmap(), r.file.Close())
	*r = receipts{}
	return err
}

func (r *receipts) giveUp(err error) {
	slog.Warn("cannot keep receipts, so if this node is killed it will forget the last second of what it has heard; see --marks-dir", "err", errors.Join(err, r.close()))
}

// note records how far a shard's log is known to be committed.
func (r *receipts) note(shard int, known *shardRecord) {
	end := known.timeline.End()
	if r.file == nil || end.ID == 0 {
		return
	}
	if shard >= len(r.noted) {
		if err := r.grow(2*shard + 1); err != nil {
			r.giveUp(err)
			return
		}
	}
	slot, noted := r.slots[shard*slotBytes:][:slotBytes], &r.noted[shard]
	if noted.history != known.history || noted.id != end.ID {
		var e wire.Encoder
		e.Uint64(known.history)
		known.timeline.Encode(&e)
		sum := xxhash.Sum64(e.B)
		e.Uint64(sum)
		clear(slot[:8])
		copy(slot[8:], e.B)
		*noted = notedEra{known.history, end.ID, uint16(sum)}
	}
	if known.confirmed.ID == end.ID {
		end.Entries = max(end.Entries, known.confirmed.Entries)
	}
	binary.LittleEndian.PutUint64(slot, end.Entries<<16|uint64(noted.check))
}

// read returns a history of 0 for a slot that is empty, or that a kill has torn.
func (r *receipts) read(shard int) (history uint64, l Timeline) {
	if shard >= len(r.noted) {
		return 0, nil
	}
	slot := r.slots[shard*slotBytes:][:slotBytes]
	d := wire.NewDecoder(slot[8:])
	history, l = d.Uint64(), DecodeTimeline(d)
	sum := xxhash.Sum64(slot[8 : slotBytes-len(d.B)])
	if d.Uint64() != sum || d.Err() != nil || len(l) == 0 {
		return 0, nil
	}
	if word, last := binary.LittleEndian.Uint64(slot), &l[len(l)-1]; uint16(word) == uint16(sum) {
		last.Entries = max(last.Entries, word>>16)
	}
	return history, l
}
