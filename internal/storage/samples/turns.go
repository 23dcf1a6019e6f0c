package samples

import (
	"math"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// Turns says which sender leads each HA group, and when. The writer derives it, and it is never modified.
//
// It is no part of the DB's files, so the writer sets it again after each load. The undo list keeps
// the Turns from before each of its entries, so that a pinned view has those of its pin.
type Turns struct {
	Groups map[pairs.Group]pairs.Turns
	// ReplicaLabels are the names by which the groups' senders have named themselves, in order.
	ReplicaLabels []string
	// Horizon is the time up to which compaction may thin the standbys' copies, or 0. It never falls, and all samples and turns by then are final.
	Horizon int64
}

// horizon is Horizon for a t that may be nil.
func (t *Turns) horizon() int64 {
	if t == nil {
		return 0
	}
	return t.Horizon
}

// hasStandby reports whether any group has one in some times.
func (t *Turns) hasStandby(times timeRange) bool {
	if t == nil {
		return false
	}
	for _, turns := range t.Groups {
		if slices.ContainsFunc(turns.During(times.from, times.to), func(turn pairs.Turn) bool { return len(turn.Order) > 1 }) {
			return true
		}
	}
	return false
}

// standsBy reports whether a series is the copy of a sender that is a standby in any of some times.
func (t *Turns) standsBy(source pairs.Source, times timeRange) bool {
	return source.Sender != "" && !source.StandIn && !times.isEmpty() &&
		slices.ContainsFunc(t.Of(source.Group).During(times.from, times.to), func(turn pairs.Turn) bool { return slices.Contains(turn.Order[1:], source.Sender) })
}

// MayThin reports whether compaction may drop a series' sample at some time, or may have. t may be nil.
func (t *Turns) MayThin(source pairs.Source, at int64) bool {
	return at <= t.horizon() && t.standsBy(source, timeRange{at, at})
}

// Of returns one group's turns. t may be nil.
func (t *Turns) Of(group pairs.Group) pairs.Turns {
	if t == nil {
		return nil
	}
	return t.Groups[group]
}

// SetTurns replaces the Turns as part of the current log entry, or of the loaded checkpoint if no entry has begun.
func (db *DB) SetTurns(t *Turns) {
	u := db.writer.undo
	if u.entry.index == 0 || u.turns.Load() == nil {
		db.writer.cutHorizon = t.horizon()
	}
	if u.entry.index == 0 {
		db.publish(func(l *layout) { l.savedHorizon = t.horizon() })
	} else {
		u.list()
		u.keepTurns()
	}
	u.turns.Store(t)
}

// The undo list forgets its oldest entries once the Turns that they have replaced take mostTurnsBytes. Each has a map of its own.
const mostTurnsBytes, groupBytes = 4 << 20, 64

// keepTurns accounts for the Turns from before the current entry, which is listed.
func (u *undoList) keepTurns() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if e := &u.entries[len(u.entries)-1]; e.turns != nil && e.turnsBytes == 0 {
		e.turnsBytes = groupBytes * int64(len(e.turns.Groups))
		u.turnsBytes += e.turnsBytes
		u.charge(e.turnsBytes)
	}
}

// Turns returns those at the view's pin, or else those of when it was taken. They are nil until the shard has had a copy.
func (v *View) Turns() *Turns { return v.turns }

// HasCopies reports whether the DB has any series of a group, but for some. It says so too if it meets damage, which it reports.
func (db *DB) HasCopies(group pairs.Group, except *index.Set) bool {
	v := db.View()
	defer v.Close()
	ofGroup := labels.MustNewMatcher(labels.MatchRegexp, pairs.StoredLabel, group.Prefix()+".+")
	ids, err := v.index().Select([]*labels.Matcher{ofGroup}, index.Bounds{To: v.next}, nil)
	v.Report(err)
	return err != nil || slices.ContainsFunc(ids, func(id ID) bool { return v.spans.alive(id) && (except == nil || !except.Has(id)) })
}

// RecentCopies returns the senders that have had a sample since a time, for the series of all tenants whose name satisfies
// a matcher. It looks at no more than the newest so many copies.
func (v *View) RecentCopies(name *labels.Matcher, since int64, most int) (sources map[labels.Labels][]pairs.Source, err error) {
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	ids, err := v.index().Select([]*labels.Matcher{name}, index.Bounds{To: v.next}, nil)
	ids = slices.DeleteFunc(ids, func(id ID) bool { return !v.spans.overlaps(id, since, math.MaxInt64) })
	sources = map[labels.Labels][]pairs.Source{}
	for _, id := range ids[max(len(ids)-most, 0):] {
		stored := index.KeyLabels(v.index().AppendKey(nil, id))
		if source := pairs.ParseSource(stored.Get(pairs.StoredLabel)); source.Sender != "" && !source.StandIn {
			shown := pairs.Shown(stored)
			sources[shown] = append(sources[shown], source)
		}
	}
	return sources, err
}
