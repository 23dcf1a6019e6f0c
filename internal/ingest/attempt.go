package ingest

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// shortestAttempt keeps an overloaded queue, whose oldest part is always
// about to expire, from giving up on every batch.
const shortestAttempt = time.Second

// send makes one attempt to commit the batch, which takes a second call if some series are new.
func (l *shardQueue) send(deadline time.Time) (receipt write.Receipt, err error) {
	ctx, cancel := context.WithTimeout(l.router.ctx, max(time.Until(deadline), shortestAttempt))
	defer cancel()
	way := l.router.leaders.To(l.shard).From(l.seat)
	if !l.backfill {
		ctx, cancel = way.WhileQuorum(ctx)
		defer cancel()
	}
	err = way.Attempt(ctx, &l.leader, func(ctx context.Context) error {
		var account *budget.Account
		defer func() { account.Close() }()
		for {
			if size := encodedBytes(l.batch); size > reserveStep {
				l.seat.GiveUp() // Reserving may wait for the collector.
				account.Close()
				account = l.router.pool.Open()
				if err := account.Reserve(2 * int64(size)); err != nil { // The link makes a copy.
					return err
				}
			}
			reply, err := way.Hedge(ctx, l.leader, write.MethodCommit, l.encode(l.batch))
			if err != nil {
				return err
			}
			receipt, err = write.ParseReceipt(reply)
			switch err = cmp.Or(err, way.CheckHistory(l.leader, receipt.History)); {
			case err != nil:
				return err
			case receipt.Moved:
				return l.router.leaders.Splits.AwaitSplit(ctx, l.shard, l.batch[0].Hashes)
			case len(receipt.Unknown) == 0:
				if err := way.CheckEra(ctx, l.leader, receipt.Era, receipt.InEra); err != nil || !receipt.Again {
					return err
				}
				return l.markOvertaken(ctx, receipt.Stamp)
			case !markUnknown(l.batch, receipt.Unknown):
				return fmt.Errorf("%s, the leader of shard %d, sent a receipt that does not fit the batch", l.leader, l.shard)
			case receipt.Stamp != 0:
				if err := l.markOvertaken(ctx, receipt.Stamp); err != nil {
					return err
				}
			}
			l.failOvertaken()
			if l.handBackHeld(); len(l.batch) == 0 {
				return nil
			}
			l.router.metrics.labelResends.Inc()
			l.inRound = false
			sortByTag(l.batch)
			l.shortenBatch(batchLength(l.batch))
		}
	})
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, leader.ErrNoQuorum) {
		if errors.Is(err, context.Canceled) { // Any other error says more.
			err = cause
		}
		l.failSenders(err)
	}
	return receipt, err
}

// encodedBytes returns about how large a batch is, with the series that are marked unknown so far.
func encodedBytes(parts []*part) (size int) {
	for _, p := range parts {
		switch {
		case p.unknown+p.histograms+len(p.exemplars) > 0:
			size += p.bytes
		case len(p.run.B) > 0:
			size += p.pulses().bytes + len(p.run.B) + binary.MaxVarintLen64
		default:
			size += min(p.bytes, p.pulses().bytes+p.records*(recordBytes+len(samples.Digest{})))
		}
	}
	return size
}

// encode returns a batch of parts.
func (l *shardQueue) encode(parts []*part) []byte {
	origin := write.Origin{Backfill: l.backfill, After: l.after(parts), Again: l.again, InRound: l.inRound, Range: parts[0].Hashes, Pulses: pulsesOf(parts), Exemplars: exemplarsOf(parts), Placement: placementOf(parts), Relabelled: l.relabelledOf(parts)}
	batch := write.NewBatch(l.shard, origin, encodedBytes(parts))
	for _, p := range parts {
		p.appendTo(batch)
	}
	return batch.B
}
