package feed

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const (
	// leastGap is the time to the next poll after one that brought a backfill. Backfills tend to come
	// one after another, and each is acknowledged only after a poll. The gap doubles until it is
	// pollTime again.
	leastGap = 10 * time.Millisecond
	// retryAfter spaces the polls of a store that refuses them.
	retryAfter = 100 * time.Millisecond
)

func (w *Watcher) follow(ctx context.Context, s *store, peer *transport.Peer) {
	var epoch uint64
	var polled chan<- *store
	for gap := pollTime; ctx.Err() == nil; {
		sent := monotonic.Now()
		r, err := w.poll(ctx, s, peer, epoch)
		if err != nil { // that may have been an old link, which failed while this node was held up
			sent = monotonic.Now()
			r, err = w.poll(ctx, s, peer, epoch)
		}
		peer.SetStuck(slices.ContainsFunc(r.replicas, func(r Replica) bool { return r.Stuck }))
		if w.holdsBack(s, r) {
			w.consult(ctx)
		}
		w.take(s, r, sent, err)
		if polled != nil {
			polled <- s
		}
		switch polled = nil; {
		case err != nil:
			sleep.For(ctx, retryAfter)
		case r.epoch != epoch: // the next poll acknowledges it
			epoch, gap = r.epoch, leastGap
		case w.isSplitting(s):
			polled, _ = s.rest(ctx, leastGap)
		case gap < pollTime:
			polled, _ = s.rest(ctx, gap)
			gap *= 2
		default:
			polled = w.awaitBeat(ctx, s, peer, sent)
		}
	}
}

// awaitBeat is rest until the first beat after some time at which the store must be polled.
func (w *Watcher) awaitBeat(ctx context.Context, s *store, peer *transport.Peer, after time.Time) chan<- *store {
	for {
		if polled, hurried := s.rest(ctx, untilNext(pollTime, after)); hurried || ctx.Err() != nil || !w.spares(s) {
			return polled
		}
		after = monotonic.Now()
		if untilNext(pingTime, after) > pingTime-pollTime {
			peer.Probe()
		}
	}
}

// poll asks again by the link of writes if a store that is heard keeps it waiting. Behind the replies to reads, polls
// would be so rare that leaders gave way as unreached, and each new one's receipts waited for a report (Follows).
func (w *Watcher) poll(ctx context.Context, s *store, peer *transport.Peer, epoch uint64) (report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, overtaken := w.nextPoll(s, epoch).encode(), make(chan []byte, 1)
	hedge := time.AfterFunc(pollTime, func() {
		if peer.Health() >= transport.Silent {
			return
		}
		if reply, err := w.peers.Apart(peer.Name()).Poll(ctx, Method, request); err == nil {
			overtaken <- reply
			cancel()
		}
	})
	defer hedge.Stop()
	reply, err := peer.Poll(ctx, Method, request)
	if err != nil {
		select {
		case reply = <-overtaken:
			peer.Shun() // reads would wait as the poll did
		default:
			return report{}, err
		}
	}
	return decodeReport(reply)
}

func (w *Watcher) nextPoll(s *store, epoch uint64) poll {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.askedAt = monotonic.Now()
	w.stampRefusal()
	p := poll{
		epoch: epoch, Writes: Writes{w.writable, w.turnedAway, w.backlog, map[int]int64{}},
		clocks: Clocks{w.now().UnixMilli(), w.shardsClock()}, settings: w.settings.Settings, since: map[int]int64{}, splitsKnown: map[int]int{}, pinAge: w.held.age(), quiet: w.quiet,
	}
	ask := func(shard int) {
		if !w.Layout().Has(shard) { // If it is born, it will have been heard at least so far.
			p.since[shard] = w.heard
			return
		}
		record := &w.shards[shard]
		p.since[shard], p.splitsKnown[shard] = record.best.SafeTime, 1+w.Layout().Children(shard)
		if record.clock.trusted {
			p.TrustedClocks[shard] = record.clock.read(s.askedAt)
		}
	}
	for _, shard := range s.placed {
		ask(shard)
	}
	for _, r := range s.replicas {
		ask(r.Shard)
	}
	return p
}

// pollHolders is pollSoon for the stores that have a shard, or should. The caller holds mu.
func (w *Watcher) pollHolders(shard int) {
	for _, s := range w.stores {
		if slices.Contains(s.placed, shard) || s.has(shard) {
			s.pollSoon()
		}
	}
}

// has reports whether the store's last report had a replica of a shard.
func (s *store) has(shard int) bool {
	for i := range s.replicas {
		if s.replicas[i].Shard == shard {
			return true
		}
	}
	return false
}
