package write

import (
	"cmp"
	"context"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// MethodExpiry is called only under cluster version 3, and only a shard's leader answers it.
const MethodExpiry = "expiry"

// An Expiry says what retention has done to a shard's samples. Times are in Unix ms.
type Expiry struct {
	SettingsVersion uint64
	Retention       int64 // in ms
	HiddenBefore    int64
	DeletedBefore   int64
	Floor           int64 // the highest that it knows, or math.MinInt64
	// Oldest is no later than any sample, hidden or not, of a shard that has ever been restored or recovered.
	// Any other shard gives math.MaxInt64.
	Oldest int64
}

func (x Expiry) Encode() []byte {
	var e wire.Encoder
	e.Uvarint(x.SettingsVersion)
	for _, n := range [...]int64{x.Retention, x.HiddenBefore, x.DeletedBefore, x.Floor, x.Oldest} {
		e.Varint(n)
	}
	return e.B
}

// AskExpiry fails unless the store leads the shard.
func AskExpiry(ctx context.Context, holder *transport.Peer, shard int) (Expiry, error) {
	var e wire.Encoder
	e.Int(shard)
	reply, err := holder.Call(ctx, MethodExpiry, e.B)
	d := wire.NewDecoder(reply)
	x := Expiry{d.Uvarint(), d.Varint(), d.Varint(), d.Varint(), d.Varint(), d.Varint()}
	return x, cmp.Or(err, d.Finish())
}
