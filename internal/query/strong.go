package query

import (
	"context"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// Every query of a rule is a strong read, and hundreds are due together. So they share the rounds in which
// the shards' leaders are asked for their read indexes. One round runs at a time, and a read
// takes the result of the first round that begins after the read has arrived. In a large cluster, clients' strong reads share them too.
//
// Only the reads of one round have one pin, and so can be fused. Those that linger therefore have rounds of their
// own, which begin once no read has joined for that long.
const (
	// longestGathering bounds the wait for more reads.
	longestGathering = 500 * time.Millisecond
	// longestIndexRound bounds a round, since the next one waits for it.
	longestIndexRound = 10 * time.Second
)

type indexRounds struct {
	running sync.Mutex // held by the round that is under way

	mu   sync.Mutex
	next *indexRound // it has not begun; nil if no read is waiting
}

type indexRound struct {
	start   *time.Timer
	startBy time.Time

	done chan struct{} // closed once read has its pin, or err is set
	read *dispatch.Read
	err  error
}

// join returns the next round, which ask makes with the view of the last read that joined it.
func (rounds *indexRounds) join(read *dispatch.Read, ask func(*dispatch.Read) error) *indexRound {
	rounds.mu.Lock()
	defer rounds.mu.Unlock()
	if rounds.next == nil {
		rounds.next = &indexRound{done: make(chan struct{}), startBy: time.Now().Add(longestGathering)}
		rounds.next.start = time.AfterFunc(read.Linger, func() { rounds.runNext(ask) })
	} else if rounds.next.start.Stop() {
		rounds.next.start.Reset(min(read.Linger, time.Until(rounds.next.startBy)))
	}
	rounds.next.read = &dispatch.Read{Dispatcher: read.Dispatcher, View: read.View, Demand: read.Demand}
	return rounds.next
}

func (rounds *indexRounds) runNext(ask func(*dispatch.Read) error) {
	rounds.running.Lock()
	defer rounds.running.Unlock()
	rounds.mu.Lock()
	round := rounds.next
	rounds.next = nil
	rounds.mu.Unlock()
	round.err = ask(round.read)
	close(round.done)
}

func (n *Node) askForIndexes(read *dispatch.Read) error {
	ctx, cancel := context.WithTimeout(context.Background(), longestIndexRound)
	defer cancel()
	read.Account = n.config.Pool.Open()
	defer read.Account.Close()
	err := read.GetReadIndexes(ctx, n.ReadFollows)
	if err != nil && ctx.Err() != nil {
		return failure.New(failure.Unavailable, "some shard has not confirmed its last write within %s: `fanout status` names it", longestIndexRound)
	}
	return err
}

// shareReadIndexes makes a read a strong one, by a round that it shares with others.
func (n *Node) shareReadIndexes(ctx context.Context, read *dispatch.Read) error {
	rounds := &n.promptRounds
	if read.Linger > 0 {
		rounds = &n.lingeringRounds
	}
	round := rounds.join(read, n.askForIndexes)
	select {
	case <-round.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if round.read.View.Generation != read.View.Generation {
		return failure.New(failure.Unavailable, "the log of a shard was replaced as the read began")
	}
	read.Pin, read.Strong = round.read.Pin, true
	return round.err
}

// allowCache lets a strong read use cached steps, if the feed has a pin with every write that the read must see.
// The read then goes by that pin, and takes no step that lacks one of its writes.
func (n *Node) allowCache(ctx context.Context, read *dispatch.Read) {
	mark := n.CatchUp(ctx)
	view := n.OwnView()
	pin := view.Pin(read.Demand)
	if view.Generation != read.View.Generation || pin.Watermark == 0 || pin.Layout != read.Pin.Layout {
		return
	}
	for shard, strong := range read.Pin.Shards {
		if !mark.Whole && pin.Shards[shard].Index < strong.Index {
			return
		}
	}
	read.View, read.Pin, read.Cached = view, pin, true
	read.Mark.Watermark = pin.Watermark
}
