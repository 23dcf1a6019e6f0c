package mapped

import "fmt"

const (
	lineSize = 64
	// windowSlack is the capacity that a Window's copies have beyond their length, so that decoders may load past their data.
	windowSlack = 128
	// A Window's buffer grows up to this size. A turn that needs more gets several.
	windowGrowth = 1 << 20
)

// A Window copies and verifies what is read once and mostly in order, such as chunks. It reuses
// its memory, and keeps the last sector, so that neighbours share one check. The zero value is ready.
type Window struct {
	use     *Use
	turn    uint64
	buffer  []byte
	at, end uint // the part of the body that buffer ends with
	earlier int  // bytes of the buffers that the turn has filled before this one
}

// Size returns the bytes that w and the copies of its last turn take.
func (w *Window) Size() int { return cap(w.buffer) + w.earlier }

// Copy returns a verified copy of b, which is a part of a section of u's file. It is valid until a
// call with another turn. Copy panics on damage, so it must be called under Catch.
func (w *Window) Copy(u *Use, b []byte, turn uint64) []byte {
	if len(b) == 0 {
		return nil
	}
	if u != w.use {
		w.use, w.at, w.end = u, 0, 0
	}
	from := u.file.offset(b)
	if to := from + uint(len(b)); from < w.at || to > w.end || turn != w.turn && uint(len(w.buffer)) > w.end-w.at {
		w.move(from, to, turn == w.turn, u.file.isRemote(b))
	}
	w.turn = turn
	return w.buffer[uint(len(w.buffer))-(w.end-from):][:len(b)]
}

// move has the buffer end with a part of the body that includes the given one.
func (w *Window) move(from, to uint, keepEarlier, isRemote bool) {
	whole := w.use.file.body
	if isRemote {
		whole = w.use.file.remote.data
	}
	at, end := from/sectorSize*sectorSize, min((to+sectorSize-1)/sectorSize*sectorSize, uint(len(whole)))
	var verified []byte
	if w.at <= from && from < w.end {
		at, end = from/lineSize*lineSize, max(end, w.end)
		verified = w.buffer[uint(len(w.buffer))-(w.end-at):]
	}
	if !keepEarlier {
		w.buffer, w.earlier = w.buffer[:0], 0
	}
	size := int(end - at)
	if len(w.buffer)+size+windowSlack > cap(w.buffer) {
		if len(w.buffer) > 0 {
			w.earlier += cap(w.buffer)
		}
		w.buffer = make([]byte, 0, max(size+8*windowSlack, min(cap(w.buffer)*3/2, windowGrowth)))
	}
	start := len(w.buffer)
	w.buffer, w.at, w.end = w.buffer[:start+size], 0, 0 // in case the read fails
	if n := copy(w.buffer[start:], verified); n < size && isRemote {
		w.use.readRemote(w.buffer[start+n:], at+uint(n))
	} else if n < size {
		w.use.read(w.buffer[start+n:], (at+uint(n))/sectorSize)
	}
	w.at, w.end = at, end
}

// Sum returns the checksum of a record that is read whole and by itself, so that its sectors would be too much to verify.
// The file keeps it in a Table, which binds it to its place.
func Sum(record []byte) uint32 { return extendSum(0, record) }

// CopySummed copies such a record of u's file to the start of dst, and returns the copy once that is verified. It panics on damage, so it must be called under Catch.
func (u *Use) CopySummed(dst, record []byte, sum uint32) []byte {
	if f := u.file; f.isRemote(record) {
		u.copyRemoteRecord(dst[:len(record)], f.offset(record), sum)
	} else if copyAndSum(dst, record, 0) != sum {
		u.lease.fail(&CorruptError{f.path, fmt.Sprintf("the record at byte %d fails its checksum", f.offset(record))})
	}
	return dst[:len(record)]
}
