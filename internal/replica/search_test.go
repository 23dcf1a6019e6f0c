package replica

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

// The search tries every way to deal a few faults to one shard, and checks the
// invariants of docs/internals/replication.md after every event.
//
// Messages move in rounds: each round delivers all that was sent in the one before.
// When none is left, the next timer of a fixed routine fires. Between any two rounds
// a store may restart, with its own disk, an old one or none, with its marks or without, or the network may
// split in two in any way. What was on a link when it was cut arrives once it is mended,
// and what is sent meanwhile is lost. A restarted store's last messages arrive, or do not.
// An operator may also run `fanout recover` on any store, or roll the shard back. search_commands_test.go has one who does anything.
// So the search is exhaustive over faults and their timing, but not over the order of
// messages within a round.

var searchBounds = flag.String("search", "", "search within each of these bounds, such as '1,2,1,join 2,0,0,heal': see the type bounds")

// bounds say how far a search goes.
type bounds struct {
	restarts int
	splits   int // changes of the network
	midway   int // how many of those faults may strike while messages are on their way
	// until is how far a run goes after its last fault. With "heal", the network is mended, and
	// then the shard must heal. With "join", the run ends once the last restarted store has had
	// its chance to join. That is cheaper, so this store also meets every split of the network.
	until string
	// command is what an operator may run once, at any moment: "recover", "rollback" or nothing. It follows a plus sign.
	command string
}

// A scenario is the scene in which a search begins. The shard is founded on a, b and c.
type scenario struct {
	name    string
	stores  int
	cutOff  set    // for long enough to lose its vote, before the search begins
	mended  bool   // the network is whole again as the search begins
	lagging set    // cut off for one write, before the search begins
	suspect set    // the leader gives it up as the search begins, just when its link works again
	apart   set    // cut off as the search begins
	movedTo string // where the shard has moved before the search begins
	moveTo  string // the topology that all stores read as the search begins
	brief   string // the bounds that apply without -search
	// asked has a query node ask who leads after each split of the network (takeover.go). The larger side must then find a leader by itself.
	asked bool

	childOn    string // where the topology wants a shard that is to split off; see search_split_test.go
	missing    set    // cut off just as the split is proposed
	idleParent bool   // after the split only the child is written to, so that an old disk can reach the parent's mark
	cutsLogs   bool   // see family

	// unversioned topologies differ from the first, but are no newer. A newer one has the leader
	// commit at once, and a leap of two has polls ask more stores. Either can hide a flaw of a move.
	unversioned bool
	byHand      bool // the topologies are edited by hand, and so do not record where the shard has been
}

var searchScenarios = []scenario{
	{name: "steady", stores: 3, brief: "1,0,1,heal 0,1,0,heal 0,1,0,heal+recover 1,0,0,heal+rollback"},
	{name: "lagging", stores: 3, lagging: 0b010, brief: "1,1,0,heal"},
	{name: "two-voters", stores: 3, cutOff: 0b100, brief: "1,0,1,heal 1,0,0,heal+recover"},
	{name: "promotion", stores: 3, cutOff: 0b100, mended: true, brief: "1,0,1,heal"},
	{name: "demotion", stores: 3, suspect: 0b100, brief: "1,0,1,heal"},
	{name: "move", stores: 4, moveTo: "abd", brief: "1,0,1,heal"},
	{name: "move-the-leader", stores: 4, moveTo: "dbc", brief: "1,0,0,heal"},
	{name: "replace-a-silent-store", stores: 4, cutOff: 0b100, moveTo: "abd", brief: "1,0,0,heal"},
	{name: "move-back", stores: 4, cutOff: 0b100, movedTo: "dbc", moveTo: "abc", brief: "1,0,1,join"},
	{name: "move-two", stores: 5, moveTo: "dec", brief: "1,0,0,heal", unversioned: true},
	{name: "takeover", stores: 3, asked: true, brief: "0,1,1,heal"},
	{name: "takeover-amid-a-move", stores: 5, moveTo: "ade", asked: true, unversioned: true, brief: "0,1,1,join"},
}

func TestSearch(t *testing.T) {
	for _, p := range searchScenarios {
		for _, text := range strings.Fields(cmp.Or(*searchBounds, p.brief)) {
			t.Run(p.name+"/"+text, func(t *testing.T) {
				b := parseBounds(t, text)
				require.Contains(t, []string{"", "recover", "rollback"}, b.command)
				require.Contains(t, []string{"join", "heal"}, b.until)
				p.search(t, b, (*explorer).explore)
			})
		}
	}
}

func parseBounds(t *testing.T, text string) (b bounds) {
	_, err := fmt.Sscanf(text, "%d,%d,%d,%s", &b.restarts, &b.splits, &b.midway, &b.until)
	require.NoError(t, err)
	b.until, b.command, _ = strings.Cut(b.until, "+")
	return b
}

const mostStores = 5

// A clusterState is one state of the whole cluster. Its slices are never changed in place.
type clusterState struct {
	stores   [mostStores]*processState
	inFlight []*packet // oldest first
	side     set       // the stores that are cut off from the rest
	timer    int       // the next in the routine
	laps     int       // routines run since the network healed
	left     bounds

	backups [mostStores]*diskImage    // as they were at the last fault
	former  [mostStores]*processState // the last process on a machine that each store has moved from
	badDisk set                       // the store that has not joined since its disk went back

	// The past, for the invariants.
	committed  []uint64           // each entry's digest
	terms      []uint64           // and its term
	owed       [mostStores]int    // how many of them there were when each store started
	promised   [mostStores]uint64 // the digest of the last entry that each store has had while it ran Raft
	votes      [mostStores]ballot // each store's latest for another
	lastLeader ballot
	fork       uint64 // the term of the latest
	writtenOff uint64 // the term of the latest fork that was allowed to lose entries
	abandoned  set    // the stores that have not restarted since

	ledger *ledger    // in place of that past, where a shard may have many histories
	split  *splitPast // beside it, where the shard splits

	path *link // how it was reached
}

type ballot struct{ term, candidate uint64 }

type link struct {
	previous *link
	step     string
}

func (l *link) String() string {
	if l.previous == nil {
		return l.step
	}
	return l.previous.String() + "; " + l.step
}

func (at *clusterState) note(step string) { at.path = &link{at.path, step} }

func (at *clusterState) key() uint64 {
	sum := digest(uint64(at.side), uint64(at.timer), uint64(at.laps), uint64(at.left.restarts), uint64(at.left.splits), uint64(at.left.midway),
		digest(at.committed...), at.lastLeader.term, at.lastLeader.candidate,
		uint64(len(at.left.command)), at.fork, uint64(at.writtenOff), uint64(at.abandoned), uint64(at.badDisk))
	if at.ledger != nil {
		sum = mix(sum, at.ledger.key())
	}
	if at.split != nil {
		sum = mix(sum, at.split.key())
	}
	for _, p := range at.inFlight {
		sum = mix(sum, p.key)
	}
	for i, m := range at.stores {
		if m != nil {
			sum = digest(sum, m.key, uint64(at.owed[i]), at.votes[i].term, at.votes[i].candidate, at.promised[i])
		}
		if at.former[i] != nil && at.left.restarts > 0 {
			sum = mix(sum, at.former[i].key)
		}
		if at.backups[i] != nil && at.left.restarts > 0 {
			sum = digest(sum, at.backups[i].key)
		}
	}
	return sum
}

// record adds the state of a process to the past, unless it contradicts it.
func (at *clusterState) record(m *processState) error {
	if f := m.configuration.fork; f.term > at.fork {
		at.fork = f.term
		if kept := int(f.kept.index) - FoundingIndex; at.badDisk != 0 && kept < len(at.committed) && !at.quorumHolds(kept) {
			at.writeOff(f.term, kept)
		}
	}
	if m.configuration.fork.term < at.writtenOff && (at.abandoned.has(m.store) || !m.joined) {
		return m.err
	}
	agreed := 0
	for agreed < min(len(m.disk.entries), len(at.committed)) && m.disk.entries[agreed] == at.committed[agreed] {
		agreed++
	}
	self, owed, voted := idOf(storeName(m.store)), at.owed[m.store], at.votes[m.store]
	switch {
	case m.err != nil:
		return fmt.Errorf("fails: %w", m.err)
	case agreed < min(m.commit, len(at.committed)):
		return fmt.Errorf("has lost a committed entry: it commits another at index %d", agreed+FoundingIndex+1)
	case m.spared && at.badDisk.has(m.store) && !slices.Contains(m.disk.entries, at.promised[m.store]):
		return errors.New("has lost a committed entry, or may: its mark passes for a disk that lacks what it acknowledged")
	case m.joined && !m.spared && agreed < owed:
		return fmt.Errorf("has lost a committed entry: it joins without index %d", agreed+FoundingIndex+1)
	case m.repairing && owed > 0 && m.rejoinAt.before(position{at.terms[owed-1], uint64(owed + FoundingIndex)}):
		return fmt.Errorf("has lost a committed entry: its poll ends at a log without index %d", owed+FoundingIndex)
	case m.joined && (m.term < voted.term || m.term == voted.term && m.vote != voted.candidate && m.vote != self):
		return fmt.Errorf("could vote twice in term %d", voted.term)
	case m.leads && m.term == at.lastLeader.term && self != at.lastLeader.candidate:
		return fmt.Errorf("is the second leader of term %d", m.term)
	case m.status.Serving && int(m.status.Applied)-FoundingIndex < owed:
		return fmt.Errorf("answers without index %d", m.status.Applied+1)
	}
	if m.leads && m.term > at.lastLeader.term {
		at.lastLeader = ballot{m.term, self}
	}
	if m.joined && m.vote != 0 && m.vote != self {
		at.votes[m.store] = ballot{m.term, m.vote}
	}
	if m.joined {
		at.badDisk &^= 1 << m.store
	}
	if m.joined && len(m.disk.entries) > 0 {
		at.promised[m.store] = m.disk.entries[len(m.disk.entries)-1]
	}
	if m.commit > agreed {
		at.committed, at.terms = m.disk.entries[:m.commit], m.disk.terms[:m.commit]
	}
	return nil
}

// checkWitnesses fails if a replica is the first to have founded or forked the shard, and has not heard from a store that has its log.
// That is all that asking every store would ensure.
func (at *clusterState) checkWitnesses(from, to *processState) error {
	founded := from.mayFound && !to.polling && to.rejoinAt == firstBase.position
	forked := from.mayFork && to.configuration.fork.term > from.configuration.fork.term && !slices.ContainsFunc(at.stores[:], func(m *processState) bool {
		return m != nil && m != to && m.configuration.fork == to.configuration.fork
	})
	if !founded && !forked {
		return nil
	}
	for i, m := range at.stores {
		if m != nil && m != to && len(m.disk.entries) > 0 && !to.heard.has(i) {
			return fmt.Errorf("begins a history without a word from %s, which has the shard", storeName(i))
		}
	}
	return nil
}

// quorumHolds reports whether two disks have a committed entry.
func (at *clusterState) quorumHolds(entry int) bool {
	disks := 0
	for _, m := range at.stores {
		if m != nil && entry < len(m.disk.entries) && (entry < m.disk.cut || m.disk.entries[entry] == at.committed[entry]) {
			disks++
		}
	}
	return disks >= 2
}

func (at *clusterState) writeOff(term uint64, kept int) {
	at.committed, at.terms, at.writtenOff, at.abandoned = at.committed[:kept], at.terms[:kept], term, 1<<mostStores-1
	for i := range at.owed {
		at.owed[i] = min(at.owed[i], kept)
	}
}

func (at *clusterState) links(from, to int) bool { return at.side.has(from) == at.side.has(to) }

// A search is what its explorers share.
type search struct {
	stores            int
	first             *topology.Topology
	wanted            []string
	childOn           []string
	beforeSplit       *diskImage // a's
	backup            base
	founding          [mostStores]*diskImage
	empty             *diskImage
	rollback          uint64     // the term of its fork
	restored, foreign *diskImage // from a backup of the shard's first state, and from one of another history

	seen [256]struct {
		sync.Mutex
		keys map[uint64]bool
	}
	idle         chan *explorer
	busy         sync.WaitGroup
	states, ends atomic.Int64
	failure      atomic.Pointer[string]
}

// An explorer is one goroutine of a search.
type explorer struct {
	*search
	*runner
}

// search sets the scene, and explores from there.
func (p scenario) search(t *testing.T, b bounds, explore func(*explorer, clusterState)) {
	first := &topology.Topology{Version: 1, Shards: [][]string{{"a", "b", "c"}}}
	for i := range p.stores {
		first.Nodes = append(first.Nodes, topology.Node{Name: storeName(i), Role: topology.Store})
	}
	s := &search{stores: p.stores, wanted: first.Shards[0], idle: make(chan *explorer, runtime.GOMAXPROCS(0))}
	if p.moveTo != "" {
		s.wanted = strings.Split(p.moveTo, "")
	}
	for i := range s.seen {
		s.seen[i].keys = map[uint64]bool{}
	}
	layouts := []*topology.Topology{
		{Version: 2, Nodes: first.Nodes, Shards: [][]string{strings.Split(p.movedTo, "")}},
		{Version: 3, Nodes: first.Nodes, Shards: [][]string{s.wanted}},
	}
	switch {
	case p.unversioned:
		layouts[0].Version, layouts[1].Version = -1, 0
	case p.movedTo == "":
		layouts[1].Version = 2
	}
	first.Record(nil)
	s.first, layouts[0].Past, layouts[1].Past = first, first.Past, first.Past
	switch {
	case p.byHand:
	case p.movedTo == "":
		layouts[1].Record(first)
	default:
		layouts[0].Record(first)
		layouts[1].Record(layouts[0])
	}
	var at clusterState
	if p.childOn != "" {
		old := first
		if p.moveTo != "" {
			old = layouts[1]
		}
		layouts, at.split = append(layouts, splitting(t, old, p.childOn)), &splitPast{}
	}
	for range cap(s.idle) {
		s.idle <- &explorer{s, newRunner(layouts, p)}
	}
	e := <-s.idle
	s.empty = e.imageOf(&waltest.Disk{}, false)
	restoredFrom := func(backup base) *diskImage {
		disk := &waltest.Disk{}
		require.NoError(t, writeFirstLog(disk, "a", first.Shards, func(int) (state, error) { return restoredState(backup), nil }))
		return e.imageOf(disk, true)
	}
	for i := range p.stores {
		disk := &waltest.Disk{}
		require.NoError(t, found(disk, storeName(i), first.Shards, uint64(i+1)))
		s.founding[i] = e.imageOf(disk, i < 3)
		at.stores[i] = started(i, 0, s.founding[i], first)
	}
	at.note(p.name)
	if at = e.runRoutine(at); p.cutOff != 0 {
		at.side = p.cutOff
		at = e.runRoutine(at)
		require.Len(t, at.stores[0].configuration.voters, 2)
	}
	s.backup = firstBase
	s.backup.configuration.identity = at.stores[0].configuration.identity
	s.rollback, s.restored, s.foreign = seedOf(s.backup).term, restoredFrom(s.backup), restoredFrom(base{position: position{100, 100}})
	if p.movedTo != "" {
		e.fireAll(&at, stimulus{kind: newTopology, layout: 0})
		at = e.runRoutine(e.runRoutine(e.runRoutine(at)))
		require.False(t, at.stores[0].held)
	}
	if p.mended {
		at.side = 0
	}
	if p.lagging != 0 { // a has moved to a new machine, and every disk can go back to before the write
		at.former[0], at.stores[0] = at.stores[0], started(0, movedEarlier, at.stores[0].disk, first)
		at = e.runRoutine(at)
		for i, m := range at.stores[:p.stores] {
			at.backups[i] = m.disk
		}
		at.side = p.lagging
		e.fireAll(&at, stimulus{kind: clientWrite})
		at = e.settle(at)
	}
	if p.suspect != 0 {
		require.True(t, at.stores[0].leads)
		e.fire(&at, 1, stimulus{kind: longTimer, stores: p.suspect}) // or else the leader would blame its own link
		at, _ = e.deliver(at)
		e.fire(&at, 0, stimulus{kind: longTimer, stores: p.suspect})
		require.Greater(t, len(at.stores[0].disk.entries), at.stores[0].commit, "the demotion is proposed")
	}
	at.side |= p.apart
	if p.moveTo != "" {
		e.fireAll(&at, stimulus{kind: newTopology, layout: 1})
	}
	at.left = b
	explore(e, at)
	s.idle <- e
	s.busy.Wait()
	if failure := s.failure.Load(); failure != nil {
		t.Fatalf("after %d states: %s", s.states.Load(), *failure)
	}
	require.NotZero(t, s.ends.Load())
	t.Logf("%d states, and %d ends of runs", s.states.Load(), s.ends.Load())
}

func (s *search) fail(at *clusterState, what string) {
	text := fmt.Sprintf("%s\n%s", what, at.path)
	for i, m := range at.stores[:s.stores] {
		text += fmt.Sprintf("\n%s: %s", storeName(i), m)
		if at.split != nil {
			text += fmt.Sprintf("\n   its child: %s", m.child)
		}
	}
	s.failure.CompareAndSwap(nil, &text)
}

// isNew reports whether a state is met for the first time.
func (s *search) isNew(at *clusterState) bool {
	key := at.key()
	part := &s.seen[key%uint64(len(s.seen))]
	part.Lock()
	defer part.Unlock()
	if part.keys[key] {
		return false
	}
	part.keys[key] = true
	s.states.Add(1)
	return true
}

// fire gives one store a stimulus, and checks the invariants.
func (e *explorer) fire(at *clusterState, store int, cause stimulus) {
	from := at.stores[store]
	t := e.after(from, cause)
	at.stores[store] = t.to
	for _, p := range t.sent {
		if at.links(p.from, p.to) {
			at.inFlight = append(slices.Clip(at.inFlight), p)
		}
	}
	var err error
	switch {
	case at.ledger != nil:
		err = at.recordInLedger(from, t.to)
	case at.split != nil:
		err = at.recordSplit(t.to)
	default:
		err = at.record(t.to)
	}
	if err = cmp.Or(err, at.checkWitnesses(from, t.to)); err != nil {
		e.fail(at, fmt.Sprint(storeName(store), " ", err))
	}
}

func (e *explorer) fireAll(at *clusterState, s stimulus) {
	for i := range e.stores {
		cause := s
		for peer := range e.stores {
			if (s.kind == shortTimer || s.kind == longTimer || s.kind == writeWaits) && !at.links(i, peer) {
				cause.stores |= 1 << peer
			}
		}
		e.fire(at, i, cause)
	}
}

// deliver runs one round, if any packet can move.
func (e *explorer) deliver(at clusterState) (_ clusterState, moved bool) {
	packets := at.inFlight
	at.inFlight = nil
	for _, p := range packets {
		if at.links(p.from, p.to) {
			e.fire(&at, p.to, stimulus{kind: arrive, packet: p})
			moved = true
		} else {
			at.inFlight = append(at.inFlight, p)
		}
	}
	return at, moved
}

// The routine lets each side of the network find its peers, elect a leader, write, demote or move, and write again.
var routine = []struct {
	name string
	kind stimulusKind
}{
	{"beat", beatTimer}, {"short silence", shortTimer}, {"election", standTimer}, {"the rest stand in turn", standTimer},
	{"write", clientWrite}, {"beat", beatTimer}, {"long silence", longTimer}, {"write", clientWrite},
}

// advance returns the states that the next timer can lead to.
func (e *explorer) advance(at clusterState) (next []clusterState) {
	timer := routine[at.timer]
	at.note(timer.name)
	at.timer++
	stand := func(at *clusterState, i int) (stood bool) {
		for shard, m := range []*processState{at.stores[i], at.stores[i].child} {
			if m != nil && m.joined && !m.leads && m.leader == "" && m.configuration.votes(storeName(i)) {
				e.fire(at, i, stimulus{kind: standTimer, shard: shard})
				stood = true
			}
		}
		return stood
	}
	switch {
	case timer.kind != standTimer:
		e.fireAll(&at, stimulus{kind: timer.kind})
	case routine[at.timer].kind == standTimer: // any one voter stands, or all at once
		all := at
		for i := range e.stores {
			if one := at; stand(&one, i) {
				one.note(storeName(i) + " stands")
				stand(&all, i)
				next = append(next, one)
			}
		}
		at = all
	default: // so that one wins if any can
		for i := range e.stores {
			if stand(&at, i) {
				at = e.settle(at)
			}
		}
	}
	return append(next, at)
}

// mostRounds is far more than follow any one timer or fault.
const mostRounds = 200

func (e *explorer) settle(at clusterState) clusterState {
	for moved, rounds := true, 0; moved; rounds++ {
		if rounds > mostRounds {
			e.fail(&at, "messages never cease")
			break
		}
		at, moved = e.deliver(at)
	}
	return at
}

// runRoutine sets a scene, without faults.
func (e *explorer) runRoutine(at clusterState) clusterState {
	path := at.path
	for at.timer < len(routine) {
		at = e.settle(e.advance(at)[0])
	}
	at.timer, at.path = 0, path
	return at
}

func (e *explorer) explore(at clusterState) {
	if e.failure.Load() != nil || !e.isNew(&at) {
		return
	}
	next, busy := e.deliver(at)
	spent, over := at.left.restarts+at.left.splits == 0 && at.left.command == "", at.timer == len(routine)
	switch {
	case busy && at.path.rounds() > mostRounds:
		e.fail(&at, "messages never cease")
	case busy:
		next.note("round")
		e.explore(next)
	case at.left.until == "join" && at.timer > 0 && (spent || over || at.left.restarts == 0), (spent || over) && e.healthy(at):
		e.ends.Add(1)
	case !over:
		for _, next := range e.advance(at) {
			e.explore(next)
		}
	case at.laps > 0 && at.hasStopped():
	case at.laps == 4+2*int(oneIf(at.split != nil)): // a child can begin to move only once it is born
		e.fail(&at, "the shard does not heal")
	default:
		if at.split != nil {
			e.checkChildStarts(at)
		}
		next.side, next.timer, next.laps = 0, 0, at.laps+1
		next.note("the network is whole")
		e.explore(next)
	}
	if busy {
		at.left.midway--
	}
	if at.left.midway >= 0 && (at.left.until != "birth" || at.laps == 0 && at.timer <= 1) {
		e.dealFaults(at)
	}
}

// branch explores on another goroutine, if one is idle.
func (e *explorer) branch(at clusterState, fault string) {
	at.note(fault)
	explore := (*explorer).explore
	if at.ledger != nil {
		explore = (*explorer).exploreCommands
	}
	select {
	case other := <-e.idle:
		e.busy.Go(func() {
			explore(other, at)
			e.idle <- other
		})
	default:
		explore(e, at)
	}
}

// A restart is what a store may find when it starts again.
type restart struct {
	name  string
	disk  *diskImage
	marks []byte
}

// restartsOf lists them, with each disk that has gone back.
func (e *explorer) restartsOf(m *processState, backup *diskImage, former *processState) []restart {
	bad := []restart{
		{"an empty disk", e.empty, m.marks}, {"its first disk", e.founding[m.store], m.marks},
		{"its disk of the last fault", backup, m.marks}, {"a backup of another history", e.foreign, m.marks},
	}
	if former != nil {
		bad = append(bad, restart{"the disk and the marks of its former machine", former.disk, former.marks})
	}
	bad = slices.DeleteFunc(bad, func(r restart) bool { return r.disk == nil || r.disk.key == m.disk.key })
	return append([]restart{{"its own disk", m.disk, m.marks}, {"its own disk, on a new machine", m.disk, nil}}, bad...)
}

func (e *explorer) dealFaults(at clusterState) {
	backups := at.backups
	at.timer, at.laps = 0, 0
	for i, m := range at.stores[:e.stores] {
		at.backups[i] = m.disk
	}
	for i := 0; i < e.stores && at.left.restarts > 0; i++ {
		m := at.stores[i]
		for _, r := range e.restartsOf(m, backups[i], at.former[i]) {
			next := at
			if r.disk != m.disk {
				if at.badDisk&^(1<<i) != 0 || at.split != nil && at.split.child.badDisk&^(1<<i) != 0 { // one bad disk at a time
					continue
				}
				next.badDisk = 1 << i
			}
			if r.marks == nil {
				next.former[i] = m
			}
			next.stores[i], next.owed[i] = started(i, at.left.restarts, r.disk, m.layout).withMarks(r.marks), len(at.committed)
			if at.split != nil {
				next.editSplit().noteRestart(i, r, r.disk != m.disk)
			}
			next.left.restarts--
			next.abandoned &^= 1 << i
			fault := storeName(i) + " RESTARTS with " + r.name
			e.afterRestart(next, fault)
			next.inFlight = slices.DeleteFunc(slices.Clone(at.inFlight), func(p *packet) bool { return p.from == i })
			e.afterRestart(next, fault+", and its last messages are lost")
		}
	}
	e.dealCommands(at)
	if at.left.splits--; at.left.splits >= 0 {
		e.dealSplits(at, "")
	}
}

func (e *explorer) dealCommands(at clusterState) {
	command := at.left.command
	at.left.command = ""
	if at.split != nil && command != "" {
		e.dealSplitCommand(at, command)
		return
	}
	switch command {
	case "recover":
		for i := range e.stores {
			next := at
			e.fire(&next, i, stimulus{kind: recoverCommand})
			e.branch(next, "RECOVER on "+storeName(i))
		}
	case "rollback":
		at.fork, at.lastLeader = e.rollback, ballot{}
		at.writeOff(at.fork, 0)
		for _, name := range e.wanted {
			i := storeNamed(name)
			at.stores[i], at.votes[i] = started(i, rolledBack, e.restored, at.stores[i].layout), ballot{}
			at.abandoned &^= 1 << i
			at.badDisk |= 1 << i
		}
		e.branch(at, "ROLLBACK")
	}
}

// These number the incarnations that a rollback starts, and one that starts before the search.
const rolledBack, movedEarlier = 100, 101

func (e *explorer) afterRestart(at clusterState, fault string) {
	if e.branch(at, fault); at.left.until == "join" && at.left.restarts == 0 {
		e.dealSplits(at, fault+", and ")
	}
}

func (e *explorer) dealSplits(at clusterState, after string) {
	for side := set(0); side < 1<<e.stores; side += 2 { // a is among the rest
		if next := at; side != at.side {
			if next.side = side; e.scene.asked {
				e.askWhoLeads(&next)
			}
			e.branch(next, after+side.String()+" are CUT OFF")
		}
	}
}

// askWhoLeads has a write wait. Two followers that have lost their leader must then elect another, with no help from any timer.
func (e *explorer) askWhoLeads(at *clusterState) {
	var orphans []int
	for i, m := range at.stores[:e.stores] {
		if voters := m.configuration.voters; m.leader != "" && len(voters) == 3 && slices.Contains(voters, storeName(i)) && !at.links(i, storeNamed(m.leader)) {
			orphans = append(orphans, i)
		}
	}
	e.fireAll(at, stimulus{kind: writeWaits})
	if len(orphans) != 2 || at.stores[orphans[0]].configuration.index != at.stores[orphans[1]].configuration.index {
		return
	}
	end := e.settle(*at)
	if end.note(at.side.String() + " are CUT OFF, and a write waits"); !end.stores[orphans[0]].leads && !end.stores[orphans[1]].leads {
		e.fail(&end, "the followers elect nobody")
	}
}

// healthy reports whether the shard is led, and served by three voters where it is wanted and nowhere else.
func (s *search) healthy(at clusterState) bool {
	return at.side == 0 && s.isServed(&at, s.wanted) && (at.split == nil || s.isServed(&at.split.child, s.childOn))
}

func (s *search) isServed(at *clusterState, wanted []string) bool {
	led := false
	for i, m := range at.stores[:s.stores] {
		if m.held != slices.Contains(wanted, storeName(i)) {
			return false
		}
		if m.held && (!m.status.Serving || m.status.Voters != 3 || m.status.Removing != "" || m.commit < len(at.committed)) {
			return false
		}
		led = led || m.status.Leader
	}
	return led
}
