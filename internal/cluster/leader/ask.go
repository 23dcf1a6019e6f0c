package leader

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
)

// A Reply says which log of a shard it comes from, or that the shard no longer has the hashes of the call.
type Reply interface {
	proto.Message
	GetMoved() bool
	GetHistory() uint64
	GetEra() uint64
	GetInEra() uint64
}

// Ask makes a call again and again, until a shard's leader answers it or ctx ends.
func (c *Client) Ask(ctx context.Context, to Owner, method string, request proto.Message, reply Reply) error {
	var e wire.Encoder
	e.Int(to.Shard)
	to.Hashes.Encode(&e)
	e.Message(request)
	l := c.To(to.Shard)
	known, _ := c.known.Load(to.Shard)
	leader, _ := known.(string)
	var problem error
	for ctx.Err() == nil {
		problem = l.Attempt(ctx, &leader, func(ctx context.Context) error {
			body, err := l.Hedge(ctx, leader, method, e.B)
			if err = cmp.Or(err, wire.Unmarshal(body, reply)); err != nil {
				return err
			}
			if reply.GetMoved() {
				return c.Splits.AwaitSplit(ctx, to.Shard, to.Hashes)
			}
			return cmp.Or(l.CheckHistory(leader, reply.GetHistory()), l.CheckEra(ctx, leader, reply.GetEra(), reply.GetInEra()))
		})
		c.known.Store(to.Shard, leader)
		if problem == nil && reply.GetMoved() {
			return SplitError{c.Splits.Layout()}
		}
		if kind := failure.KindOf(problem); problem == nil || method == deletion.MethodSurvey && (kind == failure.Execution || kind == failure.BadData) { // Its selectors will not change.
			return problem
		}
		sleep.For(ctx, RetryPause)
	}
	return cmp.Or(problem, ctx.Err())
}
