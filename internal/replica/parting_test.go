package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stopCleanly returns the store's disk, with the parting marks that are on it.
func (s *store) stopCleanly() machine {
	marks := s.process.part()
	s.kill()
	return machine{s.disk.clone(), marks}
}

func (s *store) startOn(m machine) {
	s.kill()
	s.marks = m.marks
	s.restartWith(m.disk.clone())
}

func TestAStoreRebootsAfterACleanStopBesideASilentOne(t *testing.T) {
	for how, silence := range silences {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			w, a, b, c := busyWorld(t, 1)
			silence(c)
			w.run(5 * time.Second)
			for _, s := range []*store{a, b} {
				s.startOn(s.stopCleanly())
				w.untilBack(5*time.Second, a, b)
			}
		})
	}
}

func TestTwoStoresRestartAfterCleanStopsBesideADeadOne(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(4 * time.Second)
	a.stopCleanly()
	b.stopCleanly()
	a.start()
	b.start()
	w.untilBack(8*time.Second, a, b)
}

// After a's stop, one process takes what writes it can with one peer. A second then finds a's disk as it was at the stop, and the other peer or the same.
func TestPartingMarksPassOnlyOnce(t *testing.T) {
	for story := range 16 {
		t.Run(fmt.Sprintf("%04b", story), func(t *testing.T) {
			t.Parallel()
			w, a, b, c := busyWorld(t, 1)
			w.isolate("c", true, true)
			w.run(4 * time.Second)
			onDisk := a.stopCleanly()
			finds, peers := []machine{onDisk, {onDisk.disk, a.marks}}, []*store{b, c}
			startBeside := func(found, peer int) {
				a.kill()
				clear(w.cut)
				w.isolate(peers[1-peer].name, true, true)
				w.run(2 * time.Second)
				a.startOn(finds[found])
				w.run(5 * time.Second)
			}
			startBeside(story&1, story>>1&1)
			require.Equal(t, story>>1&1 == 0, a.process.group(0).phase == joined)
			startBeside(story>>2&1, story>>3)
			require.Equal(t, story>>1&1 == 1 && story>>3 == 0, a.process.group(0).phase == joined)
			clear(w.cut)
			w.requireHealthy(30 * time.Second)
		})
	}
}
