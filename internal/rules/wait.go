package rules

import (
	"math/rand/v2"
	"time"

	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/rules/rulespb"
)

const (
	// A sender doubles its pause after each failure: Prometheus up to 5 s, and vmagent up to a minute. So its next try may be
	// as far off as its first. retrySlack covers its first pause and its jitter.
	retrySlack                    = 10 * time.Second
	leastRetryWait, mostRetryWait = 20 * time.Second, time.Minute + retrySlack
	// mostWait bounds the wait for senders that are seen to be catching up.
	mostWait = 10 * time.Minute
)

// A wait is one node's, for the backlog of some senders. Its numbers are stamps.
//
// Each node sees only the senders that write through it. So short of its deadline a wait ends only once nothing more is
// expected, and each other node has said so since, or is known to take no writes. That another node's wait has ended ends none.
type wait struct {
	from     int64 // where the backlog begins, or 0 once it is in
	deadline int64 // when the wait ends in any case; afterwards, when it did
	guessed  bool  // the node has missed earlier outages, and so takes them all for one

	retryBy   int64 // until then a sender that has been told to try again may pause
	expected  int64 // until then some node has yet to see how its senders do
	vouchedAt int64 // when another node's wait ended, or 0. That node has seen how they do.

	senders   senders // as this node has seen them since the outage
	self      uint64
	watches   map[uint64]watch // by a random number for each node's run
	watchedAt int64
	heard     map[string]int64 // by node, as of when this one knows all that it expects
}

// A watch is what a node last made of its senders.
type watch struct{ version, until, heardAt int64 }

// restart has the senders watched afresh, after an outage.
func (w *wait) restart(now int64) {
	for _, other := range w.watches {
		w.expected = max(w.expected, other.until)
	}
	w.self, w.watches, w.senders, w.heard = rand.Uint64(), map[uint64]watch{}, senders{}, map[string]int64{}
	w.expected, w.vouchedAt, w.watchedAt = max(w.expected, now+patience.Milliseconds()), 0, 0
}

func (w *wait) setWatch(until int64) {
	w.watches[w.self] = watch{version: w.watches[w.self].version + 1, until: until}
}

// retryWait is how long a sender may pause whose tries have failed until then. It may not have noticed a respite between two
// outages. The seal's clock runs on for newsAge into an outage, so senders began to fail that long before the backlog's stamp.
func (w *wait) retryWait(until int64) int64 {
	return min(max(until-w.from+(newsAge+retrySlack).Milliseconds(), leastRetryWait.Milliseconds()), mostRetryWait.Milliseconds())
}

// putOff notes that a sender was told to try again.
func (w *wait) putOff(at int64) { w.retryBy = max(w.retryBy, at+w.retryWait(at)) }

// lastsUntil reports whether some sender is still awaited at a time. A node that has just started waits only to find
// that out, and a sender that it refuses meanwhile has nothing to do with the outage.
func (w *wait) lastsUntil(t, outageEnded int64) bool {
	if w.from == 0 {
		return false
	}
	due := max(outageEnded+w.retryWait(outageEnded), w.retryBy)
	for _, other := range w.watches {
		due = max(due, other.until)
	}
	return t <= due
}

// dueBy returns until when more of the backlog is expected.
func (w *wait) dueBy(now, outageEnded int64) int64 {
	if now != w.watchedAt { // It looks at every queue.
		w.watchedAt = now
		w.setWatch(w.senders.expected())
	}
	due := w.retryBy
	if w.vouchedAt == 0 {
		due = max(due, w.expected)
	}
	if w.vouchedAt == 0 || !w.guessed {
		due = max(due, outageEnded+w.retryWait(outageEnded))
	}
	for id, other := range w.watches {
		if due = max(due, other.until); id != w.self && other.until > other.heardAt { // If its node has gone, its senders must find another.
			due = max(due, other.heardAt+w.retryWait(other.heardAt))
		}
	}
	return due
}

// heardSince reports whether this node knows all that some others expect, as of a time or later.
func (w *wait) heardSince(t int64, nodes []string) bool {
	for _, name := range nodes {
		if w.heard[name] < t {
			return false
		}
	}
	return true
}

func (w *wait) end(at int64) {
	w.from, w.deadline, w.senders = 0, min(w.deadline, at), nil
	w.setWatch(0)
}

// note prolongs the wait if a delivery shows a sender that is catching up after the outage from began until ended.
func (w *wait) note(d ingest.Delivery, now, began, ended int64, lateWindow time.Duration) {
	if w.from == 0 || d.Newest < w.from-patience.Milliseconds() {
		return
	}
	if d.Newest >= now-jitter.Milliseconds() {
		w.senders.noteFresh(d)
		return
	}
	// One that has just come back, with the start of its backlog, has yet to show its pace. A large
	// sender always has queues that are seen for the first time, so no other first sight counts.
	// It may just as well be a sender that is always late, so it gets no more than the late window.
	var firstBy int64
	if pause := w.retryWait(ended); now <= max(ended+pause, w.retryBy) && d.Oldest <= began+min((ended-began)/2, pause) {
		firstBy = min(now+pause*3/4, ended+lateWindow.Milliseconds())
	}
	w.setWatch(max(w.watches[w.self].until, w.senders.note(d, now, firstBy)))
}

// expects returns until when this node itself expects more.
func (w *wait) expects() int64 {
	if w.from == 0 {
		return 0
	}
	return max(w.watches[w.self].until, w.retryBy, w.expected)
}

// news returns what the node tells the others, of the wait after an outage that has ended at some time.
func (w *wait) news(outageEnded int64) *rulespb.Backlog {
	news := &rulespb.Backlog{From: w.from, Expected: w.expected, RetryBy: w.retryBy}
	if w.from == 0 {
		news = &rulespb.Backlog{OutageEnded: outageEnded, WaitEnded: w.deadline}
	}
	news.Watches = map[uint64]*rulespb.Watch{}
	for id, other := range w.watches {
		news.Watches[id] = &rulespb.Watch{Version: other.version, Until: other.until}
	}
	return news
}

// follow takes in what a node has said since askedAt, of its wait after the same outage. news is nil if it has none.
func (w *wait) follow(node string, news *rulespb.Backlog, askedAt, now int64) {
	most := now + (mostRetryWait + 2*patience).Milliseconds()
	for id, other := range news.GetWatches() {
		if known, has := w.watches[id]; id != w.self && other.GetVersion() > known.version && (has || w.from != 0) {
			w.watches[id] = watch{other.Version, min(other.Until, most), now}
		}
	}
	w.retryBy, w.expected = max(w.retryBy, min(news.GetRetryBy(), most)), max(w.expected, min(news.GetExpected(), most))
	if news.GetOutageEnded() != 0 {
		w.vouchedAt = max(w.vouchedAt, min(news.WaitEnded, now))
	}
	w.hear(node, askedAt)
}

func (w *wait) hear(node string, at int64) { w.heard[node] = max(w.heard[node], at) }
