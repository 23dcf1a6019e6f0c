// Package seal decides the time at or before which remote write changes nothing in a shard.
//
// That time never moves back, and it waits for senders that the cluster has kept from writing.
package seal

import (
	"math"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

const (
	// writableGraceMillis is how far the seal's clock may run past the last
	// moment at which every shard was known to take writes. It covers the tick
	// and the polling by which a leader hears of that moment.
	writableGraceMillis = 3000
	// stallMillis is the longest stride of the seal's clock that has turned no sender away.
	stallMillis = 5000
	// tryMillis is how long a query node may keep a sender waiting before it answers 503.
	tryMillis = stallMillis + writableGraceMillis
	// A sender doubles its pause after each failure, so its next try may be as far off as its first, and one first pause
	// further. longestHoldMillis covers the longest pause, which is vmagent's minute, and the try after it.
	firstPauseMillis, longestHoldMillis = 8000, 75_000
	// leastRecoveryMillis stands in for a shorter late window, as the time in which clients must see the seal back in step.
	leastRecoveryMillis = 180_000
)

// News is what an entry's leader had heard from query nodes; see feed.Writes.
type News struct {
	Writable     int64 // every shard took writes through this stamp; 0 if unknown
	TurnedAway   int64 // when a query node last gave a sender a 503, or saw a backlog that needs more time; 0 if never
	ClockTrusted bool  // the shard's clock is new, or a sender has agreed with it since the whole cluster started
}

// Heard gathers the News for the next entry. It is no part of the state, and is safe for concurrent use.
type Heard struct {
	mu   sync.Mutex
	news News
}

func (h *Heard) Add(n News) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.news = News{max(h.news.Writable, n.Writable), max(h.news.TurnedAway, n.TurnedAway), h.news.ClockTrusted || n.ClockTrusted}
}

func (h *Heard) Get() News {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.news
}

// Seal is the time at or before which remote write changes nothing.
//
// It trails a clock of its own, which stands still while any shard of the
// cluster cannot take writes: a sender's queue is blocked by one stuck shard,
// so its samples for every other shard are late too. After such a stall, or after
// a query node has turned a sender away, the seal holds still until senders have tried
// again, and for as long as query nodes report a backlog. It then gains on its clock gradually.
//
// It also holds still while the shard's clock is not trusted, since a refusal cannot be taken back.
// It always trails both the shard's clock and the wall clocks by the late window or more.
type Seal struct {
	Through int64 // math.MinInt64 until the shard's first entry; never moves back

	// These go by stamps, even while the wall clocks are behind them. The last three are readings of Clock.
	paced        int64 // where the seal would stand by stamps alone
	Clock        int64
	turnedAway   int64 // the latest News.TurnedAway
	failingSince int64 // when the run of failures began that a sender may still be in
	heldTill     int64 // when the hold after them ends
	inStepBy     int64 // when the seal must have caught up

	window int64 // the late window, in ms
	pendingWindowV1
}

func New() Seal { return Seal{Through: math.MinInt64, paced: math.MinInt64} }

// IsNew reports whether the shard has had no entry yet.
func (s *Seal) IsNew() bool { return s.Through == math.MinInt64 }

// Advance moves the seal for one entry. earliest is the earliest that the true time may be; see Machine.present.
func (s *Seal) Advance(v version.Cluster, e replica.Entry, earliest int64, news News, lateWindow int64) {
	clock := min(e.Stamp, news.Writable+writableGraceMillis)
	if v == version.V1 {
		s.setWindowV1(e, lateWindow)
	} else if lateWindow != s.window {
		s.window = lateWindow
		s.inStepBy = min(s.inStepBy, max(s.Clock, s.heldTill)+s.catchUpMillis())
	}
	switch {
	case s.paced == math.MinInt64 && news.Writable == 0:
		s.paced, s.Clock = e.Stamp-s.window, e.Stamp
	case s.paced == math.MinInt64:
		s.paced, s.Clock = clock-s.window, clock
	case clock <= s.Clock:
	case v == version.V1:
		s.paceV1(clock)
	default:
		s.inheritHold()
		s.pace(clock, news)
	}
	s.Through = max(s.Through, s.paced-(e.Stamp-earliest))
}

// inheritHold gives the last stall of cluster version 1 its hold, once. That stall is usually the upgrade itself.
func (s *Seal) inheritHold() {
	if s.pendingWindowV1 != (pendingWindowV1{}) && s.heldTill == 0 {
		stallEnded := s.inStepBy - s.spanV1()
		s.heldTill = max(stallEnded+longestHoldMillis, 1)
	}
}

// pace moves the seal's clock forward, and paced as far as it may go.
func (s *Seal) pace(clock int64, news News) {
	stride := clock - s.Clock
	if stride > stallMillis {
		s.hold(clock, firstPauseMillis)
	}
	if news.TurnedAway > max(s.turnedAway, clock-longestHoldMillis) {
		s.hold(clock, firstPauseMillis+tryMillis) // The next try may fail too.
	}
	s.Clock, s.turnedAway = clock, max(s.turnedAway, news.TurnedAway)
	switch lag := clock - s.window - s.paced; {
	case clock <= s.heldTill || !news.ClockTrusted:
		s.inStepBy = max(clock, s.heldTill) + s.catchUpMillis()
	case lag > 0: // or else the late window has been widened
		s.paced += catchUp(lag, stride, s.inStepBy-clock)
	}
}

// hold has the seal wait, for least or longer, for senders that were failing until clock. Short trouble
// gets a short hold. Otherwise frequent trouble would leave the seal no time to catch up.
func (s *Seal) hold(clock, least int64) {
	if s.Clock > s.heldTill {
		s.failingSince = min(s.Clock+tryMillis, clock)
	}
	pause := (clock - s.failingSince) * 9 / 8 // with a sender's jitter
	s.heldTill = max(s.heldTill, clock+min(least+pause, longestHoldMillis))
}

// catchUpMillis returns how soon after a hold the seal is back in step. The last quarter of the time
// that is promised is left for the writes behind it to settle.
func (s *Seal) catchUpMillis() int64 {
	return max(s.window, leastRecoveryMillis)*3/4 - longestHoldMillis
}

// catchUp returns how much of lag to make up during one stride: twice the
// stride, or what it takes to have no lag after the remaining time.
func catchUp(lag, stride, remaining int64) int64 {
	if remaining <= 0 {
		return lag
	}
	share := (lag - stride) * stride / (remaining + stride)
	return min(lag, stride+max(stride, share))
}

func (s *Seal) Proto() *shardpb.Seal {
	return &shardpb.Seal{
		Through: s.Through, Paced: s.paced, Clock: s.Clock, InStepBy: s.inStepBy,
		TurnedAway: s.turnedAway, FailingSince: s.failingSince, HeldTill: s.heldTill,
		Window: s.window, Setting: s.setting, SettingAt: s.settingAt,
	}
}

func Of(p *shardpb.Seal) Seal {
	return Seal{
		Through: p.GetThrough(), paced: p.GetPaced(), Clock: p.GetClock(), inStepBy: p.GetInStepBy(),
		turnedAway: p.GetTurnedAway(), failingSince: p.GetFailingSince(), heldTill: p.GetHeldTill(),
		window: p.GetWindow(), pendingWindowV1: pendingWindowV1{p.GetSetting(), p.GetSettingAt()},
	}
}
