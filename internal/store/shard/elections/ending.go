package elections

import (
	"maps"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// An ending is a standby's stale marker that may yet turn out to be no duplicate.
//
// A standby that takes over says again at each scrape that a series is there, but only once that it has gone. Storing
// that at once would let a standby's failed scrape cut a hole into the elected sender's samples. So the marker is held
// for as long as a takeover may last, and stored if no sample and no other marker has followed it.
// An ending is never changed, so a saved copy of an election may share it.
type ending struct {
	t   int64
	due int64 // a stamp, in whole seconds so that endings are looked through at most once a second
}

// needs reports whether nothing that is stored comes soon after a marker at t. An earlier marker
// does not make it a duplicate, since a late sample may yet be stored between the two.
func (e *election) needs(t int64) bool {
	before, after := e.around(t)
	soon := t + e.cadence.overdueAfter()
	goesOn := before.through >= t || after.sender != 0 && after.from <= soon
	ends := t <= e.marked && e.marked <= soon
	return !goesOn && !ends
}

// hold takes a marker that the rule has dropped. A series holds one, so of two with samples between them the earlier is settled now.
func (a *Entry) hold(id samples.ID, e *election, tg *target, t int64) error {
	if !e.needs(t) || e.ending != nil && e.ending.t == t {
		return nil
	}
	reach := e.cadence.overdueAfter()
	if e.cadence.interval == 0 { // It is too young to say when its next sample is due.
		reach = max(reach, tg.reach())
	}
	earlier, later := e.ending, &ending{t, (a.Stamp + 2*reach) / 1000 * 1000}
	if earlier != nil && earlier.t > t {
		earlier, later = later, earlier
	}
	e.ending = later
	a.State.watch(id, later.due)
	if last, _ := e.around(later.t); earlier != nil && last.through > earlier.t {
		return a.settle(id, e, earlier.t)
	}
	return nil
}

// settle stores a marker that was held, if the series needs it. If its time is sealed, it stands just after the seal.
func (a *Entry) settle(id samples.ID, e *election, t int64) error {
	at := max(t, a.Seal+1)
	if _, after := e.around(t); !e.needs(t) || after.sender != 0 && after.from <= at {
		return nil
	}
	if err := a.Shard.End(id, at); err != nil {
		return err
	}
	e.mark(0, at)
	return nil
}

// watch has SettleEndings look at a series, from that stamp on.
func (es *State) watch(id samples.ID, due int64) {
	es.watched[id] = struct{}{}
	es.nextDue = min(es.nextDue, due)
}

// SettleEndings settles those that are due. After an outage the elected senders first get time to return.
// It comes before an entry's records, and is not undone with them: a second try goes on where the first stopped.
func (a *Entry) SettleEndings() error {
	es, stamp := a.State, a.Stamp
	if stamp < es.nextDue || stamp < es.comeback.outageAt+comebackWait {
		return nil
	}
	due, next := map[samples.ID]*election{}, int64(math.MaxInt64)
	for id := range es.watched {
		switch e := es.of(id); {
		case e == nil || e.ending == nil:
			delete(es.watched, id)
		case e.ending.due <= stamp:
			due[id] = e
		default:
			next = min(next, e.ending.due)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(due)) {
		e := due[id]
		if err := a.settle(id, e, e.ending.t); err != nil {
			return err
		}
		e.ending = nil
		delete(es.watched, id)
	}
	es.nextDue = next
	if len(es.watched) == 0 {
		es.watched = map[samples.ID]struct{}{} // A map keeps the memory of its largest size.
	}
	return nil
}
