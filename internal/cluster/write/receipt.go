package write

import (
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Reason says why a sample was not stored. Its number is part of the wire format.
type Reason uint8

const (
	Accepted      Reason = iota // stored now, or already there
	Sealed                      // at or before the seal
	TooNew                      // over MaxAhead past the present
	Conflict                    // the series has another value at that time
	Expired                     // older than retention
	Standby                     // another sender of its HA group has its target at that time
	TakeoverWaits               // it would depose a sender that may be about to return: send it again
	NoMemory                    // only cluster version 1 gave this: it had none for another series of an HA group just then
	HALimit                     // its HA group has too many senders, or there is no memory for another
	firstLimit                  // and those that follow: one series too many; see LimitReason

	// Deleted means that a deleted series had a sample at that time, or later. It needs cluster version 4.
	Deleted = firstLimit + Reason(samples.Populations)*Reason(scopes)

	// These three turn back the records of a series that the shard lacks, and its exemplars: see Receipt.Fence. They need cluster version 4.
	Elsewhere = Deleted + 1 // by the shard's row and epoch, the series may not begin here
	Crowded   = Deleted + 2 // its key has filled its quota here
	Full      = Deleted + 3 // a limit on series would refuse it here, and its key may yet get another window

	// Merged means that relabelling has given the series the labels of another, or another its labels. It needs cluster version 5.
	Merged = Full + 1
	// HolderLags means that the other series may have ended in time, but its samples are late: send it again.
	HolderLags = Merged + 1

	// Reasons is one more than the last.
	Reasons = HolderLags + 1
)

// LimitReason returns the reason that stands for one limit on series.
func LimitReason(p samples.Population, s Scope) Reason {
	return firstLimit + Reason(p)*Reason(scopes) + Reason(s)
}

// Limit is the inverse of LimitReason, for a reason that is one.
func (r Reason) Limit() (p samples.Population, s Scope, ok bool) {
	if r < firstLimit || r >= Deleted {
		return 0, 0, false
	}
	return samples.Population((r - firstLimit) / Reason(scopes)), Scope(r-firstLimit) % scopes, true
}

// A StoredLimit is how many series a shard may keep, idle ones included. Without this
// second limit, a sender that keeps replacing its series would grow the index until retention ends.
type StoredLimit struct {
	Series   int64 // 0 is no limit
	ByMemory bool  // the memory of the shard's leader sets it, and not the settings
}

// A Scope is the series that one limit counts, among those of a shard. Series
// without a job label count as one job, and those without a name as one metric.
type Scope uint8

// Scopes are checked in this order, from the narrowest to the widest, and a refusal names the first.
const (
	JobMetricScope Scope = iota // one metric within one job
	JobScope
	MetricScope
	ShardScope
	scopes
)

func (s Scope) String() string { return [...]string{"job_metric", "job", "metric", "shard"}[s] }

// SeriesLimits are the settings that limit a population of series. 0 is not set.
type SeriesLimits struct{ Shard, Job, Metric int64 }

// A Refusal names a record of a batch, counting from 0.
type Refusal struct {
	Record int
	Reason Reason
}

// A Serial counts the series of a shard in the order of their creation, from 1. A series that is
// deleted and written again gets a new one. A child goes on with its parent's.
type Serial uint32

// A Receipt says that a batch is committed, and which of its records were not stored.
type Receipt struct {
	// Unknown lists the records whose digests the shard does not have, in ascending order.
	// If there are any, nothing was committed, and the rest of the receipt but for History is empty.
	// The sender must send the batch again, with labels in place of those digests.
	// Stamp is set too if the batch may be older than a deletion, whose labels must not enter the log again.
	Unknown []int
	// Moved means that the shard lacks some of the batch's range, since it has split. It has stored nothing of
	// this copy of the batch, and the rest of the receipt may be empty. The sender must divide the records anew.
	Moved bool

	History  uint64 // of the shard, as the feed names it
	Era      uint64 // the ID of the log entry's feed.Era
	InEra    uint64 // and its Entries
	Index    uint64 // of the log entry
	Stamp    int64  // the same
	Seal     int64
	Refusals []Refusal // by Record
	// Limits are those on active series, to explain a refusal with.
	Limits SeriesLimits
	Stored StoredLimit // likewise
	// Again means that some records are neither stored nor refused. The sender
	// must send the batch once more, After this Stamp, and go by that receipt.
	Again bool
	// NextSerial is beyond those of all series that the shard had after the entry. It is 0 before cluster version 3.
	NextSerial Serial
	// LacksPulses means that the shard has left out some of the batch's pulses, and may take them later.
	LacksPulses bool
	// Fence is set if the reason of some refusal TurnsBack, or if some exemplars have no series here.
	Fence *Fence
}

func (r *Receipt) Encode(e *wire.Encoder) {
	e.Uvarint(r.History)
	e.Uint64(r.Era)
	e.Uvarint(r.InEra)
	e.Uvarint(r.Index)
	e.Varint(r.Stamp)
	e.Varint(r.Seal)
	e.Bool(r.Again)
	e.Bool(r.Moved)
	e.Varint(r.Limits.Shard)
	e.Varint(r.Limits.Job)
	e.Varint(r.Limits.Metric)
	e.Varint(r.Stored.Series)
	e.Bool(r.Stored.ByMemory)
	e.Count(len(r.Refusals))
	for _, refusal := range r.Refusals {
		e.Int(refusal.Record)
		e.Byte(byte(refusal.Reason))
	}
	e.Count(len(r.Unknown))
	for _, record := range r.Unknown {
		e.Int(record)
	}
	if r.NextSerial != 0 {
		e.Uvarint(uint64(r.NextSerial))
	}
	if r.LacksPulses || r.Fence != nil { // only from cluster version 4, which has serials
		e.Bool(r.LacksPulses)
	}
	if r.Fence != nil {
		e.Message(r.Fence)
	}
}

// decodeReceipt reads what Encode wrote.
func decodeReceipt(d *wire.Decoder) Receipt {
	r := Receipt{History: d.Uvarint(), Era: d.Uint64(), InEra: d.Uvarint(), Index: d.Uvarint(), Stamp: d.Varint(), Seal: d.Varint(), Again: d.Bool(), Moved: d.Bool()}
	r.Limits = SeriesLimits{d.Varint(), d.Varint(), d.Varint()}
	r.Stored = StoredLimit{d.Varint(), d.Bool()}
	for range d.Count() {
		refusal := Refusal{Record: d.Int(), Reason: Reason(d.Byte())}
		if refusal.Reason == Accepted || refusal.Reason >= Reasons {
			d.Fail(wire.ErrMalformed)
			break
		}
		r.Refusals = append(r.Refusals, refusal)
	}
	for range d.Count() {
		r.Unknown = append(r.Unknown, d.Int())
	}
	if len(d.B) > 0 {
		r.NextSerial = Serial(d.Uvarint())
	}
	r.LacksPulses = len(d.B) > 0 && d.Bool()
	if len(d.B) > 0 {
		r.Fence = new(Fence)
		d.Message(r.Fence)
	}
	return r
}
