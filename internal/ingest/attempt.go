package ingest

import (
	"cmp"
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
	patience = 300 * time.Millisecond
	// pingAfter is how long it may take before it is pinged. If it is late with that answer too, the others are asked at once.
	pingAfter = 50 * time.Millisecond
	// A search for a leader asks every briskInterval for as long as an election should take, and then every probeInterval.
	briskInterval, briskFor = 20 * time.Millisecond, 500 * time.Millisecond
	probeInterval           = 100 * time.Millisecond
	// trustFollowersAfter is how long a store must be silent before its followers' word is taken that it
	// still leads. By then, the followers of a dead leader have given up on it.
	trustFollowersAfter = 1500 * time.Millisecond
	// shortestAttempt keeps an overloaded queue, whose oldest part is always
	// about to expire, from giving up on every batch.
	shortestAttempt = time.Second
)

// A link is the way from this node to the leader of one shard.
type link struct {
	router *Router
	shard  int
}

// send makes one attempt to commit the batch, which takes a second call if some series are new.
func (l *shardQueue) send(deadline time.Time) (receipt write.Receipt, err error) {
	ctx, cancel := context.WithTimeout(l.router.ctx, max(time.Until(deadline), shortestAttempt))
	defer cancel()
	way, size := link{l.router, l.shard}, 0
	for _, p := range l.batch {
		size += p.bytes
	}
	err = way.attempt(ctx, &l.leader, func(ctx context.Context) error {
		if size > reserveStep { // the batch may take that much, and the link makes a copy
			account := l.router.pool.Open()
			defer account.Close()
			if err := account.Reserve(2 * int64(size)); err != nil {
				return err
			}
		}
		for {
			reply, err := way.hedge(ctx, l.leader, write.MethodCommit, l.encode(l.batch))
			if err != nil {
				return err
			}
			receipt, err = write.ParseReceipt(reply)
			switch err = cmp.Or(err, way.checkHistory(l.leader, receipt.History)); {
			case err != nil:
				return err
			case receipt.Moved:
				return l.router.splits.AwaitSplit(ctx, l.shard, l.batch[0].hashes)
			case len(receipt.Unknown) == 0:
				if err := way.checkEra(ctx, l.leader, receipt.Era, receipt.InEra); err != nil || !receipt.Again {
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
	return receipt, err
}

// attempt finds the leader unless it is known, and then runs call. It gives up on a leader as soon as there is another, and
// leaves that one for the next attempt: the old one may still say that it leads, and would win a new search if it is nearer.
func (l link) attempt(ctx context.Context, leader *string, call func(context.Context) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if *leader == "" || l.router.histories.Doubts(l.shard, *leader) {
		if *leader, err = l.seekLeader(ctx, ""); err != nil {
			return err
		}
	}
	tried, successor := *leader, make(chan string, 1)
	doubt := time.AfterFunc(pingAfter, func() {
		if !l.comesIntoDoubt(ctx, tried) {
			return
		}
		name, _ := l.seekLeader(ctx, tried) // an error means that the attempt is over
		successor <- name
		cancel()
	})
	defer doubt.Stop()
	if err = call(ctx); err != nil {
		select {
		case *leader = <-successor:
		default:
			*leader = ""
		}
	}
	return err
}

// comesIntoDoubt waits until a leader is late with a ping, or the patience with it is over. It returns false if ctx ends first.
func (l link) comesIntoDoubt(ctx context.Context, leader string) bool {
	peer := l.router.peers.Apart(leader)
	for waited := pingAfter; waited < patience && ctx.Err() == nil && peer.Probe() == transport.Prompt; waited += pingAfter {
		sleep(ctx, pingAfter)
	}
	return ctx.Err() == nil
}

// checkHistory refuses an answer from another history of the shard. A fork takes writes before the feed reports it.
func (l link) checkHistory(leader string, history uint64) error {
	if l.router.histories.Contradicted(l.shard, history) {
		return fmt.Errorf("%s leads another history of shard %d: see `fanout status`", leader, l.shard)
	}
	return nil
}

func (l link) checkEra(ctx context.Context, leader string, era, entries uint64) error {
	if !l.router.histories.Follows(ctx, l.shard, era, entries) {
		return fmt.Errorf("%s leads a log of shard %d that is not known to continue what this node has heard: see `fanout status`", leader, l.shard)
	}
	return nil
}

// encode returns a batch of parts.
func (l *shardQueue) encode(parts []*part) []byte {
	size := 0
	for _, p := range parts {
		if p.unknown > 0 {
			size += p.bytes
		} else {
			size += min(p.bytes, p.records*(recordBytes+len(samples.Digest{})))
		}
	}
	batch := write.NewBatch(l.shard, write.Origin{Backfill: l.backfill, After: l.after(parts), Again: l.again, InRound: l.inRound, Range: parts[0].hashes}, size)
	for some := range slices.Chunk(parts, prefetchedParts) {
		prefetch(some)
		for _, p := range some {
			p.appendTo(batch)
		}
	}
	return batch.B
}

// hedge sends a request to the leader and, once that link is stuck or clogged, by way of each
// follower too: after a few lost packets TCP waits for seconds. A leader that is
// only busy still answers pings, and so gets no copies to add to its work. A leader that is newer than this node's topology can be reached only that way.
func (l link) hedge(ctx context.Context, leaderName, method string, request []byte) ([]byte, error) {
	type outcome struct {
		reply []byte
		err   error
	}
	peers, outcomes, calls := l.router.peers, make(chan outcome), 0
	leader, over := peers.Apart(leaderName), make(chan struct{})
	defer close(over)
	call := func(name string) {
		calls++
		go func() {
			reply, err := write.CallLeader(ctx, peers.Apart(name), leaderName, method, request)
			select {
			case outcomes <- outcome{reply, err}:
			case <-over:
			}
		}()
	}
	call(leader.Name())
	probe := time.NewTicker(probeInterval)
	defer probe.Stop()
	for silence, relayed := leader.Overdue(), false; ; {
		if !relayed && (silence >= patience+4*peers.Delay() || leader.Flow() == transport.Clogged || !peers.Lists(leaderName)) {
			relayed = true
			for _, name := range l.router.holders(l.shard) {
				if name != leader.Name() {
					call(name)
				}
			}
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.reply, nil
			}
			if calls--; calls == 0 {
				return nil, fmt.Errorf("%s, the leader of shard %d: %w", leaderName, l.shard, o.err)
			}
		case <-probe.C:
			silence = leader.Silence()
			leader.Echo()
		}
	}
}

// seekLeader asks the shard's replicas until they know of a leader other than except.
func (l link) seekLeader(ctx context.Context, except string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers, found := l.router.peers, make(chan string)
	var problem atomic.Value
	problem.Store("no answer")
	if name := l.router.histories.Outvoted(l.shard); name != "" {
		problem.Store(name + " has another history of it: see `fanout status`")
	}
	began := time.Now()
	interval := func() time.Duration {
		if time.Since(began) < briskFor && (except == "" || peers.Apart(except).Health() > transport.Prompt) { // or else it is only busy
			return briskInterval
		}
		return probeInterval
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
			sleep(ctx, interval())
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
