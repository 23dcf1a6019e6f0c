package replica

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

// This is the search of search_test.go while shard 1 splits off shard 0. Its invariants hold for each of the two logs, and besides:
//
//   - Each half of the hashes has one sequence of writes, and a machine has all of those up to its index.
//   - A replica that has passed the split does not answer for the upper half, and no store does from both shards.
//   - Unless a disk has been bad, two disks have the upper half at all times.
//   - Two stores that have kept their disks and marks start the child without the third.
//   - No fork takes the parent back to before the split while a disk has the child.
//   - A child that has lost two disks waits for an operator.

var splitBounds = flag.String("split", "", "search a split within each of these bounds: see the type bounds, and splitCommands")

// splitCommands are what may follow the plus sign of such bounds. After any but the first, a shard may stop, if it says why.
var splitCommands = []string{
	"recover",  // either shard, on any store
	"rollback", // the parent's stores are restored from a backup of its first state
	"restore",  // every store is restored from the snapshots that a would give at that moment
	"two-lost", // b and c lose their disks, and the parent is recovered on a
	"relapse",  // the same, and a's disk goes back to before the split
}

// With "birth" in place of "heal" in its bounds, faults strike only until the first beat, in which the shard splits, has run its course.
func TestSearchOfSplits(t *testing.T) {
	for _, p := range []scenario{
		{name: "in-place", stores: 3, childOn: "abc", brief: "1,0,0,heal 0,1,1,birth 0,0,1,birth+recover 0,0,1,heal+restore 0,0,1,heal+two-lost 0,0,0,heal+relapse"},
		{name: "short-logs", stores: 3, childOn: "abc", cutsLogs: true, brief: "1,0,1,birth 0,0,0,heal+restore"},
		{name: "dead-store", stores: 3, childOn: "abc", missing: 0b100, brief: "0,0,0,heal"},
		{name: "skipped", stores: 3, childOn: "abc", missing: 0b100, cutsLogs: true, brief: "0,0,0,heal"},
		{name: "idle-parent", stores: 3, childOn: "abc", idleParent: true, brief: "1,0,0,birth"},
		{name: "child-moves", stores: 5, childOn: "dec", brief: "0,0,0,heal+relapse"},
		{name: "both-move", stores: 4, moveTo: "abd", childOn: "abd", brief: "0,1,0,birth"},
	} {
		for _, text := range strings.Fields(cmp.Or(*splitBounds, p.brief)) {
			t.Run(p.name+"/"+text, func(t *testing.T) {
				b := parseBounds(t, text)
				require.Contains(t, append(splitCommands, ""), b.command)
				require.Contains(t, []string{"heal", "birth"}, b.until)
				p.search(t, b, func(e *explorer, at clusterState) {
					e.explore(e.planSplit(t, at))
				})
			})
		}
	}
}

// planSplit gives the stores the topology that has the child, and sets the rest of the scene.
func (e *explorer) planSplit(t *testing.T, at clusterState) clusterState {
	p := e.scene
	e.childOn, e.beforeSplit = strings.Split(p.childOn, ""), at.stores[0].disk
	e.fireAll(&at, stimulus{kind: newTopology, layout: 2})
	if p.missing == 0 && !p.idleParent {
		return at
	}
	at = e.settle(at)
	at.side = p.missing
	e.fireAll(&at, stimulus{kind: beatTimer})
	require.NotZero(t, at.stores[0].disk.birth, "the split is proposed")
	if p.idleParent { // a's disk can go back to when it had committed the split, and had no child
		for len(at.stores[0].configuration.births) == 0 {
			at, _ = e.deliver(at)
		}
		at.backups[0] = at.stores[0].disk
		at = e.settle(at)
		e.fire(&at, 0, stimulus{kind: standTimer, shard: 1})
		at = e.settle(at)
		at.side = 0b010
		e.fire(&at, 0, stimulus{kind: clientWrite, shard: 1})
		at = e.settle(at)
		at.side = 0b100
	}
	return at
}

// splitting returns the next version of a topology, which plans a child on some stores.
func splitting(t *testing.T, old *topology.Topology, childOn string) *topology.Topology {
	next, err := old.SplitTo(2)
	require.NoError(t, err)
	next.Shards[1] = strings.Split(childOn, "")
	next.Record(old)
	return next
}

// A splitPast is what a clusterState remembers of the split. It is never changed in place.
type splitPast struct {
	birth  birth        // that the parent has committed, if any
	child  clusterState // of which only the stores and the past are used
	writes [2][]write   // by half

	unproven bool // some store has started without its disk or its marks
	mayStop  bool
	twoLost  bool // b and c have lost disks that had the child
}

func (s *splitPast) key() uint64 {
	return digest(s.birth.identity, s.child.key(), uint64(len(s.writes[lower])), uint64(len(s.writes[upper])),
		uint64(oneIf(s.unproven)), uint64(oneIf(s.mayStop)), uint64(oneIf(s.twoLost)))
}

// editSplit gives the state a splitPast of its own.
func (at *clusterState) editSplit() *splitPast {
	at.split = new(*at.split)
	for i, m := range at.stores {
		if m != nil {
			at.split.child.stores[i] = m.child
		}
	}
	return at.split
}

// writeOff forgets what a fork of a shard has dropped.
func (s *splitPast) writeOff(shard int, kept uint64) {
	unborn := shard == 0 && kept < s.birth.Index
	if unborn {
		s.birth, s.child = birth{}, clusterState{stores: s.child.stores, badDisk: s.child.badDisk}
	}
	for half, writes := range s.writes {
		s.writes[half] = slices.DeleteFunc(slices.Clone(writes), func(w write) bool { return (w.shard == shard || unborn) && w.index > kept })
	}
}

func (s *splitPast) noteRestart(store int, r restart, badDisk bool) {
	s.unproven = s.unproven || badDisk || r.marks == nil
	s.child.owed[store] = len(s.child.committed)
	s.child.abandoned &^= 1 << store
	if badDisk {
		s.child.badDisk |= 1 << store
	}
}

// recordSplit is record for both shards of a process.
func (at *clusterState) recordSplit(m *processState) error {
	s, fork := at.editSplit(), at.fork
	if err := s.record(at, 0, m); err != nil {
		return err
	}
	b, born := m.configuration.births.of(1)
	if born && m.configuration.fork.term >= at.writtenOff {
		if s.birth == (birth{}) {
			s.child.committed, s.child.terms = at.committed[:b.Index-FoundingIndex], at.terms[:b.Index-FoundingIndex]
		}
		s.birth = b
	}
	if m.joined && m.disk.birth == (birth{}) {
		s.child.badDisk &^= 1 << m.store // it had no child to lose
	}
	if s.birth != (birth{}) && m.child.disk.birth == s.birth {
		if err := s.record(&s.child, 1, m.child); err != nil {
			return fmt.Errorf("has a child that %w", err)
		}
	}
	copies, children := 0, 0
	for _, other := range at.stores {
		if other != nil && other.child.disk.birth != (birth{}) {
			copies, children = copies+1, children+1
		} else if other != nil && other.disk.halves.owns[upper] {
			copies++
		}
	}
	switch passed := born && m.status.Applied >= b.Index; {
	case m.status.Serving && (passed && m.halves.owns[upper] || !passed && m.child.joined):
		return errors.New("answers for hashes that it has given away")
	case copies < 2 && !s.unproven:
		return errors.New("leaves the child's hashes on one disk")
	case at.fork > fork && !born && children > 0, m.joined && !born && m.configuration.fork.term != 0 && s.birth == birth{} && children > 1:
		return errors.New("takes back hashes that the child has")
	case s.twoLost && m.store != 0 && m.child.joined:
		return errors.New("has a child that goes on from two lost disks")
	}
	return nil
}

// record adds one shard's replica to that shard's past, and its machine's writes to those of the halves.
func (s *splitPast) record(past *clusterState, shard int, m *processState) error {
	writtenOff := past.writtenOff
	if err := past.record(past.uncut(m)); err != nil {
		return err
	}
	if past.writtenOff != writtenOff {
		s.writeOff(shard, m.configuration.fork.kept.index)
	}
	if m.configuration.fork.term < past.writtenOff {
		return nil
	}
	for half, own := range m.halves.writes {
		all := s.writes[half]
		switch n := min(len(own), len(all)); {
		case !slices.Equal(own[:n], all[:n]):
			return errors.New("has taken a write for hashes that it does not own")
		case len(own) > n:
			s.writes[half] = own
		case m.halves.owns[half] && n < len(all) && all[n].shard <= shard && all[n].index <= m.halves.index:
			return fmt.Errorf("has a machine without the write at index %d", all[n].index)
		}
	}
	return nil
}

// uncut returns a process as if its log still had the committed entries that it has cut.
func (at *clusterState) uncut(m *processState) *processState {
	n := min(m.disk.cut, len(at.committed))
	if n == 0 {
		return m
	}
	whole := *m
	whole.disk = &diskImage{entries: slices.Concat(at.committed[:n], m.disk.entries[n:]), terms: slices.Concat(at.terms[:n], m.disk.terms[n:])}
	return &whole
}

// checkChildStarts lets more time pass without mending the network.
func (e *explorer) checkChildStarts(at clusterState) {
	if at.split.unproven || at.side == 0 {
		return
	}
	at = e.runRoutine(e.runRoutine(at))
	together, led := map[bool]int{}, false
	for i, m := range at.stores[:e.stores] {
		if m.status.Serving && !m.halves.owns[upper] {
			together[at.side.has(i)]++
		}
		led = led || m.child.commit > int(at.split.birth.Index)
	}
	if max(together[true], together[false]) >= 2 && !led {
		e.fail(&at, "the child waits for a store that is away")
	}
}

// hasStopped reports whether a shard waits for an operator, and may.
func (at *clusterState) hasStopped() bool {
	says := func(m *processState) bool {
		return strings.Contains(m.status.Problem, "two disks of shard") || strings.Contains(m.status.Problem, "would go back to before")
	}
	return at.split != nil && at.split.mayStop && slices.ContainsFunc(at.stores[:], func(m *processState) bool { return m != nil && (says(m) || says(m.child)) })
}

func (e *explorer) dealSplitCommand(at clusterState, command string) {
	if command == "recover" {
		for i := range 2 * e.stores {
			next := at
			e.fire(&next, i/2, stimulus{kind: recoverCommand, shard: i % 2})
			e.branch(next, fmt.Sprintf("RECOVER shard %d on %s", i%2, storeName(i/2)))
		}
		return
	}
	s := at.editSplit()
	s.mayStop = true
	switch command {
	case "rollback":
		e.restoreFamily(&at, e.wanted, [2]halvesSnapshot{{e.backup, firstHalves}})
	case "restore":
		e.restoreFamily(&at, e.first.Stores(), at.stores[0].offers)
	case "relapse":
		at.replaceDisk(0, e.beforeSplit)
		fallthrough
	case "two-lost":
		s.twoLost = command == "two-lost" && at.stores[1].child.joined && at.stores[2].child.joined
		at.replaceDisk(1, e.empty)
		at.replaceDisk(2, e.empty)
		e.fire(&at, 0, stimulus{kind: recoverCommand})
	}
	e.branch(at, strings.ToUpper(command))
}

// replaceDisk restarts a store, however many others have bad disks. The state must have a splitPast of its own.
func (at *clusterState) replaceDisk(store int, disk *diskImage) {
	at.stores[store], at.split.unproven = started(store, rolledBack, disk, at.stores[store].layout), true
	for _, past := range []*clusterState{at, &at.split.child} {
		past.votes[store] = ballot{}
		past.abandoned &^= 1 << store
		past.badDisk |= 1 << store
	}
}

// restoreFamily gives some stores what the topology wants on them, of a backup that may lack the child.
func (e *explorer) restoreFamily(at *clusterState, stores []string, backup [2]halvesSnapshot) {
	shards := [][]string{e.wanted, e.childOn}
	if backup[1].base.index == 0 {
		shards = shards[:1]
	}
	for shard := range slices.Backward(shards) {
		past, b := []*clusterState{at, &at.split.child}[shard], backup[shard].base
		past.fork, past.lastLeader = seedOf(b).term, ballot{}
		past.writeOff(past.fork, int(b.index)-FoundingIndex)
		at.split.writeOff(shard, b.index)
	}
	for _, name := range stores {
		var saved [2]halves
		disk := &waltest.Disk{}
		if err := writeFirstLog(disk, name, shards, func(shard int) (state, error) {
			saved[shard] = backup[shard].state
			return restoredState(backup[shard].base), nil
		}); err != nil {
			panic(err)
		}
		at.replaceDisk(storeNamed(name), e.imageWith(disk, false, saved))
	}
}
