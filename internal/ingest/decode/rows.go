package decode

import (
	"encoding/binary"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Nearly every series of version 1.0 is a row: it has one float and nothing else, no flaw, and the sender of the series
// before it. Rows are read many at a time, straight into the sink's memory. Whatever is not plainly one is left to the rest of the decoder.

// RowsAtOnce is so few that their keys are still in the processor's nearest cache when the sink gets them.
const RowsAtOnce = 32

// A RowSink is a Sink that also takes rows.
type RowSink interface {
	// KeyRoom lends the memory for the keys of the next rows. It may be empty.
	KeyRoom() []byte
	// AddRows is StartSeries and Add for each row. All have the sender of the last series. Their keys follow each other in KeyRoom.
	AddRows([]Row) error
}

// A Row is a series with its sample.
type Row struct {
	Hash, jobHash, instanceHash topology.Hash // as in a label
	marks                       marks

	KeyEnd int
	T      int64
	F      float64
}

// Target returns a Series' JobHash and TargetHash.
func (r *Row) Target() (job, target topology.Hash) {
	if r.marks&jobMark != 0 {
		job = r.jobHash
	}
	return job, job + r.instanceHash
}

// MayHaveCounterpart is as in a Series.
func (r *Row) MayHaveCounterpart() bool { return r.marks&counterpartMark != 0 }

// rowMarks are those in which a row must be like the series before it.
const rowMarks = invalidMark | reservedMark | metricMark | 0xff

// A rowScan is what scanRows reads and advances.
type rowScan struct {
	message []byte
	at      int // of the next series, and at least 8
	lacking int // where a label of that series begins that the cache lacks, or 0

	keys     []byte
	keyBytes int
	rows     [RowsAtOnce]Row
	count    int

	// These make a row like the series before.
	hidden     []byte // begins each key, and has pairSlack to spare
	leastOrder uint64 // which all labels must be above
	marks      marks  // of rowMarks
	dropped    marks
	ofSender   uint64 // as in sums, if any labels are dropped

	// After a try in vain, so many series are not tried.
	rest, resting int
}

// mostLacking is how many new labels a row may have. The scan begins the series again after each.
const mostLacking = 3

// readRows follows a series of version 1.0. It adds the rows that follow in f, and returns how many they are.
func (d *Decoder) readRows(f *Fields) (count int, err error) {
	scan, s := &d.scan, &d.series
	if scan.resting > 0 {
		scan.resting--
		return 0, nil
	}
	if d.rows == nil || f.at < shortestField || !scan.follow(s) {
		return 0, nil
	}
	for scan.message, scan.at = f.Message, f.at; ; {
		scan.keys, scan.keyBytes, scan.count = d.rows.KeyRoom(), 0, 0
		for lacking, of := 0, 0; ; lacking++ {
			if scanRows(s.cache, &s.orders, scan); of != scan.at {
				lacking, of = 0, scan.at
			}
			if scan.lacking == 0 || lacking == mostLacking || s.cache.isFull() || !s.learnField(scan.message[scan.lacking:]) {
				break
			}
		}
		if count += scan.count; scan.count > 0 {
			err = d.rows.AddRows(scan.rows[:scan.count])
		}
		if err != nil || scan.count < RowsAtOnce || count >= foresightSeries {
			break
		}
	}
	if f.at = scan.at; count == 0 {
		scan.rest = min(2*scan.rest+1, RowsAtOnce)
	} else {
		scan.rest = 0
	}
	scan.resting = scan.rest / 2
	return count, err
}

// follow reports whether rows can follow a finished series.
func (scan *rowScan) follow(s *Series) bool {
	has := s.sums.marks
	if s.Flaw != "" || has&reservedMark != 0 || has.replicaOf() != 0 && (s.dropped == 0 || s.senders.lastLabels != s.sums.ofSender) {
		return false
	}
	scan.hidden, scan.marks, scan.dropped, scan.ofSender, scan.leastOrder = s.key[:s.hidden], has&rowMarks, marks(s.dropped), 0, 0
	if s.dropped != 0 {
		scan.ofSender = s.sums.ofSender
	}
	if s.hidden > 0 {
		scan.leastOrder = hiddenOrder
	}
	return true
}

// learnField adds the label with which some fields begin to the cache, if it can be found there by its bytes.
func (s *Series) learnField(fields []byte) bool {
	field := fields[:2+int(fields[1])]
	name, value, ok := parseLabel(field[2:])
	if ok = ok && isFindable(field, name, value); ok {
		s.cache.addField(field, name, value, &s.Source)
	}
	return ok
}

// zeroBytes is usualBytes for a sample whose value is left out, since it is zero.
const zeroBytes = usualBytes - 9

// scanRowsPlainly reads rows until it has no room for another, or meets anything else.
func scanRowsPlainly(c *labelCache, orders *labelOrders, scan *rowScan) {
	for scan.lacking = 0; scan.count < RowsAtOnce && scan.at+4 <= len(scan.message) && scan.message[scan.at] == byte(v1Series); scan.count++ {
		size, sizeBytes := shortVarint(binary.LittleEndian.Uint32(scan.message[scan.at:]) >> 8)
		start, row := scan.at+1+int(sizeBytes), &scan.rows[scan.count]
		end := start + int(size)
		if size>>14 != 0 || size <= zeroBytes || end > len(scan.message) || scan.keyBytes+len(scan.hidden)+int(size)+pairSlack > len(scan.keys) {
			return
		}
		count, taken := findFieldsPlainly(c, scan.message[start:end-zeroBytes], c.series[:mostOrdered])
		rest := scan.message[start+taken : end]
		if rest[0] == byte(v1Label) && count < mostOrdered && 2+int(rest[1]) <= len(rest)-zeroBytes {
			scan.lacking = start + taken
		}
		if count == 0 || !row.setSample(rest) {
			return
		}
		own, key := c.series[:count], scan.keys[scan.keyBytes:]
		orders.repeat(own)
		var s sums
		joinLabelsPlainly(c, own, scan.dropped, key[copy(key, scan.hidden):], &s)
		if s.ascending != count || c.labels[own[0]].order <= scan.leastOrder || s.marks&rowMarks != scan.marks || scan.dropped != 0 && s.ofSender != scan.ofSender {
			return
		}
		scan.at, scan.keyBytes = end, scan.keyBytes+len(scan.hidden)+s.keyBytes
		row.Hash, row.jobHash, row.instanceHash, row.marks, row.KeyEnd = s.hash, s.jobHash, s.instanceHash, s.marks, scan.keyBytes
	}
}

// setSample reports whether some fields are just one usual sample.
func (r *Row) setSample(fields []byte) (ok bool) {
	var whole [usualBytes]byte
	switch {
	case len(fields) == usualBytes:
		whole = [usualBytes]byte(fields)
	case len(fields) == zeroBytes && fields[0] == byte(seriesSample) && fields[1] == zeroBytes-2:
		whole[0], whole[1], whole[2] = byte(seriesSample), usualBytes-2, byte(sampleValue)
		copy(whole[usualBytes-(zeroBytes-2):], fields[2:])
	}
	r.T, r.F, ok = usualSample(&whole)
	return ok
}
