package pairs

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/pairs/pairspb"
)

// A Ledger derives one group's turns from its pulses, which may come in any order. Its zero value is ready to use.
//
// A sender is alive until its next pulse is overdue: see endOfLife and slowLife. The order of those that are
// alive is looked at with each pulse of any sender.
type Ledger struct {
	// InVersion4 has it know no slow senders, as shards of that cluster version do. It is no part of the State.
	InVersion4 bool

	lanes []*lane // by sender
	turns Turns
	// Pulses at or before closed are ignored, if isClosed.
	closed   int64
	isClosed bool
}

// A lane has the pulses of one sender.
type lane struct {
	sender Sender
	pulses pulses

	// These are valid while turns are derived.
	last, next int64 // its pulses before the time that has been reached, and from that time on
	until      int64 // the end of its life after last, or 0 if that has not been needed yet
}

// lives reports whether the sender is still alive at t, which is between l.last and l.next.
func (l *lane) lives(t int64, inVersion4 bool) bool {
	if t <= l.last+Patience || t > l.last+longestSlowLife {
		return t <= l.last+Patience
	}
	if l.until == 0 {
		if l.until = l.pulses.endOfLife(l.last, l.next); !inVersion4 {
			life, _ := l.pulses.slowLife(l.last)
			l.until = max(l.until, l.last+life)
		}
	}
	return t <= l.until
}

// Healthy returns the Ledger of senders that have had a pulse in every second between two times, and rank in the given order.
func Healthy(from, through int64, order ...Sender) *Ledger {
	l := &Ledger{}
	for _, sender := range order {
		one := &lane{sender: sender}
		for t := max(from, through-longestLife-memory); t <= through; t += second {
			one.pulses.add(t)
		}
		place, _ := l.find(sender)
		l.lanes = slices.Insert(l.lanes, place, one)
	}
	l.turns = Turns{{From: Pulse(from), Found: Pulse(from), Order: order}}
	return l
}

// Turns returns the present turns. Later calls of the Ledger's methods leave them as they are.
func (l *Ledger) Turns() Turns { return l.turns }

// Senders returns the number of senders whose pulses are kept.
func (l *Ledger) Senders() int { return len(l.lanes) }

// Has reports whether a sender is among those.
func (l *Ledger) Has(sender Sender) bool {
	_, found := l.find(sender)
	return found
}

func (l *Ledger) find(sender Sender) (int, bool) {
	return slices.BinarySearchFunc(l.lanes, sender, func(a *lane, s Sender) int { return cmp.Compare(a.sender, s) })
}

// Add takes the times of some of a sender's samples, in any order. If the turns have changed, it returns the time from which on.
func (l *Ledger) Add(sender Sender, times ...int64) (from int64, changed bool) {
	first := latest
	for _, t := range times {
		if l.isClosed && Pulse(t) <= l.closed {
			continue
		}
		place, found := l.find(sender)
		if !found {
			l.lanes = slices.Insert(l.lanes, place, &lane{sender: Sender(strings.Clone(string(sender)))})
		}
		if l.lanes[place].pulses.add(t) {
			first = min(first, Pulse(t))
		}
	}
	if first == latest {
		return 0, false
	}
	if before := l.lastPulse(sender, first); first-before > Patience && first-before <= longestForgiven {
		first = before + 1
	}
	kept := sort.Search(len(l.turns), func(i int) bool { return l.turns[i].Found >= first })
	var before Turn
	if kept > 0 {
		before = l.turns[kept-1]
	}
	old, fresh := l.turns[kept:], l.derive(before, first)
	if slices.EqualFunc(old, fresh, func(a, b Turn) bool { return a.Found == b.Found && a.readsAs(b) }) {
		return 0, false
	}
	l.turns = slices.Concat(l.turns[:kept], fresh)
	return firstDifference(old, fresh)
}

func (t Turn) readsAs(other Turn) bool {
	return t.From == other.From && slices.Equal(t.Order, other.Order)
}

// firstDifference may name a time for two lists that differ only in when their turns were found.
func firstDifference(a, b Turns) (from int64, changed bool) {
	n := 0
	for n < len(a) && n < len(b) && a[n].readsAs(b[n]) {
		n++
	}
	from = latest
	for _, rest := range []Turns{a[n:], b[n:]} {
		if len(rest) > 0 {
			from = min(from, rest[0].From)
		}
	}
	return from, from != latest
}

// derive returns the turns that the pulses from start on show, given the turn that was in force until then.
func (l *Ledger) derive(before Turn, start int64) (turns Turns) {
	var alive, next []*lane
	for _, sender := range before.Order {
		if place, found := l.find(sender); found {
			alive = append(alive, l.lanes[place])
		}
	}
	for _, one := range l.lanes {
		one.last, one.next, one.until = one.pulses.before(start), one.pulses.from(start), 0
	}
	for {
		t := slices.MinFunc(l.lanes, func(a, b *lane) int { return cmp.Compare(a.next, b.next) }).next
		if t == latest {
			return turns
		}
		next = next[:0]
		for _, one := range alive {
			if one.lives(t, l.InVersion4) {
				next = append(next, one)
			}
		}
		survivors := len(next)
		leaderLives := survivors > 0 && next[0].sender == before.Order[0]
		var promoted Sender
		for _, one := range l.lanes {
			if one.next != t {
				continue
			}
			if sender, ok := one.sender.Promotes(); ok {
				promoted = sender
			} else if !slices.Contains(next[:survivors], one) {
				next = append(next, one)
			}
			one.last, one.next, one.until = t, one.pulses.from(t+1), 0
		}
		if promoted != "" {
			promote(next, promoted)
		}
		if len(next) > 0 && !slices.EqualFunc(next, before.Order, func(a *lane, s Sender) bool { return a.sender == s }) {
			turn := Turn{From: t, Found: t}
			for _, one := range next {
				turn.Order = append(turn.Order, one.sender)
			}
			if survivors > 0 && !leaderLives {
				turn.From = min(t, next[0].pulses.from(max(l.clearOf(before.Order[0], t), t-turnBack, before.From+1)))
			}
			before, turns = turn, append(turns, turn)
		}
		alive, next = next, alive
	}
}

// clearOf returns the time from which the lead may pass: well after the last pulse of the old leader, and of any
// other sender that is silent at t. Such a sender may yet be forgiven, which must change nothing that is over turnBack old.
func (l *Ledger) clearOf(leader Sender, t int64) int64 {
	last := l.lastPulse(leader, t)
	for _, one := range l.lanes {
		if t > one.last+Patience {
			last = max(last, one.last)
		}
	}
	return last + Spacing + second
}

func (l *Ledger) lastPulse(sender Sender, before int64) int64 {
	if place, found := l.find(sender); found {
		return l.lanes[place].pulses.before(before)
	}
	return earliest
}

// Forget frees what is needed only for pulses at or before a sealed time, and ignores such pulses from then on.
// That changes no turn, then or later.
func (l *Ledger) Forget(sealed int64) {
	// The second that has the sealed time may still get samples.
	if closed := Pulse(max(sealed, earliest)) - 1; !l.isClosed || closed > l.closed {
		l.closed, l.isClosed = closed, true
	}
	l.lanes = slices.DeleteFunc(l.lanes, func(one *lane) bool {
		if l.InVersion4 {
			one.pulses.forget(l.closed - longestForgiven - longestLife - memory)
		} else {
			one.pulses.keepFor(l.closed - longestForgiven)
		}
		return len(one.pulses) == 0
	})
}

// Expire drops the turns that have ended by a time, before which no sample is kept and no pulse is taken.
func (l *Ledger) Expire(t int64) {
	if ended := l.turns.search(max(t, earliest)-Foresight-Hindsight) - 1; ended > 0 {
		l.turns = slices.Clone(l.turns[ended:])
	}
}

// Bytes returns about how much memory the Ledger holds. Ledgers with the same State give the same figure.
func (l *Ledger) Bytes() int64 {
	size := int(unsafe.Sizeof(*l))
	for _, one := range l.lanes {
		size += int(unsafe.Sizeof(*one)) + len(one.sender) + 2*len(one.pulses)*int(unsafe.Sizeof(word{}))
	}
	for _, turn := range l.turns {
		size += int(unsafe.Sizeof(turn))
		for _, sender := range turn.Order {
			size += int(unsafe.Sizeof(sender)) + len(sender)
		}
	}
	return int64(size)
}

// State returns all that the Ledger holds, for a checkpoint.
func (l *Ledger) State() *pairspb.Ledger {
	state := &pairspb.Ledger{}
	if l.isClosed {
		state.Closed = new(l.closed)
	}
	for _, one := range l.lanes {
		saved := &pairspb.Lane{Sender: string(one.sender)}
		for _, w := range one.pulses {
			saved.Indexes, saved.Words = append(saved.Indexes, w.index), append(saved.Words, w.bits)
		}
		state.Lanes = append(state.Lanes, saved)
	}
	for _, turn := range l.turns {
		saved := &pairspb.Turn{From: turn.From, Found: turn.Found}
		for _, sender := range turn.Order {
			saved.Order = append(saved.Order, string(sender))
		}
		state.Turns = append(state.Turns, saved)
	}
	return state
}

// LoadLedger is the inverse of State.
func LoadLedger(state *pairspb.Ledger) (*Ledger, error) {
	l := &Ledger{closed: state.GetClosed(), isClosed: state != nil && state.Closed != nil}
	for _, saved := range state.GetLanes() {
		if len(saved.Indexes) != len(saved.Words) || slices.Contains(saved.Words, 0) || !slices.IsSorted(saved.Indexes) {
			return nil, fmt.Errorf("the pulses of the HA sender %s are malformed", saved.Sender)
		}
		one := &lane{sender: Sender(saved.Sender)}
		for i, index := range saved.Indexes {
			one.pulses = append(one.pulses, word{index, saved.Words[i]})
		}
		l.lanes = append(l.lanes, one)
	}
	for _, saved := range state.GetTurns() {
		if len(saved.Order) == 0 {
			return nil, fmt.Errorf("an HA group's turn at %d has no sender", saved.From)
		}
		turn := Turn{From: saved.From, Found: saved.Found}
		for _, sender := range saved.Order {
			turn.Order = append(turn.Order, Sender(sender))
		}
		l.turns = append(l.turns, turn)
	}
	return l, nil
}
