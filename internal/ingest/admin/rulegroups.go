package admin

import (
	"cmp"
	"context"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
)

// CallRuleStore makes a request of the deciding shard's leader, again and again until one answers or an election's time is up.
func (c *Client) CallRuleStore(ctx context.Context, request *rulestore.Request) (*rulestore.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, electionPatience)
	defer cancel()
	l, reply := c.leaders.To(settings.DecidingShard), new(rulestore.Reply)
	for name := ""; ; {
		err := l.Attempt(ctx, &name, func(ctx context.Context) error {
			body, err := sendToRuleStore(ctx, l.At(name), request)
			if err = cmp.Or(err, wire.Unmarshal(body, reply)); err != nil {
				return err
			}
			return cmp.Or(l.CheckHistory(name, reply.History), l.CheckEra(ctx, name, reply.Era, reply.InEra))
		})
		if err == nil {
			return reply, nil
		}
		if sleep.For(ctx, leader.ProbeInterval); ctx.Err() != nil {
			return nil, failure.New(failure.Unavailable, "the shard that keeps the rule groups has not answered, so try again: %v", err)
		}
	}
}

// sendToRuleStore sends the edit of a group only once, since a late copy would undo later edits. A read first shows which link works.
func sendToRuleStore(ctx context.Context, way leader.Way, request *rulestore.Request) ([]byte, error) {
	if request.GetEdit().GetGroup() == nil {
		return way.Call(ctx, rulestore.Method, wire.Marshal(request))
	}
	if _, err := way.Call(ctx, rulestore.Method, nil); err != nil {
		return nil, err
	}
	return way.CallOnce(ctx, rulestore.Method, wire.Marshal(request))
}
