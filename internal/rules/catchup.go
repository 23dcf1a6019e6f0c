package rules

import (
	"context"
	"time"
)

// A group that has waited, or has been taken over, makes the evaluations that it owes, in order. Its alerts are late
// meanwhile, and so are those of the groups that read it. So it skips to the present if it gains too slowly, and a group
// that feeds alerts does so in any case soon after the senders' backlog is in. What it skips is a hole; see holes.go.
const (
	// slack is how late a group may be before it skips evaluations, unless it is catching up.
	slack = 2 * handover
	// Every catchUpTime a group must show that it is gaining. Evaluations that were due longAgo get no more than that in all.
	longAgo, catchUpTime = 2 * time.Hour, 5 * time.Minute
	// longestOutage is the longest that is made up for. After a longer one the cluster is taken to have been shut down.
	longestOutage = 24 * time.Hour
	// Alerts must be at the present ten minutes after the backlog is in. So the groups that feed them skip after giveUpAfter, once the
	// evaluation that is under way has ended. Readers wait timeToSkip for that, which leaves a minute for their own evaluation.
	giveUpAfter, timeToSkip = 6 * time.Minute, 3 * time.Minute
	// sealMargin is how far ahead of the seal an evaluation should begin, so that the stores still take its results.
	sealMargin = 2 * deadAfter
	// sealSpread is how far some shard's seal may be past the one that all are known to have. A result within that would be stored in part.
	sealSpread = deadAfter
)

// A pace is a group's allowance for being later than slack.
type pace struct {
	until    time.Time     // when it must next show that it is gaining
	from     time.Time     // the evaluation that was due when that was set; zero once it has failed to show it
	farWork  time.Duration // spent on evaluations that were due longAgo, since it was last on time
	waitedAt time.Time     // when it last waited for a source to catch up
	loggedAt time.Time     // when it last logged a skip
	makesUp  bool          // it was long without an owner, as its sources may have been, and has not been on time since
}

func (g *group) allowCatchUp() { g.pace.until, g.pace.from = time.Now().Add(catchUpTime), g.due }

// excuse gives the group a little time to make up for a delay that was not its own.
func (p *pace) excuse() { p.until = latest(p.until, time.Now().Add(slack)) }

// gains reports whether a group that has got as far as due is gaining fast enough. One that feeds alerts must
// gain a second each second, so that they are late for no longer than the outage lasted.
func (p pace) gains(due time.Time, feedsAlerts bool) bool {
	least := time.Since(p.until) + catchUpTime
	if feedsAlerts {
		least *= 2
	}
	return !p.from.IsZero() && due.Sub(p.from) > least
}

func (g *group) feedsAlerts() bool { return g.ruler.ruleSet().FeedsAlerts(g.spec.ID) }

// recovering reports whether the group's sources may still be catching up after an outage. If all nodes have restarted since, only its own lateness shows that.
// The shards learn of an outage only after its end. Until then the seal's clock shows it.
func (g *group) recovering(now time.Time) bool {
	v := g.ruler.cluster.View()
	_, lead := g.ruler.present()
	return g.ruler.backlog.recovering(v, g.spec.Tenant) || now.Sub(g.due) > leastHole || now.Add(lead).Sub(timeOf(v.Uptime.Through)) > slack/2
}

// cutoff returns when the group's time for catching up after the last outage ran out. It is zero if that has yet to happen, or if the group feeds no alerts.
func (g *group) cutoff() time.Time {
	inFor := g.ruler.backlog.inFor(g.ruler.cluster.View(), g.spec.Tenant)
	if inFor <= giveUpAfter || !g.feedsAlerts() {
		return time.Time{}
	}
	now, _ := g.ruler.cluster.Clocks()
	return now.Add(giveUpAfter - inFor)
}

// outOfTime reports whether the group must give up the evaluations that it still owes.
func (g *group) outOfTime() bool { return g.due.Before(g.cutoff()) }

// awaitedUntil returns how far a source must have got before the group stops waiting for it to catch up. Zero is no wait.
func (g *group) awaitedUntil(now time.Time) time.Time {
	switch cutoff := g.cutoff(); {
	case !g.recovering(now):
		if g.pace.makesUp && time.Since(g.placedAt) < catchUpTime {
			return now.Add(-deadAfter)
		}
		return time.Time{}
	case cutoff.IsZero(), g.due.After(cutoff) && now.Sub(g.due) > leastHole: // The latter is late for another cause than the outage.
		return now.Add(-deadAfter)
	case now.Sub(cutoff) > timeToSkip:
		return time.Time{}
	default:
		return cutoff
	}
}

// skip leaves out the evaluation that is due, and maybe more, if it is too late or would read a hole. It reports whether it has.
func (g *group) skip(ctx context.Context, now time.Time) bool {
	if oldest := g.oldestUseful(now); g.due.Before(oldest) {
		next := g.dueAfter(oldest)
		g.skipTo(next, g.bridges(next.Sub(g.due)), "it cannot catch up in time")
		return true
	}
	if now.Sub(g.due) > handover {
		g.noteNewSources()
	}
	if past := g.pastSourcesHoles(g.due, now); g.due.Before(past) {
		g.skipTo(g.dueAfter(earliest(past.Add(-time.Millisecond), now)), false, "a group that it reads has no results for them")
		g.hold(ctx, nil)
		return true
	}
	return false
}

// oldestUseful returns the time before which evaluations are left out.
func (g *group) oldestUseful(now time.Time) time.Time {
	oldest := now.Add(-max(slack, g.interval))
	sealed := timeOf(g.ruler.cluster.View().Seal).Add(g.offset + sealSpread)
	if g.mayCatchUp(now, oldest) {
		useful := sealed
		if g.pace.farWork > catchUpTime || now.Sub(g.due) > longestOutage || g.due.Before(sealed) {
			useful = latest(useful, now.Add(-longAgo))
		}
		oldest = earliest(oldest, useful)
	}
	// A group that went on from the very edge of the seal would lose every result to it, for as long as it gained no time.
	if g.due.Before(sealed) {
		oldest = latest(oldest, earliest(sealed.Add(sealMargin), now.Add(-max(g.interval, sealMargin))))
	}
	return oldest
}

// mayCatchUp reports whether the group may make evaluations that are before onTime. It renews the allowance of one that is gaining.
func (g *group) mayCatchUp(now, onTime time.Time) bool {
	if !g.ruler.awake() || g.pace.until.Sub(*g.ruler.wokeAt.Load()) < catchUpTime { // It is late because its node has stood still.
		g.allowCatchUp()
	}
	if g.outOfTime() {
		g.pace.from = time.Time{}
		return false
	}
	late := g.due.Before(onTime)
	if time.Now().After(g.pace.until) {
		if !late || !g.pace.gains(g.due, g.feedsAlerts()) {
			g.pace.from = time.Time{}
			return false
		}
		g.allowCatchUp()
	}
	// If it is late because of another group, that one says so, or is merely slow. Then the wait for it must end.
	if late && g.recovering(now) && (time.Since(g.pace.waitedAt) > time.Minute || g.mutual()) {
		g.ruler.backlog.prolong(g.ruler.cluster.View())
	}
	return true
}

// noteSkip counts and logs the evaluations from the one that is due until next. Of a group that keeps skipping a few, it logs one skip a minute.
func (g *group) noteSkip(next time.Time, why string) {
	count := int64(next.Sub(g.due) / g.interval)
	g.ruler.metrics.missed.Add(float64(count) * float64(len(g.rules)))
	if next.Sub(g.due) > slack || time.Since(g.pace.loggedAt) >= time.Minute {
		g.pace.loggedAt = time.Now()
		g.logger.Warn("a rule group skips evaluations", "count", count, "from", g.due, "until", next, "why", why)
	}
}
