package store

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// Each call of the write path is here with its handler. All but a relay start with the shard's id.
const (
	methodWrite   = "write"
	methodRelay   = "relay"
	methodLeader  = "leader"
	methodApplied = "applied"
)

// A replica that has left must be waited out for as long as a query node trusts its last report.
const _ = uint64(replica.Lease - feed.Lease)

func (n *Node) serveWrites() {
	n.config.Server.Handle(methodWrite, n.handleWrite)
	n.config.Server.Handle(methodRelay, n.handleRelay)
	n.config.Server.Handle(methodLeader, n.handleLeader)
	n.config.Server.Handle(methodApplied, n.handleApplied)
	n.config.Server.Handle(methodSettings, n.handleSettings)
	n.config.Server.Share(methodWrite, methodRelay, methodLeader, methodApplied, methodSettings)
}

// A Batch is a request to write to one shard. Append records to it.
type Batch []byte

// NewBatch returns an empty batch with room for size bytes of records.
func NewBatch(id int, origin shard.Origin, size int) Batch {
	e := wire.Encoder{B: make([]byte, 0, size+16)}
	e.Int(id)
	origin.Encode(&e)
	return e.B
}

// Write has a shard's leader commit a batch; a replica that does not lead refuses
// it. If to is not that leader, it passes the batch on.
func Write(ctx context.Context, to *transport.Peer, leader string, batch Batch) (shard.Receipt, error) {
	method, request := methodWrite, []byte(batch)
	if to.Name() != leader {
		var e wire.Encoder
		e.String(leader)
		method, request = methodRelay, append(e.B, batch...)
	}
	reply, err := to.Call(ctx, method, request)
	if err != nil {
		return shard.Receipt{}, err
	}
	d := wire.NewDecoder(reply)
	receipt := shard.DecodeReceipt(d)
	return receipt, d.Finish()
}

func (n *Node) handleWrite(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	id, origin := d.Int(), shard.DecodeOrigin(d)
	if err := d.Err(); err != nil {
		return nil, err
	}
	r, err := n.serving(id)
	if err != nil {
		return nil, err
	}
	receipt, err := r.Write(ctx, d.B, origin)
	if err != nil {
		return nil, err
	}
	var e wire.Encoder
	receipt.Encode(&e)
	return e.B, nil
}

func (n *Node) handleRelay(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	leader := d.String()
	if err := d.Err(); err != nil {
		return nil, err
	}
	return n.config.Peers.Get(leader).Call(ctx, methodWrite, d.B)
}

// Leader asks a replica who leads its shard. The answer is its own name only if
// it takes writes now, and may be empty. An error says why it is of no help.
func Leader(ctx context.Context, holder *transport.Peer, id int) (string, error) {
	var e wire.Encoder
	e.Int(id)
	name, err := holder.Call(ctx, methodLeader, e.B)
	return string(name), err
}

func (n *Node) handleLeader(_ context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	id := d.Int()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	r, err := n.serving(id)
	if err != nil {
		return nil, err
	}
	switch status := r.Status(); {
	case status.Leader:
		return []byte(n.config.Name), nil
	case status.LeaderName == "" && status.Problem != "":
		return nil, failure.New(failure.Unavailable, "%s: %s", n.config.Name, status.Problem)
	case status.LeaderName != n.config.Name:
		return []byte(status.LeaderName), nil
	}
	return nil, nil
}

// Applied returns once a replica has the entry of a receipt on its disk, and shows it to every query.
func Applied(ctx context.Context, holder *transport.Peer, id int, index uint64) error {
	var e wire.Encoder
	e.Int(id)
	e.Uvarint(index)
	_, err := holder.Call(ctx, methodApplied, e.B)
	return err
}

func (n *Node) handleApplied(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	id, index := d.Int(), d.Uvarint()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	r, err := n.serving(id)
	if err != nil {
		return nil, err
	}
	if err := r.WaitApplied(ctx, index); err != nil {
		return nil, err
	}
	if err := awaitRemoval(ctx, r); err != nil {
		return nil, err
	}
	return nil, n.feed.Announce(ctx)
}

// removalWait is ample for a store that is in reach to hear that it was dropped, and say so.
const removalWait = 5 * time.Second

// awaitRemoval returns once r is one of just three replicas that can answer for the shard.
func awaitRemoval(ctx context.Context, r *shard.Replica) error {
	ctx, cancel := context.WithTimeout(ctx, removalWait)
	defer cancel()
	for {
		s := r.Status()
		if !s.Serving {
			return failure.New(failure.Unavailable, "it has stopped serving the shard: %s", s.Problem)
		}
		if s.Removing == "" {
			return nil
		}
		select {
		case <-time.After(removalWait / 100):
		case <-ctx.Done():
			return failure.New(failure.Unavailable, "the shard is leaving %s, which may still answer for it: let that store run with the current topology "+
				"until it has let go, or stop it for good and run `fanout rebalance --remove %[1]s`", s.Removing)
		}
	}
}
