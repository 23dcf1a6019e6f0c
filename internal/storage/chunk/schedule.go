package chunk

import (
	"math"
	"slices"
)

const (
	// maxGap is the most slots from one sample of a run to the next; a new run costs less.
	maxGap = 16
	// maxInterval lets one load hold the latenesses of two slots. It is over a day.
	maxInterval = 1 << 27
	// maxLength is the most milliseconds from a run's first sample to its last.
	maxLength = math.MaxUint32
	// Samples that keep to a grid for fewer than minRegular scrapes go into a run with none,
	// of at most maxIrregular samples, after which the encoder looks for a grid again.
	minRegular   = 16
	maxIrregular = 256
)

// A schedule is the encoder's model of one run's timestamps: an interval, and the slots that are
// missing or late.
type schedule struct {
	interval int64
	missing  []int   // slots with no sample
	late     []int64 // by slot; empty if every sample is punctual
}

// fit gives slots to as many of ts as fit in one run, and returns how many that is.
func (s *schedule) fit(ts []int64) int {
	for uint64(ts[len(ts)-1]-ts[0]) > maxLength {
		ts = ts[:len(ts)/2]
	}
	guess := typicalGap(ts)
	// A clock that drifts, or an interval that changes a little, fits for a shorter while.
	for n := len(ts); guess > 0; n /= 2 {
		var inexact int
		if n, inexact = s.number(ts[:n], guess); n < min(minRegular, len(ts)) {
			break
		}
		s.interval, s.late = guess, s.late[:0]
		if slots := int64(n + len(s.missing) - 1); inexact > n/2 {
			s.interval = (ts[n-1] - ts[0] + slots/2) / slots
		}
		if inexact == 0 || s.measureLate(ts[:n]) {
			return n
		}
	}
	ts = ts[:min(len(ts), maxIrregular)]
	s.interval, s.missing, s.late = 0, s.missing[:0], s.late[:0]
	for _, t := range ts {
		s.late = append(s.late, t-ts[0])
	}
	return len(ts)
}

// typicalGap is the median of the first few gaps, or 0 if that is no use as an interval.
func typicalGap(ts []int64) int64 {
	var gaps [15]int64
	n := min(len(gaps), len(ts)-1)
	for i := range n {
		gaps[i] = ts[i+1] - ts[i]
	}
	slices.Sort(gaps[:n])
	if gap := gaps[(n-1)/2]; gap > 0 && gap <= maxInterval {
		return gap
	}
	return 0
}

// number gives slots to the first n of ts, and counts the gaps that are not whole intervals.
func (s *schedule) number(ts []int64, interval int64) (n, inexact int) {
	s.missing = s.missing[:0]
	for n = 1; ; n++ {
		if n < len(ts) && ts[n]-ts[n-1] == interval { // Where no gap is, the call would cost more than all else.
			n += punctual(ts[n-1:min(len(ts), maxSlots-len(s.missing))], interval)
		}
		if n == len(ts) {
			return n, inexact
		}
		gap, next := ts[n]-ts[n-1], n+len(s.missing)
		slots := int64(1)
		if uint64(gap+interval/2-interval) >= uint64(interval) {
			slots = (gap + interval/2) / interval
		}
		if slots < 1 || slots > maxGap || next+int(slots) > maxSlots {
			return n, inexact
		}
		if gap != slots*interval {
			inexact++
		}
		for i := range int(slots) - 1 {
			s.missing = append(s.missing, next+i)
		}
	}
}

// measureLate fills s.late against the latest grid that no sample is early for, and reports
// whether every sample comes before the next slot is due.
func (s *schedule) measureLate(ts []int64) bool {
	s.late = resize(s.late, len(ts)+len(s.missing))
	first, due, missing, late := ts[0], ts[0], s.missing, s.late
	var lo, hi int64
	for slot := range late {
		if len(missing) > 0 && missing[0] == slot {
			late[slot], missing = late[slot-1], missing[1:]
		} else {
			d := ts[0] - due
			late[slot], lo, hi, ts = d, min(lo, d), max(hi, d), ts[1:]
		}
		due += s.interval
	}
	for slot := range late {
		late[slot] -= lo
	}
	return hi-lo < s.interval && first+lo <= first
}

// appendLate appends s.late in the smaller of two forms, and returns that form's flag.
func (s *schedule) appendLate(b []byte) ([]byte, byte) {
	count, most := 0, uint64(0)
	for _, d := range s.late {
		if d != 0 {
			count, most = count+1, max(most, uint64(d))
		}
	}
	if count == 0 {
		return b, 0
	}
	b = le.AppendUint32(le.AppendUint32(b, uint32(s.late[0])), uint32(most))
	if count > len(s.late)/2 {
		return appendPacked(b, s.late, widthOf(most)), allLate
	}
	var slots [maxSlots / 8]byte
	items := s.late[:0]
	for slot, d := range s.late {
		if d != 0 {
			slots[slot>>3] |= 1 << (slot & 7)
			items = append(items, d)
		}
	}
	b = append(le.AppendUint16(b, uint16(count)), slots[:(len(s.late)+7)/8]...)
	return appendPacked(b, items, widthOf(most)), someLate
}
