package store

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// serveDeletions answers the calls of package deletion.
func (n *Node) serveDeletions() {
	for _, method := range []string{deletion.MethodSurvey, deletion.MethodDelete, deletion.MethodPurge} {
		n.config.Server.Handle(method, func(ctx context.Context, body []byte) ([]byte, error) { return n.handleDeletion(ctx, method, body) })
	}
	n.config.Server.Handle(deletion.MethodPurged, n.handlePurged)
	n.config.Server.Handle(deletion.MethodRecent, n.handleRecent)
	n.config.Server.Handle(deletion.MethodSerials, n.handleSerials)
	deletion.ServeLeftovers(n.config.Server, n.leftovers)
	n.config.Server.Share(deletion.MethodSurvey, deletion.MethodDelete, deletion.MethodPurge, deletion.MethodPurged, deletion.MethodRecent, deletion.MethodSerials, deletion.MethodLeftovers)
}

func (n *Node) handleRecent(_ context.Context, request []byte) ([]byte, error) {
	return deletion.ServeRecent(request, func(id int, from, through int64) (deletion.Changes, error) {
		r, err := n.serving(id)
		if err != nil {
			return deletion.Changes{}, err
		}
		return r.RecentChanges(from, through)
	})
}

func (n *Node) handleSerials(_ context.Context, request []byte) ([]byte, error) {
	return deletion.ServeSerials(request, func(c deletion.Census) ([]write.Serial, error) {
		r, err := n.serving(c.Shard)
		if err != nil {
			return nil, err
		}
		return r.Serials(c)
	})
}

func (n *Node) handleDeletion(ctx context.Context, method string, body []byte) ([]byte, error) {
	account := n.config.Pool.OpenAs(budget.Bulk)
	defer account.Close()
	var request deletion.Request
	var reply *deletion.Reply
	from, err := n.whileLeading(body, &request, func(r *shard.Replica, hashes topology.Range) error {
		if method == deletion.MethodPurge {
			var err error
			reply, err = r.Purge(ctx, hashes)
			return err
		}
		d, err := decodeDeletion(request.Lookup, account)
		if err != nil {
			return err
		}
		return n.cache.Read(ctx, func() (err error) { // Whether an HA sender's other spelling shows may be in the bucket.
			if method == deletion.MethodDelete {
				reply, err = r.Delete(ctx, hashes, d, samples.ID(request.Below), account.Until(ctx))
			} else {
				reply, err = r.Survey(ctx, d, samples.ID(request.Below), account.Until(ctx))
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	if from.moved {
		return wire.Marshal(&deletion.Reply{Moved: true}), nil
	}
	reply.History, reply.Era, reply.InEra = from.history, from.era.ID, from.era.Entries
	return wire.Marshal(reply), nil
}

func decodeDeletion(lookup []byte, account *budget.Account) (shard.Deletion, error) {
	f, err := plan.DecodeWithin(lookup, account)
	if err != nil {
		return shard.Deletion{}, err
	}
	return shard.Deletion{Tenant: f.Tenants, Selectors: f.Lookup.Matchers, MinT: f.Lookup.MinT, MaxT: f.Lookup.MaxT}, nil
}

// purgeWait is how long a call waits for a purge, before it has the caller ask again.
const purgeWait = 2 * time.Second

func (n *Node) handlePurged(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	id := d.Int()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	for began := time.Now(); time.Since(began) < purgeWait && ctx.Err() == nil; time.Sleep(purgeWait / 40) {
		r, err := n.serving(id)
		if err != nil {
			return nil, err
		}
		if !r.HurryPurge() {
			holders, err := awaitRemoval(ctx, &r, leavingStore) // A newcomer may be copying files that have yet to be purged.
			return write.Confirm(holders), err
		}
	}
	return nil, failure.New(failure.Unavailable, "it is still purging")
}
