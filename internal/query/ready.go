package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
)

// A load balancer should drop a query node that fails reads through a fault of
// its own, but not all query nodes when a shard is lost for everybody. Alone, a
// node cannot tell the two apart. So one that fails reads asks the others how
// they are doing. Of those that it cannot reach, it learns from the stores.
const (
	// methodHorizon asks a query node for its horizon: the time until which it can
	// read all writes of all shards, or noHorizon if it can answer no read at all.
	methodHorizon = "horizon"
	noHorizon     = math.MinInt64

	// behindAfter is how far a horizon may trail, in ms. Beyond that, strong reads
	// fail, and reads of the present soon will.
	behindAfter = 5000
	checkPeriod = 500 * time.Millisecond
	// A fault that comes back within relapseWithin, as on a link that flaps, counts at once, and until it has been gone for relapseLasts.
	relapseWithin, relapseLasts = 30 * time.Second, 5 * time.Second
	// heardApart is well over how far, in ms, two nodes can differ in their last report of a shard that is lost for both.
	heardApart = int64(2 * feed.Lease / time.Millisecond)
)

var errNotHeard = errors.New("some shards have not been heard from yet; `fanout status` shows which")

var errLinksFlap = errors.New("this node's links come and go")

// ErrRemoved is why a node is not ready once another has replaced it.
var ErrRemoved = errors.New("this node has been removed from the topology, and another has taken over: stop it")

// Readiness returns nil if this node should be sent requests, or else says why not.
func (n *Node) Readiness() error { return *n.readiness.Load() }

// ShedsSenders reports whether a sender had better connect anew. A balancer moves only new connections, and a sender
// keeps one for ever. A node that is ready may be cut off too, with most of the query nodes, and cannot tell that from an outage.
func (n *Node) ShedsSenders() bool { return n.Readiness() != nil || n.missesShard.Load() }

func (n *Node) startChecks() {
	n.config.Server.Handle(methodHorizon, n.serveHorizon)
	n.readiness.Store(&errNotHeard)
	n.readFailed = make(chan struct{}, 1)
	var ctx context.Context
	ctx, n.stopChecks = context.WithCancel(context.Background())
	go n.watchReadiness(ctx)
	go n.queue.WatchForPauses(ctx)
	go n.renewPanels(ctx)
}

// Close stops the checks of readiness and for pauses, the renewals of panels, and the polls of the stores.
func (n *Node) Close() {
	n.stopChecks()
	n.Watcher.Close()
}

// watchReadiness keeps Readiness up to date. Nodes notice a common fault at slightly
// different times, so a ready node must be found at fault twice in a row.
func (n *Node) watchReadiness(ctx context.Context) {
	var previous error
	var faults faultHistory
	for ctx.Err() == nil {
		_ = n.followVersion() // Writes wait for it by themselves.
		fault, pause := cmp.Or(n.Loss(), errNotHeard), checkPeriod/10
		if n.Ready() {
			fault, pause = n.ownFault(ctx), checkPeriod
			if relapse := faults.note(fault, n.Readiness() == nil); fault != nil {
				previous = cmp.Or(previous, relapse)
			} else {
				fault = n.doubt(ctx, relapse)
			}
		}
		if n.isReplaced(ctx) {
			fault, pause = ErrRemoved, checkPeriod
		}
		if fault == nil || previous != nil || n.Readiness() != nil {
			n.readiness.Store(&fault)
		}
		previous = fault
		n.awaitCheck(ctx, pause)
	}
}

// awaitCheck sleeps until the next check is due, which is sooner once a read has failed.
func (n *Node) awaitCheck(ctx context.Context, pause time.Duration) {
	sleep.For(ctx, pause/5)
	select {
	case <-n.readFailed:
	case <-time.After(pause - pause/5):
	case <-ctx.Done():
	}
}

// noteFailedRead is for a read that has found no replica.
func (n *Node) noteFailedRead() {
	if n.Readiness() != nil || n.missesShard.Load() { // It knows, and other nodes need their time to notice a common fault.
		return
	}
	select {
	case n.readFailed <- struct{}{}:
	default:
	}
}

// A faultHistory tells a fault that keeps coming back from one that has come once.
type faultHistory struct {
	countedAt time.Time // when a fault was last found in a node that was not ready
	relapse   error
	relapseAt time.Time // when that was last found
}

// note takes the outcome of a check, and returns the relapse that still counts, if any.
func (h *faultHistory) note(fault error, ready bool) error {
	now := time.Now()
	if now.Sub(h.relapseAt) >= relapseLasts {
		h.relapse = nil
	}
	if fault == nil {
		return h.relapse
	}
	if h.relapse != nil || errors.Is(fault, errLinksFlap) || ready && now.Sub(h.countedAt) < relapseWithin {
		h.relapse, h.relapseAt = fmt.Errorf("its reads keep failing: %w", fault), now
	}
	if !ready {
		h.countedAt = now
	}
	return h.relapse
}

// doubt returns a relapse, unless it is known that no other node would answer reads. Meanwhile this one does not claim to, so not all stay away.
func (n *Node) doubt(ctx context.Context, relapse error) error {
	if n.doubted.Store(relapse != nil); relapse == nil {
		return nil
	}
	var s survey
	n.askOthers(ctx, &s)
	maps.DeleteFunc(s.horizons, func(_ string, horizon int64) bool { return horizon == noHorizon })
	if len(s.horizons)+s.silent > 0 {
		return relapse
	}
	n.doubted.Store(false)
	return nil
}

// isReplaced reports whether the topology lacks this node, and has one that has been seen to answer reads since, without being behind it.
// The others no longer hear this one, so it must give up its clients and its rule groups for good.
func (n *Node) isReplaced(ctx context.Context) bool {
	if _, listed := n.topology.Load().Node(n.config.Name); listed {
		return false
	}
	if n.Readiness() == ErrRemoved {
		return true
	}
	var s survey
	heard := n.View().Heard
	n.askOthers(ctx, &s)
	maps.DeleteFunc(s.horizons, func(_ string, horizon int64) bool { return horizon == noHorizon || heard > horizon+behindAfter })
	return len(s.horizons) > 0
}

func (n *Node) ownFault(ctx context.Context) error {
	if n.ReadWithin(feed.Lease) {
		n.others() // so that it is known who is silent by the time that reads fail
	}
	s := survey{clockIsOff: n.View().ClockIsOff()}
	if s.horizon, s.trouble = n.horizon(ctx); s.trouble == nil {
		if lag := n.View().Present - s.horizon; lag > behindAfter {
			s.trouble = fmt.Errorf("no replica within reach has the last %d s of some shard", lag/1000)
		}
	}
	n.missesShard.Store(s.trouble != nil)
	if s.trouble == nil {
		return nil
	}
	for _, store := range n.Stores() {
		if s.stores++; store.Reachable {
			s.storesReached++
		}
	}
	s.heard, s.heardByOthers = n.View().Heard, n.HeardByOthers()
	maps.DeleteFunc(s.heardByOthers, func(name string, _ int64) bool {
		_, listed := n.topology.Load().Node(name) // or else it may have been removed, and be sent no requests
		return !listed
	})
	n.askOthers(ctx, &s)
	fault := s.blame()
	if len(s.horizons) == 0 && errors.Is(fault, feed.ErrBehindHeard) { // by a link that has failed since
		return fmt.Errorf("%w: %w", errLinksFlap, fault)
	}
	return fault
}

// horizon returns this node's horizon. It first checks that even the least demanding read would be
// answered, and that neither its disk nor what it has heard keeps it from answering others.
func (n *Node) horizon(ctx context.Context) (int64, error) {
	view, err := n.CouldCover(ctx)
	if err == nil {
		err = view.BehindHeard()
	}
	if err == nil && n.config.Disk != nil {
		err = n.config.Disk()
	}
	if err != nil {
		return noHorizon, err
	}
	return view.Heard, nil
}

func (n *Node) serveHorizon(ctx context.Context, request []byte) ([]byte, error) {
	if len(request) > 0 {
		return nil, wire.ErrMalformed
	}
	horizon, _ := n.horizon(ctx) // the error is this node's to report
	if n.doubted.Load() {
		horizon = noHorizon
	}
	var e wire.Encoder
	e.Varint(horizon)
	return e.B, nil
}

// A survey is what a query node that fails reads has found out.
type survey struct {
	trouble    error
	horizon    int64
	clockIsOff bool

	stores, storesReached int
	horizons              map[string]int64 // of the other query nodes that replied
	silent                int              // query nodes that may be running beyond its reach

	heard         int64            // how far it has heard of all shards
	heardByOthers map[string]int64 // the same of other query nodes, as the stores tell
}

func (n *Node) askOthers(ctx context.Context, s *survey) {
	s.horizons = map[string]int64{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, other := range n.topology.Load().WithRole(topology.Query) {
		if other.Name == n.config.Name {
			continue
		}
		calls.Go(func() {
			peer := n.config.Peers.Get(other.Name)
			reply, err := n.callWhile(ctx, answers, peer, methodHorizon, nil)
			d := wire.NewDecoder(reply)
			horizon := d.Varint()
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil && d.Finish() == nil:
				s.horizons[other.Name] = horizon
			case peer.Refused() && s.storesReached > 0:
				// It has stopped. If everybody refuses, the cause is more likely a firewall here.
			default:
				s.silent++
			}
		})
	}
	calls.Wait()
}

// blame returns an error if another query node would answer what this one cannot.
func (s survey) blame() error {
	for other, horizon := range s.horizons {
		if horizon > s.horizon+behindAfter {
			return fmt.Errorf("%w, while %s has no such trouble", s.trouble, other)
		}
	}
	for other, heard := range s.heardByOthers {
		if _, replied := s.horizons[other]; !replied && heard > s.heard+heardApart {
			return fmt.Errorf("%w; this node seems cut off, since %s, which it cannot reach, still hears from every shard", s.trouble, other)
		}
	}
	switch failing := 1 + len(s.horizons); {
	case failing > max(1, s.silent):
		return nil // most of the query nodes that may be running are no better off
	case s.clockIsOff:
		return s.trouble
	case s.silent > 0 && 2*s.storesReached < s.stores:
		return fmt.Errorf("%w; this node seems cut off, since it reaches only %d of %d stores, and not %d of the query nodes", s.trouble, s.storesReached, s.stores, s.silent)
	}
	return nil
}
