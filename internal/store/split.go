package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

const (
	// splitRetry is the pause before a split is tried again, or a replica is asked again whether it leads.
	splitRetry = 200 * time.Millisecond
	// splitTimeout bounds one try, most of which is the wait for a checkpoint.
	splitTimeout = time.Minute
	// splitPatience is how long splits may keep failing before the store logs why, and again.
	splitPatience = 30 * time.Second
)

// A splitter is the goroutine that splits the shards which a store leads, one at a time, as the topology says.
type splitter struct {
	planned chan struct{} // holds a token after a new topology
	stop    context.CancelFunc
	running sync.WaitGroup

	holdsPurges bool
}

func (s *splitter) wake() {
	select {
	case s.planned <- struct{}{}:
	default:
	}
}

func (s *splitter) close() {
	s.stop()
	s.running.Wait()
}

func (n *Node) startSplitter() {
	ctx, stop := context.WithCancel(context.Background())
	n.splitter.planned, n.splitter.stop = make(chan struct{}, 1), stop
	n.splitter.running.Go(func() {
		var warnAt time.Time
		for {
			n.holdPurges(slices.ContainsFunc(n.Shards(), n.mustSplit))
			switch err := n.splitLedShards(ctx); {
			case err == nil:
				warnAt = time.Time{}
			case warnAt.IsZero():
				warnAt = time.Now().Add(splitPatience)
			case time.Now().After(warnAt) && ctx.Err() == nil:
				n.config.Logger.Warn("a shard has yet to split", "err", err)
				warnAt = time.Time{}
			}
			select {
			case <-n.nextLookAtSplits():
			case <-n.splitter.planned:
			case <-ctx.Done():
				return
			}
		}
	})
}

// holdPurges takes the turn of the store's purges if that is free, or gives it back. A purge that ran between two splits would slow the second, and be repeated after it.
func (n *Node) holdPurges(hold bool) {
	switch s := &n.splitter; {
	case hold && !s.holdsPurges:
		select {
		case n.purges <- struct{}{}:
			s.holdsPurges = true
		default:
		}
	case !hold && s.holdsPurges:
		<-n.purges
		s.holdsPurges = false
	}
}

func (n *Node) nextLookAtSplits() <-chan time.Time {
	switch {
	case len(n.topology.Load().Splits) == 0:
		return nil
	case slices.ContainsFunc(n.Shards(), n.mustSplit):
		return time.After(splitRetry)
	}
	return time.After(10 * splitRetry) // A shard that has yet to split may move here.
}

// splitLedShards makes all the splits that it can, and returns why one of the others failed.
func (n *Node) splitLedShards(ctx context.Context) (failed error) {
	for _, r := range n.Shards() {
		for again := true; again && r.Status().Leader && n.mustSplit(r); {
			try, cancel := context.WithTimeout(ctx, splitTimeout)
			split, err := r.Split(try)
			cancel()
			if err != nil {
				failed = err
			}
			again = split && err == nil
		}
	}
	return failed
}

// mustSplit reports whether a replica has hashes that the topology gives to a child.
func (n *Node) mustSplit(r *shard.Replica) bool {
	owned := r.Range()
	return slices.ContainsFunc(n.topology.Load().Splits, func(s topology.Split) bool { return s.Parent == r.ID && owned.Has(s.From) })
}

// relativeWidth compares the range of a shard with the mean of all on the store. It is 1 for an empty replica.
func (n *Node) relativeWidth(id int) float64 {
	var own, all, count float64
	for _, group := range n.raft.Groups() {
		r := shard.Of(group).Range()
		if r.IsZero() {
			continue
		}
		width := float64(r.Last - r.First)
		all, count = all+width, count+1
		if group.Shard() == id {
			own = width
		}
	}
	if own == 0 {
		return 1
	}
	return own / all * count
}
