package ingest

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// patience is how long a leader may take before the other replicas are asked
	// whether it still leads. A paused one never says that it does not.
	patience      = 300 * time.Millisecond
	probeInterval = 100 * time.Millisecond
	// trustFollowersAfter is how long a store must be silent before its followers' word is taken that it
	// still leads. By then, the followers of a dead leader have given up on it.
	trustFollowersAfter = 1500 * time.Millisecond
	// shortestAttempt keeps an overloaded queue, whose oldest part is always
	// about to expire, from giving up on every batch.
	shortestAttempt = time.Second
)

// send makes one attempt to commit parts, which takes a second call if some series are new.
// It gives up on a leader as soon as there is another, and leaves that one for the next attempt:
// the old one may still say that it leads, and would win a new search if it is nearer.
func (l *shardQueue) send(parts []*part, size int) (receipt write.Receipt, err error) {
	successor := make(chan string, 1)
	defer func() {
		if err == nil {
			return
		}
		select {
		case l.leader = <-successor:
		default:
			l.leader = ""
		}
	}()
	ctx, cancel := context.WithTimeout(l.router.ctx, max(time.Until(parts[0].request.deadline), shortestAttempt))
	defer cancel()
	if l.leader == "" || l.router.histories.Doubts(l.shard, l.leader) {
		if l.leader, err = l.seekLeader(ctx, ""); err != nil {
			return receipt, err
		}
	}
	if size > reserveStep { // the batch may take that much, and the link makes a copy
		account := l.router.pool.Open()
		defer account.Close()
		if err := account.Reserve(2 * int64(size)); err != nil {
			return receipt, err
		}
	}
	leader := l.leader
	doubt := time.AfterFunc(patience, func() {
		name, _ := l.seekLeader(ctx, leader) // an error means that the attempt is over
		successor <- name
		cancel()
	})
	defer doubt.Stop()
	for {
		receipt, err = l.hedge(ctx, l.encode(parts))
		switch {
		case err != nil:
			return receipt, fmt.Errorf("%s, the leader of shard %d: %w", leader, l.shard, err)
		case l.router.histories.Contradicted(l.shard, receipt.History): // a fork takes writes before the feed reports it
			return receipt, fmt.Errorf("%s leads another history of shard %d: see `fanout status`", leader, l.shard)
		case len(receipt.Unknown) == 0:
			if !l.router.histories.Follows(ctx, l.shard, receipt.Era, receipt.InEra) {
				return receipt, fmt.Errorf("%s leads a log of shard %d that is not known to continue what this node has heard: see `fanout status`", leader, l.shard)
			}
			return receipt, nil
		case !markUnknown(parts, receipt.Unknown):
			return receipt, fmt.Errorf("%s, the leader of shard %d, sent a receipt that does not fit the batch", leader, l.shard)
		}
		l.router.metrics.labelResends.Inc()
	}
}

// encode returns a batch of parts.
func (l *shardQueue) encode(parts []*part) []byte {
	size := 0
	for _, p := range parts {
		size += min(p.bytes, p.records*(recordBytes+len(samples.Digest{})))
	}
	batch := write.NewBatch(l.shard, write.Origin{Backfill: l.backfill, After: l.stamp, Again: l.again > 0}, size)
	for _, p := range parts {
		p.appendTo(batch)
	}
	return batch.B
}

// hedge sends a batch to the leader and, once that link is stuck or clogged, by way of each
// follower too: after a few lost packets TCP waits for seconds. A leader that is
// only busy still answers pings, and so gets no copies to add to its work.
func (l *shardQueue) hedge(ctx context.Context, batch []byte) (write.Receipt, error) {
	type outcome struct {
		receipt write.Receipt
		err     error
	}
	peers, outcomes, calls := l.router.peers, make(chan outcome), 0
	leader, over := peers.Apart(l.leader), make(chan struct{})
	defer close(over)
	call := func(name string) {
		calls++
		go func() {
			receipt, err := write.Commit(ctx, peers.Apart(name), leader.Name(), batch)
			select {
			case outcomes <- outcome{receipt, err}:
			case <-over:
			}
		}()
	}
	call(leader.Name())
	probe := time.NewTicker(probeInterval)
	defer probe.Stop()
	for silence, relayed := leader.Overdue(), false; ; {
		if !relayed && (silence >= patience+4*peers.Delay() || leader.Flow() == transport.Clogged) {
			relayed = true
			for _, name := range l.router.holders(l.shard) {
				if name != leader.Name() {
					call(name)
				}
			}
		}
		select {
		case o := <-outcomes:
			if calls--; o.err == nil || calls == 0 {
				return o.receipt, o.err
			}
		case <-probe.C:
			silence = leader.Silence()
			leader.Echo()
		}
	}
}

// seekLeader asks the shard's replicas until they know of a leader other than except.
func (l *shardQueue) seekLeader(ctx context.Context, except string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers, found := l.router.peers, make(chan string)
	var problem atomic.Value
	problem.Store("no answer")
	if name := l.router.histories.Outvoted(l.shard); name != "" {
		problem.Store(name + " has another history of it: see `fanout status`")
	}
	ask := func(holder string) {
		for ctx.Err() == nil {
			// What a follower says of the leader may be out of date. So it counts only if that store
			// cannot answer for itself: it is silent, or is handing the shard over to its successor.
			switch name, err := write.Leader(ctx, peers.Apart(holder), l.shard); {
			case err != nil && ctx.Err() == nil:
				problem.Store(err.Error())
			case name == "" || name == except || l.router.histories.Doubts(l.shard, holder):
			case name == holder || !slices.Contains(l.router.holders(l.shard), name) || peers.Apart(name).Silence() >= trustFollowersAfter:
				select {
				case found <- name:
				case <-ctx.Done():
				}
				return
			}
			sleep(ctx, probeInterval)
		}
	}
	for asked := map[string]bool{except: true}; ; { // The holders may change meanwhile.
		holders := l.router.holders(l.shard)
		for _, holder := range holders {
			if !asked[holder] {
				asked[holder] = true
				go ask(holder)
			}
		}
		select {
		case name := <-found:
			return name, nil
		case <-time.After(probeInterval):
		case <-ctx.Done():
			return "", fmt.Errorf("shard %d needs two of %v, and has no leader in reach (%s)", l.shard, holders, problem.Load())
		}
	}
}
