// Package deletion holds what a query node and a store say to each other in order to delete series.
//
// A deletion has two rounds. The first changes nothing: it finds out whether any shard must refuse, and how many series
// each has created so far. The second deletes only among those. A series that is written again gets a new id, so
// a call may be repeated, and a copy may arrive late, without harm.
package deletion

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// The methods that a store serves.
const (
	MethodSurvey  = "deletion.survey" // a Request to a shard's leader
	MethodDelete  = "deletion.delete" // likewise
	MethodPurge   = "deletion.purge"  // likewise, but empty
	MethodPurged  = "deletion.purged"
	MethodRecent  = "deletion.recent"
	MethodSerials = "deletion.serials"

	MethodLeftovers = "deletion.leftovers" // Query nodes serve this too.
)

// Purged returns once no file of a replica has anything of the series that have been deleted from it.
func Purged(ctx context.Context, holder *transport.Peer, shard int) (topology.Committed, error) {
	var e wire.Encoder
	e.Int(shard)
	return write.AskToConfirm(ctx, holder, MethodPurged, e.B)
}

// Leftovers asks any node what, outside the replicas that it holds, may still have a tenant's series that were deleted up to a stamp. It returns "" for nothing.
func Leftovers(ctx context.Context, node *transport.Peer, of tenant.Scope, deletedAt int64) (string, error) {
	var e wire.Encoder
	of.Encode(&e)
	e.Varint(deletedAt)
	reply, err := node.Call(ctx, MethodLeftovers, e.B)
	return string(reply), err
}

// ServeLeftovers has a server answer the calls of Leftovers.
func ServeLeftovers(server *transport.Server, find func(ctx context.Context, of tenant.Scope, deletedAt int64) (string, error)) {
	server.Handle(MethodLeftovers, func(ctx context.Context, request []byte) ([]byte, error) {
		d := wire.NewDecoder(request)
		of, deletedAt := tenant.Decode(d), d.Varint()
		if err := d.Finish(); err != nil {
			return nil, err
		}
		left, err := find(ctx, of, deletedAt)
		return []byte(left), err
	})
}
