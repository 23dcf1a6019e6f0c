package shard

import (
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

const (
	deletionDelayMillis = int64(settings.Grace / time.Millisecond)
	// longestTrustedGapMillis is the longest time between two entries that
	// counts without an operator's word.
	longestTrustedGapMillis = int64(24 * time.Hour / time.Millisecond)
	// expiryStepMillis is how far expiry moves at once. Each step invalidates
	// cached results that read the oldest samples.
	expiryStepMillis = int64(time.Hour / time.Millisecond)
)

// expiry decides which samples of all series are hidden, and which are deleted. See shorter.go for the series that expire sooner.
//
// Samples older than retention are hidden, and show again if retention is raised.
// They are deleted once they have been hidden for a whole day without a break. From
// cluster version 3 on, only the deciding shard judges that; see settings.Floor.
//
// A running shard has an entry every second, so a gap of over a day between two
// stamps means that it was down, and that only the wall clocks can say for how
// long. They may all be wrong. Such a gap does not count towards any sample's
// age until an operator has confirmed it, and never counts towards that day.
//
// No one clock decides. Age goes by the earlier of the shard's clock and the wall
// clocks, and the day passes only as fast as the slower of them.
type expiry struct {
	lastStamp int64 // 0 before the shard's first entry
	behind    int64 // how far the wall clocks were behind lastStamp; 0 unless that is more than drift
	uptime    int64 // the time since the first entry, less all long gaps and jumps
	gap       Gap

	// claimed is the settings' ConfirmedThrough. confirmed is the same, but no later than any
	// clock showed when it came, since nobody can vouch for the future.
	claimed, confirmed int64

	deleted int64 // samples before this time are deleted. It moves back with retention, which brings none of them back
	// lacksBefore is the most that Machine.deletedBefore has ever been. Query nodes compare it between shards: see feed.Unevenness.
	lacksBefore int64
	// pending lists the samples that are hidden and not yet deleted, in rising order of both fields.
	pending []hiddenRange
	// restored says that the shard has had no news of the deciding one since its restore or recovery.
	restored bool
}

// A Gap is the time that a shard leaves out of its samples' age, until an operator confirms it.
type Gap struct {
	Millis int64 // 0 if there is none; the sum, if there were several
	End    int64 // the stamp of the first entry after the last of them
}

// byWallClocks returns the gap that an operator is asked to confirm. now is the shard's time, and
// offset is how far the wall clocks are ahead of it. If the wall clocks have jumped forward and the
// shard's clock has not followed, the jump adds to the gap. If they have been set back again, the gap
// was never real.
func (g Gap) byWallClocks(now, offset int64) Gap {
	switch drift := replica.MaxDrift.Milliseconds(); {
	case offset > drift:
		return Gap{Millis: g.Millis + offset, End: now + offset}
	case offset < -drift && g.Millis+offset <= longestTrustedGapMillis:
		return Gap{}
	}
	return g
}

// A hiddenRange says that the samples before a time have been hidden since the shard's uptime had some
// value.
type hiddenRange struct{ before, since int64 }

func newExpiry() expiry { return expiry{deleted: math.MinInt64, lacksBefore: math.MinInt64} }

// advance is age for a shard that decides by itself what to delete.
func (x *expiry) advance(stamp, wall int64, s settings.Settings) {
	x.age(stamp, wall, s)
	for x.isDue() {
		x.deleteBefore(x.pending[0].before)
	}
}

// isDue reports whether some samples have been hidden for a whole day.
func (x *expiry) isDue() bool {
	return len(x.pending) > 0 && x.uptime-x.pending[0].since >= deletionDelayMillis
}

// dueBefore returns the time before which samples are deleted, or have been hidden for a whole day.
func (x *expiry) dueBefore() int64 {
	due := x.deleted
	for _, h := range x.pending {
		if x.uptime-h.since >= deletionDelayMillis {
			due = h.before
		}
	}
	return due
}

// restartDay counts all hidden samples as just hidden.
func (x *expiry) restartDay() {
	if len(x.pending) > 0 {
		x.pending = []hiddenRange{{x.hidden(), x.uptime}}
	}
}

func (x *expiry) deleteBefore(t int64) {
	x.deleted = max(x.deleted, t)
	for len(x.pending) > 0 && x.pending[0].before <= t {
		x.pending = x.pending[1:]
	}
}

// age moves to an entry's stamp and wall time, and deletes nothing. Repeating it changes nothing.
func (x *expiry) age(stamp, wall int64, s settings.Settings) {
	if s.ConfirmedThrough != x.claimed {
		x.claimed, x.confirmed = s.ConfirmedThrough, min(s.ConfirmedThrough, max(stamp, wall))
	}
	var behind int64
	if stamp-wall > replica.MaxDrift.Milliseconds() {
		behind = stamp - wall
	}
	switch stride := stamp - x.lastStamp; {
	case x.lastStamp == 0 || stride <= 0:
	case stride <= longestTrustedGapMillis:
		x.uptime += min(stride, max(0, stride-(behind-x.behind)))
	case stamp-x.confirmed > longestTrustedGapMillis:
		x.gap = Gap{Millis: x.gap.Millis + stride, End: stamp}
	}
	x.lastStamp, x.behind = max(x.lastStamp, stamp), behind
	if x.gap.End <= x.confirmed {
		x.gap = Gap{}
	}

	x.hide(x.expiredBefore(s))
}

// expiredBefore is oldest, in whole steps.
func (x *expiry) expiredBefore(s settings.Settings) int64 {
	oldest := x.oldest(s)
	return oldest - (oldest%expiryStepMillis+expiryStepMillis)%expiryStepMillis
}

// oldest returns the earliest sample time that is inside the longest retention.
func (x *expiry) oldest(s settings.Settings) int64 {
	return x.now() - s.LongestRetention().Milliseconds()
}

// now returns the time from which a sample's age is counted.
func (x *expiry) now() int64 { return x.lastStamp - max(x.gap.Millis, x.behind) }

// hidden returns the time before which samples are hidden.
func (x *expiry) hidden() int64 {
	if len(x.pending) == 0 {
		return x.deleted
	}
	return x.pending[len(x.pending)-1].before
}

// hide moves that time, either way. Samples that stay hidden keep their place in the queue.
func (x *expiry) hide(before int64) {
	switch i := slices.IndexFunc(x.pending, func(h hiddenRange) bool { return h.before >= before }); {
	case before <= x.deleted:
		x.deleted, x.pending = before, nil
	case i < 0:
		x.pending = append(x.pending, hiddenRange{before, x.uptime})
	default:
		x.pending[i].before, x.pending = before, x.pending[:i+1]
	}
}

func (x *expiry) proto() *shardpb.Expiry {
	p := &shardpb.Expiry{
		LastStamp: x.lastStamp, Uptime: x.uptime, GapMillis: x.gap.Millis, GapEnd: x.gap.End, Deleted: x.deleted,
		Behind: x.behind, Claimed: x.claimed, Confirmed: x.confirmed, Restored: x.restored, LacksBefore: new(x.lacksBefore),
	}
	for _, h := range x.pending {
		p.Pending = append(p.Pending, &shardpb.HiddenRange{Before: h.before, Since: h.since})
	}
	return p
}

func expiryOf(p *shardpb.Expiry) expiry {
	x := expiry{
		lastStamp: p.GetLastStamp(), uptime: p.GetUptime(), gap: Gap{p.GetGapMillis(), p.GetGapEnd()}, deleted: p.GetDeleted(),
		behind: p.GetBehind(), claimed: p.GetClaimed(), confirmed: p.GetConfirmed(), restored: p.GetRestored(), lacksBefore: p.GetLacksBefore(),
	}
	for _, h := range p.GetPending() {
		x.pending = append(x.pending, hiddenRange{h.Before, h.Since})
	}
	return x
}
