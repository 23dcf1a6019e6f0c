package shard

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Answer does a shard's part in another's catching up, even while it has yet to catch up itself. Any replica that has
// caught up with its log answers a Check, and only the leader the rest. During a Rejoin the caller lets nothing else change the table.
func (r *Replica) Answer(ctx context.Context, call *shardpb.Call) (*shardpb.Answer, error) {
	if _, isCheck := call.Question.(*shardpb.Call_Check); !isCheck && !r.group.Status().Leader {
		return nil, failure.New(failure.Unavailable, "this replica does not lead shard %d", r.ID)
	}
	hashes := rangeOf(call.Hashes)
	hasMoved := func() bool { return !hashes.IsZero() && !r.Status().Takes(hashes) }
	answer := new(shardpb.Answer)
	var err error
	switch q := call.Question.(type) {
	case *shardpb.Call_Rejoin:
		err = r.answerRejoin(ctx, call, q.Rejoin, answer)
	case *shardpb.Call_Gather:
		err = r.answerGather(ctx, call, q.Gather, answer)
	case *shardpb.Call_Compare:
		if err = r.raiseFence(ctx, &write.Placement{Epoch: call.Epoch}); err == nil && !hasMoved() {
			if answer.Present, err = r.machine.findKin(q.Compare.GetKeys()); err == nil {
				err = r.awaitTold(ctx)
			}
		}
	case *shardpb.Call_Handover:
		answer.Index, err = r.takeOver(ctx, hashes, q.Handover.GetRecords())
	case *shardpb.Call_Tell:
		err = r.answerTell(ctx, call.From, q.Tell.GetUngraved())
	case *shardpb.Call_Check:
		err = r.answerCheck(ctx, call.From, answer)
	default:
		err = failure.New(failure.BadData, "shard %d does not know this question", r.ID)
	}
	if hasMoved() {
		answer, err = &shardpb.Answer{Moved: true}, nil
	}
	answer.Births, answer.Stage = r.Status().Hashes.proto(), uint32(r.machine.shown.Load().stage)
	return answer, r.unavailableIfDamaged(err)
}

// note commits a step on another shard's behalf.
func (r *Replica) note(ctx context.Context, step *shardpb.Step) error {
	shown := r.machine.shown.Load()
	step.Recovery = shown.recovery
	return r.commitStep(ctx, shown.owned.Range, step)
}

// checkDecides fails unless the shard has a table that others can go by.
func (r *Replica) checkDecides() error {
	if r.ID != settings.DecidingShard || r.machine.shown.Load().stage == Behind && r.machine.shown.Load().usesRows || r.Status().Unconfirmed {
		return failure.New(failure.Unavailable, "shard %d has yet to hear from every other shard", r.ID)
	}
	return nil
}

func (r *Replica) answerRejoin(ctx context.Context, call *shardpb.Call, claims *shardpb.Claims, answer *shardpb.Answer) error {
	if err := r.checkDecides(); err != nil {
		return err
	}
	answer.Epoch = r.nextEpoch(call.Epoch)
	if err := r.note(ctx, &shardpb.Step{Epoch: answer.Epoch, Heard: call.From}); err != nil {
		return err
	}
	if err := r.checkDecides(); err != nil { // That entry may have been the first to tell it of rows.
		return err
	}
	err := r.takeIn(ctx, answer.Epoch, nil, []*shardpb.Claims{claims})
	answer.Claims = &shardpb.Claims{Rows: rowsFor(r.Table(), claims)}
	return err
}

func (r *Replica) answerGather(ctx context.Context, call *shardpb.Call, q *shardpb.Gather, answer *shardpb.Answer) (err error) {
	m := r.machine
	doubt := q.GetDoubt() || r.Status().Unconfirmed // The note that would have told it is lost.
	if err := r.note(ctx, &shardpb.Step{Epoch: call.Epoch, Heard: call.From, Doubt: doubt}); err != nil {
		return err
	}
	answer.Epoch, answer.Heard = m.fence.latestEpoch(), m.progress().proto(r.ID)
	answer.Claims, answer.MoreAfter, err = m.claimsAfter(q.GetAfter())
	return err
}

func (r *Replica) answerCheck(ctx context.Context, from *shardpb.Progress, answer *shardpb.Answer) error {
	// A replica that lags must not answer before one that does not. But a shard's last replica must answer.
	quorum, cancel := context.WithTimeout(ctx, tellingTime)
	defer cancel()
	_, _ = r.ReadIndex(quorum)
	if r.ID == settings.DecidingShard {
		if err := r.checkDecides(); err != nil {
			return err
		}
	}
	f := &r.machine.fence
	f.mu.RLock()
	defer f.mu.RUnlock()
	if heard, has := f.heard[int(from.GetShard())]; has {
		answer.Heard = heard.proto(int(from.GetShard()))
	}
	if from.GetShard() == settings.DecidingShard {
		answer.Epoch, answer.Claims = f.epoch, &shardpb.Claims{Rows: protoOf(f.rows)}
	}
	return nil
}
