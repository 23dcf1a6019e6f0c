package deletion

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Mark stands for a series, or for one job's metric. Others may have the same.
type Mark uint32

func MarkOf(d samples.Digest) Mark { return Mark(binary.LittleEndian.Uint32(d[len(d)-4:])) }

// Changes are what a shard has lately done that an old write could undo.
type Changes struct {
	Deleted []Mark
	Refusals
}

// HasDeleted reports whether a series may be among the deleted ones. It needs them in order, as Recent returns them.
func (c Changes) HasDeleted(d samples.Digest) bool {
	_, found := slices.BinarySearch(c.Deleted, MarkOf(d))
	return found
}

// Refusals tell which samples a limit on series may have refused that it would now take. All times are stamps, or 0 for never.
type Refusals struct {
	Last      map[Mark]int64 // by MarkOfMetric
	Forgotten int64          // any metric may have been refused until then
	Lapsed    int64          // the limits have had no more room since any later refusal
}

func MarkOfMetric(job, metric string) Mark {
	return Mark(31*xxhash.Sum64String(job) + xxhash.Sum64String(metric))
}

// LapsedSince reports whether a metric may have had a refusal, at a stamp or later, that no longer holds.
func (r Refusals) LapsedSince(stamp int64, metric Mark) bool {
	return min(max(r.Last[metric], r.Forgotten), r.Lapsed) >= max(stamp, 1)
}

// Recent returns a shard's Changes. They have, in order, all series that it has deleted between two
// stamps, and maybe others. It fails if the replica does not know them all.
func Recent(ctx context.Context, holder transport.Caller, shard int, from, through int64) (Changes, error) {
	var e wire.Encoder
	e.Int(shard)
	e.Varint(from)
	e.Varint(through)
	reply, err := holder.Call(ctx, MethodRecent, e.B)
	d := wire.NewDecoder(reply)
	c := Changes{Refusals: Refusals{Last: map[Mark]int64{}, Forgotten: d.Varint(), Lapsed: d.Varint()}}
	for range d.Count() {
		metric := Mark(d.Uvarint())
		c.Last[metric] = d.Varint()
	}
	for range d.Count() {
		c.Deleted = append(c.Deleted, Mark(d.Uvarint()))
	}
	slices.Sort(c.Deleted)
	return c, cmp.Or(err, d.Finish())
}

// ServeRecent answers a call of Recent.
func ServeRecent(request []byte, find func(shard int, from, through int64) (Changes, error)) ([]byte, error) {
	d := wire.NewDecoder(request)
	shard, from, through := d.Int(), d.Varint(), d.Varint()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	c, err := find(shard, from, through)
	var e wire.Encoder
	e.Varint(c.Forgotten)
	e.Varint(c.Lapsed)
	e.Count(len(c.Last))
	for metric, stamp := range c.Last {
		e.Uvarint(uint64(metric))
		e.Varint(stamp)
	}
	e.Count(len(c.Deleted))
	for _, m := range c.Deleted {
		e.Uvarint(uint64(m))
	}
	return e.B, err
}
