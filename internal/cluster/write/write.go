// Package write holds what a query node and a store say to each other about
// writes: the batch of samples for one shard, its receipt, and the calls around them.
//
// Every call may be repeated, and a copy may arrive late, without harm. A batch
// names a series by its digest, which the shard's index keeps. So neither end
// remembers anything about the other, and a new leader knows what the old one did.
package write

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/storage/exemplars/exemplarspb"
)

// The methods that a store serves. The requests of commit, leader and applied start with the shard's id.
const (
	MethodCommit   = "write"
	MethodRelay    = "relay"
	MethodLeader   = "leader"
	MethodApplied  = "applied"
	MethodSettings = "settings"
)

// MaxAhead is how far past the present a sample may be.
const MaxAhead = 10 * time.Minute

// An Origin is what the sender of a batch says about it.
type Origin struct {
	Backfill bool
	// After is the Stamp of any receipt of this shard that the sender had before
	// it sent the batch, or 0. It shows that the batch is no older than that.
	After int64
	// Again says that this is a resend, of records that were all in the batch whose receipt had the
	// stamp After. A sample that was too new then is now refused, so there is no third try.
	Again bool
	// InRound says that the batch has left at its leader's turn, so other query nodes' batches are about to arrive too. It is no part of the log entry.
	InRound bool
	// Range has the hashes of all the batch's series. A shard that lacks any of it stores nothing: see Receipt.Moved.
	// The zero value stands for the range of a shard that has had no part in a split.
	Range topology.Range
	// Pulses are those of HA senders, for every shard. They take effect before the batch's records.
	Pulses []*Pulses
	// Exemplars, unless nil, name their series by digest, and take effect after the records. They need cluster version 4.
	Exemplars *exemplarspb.List
	// Placement is nil if no series in the batch has a row, and the cluster's epoch is 0. It needs cluster version 4.
	Placement *Placement
	// Relabelled is nil in a backfill and before cluster version 5, and then the shard does not look for merged series.
	Relabelled *Relabelled
}

const (
	backfillFlag = 1 << iota
	againFlag
	rangeFlag
	inRoundFlag
	pulsesFlag
	exemplarsFlag
	placementFlag
	relabelledFlag
)

func (o Origin) Encode(e *wire.Encoder) {
	var flags byte
	if o.Backfill {
		flags |= backfillFlag
	}
	if o.Again {
		flags |= againFlag
	}
	if !o.Range.IsZero() {
		flags |= rangeFlag
	}
	if o.InRound {
		flags |= inRoundFlag
	}
	if len(o.Pulses) > 0 {
		flags |= pulsesFlag
	}
	if o.Exemplars != nil {
		flags |= exemplarsFlag
	}
	if o.Placement != nil {
		flags |= placementFlag
	}
	if o.Relabelled != nil {
		flags |= relabelledFlag
	}
	e.Byte(flags)
	e.Varint(o.After)
	if flags&rangeFlag != 0 {
		o.Range.Encode(e)
	}
	if flags&pulsesFlag != 0 {
		e.Count(len(o.Pulses))
		for _, p := range o.Pulses {
			e.Message(p)
		}
	}
	if o.Exemplars != nil {
		e.Message(o.Exemplars)
	}
	if o.Placement != nil {
		e.Message(o.Placement)
	}
	if o.Relabelled != nil {
		e.Message(o.Relabelled)
	}
}

// DecodeOrigin reads what Encode wrote.
func DecodeOrigin(d *wire.Decoder) Origin {
	flags := d.Byte()
	o := Origin{Backfill: flags&backfillFlag != 0, Again: flags&againFlag != 0, InRound: flags&inRoundFlag != 0, After: d.Varint()}
	if flags&rangeFlag != 0 {
		o.Range = topology.DecodeRange(d)
	}
	if flags&pulsesFlag != 0 {
		for range d.Count() {
			p := new(Pulses)
			d.Message(p)
			o.Pulses = append(o.Pulses, p)
		}
	}
	if flags&exemplarsFlag != 0 {
		o.Exemplars = new(exemplarspb.List)
		d.Message(o.Exemplars)
	}
	if flags&placementFlag != 0 {
		o.Placement = new(Placement)
		d.Message(o.Placement)
	}
	if flags&relabelledFlag != 0 {
		o.Relabelled = new(Relabelled)
		d.Message(o.Relabelled)
	}
	return o
}

// NewBatch starts a request to write to one shard, with room for size bytes of records.
func NewBatch(shard int, origin Origin, size int) *RecordWriter {
	var w RecordWriter
	w.B = make([]byte, 0, size+32)
	w.Int(shard)
	origin.Encode(&w.Encoder)
	return &w
}

// ByWayOf returns what to ask of a store, for a call that only a shard's leader answers. Any other store passes it on.
func ByWayOf(store, leader, method string, request []byte) (string, []byte) {
	if store == leader {
		return method, request
	}
	var e wire.Encoder
	e.String(leader)
	e.String(method)
	return MethodRelay, append(e.B, request...)
}

// ParseReceipt reads the reply to a call of MethodCommit.
func ParseReceipt(reply []byte) (Receipt, error) {
	d := wire.NewDecoder(reply)
	receipt := decodeReceipt(d)
	return receipt, d.Finish()
}

// Leader asks a replica who leads its shard. The answer is its own name only if
// it takes writes now, and may be empty. An error says why it is of no help.
func Leader(ctx context.Context, holder *transport.Peer, shard int) (string, error) {
	var e wire.Encoder
	e.Int(shard)
	name, err := holder.Poll(ctx, MethodLeader, e.B) // nothing else would soon find out that an idle link is dead
	return string(name), err
}

// Applied returns once a replica has the entry of a receipt on its disk, and shows it to every query.
func Applied(ctx context.Context, holder *transport.Peer, shard int, index uint64) (topology.Committed, error) {
	var e wire.Encoder
	e.Int(shard)
	e.Uvarint(index)
	return AskToConfirm(ctx, holder, MethodApplied, e.B)
}

// ProposeSettings asks the leader of the deciding shard to commit s, and returns
// the settings in force after that entry. They are s only if no other proposal
// had taken that version, or a higher one.
func ProposeSettings(ctx context.Context, leader transport.Caller, s settings.Settings) (settings.Settings, error) {
	var e wire.Encoder
	s.Encode(&e)
	reply, err := leader.Call(ctx, MethodSettings, e.B)
	if err != nil {
		return settings.Settings{}, err
	}
	d := wire.NewDecoder(reply)
	s = settings.Decode(d)
	return s, d.Finish()
}
