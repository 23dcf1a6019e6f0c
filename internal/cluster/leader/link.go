package leader

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

const (
	// Patience is how long a leader may take before the other replicas are asked
	// whether it still leads. A paused one never says that it does not.
	Patience = 300 * time.Millisecond
	// It is pinged once it has taken twice as long as calls usually do, within these bounds. If it then stays mute for muteFor, the others are asked at once.
	soonestPing, latestPing, muteFor = 20 * time.Millisecond, 100 * time.Millisecond, 8 * time.Millisecond
	// A search for a leader asks every briskInterval for as long as an election should take, and then every ProbeInterval.
	briskInterval, briskFor = 20 * time.Millisecond, 500 * time.Millisecond
	ProbeInterval           = 100 * time.Millisecond
	// mostRelays is how many other stores a shard has while it moves from three to three others.
	mostRelays = 5
	// RetryPause is the time between a failed attempt and the next.
	RetryPause = 25 * time.Millisecond
	// trustFollowersAfter is how long a store must be silent before its followers' word is taken that it
	// still leads. By then, the followers of a dead leader have given up on it.
	trustFollowersAfter = 1500 * time.Millisecond
)

// A Link is the way from this node to the leader of one shard.
type Link struct {
	client *Client
	shard  int
	seat   *transport.Seat // may be nil
}

// To returns the way to a shard's leader.
func (c *Client) To(shard int) Link { return Link{client: c, shard: shard} }

// From has the first call to a known leader leave with a convoy. An attempt gives up the seat.
func (l Link) From(seat *transport.Seat) Link {
	l.seat = seat
	return l
}

// Attempt finds the leader unless it is known, and then runs call. It gives up on a leader as soon as there is another, and
// leaves that one for the next attempt: the old one may still say that it leads, and would win a new search if it is nearer.
func (l Link) Attempt(ctx context.Context, leader *string, call func(context.Context) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer l.seat.GiveUp()
	if *leader == "" || l.client.Histories.Doubts(l.shard, *leader) {
		l.seat.GiveUp()
		if *leader, err = l.Seek(ctx, ""); err != nil {
			return err
		}
	}
	tried, successor := *leader, make(chan string, 1)
	peer, began := l.client.Peers.Apart(tried), time.Now()
	doubt := time.AfterFunc(l.client.pingAfter()-peer.Overdue(), func() {
		if !comesIntoDoubt(ctx, peer, began.Add(Patience)) {
			return
		}
		name, _ := l.Seek(ctx, tried) // an error means that the attempt is over
		successor <- name
		cancel()
	})
	defer doubt.Stop()
	if err = call(ctx); err == nil {
		l.client.noteTime(time.Since(began))
		return nil
	}
	select {
	case *leader = <-successor:
	default:
		*leader = ""
	}
	return err
}

// noteTime follows a call that has succeeded. Of two notes at once, one may be lost.
func (c *Client) noteTime(took time.Duration) {
	const calls = 32 // that the average goes by
	usual := time.Duration(c.usualTime.Load())
	c.usualTime.Store(int64(usual + (min(took, latestPing)-usual)/calls))
}

func (c *Client) pingAfter() time.Duration {
	return min(max(2*time.Duration(c.usualTime.Load()), soonestPing), latestPing)
}

// comesIntoDoubt waits until a leader is late with a ping, or the patience with it ends. It returns false if ctx ends first.
func comesIntoDoubt(ctx context.Context, leader *transport.Peer, patienceEnds time.Time) bool {
	for ctx.Err() == nil && time.Now().Before(patienceEnds) {
		leader.Probe()
		left := muteFor - leader.Mute()
		if left <= 0 {
			break
		}
		sleep.For(ctx, min(max(left, time.Millisecond), soonestPing))
	}
	return ctx.Err() == nil
}

// CheckHistory refuses an answer from another history of the shard. A fork takes writes before the feed reports it.
func (l Link) CheckHistory(leader string, history uint64) error {
	if l.client.Histories.Contradicted(l.shard, history) {
		return fmt.Errorf("%s leads another history of shard %d: see `fanout status`", leader, l.shard)
	}
	return nil
}

// CheckEra refuses an answer from a log that does not continue the one that this node has heard of.
func (l Link) CheckEra(ctx context.Context, leader string, era, entries uint64) error {
	if !l.client.Histories.Follows(ctx, l.shard, era, entries) {
		return fmt.Errorf("%s leads a log of shard %d that is not known to continue what this node has heard: see `fanout status`", leader, l.shard)
	}
	return nil
}

// Hedge sends a request to the leader and, once that link is stuck or congested, by way of each
// follower too: after a few lost packets TCP waits for seconds. A leader that is
// only busy still answers pings, and so gets no copies to add to its work. A leader that is newer than this node's topology can be reached only that way.
func (l Link) Hedge(ctx context.Context, leaderName, method string, request []byte) ([]byte, error) {
	type outcome struct {
		reply []byte
		err   error
	}
	peers, failed := l.client.Peers, 0
	leader, outcomes, calls := peers.Apart(leaderName), make(chan outcome, 1+mostRelays), []transport.Call(nil)
	defer func() {
		for _, c := range calls {
			c.Cancel()
		}
	}()
	call := func(name string) {
		method, request := write.ByWayOf(name, leaderName, method, request)
		calls = append(calls, l.seat.Begin(ctx, peers.Apart(name), method, request, func(reply []byte, err error) { outcomes <- outcome{reply, err} }))
	}
	call(leaderName)
	probe := time.NewTicker(ProbeInterval)
	defer probe.Stop()
	for silence, relayed := leader.Overdue(), false; ; {
		if !relayed && (silence >= Patience+4*peers.Delay() || leader.Flow() == transport.Congested || !peers.Lists(leaderName)) {
			relayed = true
			for _, name := range l.client.Holders(l.shard) {
				if name != leaderName && len(calls) < cap(outcomes) {
					call(name)
				}
			}
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.reply, nil
			}
			if failed++; failed == len(calls) {
				return nil, fmt.Errorf("%s, the leader of shard %d: %w", leaderName, l.shard, o.err)
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("%s, the leader of shard %d: %w", leaderName, l.shard, ctx.Err())
		case <-probe.C:
			silence = leader.Silence()
			leader.Echo()
		}
	}
}

// Seek asks the shard's replicas until they know of a leader other than except.
func (l Link) Seek(ctx context.Context, except string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers, found := l.client.Peers, make(chan string)
	var problem atomic.Value
	problem.Store("no answer")
	if name := l.client.Histories.Outvoted(l.shard); name != "" {
		problem.Store(name + " has another history of it: see `fanout status`")
	}
	began := time.Now()
	interval := func() time.Duration {
		if time.Since(began) < briskFor && (except == "" || peers.Apart(except).Mute() >= muteFor) { // or else it is only busy
			return briskInterval
		}
		return ProbeInterval
	}
	ask := func(holder string) {
		for ctx.Err() == nil {
			// What a follower says of the leader may be out of date. So it counts only if that store
			// cannot answer for itself: it is silent, or is handing the shard over to its successor.
			switch name, err := write.Leader(ctx, peers.Apart(holder), l.shard); {
			case err != nil && ctx.Err() == nil:
				problem.Store(err.Error())
			case name == "" || name == except || l.client.Histories.Doubts(l.shard, holder):
			case name == holder || !slices.Contains(l.client.Holders(l.shard), name) || peers.Apart(name).Silence() >= trustFollowersAfter:
				select {
				case found <- name:
				case <-ctx.Done():
				}
				return
			}
			sleep.For(ctx, interval())
		}
	}
	for asked := map[string]bool{except: true}; ; { // The holders may change meanwhile.
		holders := l.client.Holders(l.shard)
		for _, holder := range holders {
			if !asked[holder] {
				asked[holder] = true
				go ask(holder)
			}
		}
		select {
		case name := <-found:
			return name, nil
		case <-time.After(ProbeInterval):
		case <-ctx.Done():
			return "", fmt.Errorf("shard %d needs two of %v, and has no leader in reach (%s)", l.shard, holders, problem.Load())
		}
	}
}
