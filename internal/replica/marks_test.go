package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// reboot restarts a store with its own disk, and without its marks.
func (s *store) reboot() { s.rebootWith(s.disk) }

func (s *store) rebootWith(d disk) {
	s.marks = nil
	s.restartWith(d)
}

// A machine is what a store leaves behind when it moves.
type machine struct {
	disk  disk
	marks []byte
}

// leaveMachine stops a store, which will next start on another machine with a copy of its disk.
func (s *store) leaveMachine() machine {
	s.kill()
	left := machine{s.disk.clone(), s.marks}
	s.marks = nil
	return left
}

func TestAKilledStoreRejoinsBesideOneThatHasJustGoneSilent(t *testing.T) {
	for how, silence := range silences {
		for _, killed := range []string{"the leader", "the follower", "both", "twice"} {
			t.Run(fmt.Sprint(how, ", ", killed), func(t *testing.T) {
				t.Parallel()
				var worst time.Duration
				for seed := range uint64(4) {
					w, a, _, c := busyWorld(t, seed)
					away := []*store{a, c}[seed%2]
					silence(away)
					w.run(5 * time.Second)
					leader, follower := w.pair(away)
					for _, s := range map[string][]*store{"the leader": {leader}, "the follower": {follower}, "both": {leader, follower}, "twice": {leader, leader}}[killed] {
						w.run(w.upTo(time.Second))
						s.restartWith(s.disk)
					}
					worst = max(worst, w.untilBack(8*time.Second, leader, follower))
				}
				t.Logf("worst of 4: %s", worst)
			})
		}
	}
}

// Only a and c have the last writes, and c dies. The books fail if any write is lost.
func TestOnlyACurrentDiskRejoinsBesideALaggingStore(t *testing.T) {
	for _, finds := range []string{"its own disk", "an old disk", "no marks", "its former machine", "its former machine, twice", "its former machine, and b restarts", "its former machine, and b reboots"} {
		t.Run(finds, func(t *testing.T) {
			t.Parallel()
			w, a, b, c := busyWorld(t, 1)
			former := a.leaveMachine()
			a.start()
			w.requireHealthy(20 * time.Second)
			old := a.disk.clone()
			w.isolate("b", true, true)
			w.run(5 * time.Second)
			c.kill()
			w.isolate("b", false, false)
			switch finds {
			case "its own disk":
				a.restartWith(a.disk)
				w.untilBack(8*time.Second, a, b)
				return
			case "an old disk":
				a.restartWith(old)
			case "no marks":
				a.reboot()
			default:
				a.marks = former.marks
				a.restartWith(former.disk)
			}
			switch finds {
			case "its former machine, twice":
				w.run(time.Second)
				a.restartWith(a.disk)
			case "its former machine, and b restarts":
				b.restartWith(b.disk)
			case "its former machine, and b reboots":
				b.reboot()
			}
			w.run(tick)
			w.requireNoWritesFor(30 * time.Second)
			require.Equal(t, "waiting to compare logs with c", a.status(0).Problem)
			c.start()
			w.requireHealthy(20 * time.Second)
		})
	}
}

func TestALogFallsShortOfAMarkThatCoversAnyMore(t *testing.T) {
	t.Parallel()
	_, _, b, _ := busyWorld(t, 1)
	for name, raise := range map[string]func(*replicapb.LogMark){
		"nothing":               func(*replicapb.LogMark) {},
		"an entry":              func(m *replicapb.LogMark) { m.LastIndex++ },
		"an entry in its place": func(m *replicapb.LogMark) { m.LastTerm-- },
		"a term":                func(m *replicapb.LogMark) { m.Term++ },
		"a vote":                func(m *replicapb.LogMark) { m.Vote += 2 },
		"a configuration":       func(m *replicapb.LogMark) { m.Configuration++ },
		"another history":       func(m *replicapb.LogMark) { m.History++ },
	} {
		var marks replicapb.Marks
		require.NoError(t, wire.Unmarshal(b.marks, &marks))
		raise(marks.Logs[0])
		require.Equal(t, name == "nothing", b.process.group(0).log.reaches(marks.Logs[0]), name)
	}
}

// The third store has heard the machine since its snapshot, and then missed the last writes.
func TestAMachineThatIsRestoredWithItsMemoryIsToldSo(t *testing.T) {
	for _, story := range []string{"c has run all along", "c has restarted", "c has rebooted"} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(story, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w, a, b, c := busyWorld(t, seed)
				if seed%2 == 1 { // the machine of a follower
					a, b = b, a
				}
				wake := a.freeze()
				a.restartWith(a.disk.clone()) // as the machine that goes on after the snapshot
				w.requireHealthy(time.Minute)
				w.run(5 * time.Second)
				switch story {
				case "c has restarted":
					c.restartWith(c.disk)
				case "c has rebooted":
					c.reboot()
				}
				w.requireHealthy(time.Minute)
				w.isolate("c", true, true)
				w.run(3 * time.Second)
				w.untilWritesSucceed()
				a.kill()
				b.kill()
				clear(w.cut)
				w.manyHistories = true // Until it is told, it serves what it had.
				acknowledged := w.writesOn(b.disk, 0)
				w.run(time.Second)
				wake()
				if seed >= 2 {
					a.restartWith(a.disk)
				}
				w.requireNoWritesFor(20 * time.Second)
				require.Equal(t, awaitingLogs+b.name, a.status(0).Problem)
				b.start()
				w.untilWhole()
				w.run(5 * time.Second)
				w.requireServed(0, acknowledged)
			})
		}
	}
}

// The third store has heard nothing of the machine since its snapshot.
func TestKnownAMachineThatIsRestoredWithItsMemoryLosesNothing(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	w.manyHistories = true
	disk, marks := a.disk.clone(), a.marks
	c.kill()
	w.run(time.Second)
	a.kill()
	b.kill()
	a.disk, a.marks = disk, marks
	a.start()
	c.start()
	a.expectServed("K25", w.books[0].writes)
}

// An empty machine has taken its name meanwhile.
func TestAReplacedMachineThatStartsAgainLosesNothing(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	w.manyHistories = true
	a.kill()
	disk, marks := a.disk.clone(), a.marks
	a.disk, a.marks = emptyDisk(), nil
	a.start()
	w.until("the new machine serves", time.Minute, func() bool { return a.status(0).Serving })
	w.run(5 * time.Second)
	c.kill()
	w.untilWritesSucceed()
	w.run(time.Second)
	a.kill()
	b.kill()
	a.disk, a.marks = disk, marks
	a.start()
	c.start()
	w.run(20 * time.Second)
	require.False(t, a.status(0).Serving)
}

// freeze stops a store's machine, and returns what wakes it in the place of whatever then runs under that name.
func (s *store) freeze() (wake func()) {
	for slices.ContainsFunc(s.process.held(), func(g *Group) bool { return g.working }) { // or else the job would never end
		s.run(10 * time.Microsecond)
	}
	frozen, left := s.process, machine{s.disk, s.marks}
	s.kill()
	return func() {
		s.disk, s.marks, s.process = left.disk, left.marks, frozen
		frozen.inbox = nil
		frozen.keepTicking()
	}
}

// A store's successor takes writes with b alone. The frozen machine then wakes beside c, which has met the successor.
func TestAReplacedMachineThatWakesLosesNothing(t *testing.T) {
	for _, story := range []string{"c has run all along", "c has restarted", "c has rebooted", "c reboots last", "it has never heard c"} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(story, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w, a, b, c := busyWorld(t, seed)
				if seed%2 == 1 { // the machine of a follower
					a, b = b, a
				}
				if story == "it has never heard c" {
					w.isolate("c", true, true)
					w.run(demoteAfter + 5*time.Second)
					a.reboot()
					w.untilBack(8*time.Second, a, b)
				}
				wake := a.freeze()
				clear(w.cut)
				a.disk, a.marks = emptyDisk(), nil
				a.start()
				w.requireHealthy(time.Minute)
				switch story {
				case "c has restarted":
					c.restartWith(c.disk)
				case "c has rebooted":
					c.reboot()
				}
				w.requireHealthy(time.Minute)
				w.isolate("c", true, true)
				w.run(3 * time.Second)
				w.untilWritesSucceed()
				a.kill()
				clear(w.cut)
				w.isolate(b.name, true, true)
				w.run(time.Second)
				acknowledged, waits := b.served(0), a
				if story == "c reboots last" { // and so has nothing to tell
					c.reboot()
					waits = c
				}
				w.manyHistories = true // Until it is told, it serves what it had.
				wake()
				w.requireNoWritesFor(20 * time.Second)
				require.Equal(t, awaitingLogs+b.name, waits.status(0).Problem)
				clear(w.cut)
				w.untilWhole()
				w.run(5 * time.Second) // c serves while it catches up
				w.requireServed(0, acknowledged)
			})
		}
	}
}

// The old machine wakes while its successor runs. It can dial out, but the store's address leads to the successor.
// Its peers have rebooted in its time, so its counts of their marks are higher than the successor's.
func TestAReplacedMachineThatWakesDisturbsNobody(t *testing.T) {
	for _, story := range []string{"all run", "the successor dies", "the successor restarts", "it has been told", "c has restarted", "c has rebooted"} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(story, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w, a, b, c := busyWorld(t, seed)
				if seed%2 == 1 { // the machine of a follower
					a, b = b, a
				}
				for _, s := range []*store{b, c} {
					s.reboot()
					w.requireHealthy(time.Minute)
				}
				old := *a
				a.kill()
				a.disk, a.marks = emptyDisk(), nil
				a.start()
				w.requireHealthy(time.Minute)
				serving := []*store{a, b, c}
				switch story {
				case "the successor dies":
					a.kill()
					serving = serving[1:]
				case "c has restarted":
					c.restartWith(c.disk)
				case "c has rebooted":
					c.reboot()
				}
				w.untilBack(time.Minute, serving...)

				w.manyHistories = true // Until it is told, it serves what it had.
				old.process.store, old.process.inbox = &old, nil
				if story == "it has been told" { // by an envelope that was waiting in its socket
					old.process.yieldToNamesake(c.name, true, nil)
				}
				old.process.keepTicking()
				if story == "the successor restarts" {
					a.kill()
					w.run(3 * time.Second)
					a.start()
				}
				w.run(3 * time.Second)
				w.untilBack(5*time.Second, serving...)
				for range 100 {
					w.run(tick)
					for _, s := range serving {
						w.check(s.status(0).Serving, "%s does not serve", s.name)
					}
				}
				w.untilWritesSucceed()
			})
		}
	}
}

// A peer's reboot, and the store's own, move the counts too.
func TestRestartsAreNotTakenForANamesake(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	for range 2 {
		a.reboot()
		w.requireHealthy(20 * time.Second)
	}
	for _, meanwhile := range []func(){
		c.reboot,
		func() { c.restartWith(emptyDisk()) },
		func() {
			w.isolate("c", true, true)
			w.run(5 * time.Second)
			b.startOn(b.stopCleanly())
		},
		func() {
			w.isolate("c", true, true)
			w.run(demoteAfter + 5*time.Second)
			a.reboot()
		},
	} {
		first, incarnation := a.process, a.process.incarnation
		if meanwhile(); a.process != first {
			incarnation = a.process.incarnation
		}
		w.run(5 * time.Second)
		clear(w.cut)
		w.requireHealthy(time.Minute)
		require.Equal(t, incarnation, a.process.incarnation)
	}
}
