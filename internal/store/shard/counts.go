package shard

import (
	"maps"
	"runtime/debug"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// keyCounts counts the shard's series by key, for quotas and for the planner of windows. Those only delay a
// series, so the counts are no part of the state. Applying entries reads no label for them: whoever asks does.
//
// A series counts while it is active, and in the period in which it is created. A backfill makes none active, and would
// so fill one window with all of history. So while backfills go on creating series, all that have been created since count.
type keyCounts struct {
	// Only the goroutine that applies entries uses these.
	importFrom          samples.ID // the first that counts for that reason
	importing, imported bool       // since importFrom; and in this period
	woken               []samples.ID

	mu       sync.Mutex
	roll     *roll
	tally    *keyTally // of this roll, or of an earlier one
	inFlight map[placement.ID]int64
	counting bool // a goroutine is making the tally of a new roll
}

// A roll says which series count.
type roll struct {
	active *index.Set
	from   samples.ID   // and all from this id on
	woken  []samples.ID // and these, which are below it. Only this changes, under the lock
}

// A keyTally has counted a roll's active series, and the others up to some point.
type keyTally struct {
	*roll
	series    map[placement.ID]int64
	next      samples.ID
	wokenSeen int
}

// restart follows anything that may have ended series, or made them idle.
func (c *keyCounts) restart(db *samples.DB, next samples.ID) {
	if c.importing {
		next = min(next, c.importFrom)
	}
	c.woken = nil
	r := &roll{active: db.Active(), from: next}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roll = r
}

func (c *keyCounts) endPeriod() { c.importing, c.imported = c.imported, false }

// note follows the creation of a series, its activation, or both.
func (c *keyCounts) note(id samples.ID, created, activated bool) {
	switch {
	case !created && id < c.roll.from:
		c.woken = append(c.woken, id)
	case created && !activated:
		if !c.importing {
			c.importFrom = id
		}
		c.importing, c.imported = true, true
	}
}

// publish follows each entry.
func (c *keyCounts) publish() {
	if len(c.woken) != len(c.roll.woken) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.roll.woken = c.woken
	}
}

// mostCountedAtOnce is how many series a write may wait to have counted. It goes by an older tally while more are.
const mostCountedAtOnce = 1 << 14

// reserve returns how many of some new series fit into a quota, and counts those until they are released.
func (c *keyCounts) reserve(m *Machine, key placement.ID, series, quota int64) (int64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.refresh(m); err != nil {
		return 0, err
	}
	if c.inFlight == nil {
		c.inFlight = map[placement.ID]int64{}
	}
	granted := min(series, max(quota-c.of(key), 0))
	c.inFlight[key] += granted
	return granted, nil
}

// grants are what reserve has returned for the keys of one entry.
type grants map[placement.ID]int64

// conclude releases an entry's grants, and fills in the counts of its receipt's fence, which may be nil.
func (c *keyCounts) conclude(m *Machine, granted grants, f *write.Fence) {
	if len(granted)+len(f.GetCrowded()) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, n := range granted {
		if c.inFlight[key] -= n; c.inFlight[key] == 0 {
			delete(c.inFlight, key)
		}
	}
	for _, crowded := range f.GetCrowded() {
		_ = c.refresh(m) // Any damage has been reported, and an older count will do.
		crowded.Series = c.of(placement.IDOf(crowded.Id))
	}
}

// of returns what counts against a key's quota. The caller holds the lock.
func (c *keyCounts) of(key placement.ID) int64 {
	if c.tally == nil {
		return c.inFlight[key]
	}
	return c.tally.series[key] + c.inFlight[key]
}

// refresh brings the tally up to date, unless that takes long. The caller holds the lock.
func (c *keyCounts) refresh(m *Machine) error {
	if r := c.roll; c.tally == nil || c.tally.roll != r {
		view := m.db.View()
		large := r.active.Len()+int(view.Generation().Next)-int(r.from) > mostCountedAtOnce
		view.Close()
		switch {
		case !large:
			c.tally = &keyTally{roll: r}
		case !c.counting:
			c.counting = true
			go c.recount(m, r)
		}
	}
	if c.tally == nil {
		return nil
	}
	return c.tally.catchUp(m, c.tally.woken)
}

// recount makes the tally of a roll without the lock, and returns a copy of its counts.
func (c *keyCounts) recount(m *Machine, r *roll) (map[placement.ID]int64, error) {
	t := &keyTally{roll: r}
	err := t.catchUp(m, nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counting = false; err != nil {
		return nil, err
	}
	if c.tally == nil || c.tally.roll != c.roll {
		c.tally = t
	}
	err = t.catchUp(m, t.woken)
	return maps.Clone(t.series), err
}

// catchUp counts what the tally has yet to.
func (t *keyTally) catchUp(m *Machine, woken []samples.ID) (err error) {
	view := m.indexView()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	end := view.Generation().Next
	if t.series != nil && t.next >= end && t.wokenSeen >= len(woken) {
		return nil
	}
	keyOf := view.PlacementKeys()
	var last placement.Key
	var lastID placement.ID
	count := func(id samples.ID) {
		if _, _, exists := view.Span(id); !exists {
			return
		}
		switch key := keyOf(id); {
		case key.Job == "":
			last, lastID = key, placement.ID{}
		case key != last:
			last, lastID = key, key.ID()
		}
		t.series[lastID]++
	}
	if t.series == nil {
		t.series, t.next = map[placement.ID]int64{}, t.from
		for id, more := t.active.Next(0); more && id < t.from; id, more = t.active.Next(id + 1) {
			count(id)
		}
	}
	for ; t.next < end; t.next++ {
		count(t.next)
	}
	for ; t.wokenSeen < len(woken); t.wokenSeen++ {
		count(woken[t.wokenSeen])
	}
	return nil
}

// ActiveByKey returns how many series of each key count against quotas. Those without a job are under the zero ID.
// It may read the labels of all of them. It returns nil if those are damaged.
func (r *Replica) ActiveByKey() map[placement.ID]int64 { return r.machine.counts.all(r.machine) }

func (c *keyCounts) all(m *Machine) map[placement.ID]int64 {
	c.mu.Lock()
	roll, tally := c.roll, c.tally
	if tally == nil || tally.roll != roll {
		c.mu.Unlock()
		series, _ := c.recount(m, roll) // The damage has been reported.
		return series
	}
	defer c.mu.Unlock()
	if tally.catchUp(m, tally.woken) != nil {
		return nil
	}
	return maps.Clone(tally.series)
}
