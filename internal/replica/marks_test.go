package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// reboot restarts a store with its own disk, and without its marks.
func (s *store) reboot() {
	s.marks = nil
	s.restartWith(s.disk)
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
