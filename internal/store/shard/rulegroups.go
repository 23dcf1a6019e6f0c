package shard

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
)

// RuleGroups commits a request's edit, or else answers it from a state that has every edit so far.
func (r *Replica) RuleGroups(ctx context.Context, request *rulestore.Request) (*rulestore.Reply, error) {
	if request.Edit == nil {
		if _, err := r.ReadIndex(ctx); err != nil {
			return nil, err
		}
		return r.machine.ruleGroups.Load().Answer(request), nil
	}
	if request.Edit.Part != nil && r.machine.Version() < version.V4 {
		return nil, failure.New(failure.Unavailable, "shard %d keeps the record of rules only from cluster version %d", r.ID, version.V4)
	}
	result, err := r.propose(ctx, r.machine.command(kindRuleGroup, request.Edit))
	if err == nil && result.edited == nil {
		err = failure.New(failure.Unavailable, "shard %d has split meanwhile", r.ID)
	}
	return result.edited, err
}

func (a *entryWriter) editRuleGroup(body []byte) error {
	var edit rulestore.Edit
	if err := wire.Unmarshal(body, &edit); err != nil {
		return err
	}
	next, reply := a.ruleGroups.Load().Apply(&edit)
	a.ruleGroups.Store(next)
	a.edited = reply
	return nil
}
