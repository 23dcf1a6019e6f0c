package feed

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Once any query node has reported a seal to a client, no query node may answer without the writes
// behind that seal. So each query node keeps a seal bound: a time that no seal reported by any node
// has passed. A query demands of a replica every write up to the bound.
//
// A query node has learned a seal when it has heard that every shard has reached it. Its bound is
// never below a seal that it has learned. It reports a seal to clients once all other query nodes have
// learned it too, or else after reportDelay. The delay works as a lease: if no node had learned a seal
// past S at some moment, then none can report one for reportDelay after that moment. A node can get
// such an S from three sources, and uses the least:
//
//   - A leader's seal, as of the moment at which it proposed its last applied entry.
//     Every entry that its shard had committed by then precedes that one.
//   - The highest seal that any query node has learned, as of the moment at which
//     all of them were asked. This works while no shard has a leader, unless the stores
//     tell of a query node that this one does not know, and so cannot ask. One that
//     they cannot tell of holds its seal back instead (mostSeal).
//   - Any replica's ceiling, which follows from its clocks and the late window.
//     This is all that a query node has when it is cut off with a minority.
//
// The first two need no wall clock, and do not depend on the late window. Query nodes pass on what they
// have found, so one that reaches no leader can go by another that does.
const (
	// SealMethod is the call by which a query node asks another which seal it has learned.
	SealMethod = "seal"

	// queryPeerPollTime spaces the polls of another query node. It is short, since it adds to the time
	// that a new seal takes to reach clients, and there are few query nodes.
	queryPeerPollTime = 100 * time.Millisecond
	// reportDelay must outlast an idle leader's tick and two polls, or a leader's
	// bound would expire before the next one came.
	reportDelay = 2 * time.Second
	// sealLeap is more than a seal moves at once, unless this node's knowledge was stale. After such a
	// leap queries wait until the new seal may be reported, rather than be told one that is long past.
	sealLeap = 5 * time.Second
	// ceilingMargin allows for a replica's clocks to be behind its leader's.
	ceilingMargin = 2 * maxSkew
	// strangerStays is how long an unknown query node is reckoned with. If the store that told of it was
	// then cut off, its replicas have by this time stopped vouching for what they have not sealed.
	strangerStays = mostBehind + 5*time.Second
)

type timedSeal struct {
	seal int64
	at   time.Time
}

// A sealLedger is what a query node may report, and what any may have reported.
type sealLedger struct {
	learned, reported int64
	leaptTo           int64       // the last seal that was learned by a leap
	waiting           []timedSeal // learned seals, each with the time from which it may be reported; both rise
	bounds            []timedSeal // each with the time until which it holds; none is both higher and shorter-lived than another

	// A node does not remember the seals that it had learned before it was started. inherited is the
	// least bound that it has found since, which none of those seals can have passed.
	started   time.Time
	inherited int64
}

func newSealLedger(now time.Time) sealLedger {
	return sealLedger{learned: math.MinInt64, reported: math.MinInt64, leaptTo: math.MinInt64, started: now, inherited: math.MaxInt64}
}

// learn takes note of a seal that every shard has reached, and of one that all other
// query nodes have learned. It returns the seal to report now.
func (l *sealLedger) learn(seal, byQueryPeers int64, now time.Time) int64 {
	if seal > l.learned+sealLeap.Milliseconds() {
		l.leaptTo = seal
	}
	if seal > l.learned {
		l.learned, l.waiting = seal, append(l.waiting, timedSeal{seal, now.Add(reportDelay)})
	}
	for len(l.waiting) > 0 && !now.Before(l.waiting[0].at) {
		l.reported, l.waiting = max(l.reported, l.waiting[0].seal), l.waiting[1:]
	}
	l.reported = max(l.reported, min(l.learned, byQueryPeers))
	return l.reported
}

// highest returns a time that no seal learned by this node has passed, even before a restart.
func (l *sealLedger) highest() int64 { return max(l.learned, l.inherited) }

// limit takes note that no query node had learned of a seal past bound at the moment asOf.
func (l *sealLedger) limit(bound int64, asOf, now time.Time) {
	until := asOf.Add(reportDelay)
	outdoes := func(b timedSeal) bool { return b.seal <= bound && !b.at.Before(until) }
	if !now.Before(until) || asOf.Before(l.started) || slices.ContainsFunc(l.bounds, outdoes) {
		return
	}
	l.bounds = slices.DeleteFunc(l.bounds, func(b timedSeal) bool { return b.at.Before(now) || b.seal >= bound && !b.at.After(until) })
	l.bounds, l.inherited = append(l.bounds, timedSeal{bound, until}), min(l.inherited, bound)
}

// bound returns a time that no seal reported by the moment t is past.
func (l *sealLedger) bound(t time.Time) int64 {
	least := int64(math.MaxInt64)
	for _, b := range l.bounds {
		if t.Before(b.at) {
			least = min(least, b.seal)
		}
	}
	return max(least, l.learned)
}

// A loan is a bound that one query node passes on to another, with the age of the moment that it is about.
type loan struct {
	bound int64
	age   time.Duration
}

func (l *sealLedger) lend(now time.Time) (loans []loan) {
	for _, b := range l.bounds {
		if now.Before(b.at) {
			loans = append(loans, loan{b.seal, max(0, reportDelay-b.at.Sub(now))})
		}
	}
	return loans
}

// borrow counts ages from when it asked, so a bound lasts no longer here than it does at its lender.
func (l *sealLedger) borrow(loans []loan, asked, now time.Time) {
	for _, b := range loans {
		l.limit(b.bound, asked.Add(-b.age), now)
	}
}

// limitBy takes the bounds from a serving replica's answer to a poll.
func (l *sealLedger) limitBy(r Replica, sent, now time.Time) {
	l.limit(max(r.Seal, r.Ceiling+ceilingMargin.Milliseconds()), sent, now)
	if r.Leader {
		l.limit(r.Seal, sent.Add(-time.Duration(r.Lag)*time.Millisecond), now)
	}
}

// A queryPeer is another query node. Watcher.mu guards it.
type queryPeer struct {
	stop             context.CancelFunc
	learned, highest int64 // its last answer
	askedAt          time.Time
}

// SilentQueryNodes names those that have not answered for a Lease.
func (w *Watcher) SilentQueryNodes() (names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, s := range w.queryPeers {
		if monotonic.Since(s.askedAt) > Lease {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// ServeSeal answers another query node. The caller registers it under SealMethod.
func (w *Watcher) ServeSeal(context.Context, []byte) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var e wire.Encoder
	e.Varint(w.ledger.learned)
	e.Varint(w.ledger.highest())
	loans := w.ledger.lend(monotonic.Now())
	e.Count(len(loans))
	for _, b := range loans {
		e.Varint(b.bound)
		e.Varint(int64(b.age))
	}
	return e.B, nil
}

func (w *Watcher) followQueryPeer(ctx context.Context, s *queryPeer, peer *transport.Peer) {
	for ok := true; ok; ok = sleep(ctx, queryPeerPollTime) {
		sent := monotonic.Now()
		reply, err := peer.Call(ctx, SealMethod, nil)
		if learned, highest, loans, malformed := decodeSeals(reply); err == nil && malformed == nil {
			w.mu.Lock()
			s.learned, s.highest, s.askedAt = learned, highest, sent
			w.ledger.borrow(loans, sent, monotonic.Now())
			w.mu.Unlock()
		}
	}
}

// decodeSeals reads what ServeSeal wrote.
func decodeSeals(b []byte) (learned, highest int64, loans []loan, err error) {
	d := wire.NewDecoder(b)
	if learned, highest = d.Varint(), d.Varint(); highest < learned {
		d.Fail(wire.ErrMalformed)
	}
	for range d.Count() {
		b := loan{d.Varint(), time.Duration(d.Varint())}
		if b.age < 0 { // which would lengthen the lease
			d.Fail(wire.ErrMalformed)
		}
		loans = append(loans, b)
	}
	return learned, highest, loans, d.Finish()
}

// mostSeal returns how far this node may go in learning seals. A store that it cannot reach may be cut off with a
// query node that has never heard of it, and whose bound may therefore stay at the seal that it had learned itself.
func (w *Watcher) mostSeal(now time.Time) int64 {
	most, apart := int64(math.MaxInt64), false
	for _, s := range w.stores {
		if now.Before(s.leased) {
			most = min(most, s.mostSeal)
		} else {
			apart = true
		}
	}
	if !apart {
		return math.MaxInt64
	}
	return most
}

// unmet reports whether some store has never answered this node, and may still vouch for what it has not
// sealed. It has then told no query node of this one, and may be with one that the other stores lost long before.
func (w *Watcher) unmet() bool {
	return monotonic.Since(w.began) < strangerStays && slices.ContainsFunc(w.stores, func(s *store) bool { return s.heardAt.IsZero() })
}

// seal takes in a seal that every shard has reached, and returns the Seal and the
// SealBound of a view that is built now. The caller holds mu.
func (w *Watcher) seal(common int64, now time.Time) (reported, bound int64) {
	byAll, byAny, asOf := int64(math.MaxInt64), int64(math.MinInt64), now
	for _, s := range w.queryPeers {
		if byAll, byAny = min(byAll, s.learned), max(byAny, s.highest); s.askedAt.Before(asOf) {
			asOf = s.askedAt
		}
	}
	reported = w.ledger.learn(common, byAll, now)
	if now.Sub(w.strangerAt) > strangerStays {
		w.ledger.limit(max(byAny, w.ledger.highest()), asOf, now)
	}
	return reported, w.ledger.bound(now.Add(viewLife))
}

// sleep reports whether ctx has outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
