package rules

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/rules/rulespb"
)

// After the whole cluster has restarted, no clock has seen how long it was down. If every sender then writes only samples that
// are over a minute old, the cluster's clocks may be fast or the senders late, and no node can tell which. Either way the data
// ends at the senders' newest sample. So once the wait for their backlog is over, rules take its time for the present.

// A dispute is such a time. It ends when a sender agrees with the clocks. It also lapses once no sender has
// written for as long as it had lasted, so that one stray old write cannot hold rules back for good.
type dispute struct {
	doubted atomic.Bool // View.ClocksDoubted, so that no write takes mu without that

	mu           sync.Mutex
	now          int64     // the last Uptime.Through
	began, until int64     // stamps; 0 if there is no dispute
	newest       time.Time // of the senders' samples
	advancedAt   time.Time // when that last changed
	inForce      bool      // rules go by it
}

// observe forgets a dispute that is over.
func (d *dispute) observe(v *feed.View) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.doubted.Store(v.ClocksDoubted)
	d.now = v.Uptime.Through
	if !v.ClocksDoubted || d.now > d.until {
		d.began, d.until, d.inForce = 0, 0, false
	}
}

// read returns the senders' time. It runs on once they have long been silent, so that alerts on their absence fire. The caller holds mu.
func (d *dispute) read() time.Time {
	return d.newest.Add(max(time.Since(d.advancedAt)-mostRetryWait, 0))
}

// takeIn merges what this node or another has seen. The caller holds mu.
func (d *dispute) takeIn(seen *rulespb.Dispute) {
	if d.until == 0 || timeOf(seen.Newest).After(d.read()) {
		d.newest, d.advancedAt = timeOf(seen.Newest), time.Now()
	}
	if d.until == 0 || seen.Began < d.began {
		d.began = seen.Began
	}
	d.until, d.inForce = max(d.until, seen.Until), d.inForce || seen.InForce
}

// note takes in the newest sample time of a sender's request.
func (d *dispute) note(newest int64) {
	if !d.doubted.Load() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.now > 0 && newest < d.now-feed.Timely.Milliseconds() {
		d.takeIn(&rulespb.Dispute{Began: d.now, Until: d.now, Newest: newest})
		d.until = max(d.until, d.now+max(d.now-d.began, mostRetryWait.Milliseconds()))
	}
}

// news returns what the node tells the others, which may get no writes, or nil.
func (d *dispute) news() *rulespb.Dispute {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.until == 0 {
		return nil
	}
	return &rulespb.Dispute{Began: d.began, Until: d.until, Newest: d.read().UnixMilli(), InForce: d.inForce}
}

func (d *dispute) follow(news *rulespb.Dispute) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if news != nil && d.doubted.Load() && news.Until >= d.now {
		d.takeIn(news)
	}
}

// enforce has rules go by the dispute, if there is one, and reports whether that is a change.
func (d *dispute) enforce() (changed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	changed = d.until != 0 && !d.inForce
	d.inForce = d.until != 0
	return changed
}

// present returns the senders' time, if rules go by that.
func (d *dispute) present() (_ time.Time, inForce bool) {
	if !d.doubted.Load() {
		return time.Time{}, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.read(), d.inForce
}

// A disputedCluster has the senders' time for its earlier clock, while a dispute is in force.
type disputedCluster struct {
	cluster
	dispute *dispute
}

func (c disputedCluster) Clocks() (earlier, later time.Time) {
	earlier, later = c.cluster.Clocks()
	if senders, inForce := c.dispute.present(); inForce {
		earlier = earliest(earlier, senders)
	}
	return earlier, later
}
