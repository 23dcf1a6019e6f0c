package ingest

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A request may be held up while its sender gives up, has the samples acknowledged elsewhere, and deletes them. It must not
// bring them back. So a batch claims to be no newer than its oldest request, and a shard that has deleted series since asks for
// it again (write.Receipt.Again). The queue then finds the requests that the deletion has overtaken, and fails those that
// could undo it. Nothing is dropped: they get 503, and what a sender sends again is a new write.
//
// The same goes for samples that a limit on series has refused meanwhile, and would now take.
const (
	// heldAfter is the age from which an overtaken request fails even if the shard has all its series, which may have been written anew.
	heldAfter = time.Second
	// longestTransit is how long a request whose sender has left may have been on its way. TCP gives up a closed connection by then.
	longestTransit = 2 * time.Minute

	// A process that misses its pulse for leastStall has stood still. For stallDrain after that, it reads what has arrived meanwhile.
	pulseEvery, leastStall, stallDrain = 200 * time.Millisecond, 600 * time.Millisecond, time.Second
)

var (
	errOvertaken = errors.New("series were deleted, or a limit on series got room, while these samples were on their way")
	errUnread    = errors.New("this node was too late in reading the request, so send it again")
)

// A sending is what is known of when a request was sent.
type sending struct {
	arrived time.Time       // on this machine, at the earliest, by package monotonic
	sender  context.Context // ends when the sender leaves; may be nil
	socket  syscall.Conn    // may be nil
	left    bool            // the sender had, before the request was read
	unread  time.Duration   // how long it lay in its socket, at least
}

type socketKey struct{}

// WithSocket returns the context for the requests of a connection, so that a Router can tell how long they have lain unread.
func WithSocket(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, socket)
}

// Unread returns how long a request has lain in its socket, and whether its client gave up meanwhile. The server would find that out only after the work had begun.
func Unread(ctx context.Context) (_ time.Duration, givenUp bool) {
	socket, ok := ctx.Value(socketKey{}).(syscall.Conn)
	if !ok {
		return 0, false
	}
	unread, closed := askSocket(socket)
	return unread, closed && unread >= lastChance
}

// sendingOf takes the context of a request whose body has yet to be read.
func (p *pulse) sendingOf(ctx context.Context) sending {
	s := sending{arrived: p.beat(), sender: ctx}
	if socket, ok := ctx.Value(socketKey{}).(syscall.Conn); ok {
		now := monotonic.Now()
		age, closed := askSocket(socket)
		s.socket, s.arrived, s.left, s.unread = socket, earlier(s.arrived, now.Add(-age)), closed, age
	}
	return s
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func (s sending) earliest() time.Time {
	if s.hasLeft() {
		return s.arrived.Add(-longestTransit)
	}
	return s.arrived
}

// isAbandoned reports whether the request lay unread until its sender may have had another node's answer. No shard knows what a tenant's limits have refused.
func (s sending) isAbandoned() bool {
	return s.unread >= writeTimeout || s.left && s.unread >= lastChance
}

// isGivenUp is isAbandoned for a request that has been read. Just after a pause, only the socket knows that the sender has left.
func (s sending) isGivenUp() bool {
	if monotonic.Since(s.arrived) < lastChance {
		return false
	}
	if s.socket != nil {
		_, s.left = askSocket(s.socket)
	}
	return s.hasLeft()
}

func (s sending) hasLeft() bool { return s.left || s.sender != nil && s.sender.Err() != nil }

func (s sending) isHeldUp() bool { return monotonic.Since(s.earliest()) >= heldAfter }

// A pulse notices when the process has stood still, as in a pause.
type pulse struct {
	mu               sync.Mutex
	last             time.Time
	stalled, resumed time.Time
}

func (p *pulse) run(ctx context.Context) {
	for ; ctx.Err() == nil; sleep.For(ctx, pulseEvery) {
		p.beat()
	}
}

// beat returns the earliest time at which a request that is read now may have arrived.
func (p *pulse) beat() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := monotonic.Now()
	if !p.last.IsZero() && now.Sub(p.last) >= leastStall {
		if p.last.Sub(p.resumed) >= stallDrain {
			p.stalled = p.last
		}
		p.resumed = now
	}
	p.last = now
	if now.Sub(p.resumed) < stallDrain {
		return p.stalled
	}
	return now
}

// lastStallEnded returns the zero time if the process has never stood still.
func (p *pulse) lastStallEnded() time.Time {
	p.beat()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.resumed
}

// A clockReading says that a shard's clock had reached a stamp by some time of this node's.
type clockReading struct {
	stamp int64
	by    time.Time
}

// at returns a stamp that the shard's clock had reached at a time.
func (r clockReading) at(t time.Time) int64 {
	if !t.Before(r.by) {
		return r.stamp
	}
	return max(r.stamp-r.by.Sub(t).Milliseconds()-1, 0)
}

// after returns the write.Origin.After of a batch.
func (l *shardQueue) after(parts []*part) int64 {
	after := l.last.stamp
	if !l.again { // or else markOvertaken has covered the time up to that
		for _, p := range parts {
			after = min(after, l.last.at(p.request.sent.earliest()))
		}
	}
	return after
}

// markOvertaken finds the parts of the batch that may have been sent before a deletion of one of their series or a
// refusal that has lapsed, up to the stamp of a receipt that has just come.
func (l *shardQueue) markOvertaken(ctx context.Context, stamp int64) error {
	clock := clockReading{stamp, monotonic.Now()}
	deleted, heard, err := l.router.leaders.Histories.LastDeletion(ctx, l.shard, stamp)
	if err != nil {
		return err
	}
	isOlder := func(p *part) bool {
		sent := p.request.sent.earliest()
		return deleted != 0 && sent.Before(heard) && clock.at(sent) <= deleted
	}
	var doubted []*part
	from := deleted + 1
	for _, p := range l.batch {
		if isOlder(p) {
			from = min(from, clock.at(p.request.sent.earliest()))
		} else if !p.request.sent.isHeldUp() {
			continue
		}
		doubted = append(doubted, p)
	}
	if len(doubted) == 0 {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, leader.RollCallTimeout)
	defer cancel()
	recent, err := deletion.Recent(asking, l.router.leaders.To(l.shard).At(l.leader), l.shard, from, deleted)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for _, p := range doubted {
		sent := p.request.sent
		p.overtaken = p.overtaken || isOlder(p) && (err != nil || p.hasAny(recent.HasDeleted)) ||
			sent.isHeldUp() && p.mayHaveBeenRefused(recent.Refusals, clock.at(sent.earliest()))
	}
	return nil
}

func (p *part) hasAny(has func(samples.Digest) bool) bool {
	r := p.request
	for _, s := range p.samples() {
		if has(r.series[s.series].digest) {
			return true
		}
	}
	for item := range p.exemplarItems() {
		if has(samples.DigestOf(item.Series)) {
			return true
		}
	}
	return false
}

func (p *part) mayHaveBeenRefused(refusals deletion.Refusals, since int64) bool {
	for _, s := range p.samples() {
		key := p.request.at(p.request.series[s.series].key)
		if refusals.LapsedSince(since, deletion.MarkOfMetric(samples.KeyValue(key, model.JobLabel), samples.KeyValue(key, model.MetricNameLabel))) {
			return true
		}
	}
	return false
}

// failOvertaken fails the parts of the batch that could undo a deletion.
func (l *shardQueue) failOvertaken() {
	l.failParts(errOvertaken, func(p *part) bool { return p.overtaken && (p.unknown > 0 || p.request.sent.isHeldUp()) })
}

func (l *shardQueue) failParts(err error, picks func(*part) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.batch = slices.DeleteFunc(l.batch, func(p *part) bool {
		fails := picks(p)
		if fails {
			p.held, p.strayed = false, false
			l.finish(p, write.Receipt{}, err)
		}
		return fails
	})
}

// failGivenUp fails the parts of the batch that a pause has held up until their senders left, as if they had lain unread.
func (l *shardQueue) failGivenUp() {
	resumed := l.router.pulse.lastStallEnded()
	l.failParts(sendersFault{errUnread}, func(p *part) bool { return p.request.sent.arrived.Before(resumed) && p.request.sent.isGivenUp() })
}
