package store

import (
	"context"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// serveCopies answers the questions about HA senders and their copies.
func (n *Node) serveCopies() {
	n.config.Server.Handle(write.MethodKnown, n.handleKnown)
	n.config.Server.Handle(write.MethodLeads, n.handleLeads)
	n.config.Server.Share(write.MethodKnown, write.MethodLeads)
}

func (n *Node) handleKnown(ctx context.Context, body []byte) ([]byte, error) {
	var question write.CopyQuestion
	var known []bool
	from, err := n.whileLeading(body, &question, func(r *shard.Replica, _ topology.Range) (err error) {
		known, err = r.KnownCopies(ctx, question.Keys)
		return err
	})
	return wire.Marshal(&write.CopyAnswer{Known: known, Moved: from.moved, History: from.history, Era: from.era.ID, InEra: from.era.Entries}), err
}

func (n *Node) handleLeads(_ context.Context, body []byte) ([]byte, error) {
	var question write.LeadQuestion
	var senders []string
	var censuses pairs.Censuses
	from, err := n.whileLeading(body, &question, func(r *shard.Replica, _ topology.Range) (err error) {
		if senders = r.Leads(question.Groups); question.Census {
			censuses, err = r.Census(question.Groups)
		}
		return err
	})
	return wire.Marshal(&write.LeadAnswer{Senders: senders, Censuses: censuses, Moved: from.moved, History: from.history, Era: from.era.ID, InEra: from.era.Entries}), err
}

// hasCopies reports whether any of the store's shards has heard from an HA sender.
func (n *Node) hasCopies() bool {
	return slices.ContainsFunc(n.Shards(), func(r *shard.Replica) bool { return len(r.ReplicaLabels()) > 0 })
}
