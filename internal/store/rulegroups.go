package store

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
)

func (n *Node) handleRuleGroups(ctx context.Context, body []byte) ([]byte, error) {
	var request rulestore.Request
	if err := wire.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	r, err := n.serving(settings.DecidingShard)
	if err != nil {
		return nil, err
	}
	reply, err := r.RuleGroups(ctx, &request)
	if err != nil {
		return nil, err
	}
	era := r.Reached()
	reply.History, reply.Era, reply.InEra = r.Status().History, era.ID, era.Entries
	reply.CutToPage()
	if len(reply.Groups) > 0 {
		if err := n.config.Pool.Hold(ctx, int64(proto.Size(reply))); err != nil {
			return nil, err
		}
	}
	return wire.Marshal(reply), nil
}
