package query

import (
	"context"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// Every query of a rule is a strong read, and hundreds are due together. So they share the rounds in which
// the shards' leaders are asked for their read indexes. One round runs at a time, and a read
// takes the result of the first round that begins after the read has arrived.

// longestIndexRound bounds a round, since the next one waits for it.
const longestIndexRound = 10 * time.Second

type indexRounds struct {
	running sync.Mutex // held by the round that is under way

	mu   sync.Mutex
	next *indexRound // it has not begun; nil if no read is waiting
}

type indexRound struct {
	done chan struct{} // closed once read has its indexes, or err is set
	read *dispatch.Read
	err  error
}

// join returns the next round, which ask makes with the view of the last read that joined it.
func (rounds *indexRounds) join(read *dispatch.Read, ask func(*dispatch.Read) error) *indexRound {
	rounds.mu.Lock()
	defer rounds.mu.Unlock()
	if rounds.next == nil {
		rounds.next = &indexRound{done: make(chan struct{})}
		go rounds.runNext(ask)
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
	round.read.IndexedAt = monotonic.Now()
	round.err = ask(round.read)
	close(round.done)
}

func (n *Node) askForIndexes(read *dispatch.Read) error {
	ctx, cancel := context.WithTimeout(context.Background(), longestIndexRound)
	defer cancel()
	read.Account = n.config.Pool.Open()
	defer read.Account.Close()
	err := read.GetReadIndexes(ctx)
	if err != nil && ctx.Err() != nil {
		return failure.New(failure.Unavailable, "some shard has not confirmed its last write within %s: `fanout status` names it", longestIndexRound)
	}
	return err
}

// shareReadIndexes makes a read a strong one, by a round that it shares with others.
func (n *Node) shareReadIndexes(ctx context.Context, read *dispatch.Read) error {
	round := n.indexRounds.join(read, n.askForIndexes)
	select {
	case <-round.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if round.read.View.Generation != read.View.Generation {
		return failure.New(failure.Unavailable, "the log of a shard was replaced as the read began")
	}
	read.ReadIndexes, read.IndexedAt = round.read.ReadIndexes, round.read.IndexedAt
	return round.err
}

// allowCache lets a strong read use cached steps, if the feed has heard of every write that the read must see.
// The read then takes no step that lacks one of those writes.
func (n *Node) allowCache(ctx context.Context, read *dispatch.Read) {
	mark := n.CatchUp(ctx)
	for shard, index := range read.ReadIndexes {
		if !mark.Whole && mark.Indexes[shard] < index {
			return
		}
	}
	if view := n.View(); view.Generation == read.View.Generation {
		read.View, read.Mark, read.Cached = view, mark, true
	}
}
