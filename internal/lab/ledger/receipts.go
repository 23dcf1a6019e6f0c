package ledger

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// A Receipt records one write request that was answered for good. A sender that is far
// behind needs many requests to move its frontier once, and receipts say how far it has come meanwhile.
type Receipt struct {
	// Began is when the request was first sent, and Answered when its last attempt ended.
	Began, Answered time.Time
	Refused         bool
	// The request had the samples up to Through of a share's series in one region,
	// from the position First to Last, but only those of some families.
	Share       Share
	Families    []dataset.Family
	First, Last dataset.Position
	Through     int64
}

// Receipts holds receipts by slot. The zero value is empty.
type Receipts struct{ bySlot map[int][]*Receipt }

// Add takes a receipt. Those of one slot must come in the order of their answers.
func (all *Receipts) Add(r Receipt) {
	if all.bySlot == nil {
		all.bySlot = map[int][]*Receipt{}
	}
	for slot := r.First.Slot(); slot <= r.Last.Slot() && !r.Refused; slot += dataset.Regions {
		if r.Share.Holds(slot) {
			all.bySlot[slot] = append(all.bySlot[slot], &r)
		}
	}
}

// Through returns the time up to which a series' samples had been acknowledged
// by some moment, or the least int64 if no receipt tells.
func (all *Receipts) Through(s dataset.Series, by time.Time) int64 {
	list, at := all.bySlot[s.Target.Slot], s.Position()
	for i := sort.Search(len(list), func(i int) bool { return list[i].Answered.After(by) }) - 1; i >= 0; i-- {
		if list[i].First <= at && at <= list[i].Last && slices.Contains(list[i].Families, s.Family) {
			return list[i].Through
		}
	}
	return math.MinInt64
}
