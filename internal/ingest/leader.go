package ingest

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
)

// A leaderReply says which log of a shard it comes from, or that the shard no longer has the hashes of the call.
type leaderReply interface {
	proto.Message
	GetMoved() bool
	GetHistory() uint64
	GetEra() uint64
	GetInEra() uint64
}

// askLeader makes a call again and again, until a shard's leader answers it or ctx ends.
func (r *Router) askLeader(ctx context.Context, to owner, method string, request proto.Message, reply leaderReply) error {
	var e wire.Encoder
	e.Int(to.shard)
	to.hashes.Encode(&e)
	e.Message(request)
	l, known := link{r, to.shard}, &r.deciderOf(to.shard).leader
	leader, _ := known.Load().(string)
	var problem error
	for ctx.Err() == nil {
		problem = l.attempt(ctx, &leader, func(ctx context.Context) error {
			body, err := l.hedge(ctx, leader, method, e.B)
			if err = cmp.Or(err, wire.Unmarshal(body, reply)); err != nil {
				return err
			}
			if reply.GetMoved() {
				return r.splits.AwaitSplit(ctx, to.shard, to.hashes)
			}
			return cmp.Or(l.checkHistory(leader, reply.GetHistory()), l.checkEra(ctx, leader, reply.GetEra(), reply.GetInEra()))
		})
		known.Store(leader)
		if problem == nil && reply.GetMoved() {
			return splitError{r.splits.Layout()}
		}
		if problem == nil || failure.KindOf(problem) == failure.Execution && method == deletion.MethodSurvey { // Its selectors will stay too costly.
			return problem
		}
		sleep(ctx, retryPause)
	}
	return cmp.Or(problem, ctx.Err())
}
