package store

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

func (n *Node) handleRule(ctx context.Context, body []byte) ([]byte, error) {
	var request ha.Request
	return n.asLeader(body, &request, func(r *shard.Replica, hashes topology.Range) (*ha.Reply, error) {
		if len(request.Deletion) > 0 {
			account := n.config.Pool.Open()
			defer account.Close()
			d, err := decodeDeletion(request.Deletion, account)
			if err != nil {
				return nil, err
			}
			request.Erased, request.Deletion = append(request.Erased, r.DeletedTargets(d)...), nil
		}
		return r.Rulings().Rule(ctx, hashes, &request)
	})
}

func (n *Node) handleProbe(ctx context.Context, body []byte) ([]byte, error) {
	var probe ha.Probe
	return n.asLeader(body, &probe, func(r *shard.Replica, _ topology.Range) (*ha.Reply, error) {
		return r.Rulings().Holds(ctx, &probe, n.config.Pool)
	})
}

func (n *Node) handleSweep(ctx context.Context, body []byte) ([]byte, error) {
	var orders ha.Orders
	return n.asLeader(body, &orders, func(r *shard.Replica, hashes topology.Range) (*ha.Reply, error) {
		return &ha.Reply{}, r.Rulings().Sweep(ctx, hashes, orders.Orders, n.config.Pool)
	})
}

// asLeader decodes a call of package ha into request, and has the shard's replica answer it if that leads.
func (n *Node) asLeader(body []byte, request proto.Message, answer func(*shard.Replica, topology.Range) (*ha.Reply, error)) ([]byte, error) {
	var reply *ha.Reply
	from, err := n.whileLeading(body, request, func(r *shard.Replica, hashes topology.Range) (err error) {
		reply, err = answer(r, hashes)
		return err
	})
	if err != nil {
		return nil, err
	}
	if from.moved {
		return wire.Marshal(&ha.Reply{Moved: true}), nil
	}
	reply.History, reply.Era, reply.InEra = from.history, from.era.ID, from.era.Entries
	return wire.Marshal(reply), nil
}
