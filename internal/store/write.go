package store

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/cluster/table"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// This fails to compile unless a shard waits for a removed replica at least as long as a query node
// trusts that replica's last report.
const _ = uint64(replica.Lease - feed.Lease)

// serveWrites answers the calls of the packages write, ha and deletion.
func (n *Node) serveWrites() {
	n.config.Server.Handle(write.MethodCommit, n.handleWrite)
	n.config.Server.Handle(write.MethodRelay, n.handleRelay)
	n.config.Server.Handle(write.MethodLeader, n.handleLeader)
	n.config.Server.Handle(write.MethodApplied, n.handleApplied)
	n.config.Server.Handle(write.MethodExpiry, n.handleExpiry)
	n.config.Server.Handle(write.MethodDueCut, n.handleDueCut)
	n.config.Server.Handle(write.MethodSettings, n.handleSettings)
	n.serveCopies()
	n.serveLocate()
	n.config.Server.Handle(ha.MethodRule, n.handleRule)
	n.config.Server.Handle(ha.MethodSweep, n.handleSweep)
	n.config.Server.Handle(ha.MethodProbe, n.handleProbe)
	n.config.Server.Share(ha.MethodRule, ha.MethodSweep, ha.MethodProbe)
	n.serveDeletions()
	n.config.Server.Share(write.MethodCommit, write.MethodRelay, write.MethodLeader, write.MethodApplied, write.MethodSettings, write.MethodExpiry, write.MethodDueCut)
}

func (n *Node) handleWrite(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	id, origin := d.Int(), write.DecodeOrigin(d)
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
	receipt.History = r.Status().History
	var e wire.Encoder
	receipt.Encode(&e)
	return e.B, nil
}

// relayed are the methods that a follower passes on. Others may be for stores alone.
var relayed = []string{
	table.MethodAsk, write.MethodCommit, write.MethodLocate, write.MethodKnown, write.MethodLeads, write.MethodSettings, write.MethodDueCut, rulestore.Method,
	ha.MethodRule, ha.MethodSweep, ha.MethodProbe, deletion.MethodSurvey, deletion.MethodDelete, deletion.MethodRecent,
}

func (n *Node) handleRelay(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	leader, method := d.String(), d.String()
	if err := d.Err(); err != nil {
		return nil, err
	}
	if !slices.Contains(relayed, method) {
		return nil, failure.New(failure.BadData, "the method %q cannot be relayed", method)
	}
	return n.config.Peers.Get(leader).Call(ctx, method, d.B)
}

func (n *Node) handleLeader(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	id := d.Int()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	r, err := n.serving(id)
	if err != nil {
		return nil, err
	}
	r.CheckLeader(ctx)
	switch status := r.Status(); {
	case status.Leader && !status.Alone:
		return []byte(n.config.Name), nil
	case status.LeaderName == "" && status.Problem != "":
		return nil, failure.New(failure.Unavailable, "%s: %s", n.config.Name, status.Problem)
	case status.LeaderName != n.config.Name && status.LeaderName != "":
		return []byte(status.LeaderName), nil
	}
	return nil, nil
}

func (n *Node) handleApplied(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	id, index := d.Int(), d.Uvarint()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	holders, err := n.applied(ctx, id, index)
	if err != nil {
		return nil, err
	}
	return write.Confirm(holders), nil
}

// applied is write.Applied for this store's replica.
func (n *Node) applied(ctx context.Context, id int, index uint64) (topology.Committed, error) {
	r, err := n.serving(id)
	if err != nil {
		return topology.Committed{}, err
	}
	if err := r.WaitApplied(ctx, index); err != nil {
		return topology.Committed{}, err
	}
	obstacle := func(s shard.Status) string { return s.Unaware }
	if n.config.Peers.Version().Get() < version.V4 { // A newcomer of release 0.3.0 may answer as soon as it hears that it is a holder.
		obstacle = leavingStore
	}
	holders, err := awaitRemoval(ctx, &r, obstacle)
	if err != nil {
		return topology.Committed{}, err
	}
	return holders, n.feed.Announce(ctx)
}

// removalWait is ample for a store that is in reach to hear that it was dropped, and say so.
const removalWait = 5 * time.Second

func leavingStore(s shard.Status) string { return s.Removing }

// awaitRemoval names the shard's holders, once obstacle finds no store that the shard is leaving.
func awaitRemoval(ctx context.Context, r *shard.Replica, obstacle func(shard.Status) string) (topology.Committed, error) {
	ctx, cancel := context.WithTimeout(ctx, removalWait)
	defer cancel()
	for {
		s := r.Status()
		if !s.Serving {
			return topology.Committed{}, failure.New(failure.Unavailable, "it has stopped serving the shard: %s", s.Problem)
		}
		if obstacle(s) == "" {
			return s.Holders, nil
		}
		if !sleep.For(ctx, removalWait/100) {
			return topology.Committed{}, failure.New(failure.Unavailable, "the shard is leaving %s, which may still answer for it: let that store run with the current topology "+
				"until it has let go, or stop it for good and run `fanout rebalance --remove %[1]s`", obstacle(s))
		}
	}
}
