package feed

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed/feedpb"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// A query node that has had no read or write for a while is idle. It still keeps up with the shards, but
// gets most stores' reports from another query node, all in one message. So an idle cluster polls each store
// once a beat, however many query nodes it has.
//
// A store knows nothing of those who get its report in that way, and its backfills do not wait for them. So a
// forwarded report is no lease for a read. The first read voids them all, and waits for the stores' own.
//
// Only good news is forwarded. A store that has any trouble, or that this node cannot reach, is polled as ever.
const (
	// ForwardMethod is the call by which an idle query node asks another for its reports.
	ForwardMethod = "forward-reports"

	idleAfter = 5 * time.Second
	// alwaysPolled is how many of the topology's first stores every query node polls. Their reports tell it of the other query nodes.
	alwaysPolled = 12
	// pingTime spaces an idle node's pings of the other stores. It is less than a link's own keep-alive, so that all nodes' pings fall together.
	pingTime = 6 * pollTime
)

// OwnView is View for a read: all of its leases are this node's own.
func (w *Watcher) OwnView() *View {
	// The node cannot have become idle since that view's use, so there is nothing to wake.
	if v := w.youngView(); v != nil && monotonic.Since(v.usedAt) < pollTime {
		return v
	}
	return w.shareView(&w.line.nextOwnView, func() *View {
		w.wake()
		return w.currentView()
	})
}

// wake ends idleness, or puts it off. The caller holds mu.
func (w *Watcher) wake() {
	w.usedAt = monotonic.Now()
	if !w.takesForwarded {
		return
	}
	w.takesForwarded = false
	w.view.Store(nil)
	for _, s := range w.stores {
		s.leased = s.ownLease
		s.pollSoon()
	}
}

// isIdle is for a caller that holds mu.
func (w *Watcher) isIdle() bool {
	return len(w.stores) > alwaysPolled && monotonic.Since(w.usedAt) >= idleAfter && w.held.age() == 0
}

// pace returns how often to do what a node in use does at some interval.
func (w *Watcher) pace(inUse time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isIdle() {
		return pollTime
	}
	return inUse
}

// spares reports whether a store need not be polled at this beat.
func (w *Watcher) spares(s *store) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.takesForwarded && s.problem == nil && monotonic.Since(s.forwardedAt) < pollTime && -monotonic.Since(s.leased) > pollTime+pollTime/2
}

// followForwarders asks for reports half a beat after the polls. It asks the query nodes that come before this
// one in the topology, in order, so the first that runs does the polling.
func (w *Watcher) followForwarders() {
	for sleep.For(w.ctx, untilNext(pollTime, monotonic.Now())+pollTime/2) {
		w.mu.Lock()
		idle, names, since := w.isIdle(), w.forwarders, w.heard
		w.mu.Unlock()
		for i := 0; idle && i < len(names); i++ {
			if peer := w.peers.Get(names[i]); answers(peer) && w.askForwarder(peer, since) {
				break
			}
		}
	}
}

func answers(p *transport.Peer) bool { return p.Health() < transport.Silent && p.Linked() }

// askForwarder reports whether the peer had any reports.
func (w *Watcher) askForwarder(peer *transport.Peer, since int64) bool {
	ctx, cancel := context.WithTimeout(w.ctx, pollTime)
	defer cancel()
	asked := monotonic.Now()
	reply, err := peer.Call(ctx, ForwardMethod, wire.Marshal(&feedpb.ForwardRequest{Since: since}))
	var m feedpb.Forwarded
	if err != nil || wire.Unmarshal(reply, &m) != nil {
		return false
	}
	answered := monotonic.Now()
	changes, err := changesOf(m.Changes)
	if err != nil {
		return false
	}
	w.mu.Lock()
	w.addChanges(changes) // first, since each report says that they have been heard
	w.mu.Unlock()
	for _, f := range m.Reports {
		r, err := decodeReport(f.Report)
		if err != nil || f.HeardAgo < 0 || f.SentAgo < f.HeardAgo {
			return false
		}
		w.takeForwarded(f.Store, r, asked.Add(-time.Duration(f.SentAgo)), answered.Add(-time.Duration(f.HeardAgo)))
	}
	return len(m.Reports) > 0
}

// takeForwarded takes in a report that was written between two times.
func (w *Watcher) takeForwarded(name string, r report, earliest, latest time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.spareable[name]
	if s == nil || s.problem != nil || !w.isIdle() || !answers(w.peers.Get(name)) {
		return
	}
	if slices.ContainsFunc(r.replicas, func(r Replica) bool { return !w.knowsSplitsOf(&r) }) {
		return // Only its own poll gets the births.
	}
	w.takesForwarded, s.forwardedAt = true, monotonic.Now()
	if !s.askedAt.IsZero() || !earliest.After(s.writtenBy) {
		return // Reports must be taken in the order in which they were written.
	}
	age := s.forwardedAt.Sub(latest).Milliseconds()
	r.clock += age
	for i := range r.replicas {
		r.replicas[i].Lag += age
	}
	s.writtenBy, s.ownLease = latest, time.Time{}
	w.takeReport(s, r, earliest)
}

// ServeForward answers an idle query node. The caller registers it under ForwardMethod, to run in turn.
func (w *Watcher) ServeForward(_ context.Context, request []byte) ([]byte, error) {
	var asked feedpb.ForwardRequest
	if err := wire.Unmarshal(request, &asked); err != nil {
		return nil, err
	}
	return wire.Marshal(w.forwardable(&asked)), nil
}

func (w *Watcher) forwardable(asked *feedpb.ForwardRequest) *feedpb.Forwarded {
	w.mu.Lock()
	defer w.mu.Unlock()
	m, now := &feedpb.Forwarded{Changes: w.changes.list().Since(asked.Since).proto()}, monotonic.Now()
	troubled := func(r Replica) bool { return !r.Serving || r.Problem != "" || r.Stuck }
	for _, s := range w.stores[min(alwaysPolled, len(w.stores)):] {
		if s.ownLease.IsZero() || !now.Before(s.leased) || slices.ContainsFunc(s.replicas, troubled) {
			continue
		}
		if s.forwardable == nil {
			s.forwardable = s.last.withoutNews().encode()
		}
		m.Reports = append(m.Reports, &feedpb.ForwardedReport{
			Store: s.node.Name, Report: s.forwardable, SentAgo: int64(now.Sub(s.ownLease) + Lease), HeardAgo: int64(now.Sub(s.heardAt)),
		})
	}
	return m
}

// withoutNews leaves out the changes, which are forwarded for all shards together, and what alwaysPolled stores tell.
func (r report) withoutNews() report {
	r.pollers, r.quiet, r.replicas = nil, nil, slices.Clone(r.replicas)
	for i := range r.replicas {
		r.replicas[i].Changes = nil
	}
	return r
}
