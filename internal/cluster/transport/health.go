package transport

import (
	"fmt"
	"time"
)

// A Health is how long a peer has owed the answer to a ping. A peer answers pings however long
// its calls take, so this tells one that is paused, cut off or dead from one that is busy.
//
// Hedging, the choice of replicas, the feed and the work that query nodes share all go by
// it. It only gets worse until the peer is heard, and any byte from the peer makes it Prompt.
type Health int32

const (
	// Prompt peers have answered every ping, or were pinged only just now.
	Prompt Health = iota
	// Late ones are asked last, and are worth a hedge if that is cheap. A
	// store on a crowded machine can be this late and still be working.
	Late
	// Silent ones are no longer waited for, if another node can do their work.
	Silent
	// Lost ones are given up, in time to tell a client within 2 s that a shard is lost.
	Lost
)

// bounds has the silence at which each Health begins: a fixed time, and so many times
// Peers.Delay. When all peers are slow to answer, the silence of one means less.
var bounds = [...]struct{ fixed, delays time.Duration }{
	Late:   {40 * time.Millisecond, 3},
	Silent: {300 * time.Millisecond, 8},
	Lost:   {1200 * time.Millisecond, 16},
}

// bound returns the silence at which h begins, while pings take delay.
func (h Health) bound(delay time.Duration) time.Duration {
	fixed, extra := bounds[h].fixed, bounds[h].delays*delay
	if h == Lost { // Half of its fixed time is slack already, and little is left of the 2 s.
		extra = max(extra-fixed/2, 0)
	}
	return fixed + extra
}

const (
	// pingAfter is how long a peer that somebody waits for may be quiet before it is pinged,
	pingAfter = 15 * time.Millisecond
	// and keepAlive the same for any other. The server drops a link on which it hears nothing.
	keepAlive = 2500 * time.Millisecond
	// checkEvery spaces the checks of a peer that owes an answer.
	checkEvery = 10 * time.Millisecond
	// To be Lost, a peer must also stay silent through a number of checks, worth half of that time.
	// When this node is starved or paused, its checks come slowly, as do its pings, and so it does not
	// blame the peer. A check that is only a little late, as on any busy node, counts for up to lateChecks.
	lostChecks, lateChecks = 50, 3
	// shunFor is how long a slow peer is asked last.
	shunFor = 3 * time.Second
	// giveUpAfter is the silence after which a link is dropped and dialled
	// anew. TCP's own retries back off to minutes, long after a cut has healed.
	giveUpAfter = 5 * time.Second
)

// Health returns what is known of the peer already.
func (p *Peer) Health() Health { return Health(p.health.Load()) }

// Shun makes the peer Doubtful for a while: it answers pings, but has been slow with its work.
func (p *Peer) Shun() { p.shunnedTill.Store(p.uptime() + int64(shunFor)) }

// SetStuck takes the peer's word on whether its work hangs, although it answers pings.
func (p *Peer) SetStuck(stuck bool) { p.stuck.Store(stuck) }

// Stuck returns that word.
func (p *Peer) Stuck() bool { return p.stuck.Load() }

// Doubtful reports whether another peer that can do the same work should be asked first.
func (p *Peer) Doubtful() bool {
	if till := p.shunnedTill.Load(); till != 0 && p.uptime() >= till {
		p.shunnedTill.CompareAndSwap(till, 0)
	}
	return p.Health() > Prompt || p.Stuck() || p.shunnedTill.Load() != 0
}

// Probe is Health for a caller that waits for the peer, and asks again and again. It pings
// a peer that has been quiet, and dials one whose link has failed.
func (p *Peer) Probe() Health {
	if l := p.ping(); l != nil {
		l.outbox.flush()
	}
	return p.Health()
}

// Silence is Probe for a caller that has bounds of its own.
func (p *Peer) Silence() time.Duration {
	p.Probe()
	return p.Overdue()
}

// Overdue returns how long the peer has owed the answer to a ping.
func (p *Peer) Overdue() time.Duration {
	if asked := p.askedAt.Load(); asked != 0 {
		return time.Duration(p.uptime() - asked)
	}
	return 0
}

// Mute returns how long the peer has owed the answer to a ping, beyond what its recent answers would explain. It sends none.
// Unlike Health it leaves out Peers.Delay, which each pause of any peer raises.
func (p *Peer) Mute() time.Duration {
	overdue := p.Overdue()
	if overdue == 0 {
		return 0
	}
	return overdue - 2*p.slowest.recent()
}

// ping queues a ping, unless the peer owes an answer or has just been heard. The
// caller flushes the link that it returns, if any.
func (p *Peer) ping() *link {
	if p.connect(); p.askedAt.Load() != 0 || p.uptime()-p.heardAt.Load() <= int64(pingAfter) {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.expectSign()
	p.link.outbox.offer(frame{kind: kindPing})
	return p.link
}

// expectSign notes that a ping is about to be sent. The caller holds mu.
func (p *Peer) expectSign() {
	p.askedAt.CompareAndSwap(0, p.uptime())
	if p.timer == nil {
		p.timer = time.AfterFunc(bounds[Late].fixed, p.check)
	} else {
		p.timer.Reset(bounds[Late].fixed)
	}
}

func (p *Peer) heard(l *link, bytes int) {
	p.received.Add(int64(bytes))
	now := p.uptime()
	if p.heardAt.Store(now); p.askedAt.Load() == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if asked := p.askedAt.Swap(0); asked != 0 {
		took := time.Duration(now - max(asked, l.dialledAt)) // a peer that was down is not a slow one
		p.peers.delay.observe(took)
		if took < bounds[Silent].fixed { // or else it was paused
			p.slowest.raise(took)
		}
	}
	p.health.Store(int32(Prompt))
	p.checked, p.watched = 0, 0
	p.timer.Reset(keepAlive)
}

// check runs on the peer's timer. The timer rests once nothing can change but by a new link.
func (p *Peer) check() {
	p.mu.Lock()
	defer p.mu.Unlock()
	l, silence, delay := p.link, p.Overdue(), p.peers.Delay()
	if p.askedAt.Load() == 0 {
		if l.ctx.Err() == nil {
			p.expectSign()
			l.outbox.send(frame{kind: kindPing})
		}
		return
	}
	if silence >= Lost.bound(delay)/2 {
		p.watched += min(silence-p.checked, lateChecks*checkEvery)
	}
	p.checked = silence
	h := p.Health()
	for h < Lost && silence >= (h+1).bound(delay) && (h+1 < Lost || p.watched >= lostChecks*checkEvery) {
		h++
	}
	switch p.health.Store(int32(h)); {
	case h < Lost && p.peers.ctx.Err() == nil:
		p.timer.Reset(checkEvery)
	case min(silence, l.age()) >= giveUpAfter+bounds[Lost].delays*delay:
		l.fail(fmt.Errorf("silent for %s", silence.Round(time.Second)))
	case l.ctx.Err() == nil:
		p.timer.Reset(giveUpAfter / 10)
	}
}
