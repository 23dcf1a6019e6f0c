package ha

import (
	"slices"
	"sort"
)

// A target remembers mostTurns live turns, and as many barred spans of each member, or fewTurns while memory is short. Before those, any sender's scrapes are kept.
const mostTurns, fewTurns = 256, 8

// turnAfter returns the index of the first of some turns that starts after t.
func turnAfter(turns []*Turn, t int64) int {
	return sort.Search(len(turns), func(i int) bool { return turns[i].From > t })
}

// around returns the last turn that starts at or before t, and the one after it. Either may be nil.
func around(turns []*Turn, t int64) (before, after *Turn) {
	i := turnAfter(turns, t)
	if i < len(turns) {
		after = turns[i]
	}
	return lastOf(turns[:i]), after
}

func lastOf(turns []*Turn) *Turn {
	if len(turns) == 0 {
		return nil
	}
	return turns[len(turns)-1]
}

// rivals reports whether there is a turn, and it is another sender's.
func (u *Turn) rivals(sender uint64) bool { return u != nil && u.Sender != sender }

// verdictOf returns what some turns say of a sender's scrape at t.
func verdictOf(turns []*Turn, sender uint64, t int64) Verdict {
	switch before, after := around(turns, t); {
	case before.GetSender() == sender && t <= before.GetThrough():
		return Verdict_KEEP
	case before.rivals(sender) && t <= before.Through+gap, after.rivals(sender) && t >= after.From-gap:
		return Verdict_DROP
	}
	return Verdict_UNDECIDED
}

// ruled returns the verdict that a member's scrape at t already has, if any.
func (tg *Target) ruled(m *Member, t int64, health Health) Verdict {
	if covers(m.Barred, t, 0) {
		return Verdict_DROP
	}
	if verdict := verdictOf(tg.Live, m.Sender, t); verdict != Verdict_UNDECIDED {
		return verdict
	}
	if health == Health_ALIVE { // A failed scrape does not keep out one that succeeded.
		return Verdict_UNDECIDED
	}
	return verdictOf(tg.Failed, m.Sender, t)
}

// grant makes some turns keep a sender's scrapes from t for ahead more, as far as the next sender's turn allows.
// No other sender's turn may keep t out. It returns the turns, and the index of the one that has t.
func grant(turns []*Turn, sender uint64, t, ahead int64) ([]*Turn, int) {
	const narrow = 2 * gap // No other sender's scrape fits into a hole of this length.
	i := turnAfter(turns, t) - 1
	if i < 0 || turns[i].Sender != sender || t > turns[i].Through+narrow {
		i++
		turns = slices.Insert(turns, i, &Turn{Sender: sender, From: t, Through: t, Last: t})
	}
	u := turns[i]
	u.Through = max(u.Through, t+ahead)
	for i+1 < len(turns) {
		next := turns[i+1]
		if next.Sender != sender {
			u.Through = min(u.Through, next.From-gap-1)
			break
		}
		if next.From > u.Through+narrow {
			break
		}
		u.Through, u.Last, u.Ended, u.Heir = max(u.Through, next.Through), next.Last, next.Ended, next.Heir
		turns = slices.Delete(turns, i+1, i+2)
	}
	return turns, i
}
