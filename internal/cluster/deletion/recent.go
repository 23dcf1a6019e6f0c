package deletion

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Mark stands for a deleted series. Other series may have the same.
type Mark uint32

func MarkOf(d samples.Digest) Mark { return Mark(binary.LittleEndian.Uint32(d[len(d)-4:])) }

// Changes are what a shard has lately done that an old write could undo.
type Changes struct {
	Deleted []Mark
	// Eased is the stamp up to which a limit on series may have refused samples that it would now take, or 0.
	Eased int64
}

// Recent returns a shard's Changes. They have, in order, all series that it has deleted between two
// stamps, and maybe others. It fails if the replica does not know them all.
func Recent(ctx context.Context, holder *transport.Peer, shard int, from, through int64) (Changes, error) {
	var e wire.Encoder
	e.Int(shard)
	e.Varint(from)
	e.Varint(through)
	reply, err := holder.Call(ctx, MethodRecent, e.B)
	d := wire.NewDecoder(reply)
	c := Changes{Eased: d.Varint()}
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
	e.Varint(c.Eased)
	e.Count(len(c.Deleted))
	for _, m := range c.Deleted {
		e.Uvarint(uint64(m))
	}
	return e.B, err
}
