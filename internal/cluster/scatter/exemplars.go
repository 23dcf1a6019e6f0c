package scatter

import (
	"cmp"
	"context"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/exemplars/exemplarspb"
)

// MethodExemplars asks one replica an ExemplarSearch. It needs cluster version 4.
const MethodExemplars = "exemplars.find"

// An ExemplarSearch is answered by a replica that meets its demand, and has reached the index of the shard's pin. It is not read at that pin.
type ExemplarSearch struct {
	Shard     Shard
	Demand    feed.Demand
	MostBytes int64
	Lookup    []byte // a plan.Fragment
}

// Ask fails if the replica has other hashes than the search is for.
func (s ExemplarSearch) Ask(ctx context.Context, holder *transport.Peer) (exemplars.Found, error) {
	var e wire.Encoder
	e.Int(s.Shard.ID)
	e.Uvarint(uint64(s.Shard.History))
	e.Int(s.Shard.Children)
	e.Uvarint(s.Shard.Pin.Index)
	s.Demand.Encode(&e)
	e.Varint(s.MostBytes)
	reply, err := holder.Call(ctx, MethodExemplars, append(e.B, s.Lookup...))
	var found exemplarspb.Found
	if err = cmp.Or(err, wire.Unmarshal(reply, &found)); err != nil {
		return exemplars.Found{}, err
	}
	return exemplars.FoundOf(&found)
}

// DecodeExemplarSearch reads the request of Ask.
func DecodeExemplarSearch(request []byte) (ExemplarSearch, error) {
	d := wire.NewDecoder(request)
	s := ExemplarSearch{
		Shard:  Shard{ID: d.Int(), History: uint32(d.Uvarint()), Children: d.Int(), Pin: feed.ShardPin{Index: d.Uvarint()}},
		Demand: feed.DecodeDemand(d), MostBytes: min(max(d.Varint(), 0), exemplars.MostFoundBytes),
	}
	s.Lookup = d.B
	return s, d.Err()
}
