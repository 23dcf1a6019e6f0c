package write

import (
	"cmp"
	"context"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// mostHolders is far more than a shard has, even in the middle of a move.
const mostHolders = 32

// Confirm returns a replica's reply to a call that all replicas must answer. It tells the caller who those are.
func Confirm(holders topology.Committed) []byte {
	var c Confirmation
	for _, name := range holders.Stores() {
		c.Holders = append(c.Holders, []byte(name))
	}
	return wire.Marshal(&c)
}

// AskToConfirm makes such a call.
func AskToConfirm(ctx context.Context, holder *transport.Peer, method string, request []byte) (topology.Committed, error) {
	var c Confirmation
	reply, err := holder.Call(ctx, method, request)
	if err = cmp.Or(err, wire.Unmarshal(reply, &c)); err != nil {
		return topology.Committed{}, err
	}
	if len(c.Holders) > mostHolders {
		return topology.Committed{}, wire.ErrMalformed
	}
	var names []string
	for _, name := range c.Holders {
		names = append(names, string(name))
	}
	return topology.CommittedTo(names), nil
}
