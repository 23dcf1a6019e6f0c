package shard

import (
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Reason says why a sample was not stored. Its number is part of the wire format.
type Reason uint8

const (
	accepted   Reason = iota // stored now, or already there
	Sealed                   // at or before the seal
	TooNew                   // over MaxAhead past the present
	Conflict                 // the series has another value at that time
	Expired                  // older than retention
	firstLimit               // and those that follow: one series too many; see LimitReason

	// Reasons is one more than the last.
	Reasons = firstLimit + Reason(samples.Populations)*Reason(scopes)
)

// LimitReason returns the reason that stands for one limit on series.
func LimitReason(p samples.Population, s Scope) Reason {
	return firstLimit + Reason(p)*Reason(scopes) + Reason(s)
}

// Limit is the inverse of LimitReason, for a reason that is one.
func (r Reason) Limit() (p samples.Population, s Scope, ok bool) {
	if r < firstLimit || r >= Reasons {
		return 0, 0, false
	}
	return samples.Population((r - firstLimit) / Reason(scopes)), Scope(r-firstLimit) % scopes, true
}

// A Refusal names a record of a batch, counting from 0.
type Refusal struct {
	Record int
	Reason Reason
}

// A Receipt says that a batch is committed, and which of its records were not stored.
type Receipt struct {
	Index    uint64 // of the log entry
	Stamp    int64  // the same
	Seal     int64
	Refusals []Refusal // by Record
	// Limits are those on active series, to explain a refusal with.
	Limits SeriesLimits
	// Again means that some records are neither stored nor refused. The sender
	// must send the batch once more, After this Stamp, and go by that receipt.
	Again bool
}

func (r *Receipt) Encode(e *wire.Encoder) {
	e.Uvarint(r.Index)
	e.Varint(r.Stamp)
	e.Varint(r.Seal)
	e.Bool(r.Again)
	e.Varint(r.Limits.Shard)
	e.Varint(r.Limits.Job)
	e.Varint(r.Limits.Metric)
	e.Count(len(r.Refusals))
	for _, refusal := range r.Refusals {
		e.Int(refusal.Record)
		e.Byte(byte(refusal.Reason))
	}
}

// DecodeReceipt reads what Encode wrote.
func DecodeReceipt(d *wire.Decoder) Receipt {
	r := Receipt{Index: d.Uvarint(), Stamp: d.Varint(), Seal: d.Varint(), Again: d.Bool()}
	r.Limits = SeriesLimits{d.Varint(), d.Varint(), d.Varint()}
	for range d.Count() {
		refusal := Refusal{Record: d.Int(), Reason: Reason(d.Byte())}
		if refusal.Reason == accepted || refusal.Reason >= Reasons {
			d.Fail(wire.ErrMalformed)
			break
		}
		r.Refusals = append(r.Refusals, refusal)
	}
	return r
}
