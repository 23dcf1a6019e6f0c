package store

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// serveLocate tells query nodes which series have kin on a shard.
func (n *Node) serveLocate() {
	n.config.Server.Handle(write.MethodLocate, n.handleLocate)
	n.config.Server.Share(write.MethodLocate)
}

func (n *Node) handleLocate(ctx context.Context, body []byte) ([]byte, error) {
	var question write.LocateQuestion
	answer := new(write.LocateAnswer)
	from, err := n.whileLeading(body, &question, func(r *shard.Replica, _ topology.Range) (err error) {
		answer, err = r.Locate(ctx, &question)
		return err
	})
	if err != nil {
		return nil, err
	}
	if from.moved {
		answer = &write.LocateAnswer{Moved: true}
	}
	answer.History, answer.Era, answer.InEra = from.history, from.era.ID, from.era.Entries
	return wire.Marshal(answer), nil
}
