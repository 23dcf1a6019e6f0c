package write

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Row is consecutive records that are floats of one time, name their series by id, and have no sender. The samples of a
// scrape come so. Any other record is a Row of its own, which has that Record.
type Row struct {
	T      int64
	IDs    []samples.ID
	Values []float64
	Record *Record
}

// Rows is a few records of a log entry, which are valid until the next are read.
type Rows struct {
	List []Row
	// IDs has each id that the records have. Values is beside it, and means nothing for a histogram.
	IDs    []samples.ID
	Values []float64
	Others []Record // that are in no row of floats

	ids    [RecordsAtOnce]samples.ID
	values [RecordsAtOnce]float64
}

// NextRows is Next and Digest for one who applies the records. It returns nil at the end, or after an error.
func (r *RecordReader) NextRows() *Rows {
	rows := &r.rows
	rows.List = rows.List[:0]
	ids, others := 0, 0 // so far
	for ids+others < RecordsAtOnce && r.hasMore(ids+others) {
		record := &r.records[others]
		if !r.readUsual(record) && !r.read(record) {
			break
		}
		from := ids
		if record.ID != 0 {
			rows.ids[ids], rows.values[ids] = samples.ID(record.ID-1), record.F
			ids++
		}
		if record.ID-1 > math.MaxUint32 || record.Sender != 0 || record.Histogram != nil {
			rows.List = append(rows.List, Row{T: record.T, Record: record})
			others++
			continue
		}
		ids += r.readShort(rows.ids[ids:RecordsAtOnce-others], rows.values[ids:])
		if last := len(rows.List) - 1; last >= 0 && rows.List[last].Record == nil && rows.List[last].T == record.T {
			from -= len(rows.List[last].IDs)
			rows.List = rows.List[:last]
		}
		rows.List = append(rows.List, Row{T: record.T, IDs: rows.ids[from:ids], Values: rows.values[from:ids]})
	}
	if len(rows.List) == 0 {
		return nil
	}
	rows.IDs, rows.Values, rows.Others = rows.ids[:ids], rows.values[:ids], r.records[:others]
	r.Digest(rows.Others)
	return rows
}

// readShort reads the short records that come next, and returns how many. It leaves any that is unusual, and the last few.
// Its only branches are those that end it, since the sizes of tags and values follow no pattern.
func (r *RecordReader) readShort(ids []samples.ID, values []float64) (n int) {
	const tagBytes, continues = 2, 0x8080808080808080
	b, id := r.in.B, r.lastID
	for values = values[:len(ids)]; n < len(ids) && len(b) >= tagBytes+8; n++ {
		more := uint64(b[0] >> 7)
		tag := uint64(b[0]&0x7f) | uint64(b[1])<<7&-more
		step, value := parseShortTag(tag)
		if tag >= 1<<(7*tagBytes) || tag&(1<<valueBits-1) != senderTag || tag == senderTag || id+uint64(step)-1 > math.MaxUint32 {
			break
		}
		rest, ifInteger := b[1+more:], -value
		word := binary.LittleEndian.Uint64(rest)
		sizeBits := bits.TrailingZeros64(^word & continues & ifInteger) // 64 for a float
		if uint64(sizeBits)&ifInteger == 64 {
			break
		}
		integer := math.Float64bits(float64(int64(wire.JoinSevens(word & (1<<(sizeBits&63) - 1)))))
		id, b = id+uint64(step), rest[(sizeBits+1)/8:]
		ids[n], values[n] = samples.ID(id-1), math.Float64frombits(integer&ifInteger|word&^ifInteger)
	}
	r.in.B, r.lastID = b, id
	return n
}
