package pairs

import (
	"slices"
	"sort"
)

// A Turn lists the senders of a group that are alive from a time on, by how long they have been. The first leads.
type Turn struct {
	From  int64
	Order []Sender // never empty
	// Found is the time of the pulse that showed the change. A change of the lead may be dated before it.
	Found int64
}

// Turns are those of one group, in order. Each lasts until the next. They are never changed once they have been handed out.
// Before the first, and in a group that has none, the senders rank by name.
type Turns []Turn

// search returns the number of turns that have begun by t.
func (ts Turns) search(t int64) int {
	return sort.Search(len(ts), func(i int) bool { return ts[i].From > t })
}

// Leader returns the sender that leads at t, and the times between which it does so without a break: [from, until).
// The sender is empty before the first turn.
func (ts Turns) Leader(t int64) (sender Sender, from, until int64) {
	n := ts.search(t)
	from, until = earliest, latest
	if n > 0 {
		sender = ts[n-1].Order[0]
	}
	for i := n - 1; i >= 0 && ts[i].Order[0] == sender; i-- {
		from = ts[i].From
	}
	for ; n < len(ts); n++ {
		if ts[n].Order[0] != sender {
			return sender, from, ts[n].From
		}
	}
	return sender, from, until
}

// These stand for no bound. They leave room for arithmetic.
const earliest, latest int64 = -1 << 62, 1 << 62

// heldFrom returns from when on a sender holds a series at t, by which so many turns have begun. A turn that passes the lead from a dead sender to a
// standby is dated over Spacing after the old leader's last sample of any series. The standby's samples count from just after that.
func (ts Turns) heldFrom(begun int, sender Sender, t int64) int64 {
	if begun < 2 {
		return t
	}
	old, turn := ts[begun-2], ts[begun-1]
	if turn.From != t || turn.Order[0] != sender || slices.Contains(turn.Order, old.Order[0]) || !slices.Contains(old.Order, sender) {
		return t
	}
	return max(t-Spacing, old.From+1)
}
