package admit

import (
	"errors"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// Work that nobody waits for must cost no client its time. So it waits apart, and counts in no estimate. It leaves one
// group at a time, when no other waits and even the least window would have room, and takes no place in it.
// The stores run it last (scatter.Ticket.PutOff). Nor does it use up a zone's turn: the next group goes to the same zone, and so
// displaces it. In another zone, that group would have to share the cores with it wherever zones share a machine.
const mostUnwanted = 64 // in a lane; the newest are dropped

// errDropped has no kind, since it is no refusal: a reader that follows the work just then begins it again.
var errDropped = errors.New("nobody waited for the query, so it was dropped")

func (g *group) isUnwanted() bool {
	return !slices.ContainsFunc(g.members, func(r *Request) bool { return !r.Unwanted() })
}

// sortOut moves the groups whose clients have gone, or have come back.
func (l *lane) sortOut(now time.Time) {
	if !l.isForStores() {
		return
	}
	if len(l.waiting) == 0 {
		l.since = now
	}
	var unwanted []*group
	for _, g := range slices.Concat(l.unwanted, l.waiting) {
		switch {
		case !g.isUnwanted():
		case len(unwanted) < mostUnwanted:
			unwanted = append(unwanted, g)
		default:
			g.decide(errDropped)
		}
	}
	l.waiting = slices.DeleteFunc(slices.Concat(l.waiting, l.unwanted), func(g *group) bool { return g.err != nil || slices.Contains(unwanted, g) })
	l.unwanted = unwanted
}

// watchForAbandonment treats a group that loses its clients on the stores like one that had none when it left.
func (q *Queue) watchForAbandonment(l *lane, g *group) {
	time.AfterFunc(watchEvery, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		switch {
		case g.fragments == 0, g == l.unwantedRunning:
		case l.unwantedRunning == nil && !g.forRule && g.isUnwanted():
			q.PutOff(scatter.Ticket{Class: l.class, Admitted: g.ticket})
			l.unwantedRunning = g
			l.running -= g.weight
			l.release()
		default:
			q.watchForAbandonment(l, g)
		}
	})
}

func (l *lane) releaseUnwanted() {
	if len(l.unwanted) > 0 && len(l.waiting) == 0 && float64(l.running) < l.least && l.unwantedRunning == nil && !l.yielding {
		l.unwantedRunning = l.unwanted[0]
		l.unwanted = slices.Delete(l.unwanted, 0, 1)
		l.send(l.unwantedRunning, time.Now())
	}
}
