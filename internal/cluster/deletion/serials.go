package deletion

import (
	"cmp"
	"context"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Census names some series of a shard.
type Census struct {
	Shard     int
	Hashes    topology.Range // that the shard must have
	DeletedAt int64          // the stamp of a deletion that the replica must have
	Series    []samples.Digest
}

// Serials returns each series' serial. If the replica lacks the series, that is the least that it can get.
// Query nodes need it only for the exemplars that they took under cluster version 3.
func Serials(ctx context.Context, holder *transport.Peer, c Census) ([]write.Serial, error) {
	var e wire.Encoder
	e.Int(c.Shard)
	c.Hashes.Encode(&e)
	e.Varint(c.DeletedAt)
	for _, digest := range c.Series {
		e.B = append(e.B, digest[:]...)
	}
	reply, err := holder.Call(ctx, MethodSerials, e.B)
	d, serials := wire.NewDecoder(reply), make([]write.Serial, len(c.Series))
	for i := range serials {
		d.Varint()
		serials[i] = write.Serial(d.Uvarint())
	}
	return serials, cmp.Or(err, d.Finish())
}

// ServeSerials answers a call of Serials.
func ServeSerials(request []byte, find func(Census) ([]write.Serial, error)) ([]byte, error) {
	d := wire.NewDecoder(request)
	c := Census{Shard: d.Int(), Hashes: topology.DecodeRange(d), DeletedAt: d.Varint()}
	for size := len(samples.Digest{}); d.Err() == nil && len(d.B) >= size; {
		c.Series = append(c.Series, samples.Digest(d.Take(size)))
	}
	if err := d.Finish(); err != nil {
		return nil, err
	}
	serials, err := find(c)
	var e wire.Encoder
	for _, serial := range serials {
		e.Varint(0) // Release 0.3.0 reads a stamp that is no later than the series' creation.
		e.Uvarint(uint64(serial))
	}
	return e.B, err
}
