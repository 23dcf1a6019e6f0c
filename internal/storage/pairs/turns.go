package pairs

import "sort"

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
