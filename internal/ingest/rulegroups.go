package ingest

import (
	"cmp"
	"context"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
)

// CallRuleStore makes a request of the deciding shard's leader, again and again until one answers or a write's time is up.
func (r *Router) CallRuleStore(ctx context.Context, request *rulestore.Request) (*rulestore.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	l, reply := link{r, settings.DecidingShard}, new(rulestore.Reply)
	for leader := ""; ; {
		err := l.attempt(ctx, &leader, func(ctx context.Context) error {
			body, err := r.peers.Apart(leader).Call(ctx, rulestore.Method, wire.Marshal(request))
			if err = cmp.Or(err, wire.Unmarshal(body, reply)); err != nil {
				return err
			}
			return cmp.Or(l.checkHistory(leader, reply.History), l.checkEra(ctx, leader, reply.Era, reply.InEra))
		})
		if err == nil {
			return reply, nil
		}
		if sleep(ctx, probeInterval); ctx.Err() != nil {
			return nil, failure.New(failure.Unavailable, "the shard that keeps the rule groups has not answered, so try again: %v", err)
		}
	}
}
