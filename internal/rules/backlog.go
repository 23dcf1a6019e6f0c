package rules

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/rules/rulespb"
)

const (
	// newsAge is how old the news that every shard takes writes may be while all is well.
	newsAge = 3 * time.Second
	// mostTenantWaits bounds the tenants that have a wait of their own. All rules wait for the senders of any others.
	mostTenantWaits = 256
)

var (
	errStalled = errors.New("the rule waits, since some shard takes no writes and samples may be missing: `fanout status` names it")
	errBacklog = errors.New("the rule waits for the samples that senders held back during an outage, and will then catch up")
)

// A backlog is what senders hold back while the cluster cannot take writes. Rules must not read its
// times until it is in, or they would take the want of samples for a fact.
//
// Only the cluster's own outage starts a wait. A tenant whose senders are told to try again meanwhile, as when it is
// over its rate, goes on with a wait of its own, so that it holds up no other tenant's rules. Its numbers are stamps.
type backlog struct {
	wantsNews signal // that of the other nodes, to end a wait

	mu           sync.Mutex
	began, ended int64            // of the last outage that was seen
	all          wait             // of all rules
	tenants      map[string]*wait // since that outage
	others       []string         // the other query nodes
	askedFor     int64            // the last time for which wantsNews was sent
	catchingUp   int64            // when some node's group was last seen to be catching up
	dispute      dispute

	writable time.Time // every shard is taken to have accepted writes until then
	movedAt  time.Time // when that last changed
}

// horizon is Ruler.horizonOf. During an outage it is the zero time, since no result could be stored. The offset does not
// bring an evaluation forward, since it stands for senders that were late already. Stamps are ahead of the times of samples by lead.
func (b *backlog) horizon(v *feed.View, tenant string, now time.Time, lead, offset, lateWindow time.Duration) (time.Time, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	from := b.waitOf(v, tenant).from
	writable := timeOf(v.Heard).Add(newsAge)
	if v.Uptime.Through < v.Heard { // An outage has just ended, and the shards have yet to notice.
		writable = timeOf(v.Uptime.Through)
	}
	if !b.writable.IsZero() && !writable.Equal(b.writable) {
		b.movedAt = time.Now()
	}
	b.writable, writable = writable, writable.Add(-lead)
	switch {
	case writable.Before(now) && time.Since(b.movedAt) > newsAge:
		return time.Time{}, errStalled
	case v.ClocksDoubted && (from != 0 || v.Heard-v.Uptime.Through > patience.Milliseconds()): // The outage may have begun on fast clocks too.
		return earliest(writable, urgent(v, lateWindow).Add(offset)), errBacklog
	case from != 0:
		return earliest(writable, latest(timeOf(from).Add(-lead), urgent(v, lateWindow).Add(offset))), errBacklog
	}
	return writable, errStalled
}

// urgent returns the time until which no evaluation may wait any longer: its result must be written before the seal passes it.
// After an outage of hours the seal is faster than senders and groups may be, and a result for longAgo is better left out than wrong.
func urgent(v *feed.View, lateWindow time.Duration) time.Time {
	if timeOf(v.Heard).Sub(timeOf(v.Seal)) > lateWindow+longAgo {
		return timeOf(0)
	}
	return timeOf(v.Seal).Add(lateWindow / 2)
}

// recovering reports whether a tenant's groups may still be catching up after an outage.
func (b *backlog) recovering(v *feed.View, tenant string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	w := b.waitOf(v, tenant) // The view may be the first with an outage.
	return b.ended != 0 && v.Uptime.Through < max(w.deadline, b.catchingUp)+catchUpTime.Milliseconds()
}

// inFor returns for how long a tenant's backlog of the last outage has been in. That is 0 while it is awaited, and if there has been no outage.
func (b *backlog) inFor(v *feed.View, tenant string) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if w := b.waitOf(v, tenant); w.from == 0 && b.ended != 0 {
		return time.Duration(v.Uptime.Through-w.deadline) * time.Millisecond
	}
	return 0
}

// prolong notes that a group is still catching up, so that those which read it go on waiting for it.
func (b *backlog) prolong(v *feed.View) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.catchingUp = v.Uptime.Through
}

// waitOf returns the wait that a tenant's rules go by, as of a view. The caller holds mu.
func (b *backlog) waitOf(v *feed.View, tenant string) *wait {
	b.advance(v)
	if w := b.tenants[tenant]; w != nil && (w.from != 0 || b.all.from == 0) {
		return w
	}
	return &b.all
}

// advance begins and ends the waits. The caller holds mu.
func (b *backlog) advance(v *feed.View) {
	u, now, all := v.Uptime, v.Uptime.Through, &b.all
	b.dispute.observe(v)
	if b.ended > now+clockTolerance.Milliseconds() { // The stores have restarted with their clocks set back.
		b.ended, b.all, b.tenants = 0, wait{}, nil
	}
	if u.Ended != 0 && u.Began >= b.ended {
		b.noteOutage(v)
	}
	if all.from != 0 {
		switch at, over := b.isOver(all, now); {
		case !over:
			return
		case b.dispute.enforce(): // A group that has just read the clock must not go on by that reading.
			all.deadline = now + time.Second.Milliseconds()
			all.retryBy = all.deadline
			return
		default:
			all.end(at)
		}
	}
	for _, w := range b.tenants {
		if w.from != 0 {
			if at, over := b.isOver(w, now); over {
				w.end(at)
			}
		}
	}
}

func (b *backlog) noteOutage(v *feed.View) {
	u, now, all := v.Uptime, v.Uptime.Through, &b.all
	switch {
	case all.from != 0:
		all.deadline += u.Ended - u.Began
	case b.ended >= u.Since:
		all.from, all.deadline, all.guessed = u.Began, u.Ended+mostWait.Milliseconds(), false
	default:
		all.from, all.deadline, all.guessed = u.Since, u.Ended+mostWait.Milliseconds(), u.Since != u.Began
	}
	if v.ClocksDoubted { // However long ago the outage was, the senders may still dispute the clocks.
		all.deadline = max(all.deadline, now+patience.Milliseconds())
	}
	all.restart(now)
	maps.DeleteFunc(b.tenants, func(_ string, w *wait) bool { return w.from == 0 })
	for _, w := range b.tenants {
		w.deadline = all.deadline
		w.restart(now)
	}
	b.began, b.ended = u.Began, u.Ended
}

// isOver reports whether a wait may end, and since when the backlog has then been in.
func (b *backlog) isOver(w *wait, now int64) (since int64, over bool) {
	switch due := w.dueBy(now, b.ended); {
	case now >= w.deadline:
		return now, true
	case now < due:
		return 0, false
	case !w.heardSince(due, b.others):
		if due > b.askedFor {
			b.askedFor = due
			b.wantsNews.send()
		}
		return 0, false
	case w.vouchedAt != 0: // This node may have started long after.
		return max(due, w.vouchedAt), true
	}
	return now, true
}

// waitFor returns the wait of a tenant's own, and begins one for a backlog since from unless that is 0. The caller holds mu.
func (b *backlog) waitFor(tenant string, from int64) *wait {
	if w := b.tenants[tenant]; w != nil {
		return w
	}
	if tenant == "" || from == 0 || len(b.tenants) >= mostTenantWaits {
		return &b.all
	}
	w := &wait{from: from, deadline: b.ended + mostWait.Milliseconds()}
	if w.restart(b.ended); b.all.from != 0 {
		w.deadline = b.all.deadline
	}
	if b.tenants == nil {
		b.tenants = map[string]*wait{}
	}
	b.tenants[tenant] = w
	return w
}

// note prolongs the waits if a delivery shows a sender that is catching up, or that must try again.
func (b *backlog) note(d ingest.Delivery, now int64, lateWindow time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if d.PutOff {
		if own := b.tenants[d.Tenant]; b.all.lastsUntil(now, b.ended) || own != nil && own.lastsUntil(now, b.ended) {
			b.waitFor(d.Tenant, b.all.from).putOff(now)
		}
		return
	}
	b.all.note(d, now, b.began, b.ended, lateWindow)
	if w := b.tenants[d.Tenant]; w != nil {
		w.note(d, now, b.began, b.ended, lateWindow)
	}
}

// watch takes in which other query nodes there are, and when any node last turned a sender away for a cause of the cluster's.
// It reports whether this node expects nothing more, as of the view.
func (b *backlog) watch(v *feed.View, others []string, turnedAway int64) (quiet bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.others = others
	if v.Uptime.Ended != 0 && v.Uptime.Began >= b.ended {
		b.advance(v)
	}
	if turnedAway > b.ended && b.all.lastsUntil(turnedAway, b.ended) {
		b.all.putOff(turnedAway)
	}
	expects := b.all.expects()
	for _, w := range b.tenants {
		expects = max(expects, w.expects())
	}
	return expects <= v.Uptime.Through
}

// news returns what the node tells the others.
func (b *backlog) news() *rulespb.Backlog {
	b.mu.Lock()
	defer b.mu.Unlock()
	news := b.all.news(b.ended)
	news.LastOutage, news.CatchingUp, news.Dispute, news.Tenants = b.ended, b.catchingUp, b.dispute.news(), map[string]*rulespb.Backlog{}
	for tenant, w := range b.tenants {
		news.Tenants[tenant] = w.news(b.ended)
	}
	return news
}

// follow takes in the news that another node was asked for at some time.
func (b *backlog) follow(v *feed.View, node string, news *rulespb.Backlog, askedAt int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := v.Uptime.Through
	b.dispute.observe(v)
	b.dispute.follow(news.GetDispute())
	b.catchingUp = min(max(b.catchingUp, news.GetCatchingUp()), now)
	b.advance(v)
	// A node that has yet to hear of the outage watches no sender. One from before cluster version 5 does not say after which outage it waits.
	if seen := max(news.GetLastOutage(), news.GetOutageEnded()); b.ended == 0 || seen <= b.began && (seen != 0 || news.GetExpected() == 0) {
		return
	}
	b.all.follow(node, news, askedAt, now)
	for tenant, theirs := range news.Tenants {
		b.waitFor(tenant, theirs.GetFrom())
	}
	for tenant, w := range b.tenants {
		w.follow(node, news.Tenants[tenant], askedAt, now)
	}
	b.advance(v)
}

// noteQuiet notes that a node has expected nothing more at some time.
func (b *backlog) noteQuiet(node string, at int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended != 0 {
		b.all.hear(node, at)
	}
	for _, w := range b.tenants {
		w.hear(node, at)
	}
}
