package deletion

import (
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

// Recent returns the sorted marks of all series that a shard has deleted between two stamps, and maybe
// of others. It fails if the replica does not know them all.
func Recent(ctx context.Context, holder *transport.Peer, shard int, from, through int64) ([]Mark, error) {
	var e wire.Encoder
	e.Int(shard)
	e.Varint(from)
	e.Varint(through)
	reply, err := holder.Call(ctx, MethodRecent, e.B)
	marks := make([]Mark, len(reply)/4)
	for i := range marks {
		marks[i] = Mark(binary.LittleEndian.Uint32(reply[4*i:]))
	}
	slices.Sort(marks)
	return marks, err
}

// ServeRecent answers a call of Recent.
func ServeRecent(request []byte, find func(shard int, from, through int64) ([]Mark, error)) (reply []byte, _ error) {
	d := wire.NewDecoder(request)
	shard, from, through := d.Int(), d.Varint(), d.Varint()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	marks, err := find(shard, from, through)
	for _, m := range marks {
		reply = binary.LittleEndian.AppendUint32(reply, uint32(m))
	}
	return reply, err
}
