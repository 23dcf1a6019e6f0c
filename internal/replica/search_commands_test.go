package replica

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

// This is the search of search_test.go with an operator who keeps to no rule. Each act runs `fanout recover` on a store,
// or restarts any of the shard's stores at once: on their own folders, on empty ones, after `fanout init`, after `fanout
// restore`, on copies from before the last act, or on the folders that were last moved away or set aside.
//
// Any number of disks may be bad, so a shard can have many histories, and need not heal. What holds is this:
//
//   - After every event, an acknowledged write is on a store's disk or in a copy that was set aside.
//   - Once all has settled, it is served, or in such a copy, or on a replica that says why it does not serve.
//
// A write is excused only when the operator moves away the last folder that has saved it as committed.

var commandBounds = flag.String("commands", "", "search within each of these bounds, such as '3,0,0,rest 2,1,0,timers+skew': acts, splits, midway, and see TestSearchOfCommands")

// In these bounds, restarts counts the operator's acts. With "rest", an act or a split comes only at the end of a routine, and
// with "timers" before any timer. With "+skew", the stores that an act starts have clocks that are hours off, each time the other way.
// With "+stale", those of a, b and c have the first version of the topology.
func TestSearchOfCommands(t *testing.T) {
	for _, p := range []scenario{
		{name: "steady", stores: 3, brief: "2,0,0,rest+skew"},
		{name: "two-voters", stores: 3, cutOff: 0b100, brief: "1,0,0,timers"},
		{name: "move", stores: 4, moveTo: "abd", brief: "1,0,0,rest"},
		{name: "move-two", stores: 5, moveTo: "dec", brief: "1,0,0,rest"},
		// In these three, no disk that an act leaves on a, b and c need know of the store that has the shard.
		{name: "move-back", stores: 4, movedTo: "dbc", moveTo: "abc", apart: 0b1000, brief: "1,0,0,rest"},
		{name: "move-back-by-hand", stores: 4, movedTo: "dbc", moveTo: "abc", apart: 0b1000, byHand: true, brief: "1,0,0,rest"},
		{name: "moved", stores: 5, movedTo: "ebc", moveTo: "ebc", apart: 0b10000, brief: "1,0,0,rest+stale"},
	} {
		for _, text := range strings.Fields(cmp.Or(*commandBounds, p.brief)) {
			t.Run(p.name+"/"+text, func(t *testing.T) {
				b := parseBounds(t, text)
				require.Contains(t, []string{"", "skew", "stale"}, b.command)
				require.Contains(t, []string{"rest", "timers"}, b.until)
				p.search(t, b, func(e *explorer, at clusterState) {
					at.ledger = &ledger{owed: at.committed}
					for i, m := range at.stores[:e.stores] {
						at.backups[i] = m.disk
					}
					e.exploreCommands(at)
				})
			})
		}
	}
}

// A ledger has entries by their digests. It is never changed in place.
type ledger struct {
	owed  []uint64 // acknowledged
	aside []uint64
	shelf [mostStores]*diskImage
}

func (l *ledger) key() (sum uint64) {
	for _, entry := range l.owed {
		if !slices.Contains(l.aside, entry) {
			sum += entry // their order does not matter
		}
	}
	for _, d := range l.shelf {
		sum = mix(sum, cmp.Or(d, &diskImage{}).key)
	}
	return sum
}

func (l *ledger) owe(entries []uint64) {
	for _, entry := range entries {
		if !slices.Contains(l.owed, entry) {
			l.owed = append(slices.Clip(l.owed), entry)
		}
	}
}

// editLedger gives the state a ledger of its own.
func (at *clusterState) editLedger() *ledger {
	at.ledger = new(*at.ledger)
	return at.ledger
}

// keeps reports whether an entry has been set aside, or is in the log of a store of some kind.
func (at *clusterState) keeps(entry uint64, on func(*processState) bool) bool {
	return slices.Contains(at.ledger.aside, entry) || slices.ContainsFunc(at.stores[:], func(m *processState) bool {
		return m != nil && on(m) && slices.Contains(m.disk.entries, entry)
	})
}

func (at *clusterState) recordInLedger(from, to *processState) error {
	if to.aside != nil {
		l := at.editLedger()
		l.aside, l.shelf[to.store] = slices.Concat(l.aside, to.aside.entries), to.aside
	}
	if to.leads && to.commit > from.commit && to.configuration.identity != 0 {
		at.editLedger().owe(to.disk.entries[from.commit:to.commit])
	}
	if to.disk != from.disk {
		for _, entry := range at.ledger.owed {
			if !at.keeps(entry, func(*processState) bool { return true }) {
				return errors.New("erases the last copy of an acknowledged write")
			}
		}
	}
	return to.err
}

// checkSettled is for the end of a run.
func (at *clusterState) checkSettled() error {
	var served []uint64
	serving := false
	for _, m := range at.stores {
		if m == nil || !m.status.Serving {
			continue
		}
		own := m.disk.entries[:m.commit]
		if n := min(len(own), len(served)); !slices.Equal(own[:n], served[:n]) {
			return errors.New("two replicas serve different writes")
		}
		if serving = true; len(own) > len(served) {
			served = own
		}
	}
	reports := func(m *processState) bool {
		stopped := strings.Contains(m.status.Problem, "has a second history") || strings.Contains(m.status.Problem, "two disks of shard")
		return m.held && !m.status.Serving && (stopped || !serving)
	}
	for _, entry := range at.ledger.owed {
		if !slices.Contains(served, entry) && !at.keeps(entry, reports) {
			return errors.New("an acknowledged write is neither served nor reported")
		}
	}
	return nil
}

// rounds returns how many have passed since the last timer or act.
func (l *link) rounds() (n int) {
	for ; l.step == "round"; l = l.previous {
		n++
	}
	return n
}

func (e *explorer) exploreCommands(at clusterState) {
	if e.failure.Load() != nil || !e.isNew(&at) {
		return
	}
	next, busy := e.deliver(at)
	over := at.timer == len(routine)
	switch {
	case busy && at.path.rounds() > mostRounds:
		e.fail(&at, "messages never cease")
	case busy:
		next.note("round")
		e.exploreCommands(next)
	case !over:
		timers := e.advance(at)
		if at.left.until == "rest" {
			timers = timers[:1] // the first that may stand does
		}
		for _, next := range timers {
			e.exploreCommands(next)
		}
	case !e.healthy(at) && at.laps < 2:
		next.side, next.timer, next.laps = 0, 0, at.laps+1
		next.note("the network is whole")
		e.exploreCommands(next)
	default:
		e.ends.Add(1)
		if err := at.checkSettled(); err != nil {
			e.fail(&at, err.Error())
		}
	}
	if busy {
		at.left.midway--
	}
	if at.left.midway >= 0 && (at.left.until == "timers" || over && at.laps == 0) {
		at.timer, at.laps = 0, 0
		e.dealActs(at)
		if at.left.splits--; at.left.splits >= 0 {
			e.dealSplits(at, "")
		}
	}
}

func (e *explorer) dealActs(before clusterState) {
	if before.left.restarts == 0 {
		return
	}
	at := before
	at.left.restarts--
	for i, m := range at.stores[:e.stores] {
		at.backups[i] = m.disk
	}
	for i := range e.stores {
		if next := at; at.stores[i].held {
			e.fire(&next, i, stimulus{kind: recoverCommand})
			e.branch(next, "RECOVER on "+storeName(i))
		}
	}
	for _, folder := range []struct {
		name string
		of   func(store int) *diskImage
	}{
		{"RESTART", func(i int) *diskImage { return at.stores[i].disk }},
		{"are EMPTIED", func(int) *diskImage { return e.empty }},
		{"get INIT", func(i int) *diskImage { return e.initialized(i, at.left.restarts) }},
		{"are RESTORED", func(int) *diskImage { return e.restored }},
		{"get OLD COPIES", func(i int) *diskImage { return before.backups[i] }},
		{"get folders PUT BACK", func(i int) *diskImage { return at.ledger.shelf[i] }},
	} {
		var disks [mostStores]*diskImage
		var possible set
		for i := range e.stores {
			if disks[i] = folder.of(i); disks[i] != nil {
				possible |= 1 << i
			}
		}
		for stores := set(1); stores <= possible; stores++ {
			if stores&^possible == 0 {
				e.branch(e.restartedOn(at, stores, disks), fmt.Sprint(stores, " ", folder.name))
			}
		}
	}
}

// initialized returns what `fanout init` leaves, with a mark of its own for each act.
func (e *explorer) initialized(store, act int) *diskImage {
	if !slices.Contains(e.wanted, storeName(store)) {
		return nil
	}
	disk := &waltest.Disk{}
	if err := found(disk, storeName(store), [][]string{e.wanted}, uint64(mostStores*(act+1)+store+1)); err != nil {
		panic(err)
	}
	return e.imageOf(disk, true)
}

func (e *explorer) restartedOn(at clusterState, stores set, disks [mostStores]*diskImage) clusterState {
	l, act, moved := at.editLedger(), at.left.restarts+1, false
	for i, m := range at.stores {
		if !stores.has(i) {
			continue
		}
		if disks[i] != m.disk {
			l.shelf[i], moved = m.disk, true
		}
		layout := m.layout
		if at.left.command == "stale" && i < topology.Replicas {
			layout = e.first
		}
		next := started(i, act, disks[i], layout).withMarks(m.marks)
		if at.left.command == "skew" {
			next.skew = time.Duration(act*(1-act%2*2)) * time.Hour
		}
		at.stores[i] = next
	}
	if moved {
		l.owed = nil
		for _, m := range at.stores {
			if m != nil && !m.dropped {
				l.owe(m.disk.entries[:m.disk.commit])
			}
		}
	}
	return at
}
