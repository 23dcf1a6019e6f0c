package replica

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

var (
	seeds  = flag.Uint64("seeds", 60, "how many seeds the simulation runs")
	replay = flag.Uint64("seed", 0, "run only this seed, and tell its story")
)

func TestSimulation(t *testing.T) { simulateSeeds(t, *seeds, simulate) }

func simulateSeeds(t *testing.T, seeds uint64, simulate func(*testing.T, uint64) uint64) {
	test := t.Name()
	for seed := uint64(1); seed <= max(seeds, *replay); seed++ {
		if *replay != 0 && seed != *replay {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("to replay: go test ./internal/replica -run '^%s$' -seed %d", test, seed)
				}
			})
			simulate(t, seed)
		})
	}
}

func TestASeedAlwaysTellsTheSameStory(t *testing.T) {
	first := simulate(t, 7)
	require.Equal(t, first, simulate(t, 7))
	require.NotEqual(t, first, simulate(t, 8))
}

// simulate runs a minute of faults under load, then ends them all and expects
// the cluster to heal itself.
func simulate(t *testing.T, seed uint64) uint64 { return newWorld(t, seed, "d", "e", "f").simulate() }

func (w *world) simulate() uint64 {
	c := &chaos{world: w, backups: map[*store][]disk{}, former: map[*store]machine{}}
	w.noise = []float64{0, 0.002, 0.03}[w.rand.IntN(3)]
	w.diskBytes = []int64{0, 10 * simLogBytes, 1 << 30}[w.seed%3]                             // room for no archive, a short one, or any
	faults := slices.DeleteFunc(c.faults(), func(func(*store)) bool { return w.chance(0.3) }) // each seed has its own mix
	gap := time.Second + w.upTo(7*time.Second)
	w.load()
	if w.splitting {
		c.keepSplitting()
	}
	for w.time < time.Minute {
		w.run(w.upTo(gap))
		s := c.victim()
		c.backups[s] = append(c.backups[s], s.disk.clone())
		faults[w.rand.IntN(len(faults))](s)
	}
	w.run(max(longestFault, c.outageEnds-w.time))
	w.noise = 0
	for _, s := range w.stores {
		s.start()
	}
	w.requireHealthy(40 * time.Second)
	for _, s := range w.stores {
		w.check(len(s.aside) == 0, "%s has set a copy aside, although there was only one history", s.name)
	}
	return w.trace.Sum64()
}

const longestFault = 8 * time.Second

// chaos keeps to what Fanout promises to survive: any number of crashes, pauses
// and partitions, with one bad disk and one bad clock at a time.
type chaos struct {
	*world
	backups map[*store][]disk
	former  map[*store]machine // that each store has last moved from
	badDisk *store
	flips   []flip
	// outageEnds is when the one store that is away for long enough to lose its vote comes back.
	outageEnds time.Duration
}

// A flip is a bad byte in the log of a process, which may not have read it yet.
type flip struct {
	under *process
	file  string
	at    int
	value byte
}

// lurks is needed beside a replay, which takes a flip in the last batch for a torn
// tail. It is damage all the same, as shows once the process has written another.
func (f flip) lurks() bool {
	if f.under == nil || !f.under.alive() {
		return false
	}
	disk := f.under.store.disk.log
	if names, _ := disk.List(); !slices.Contains(names, f.file) {
		return false
	}
	b := disk.Bytes(f.file)
	return f.at < len(b) && b[f.at] == f.value
}

func (c *chaos) faults() []func(*store) {
	return []func(*store){
		c.crash, c.crash, c.crashAll, c.crashInSync, c.pause, c.isolate, c.cutLink, c.fillDisk, c.failSyncs,
		c.skewClock, c.oldDisk, c.oldDisk, c.wipeDisk, c.flipBit, c.tearTail, c.loseMachine, c.spoilMachine, c.stopGently, c.move,
		c.outage, c.outage, c.outage, c.crashBesideOutage, c.changeMachine, c.changeMachine,
	}
}

func (c *chaos) victim() *store {
	if c.chance(0.2) {
		return c.stores[c.rand.IntN(len(c.stores))]
	}
	return c.store(c.shards[c.rand.IntN(len(c.shards))][c.rand.IntN(3)])
}

func (c *chaos) soon(f func()) {
	if c.chance(0.3) {
		c.after(c.upTo(20*time.Millisecond), f)
	} else {
		c.after(c.upTo(longestFault/2), f)
	}
}

func (c *chaos) crash(s *store) {
	if c.chance(0.5) {
		s.kill()
	} else {
		s.powerCut()
	}
	c.soon(s.start)
}

// outage silences a store until about when it is demoted, or well after.
func (c *chaos) outage(s *store) {
	if c.time < c.outageEnds {
		return
	}
	d := demoteAfter - time.Second + c.upTo([]time.Duration{2 * time.Second, 20 * time.Second}[c.rand.IntN(2)])
	c.say("silence %s for %s", s.name, d)
	c.outageEnds, s.silentUntil = c.time+d, c.time+d
}

// crashBesideOutage has one holder of a shard lag, and then silences the second just as the third is killed. That one may lose its disk.
func (c *chaos) crashBesideOutage(*store) {
	holders, order := c.shards[c.rand.IntN(len(c.shards))], c.rand.Perm(3)
	lagging, silent, killed := c.store(holders[order[0]]), c.store(holders[order[1]]), c.store(holders[order[2]])
	old := killed.disk.clone()
	c.world.isolate(lagging.name, true, true)
	c.run(c.upTo(longestFault / 2))
	c.outage(silent)
	killed.kill()
	if c.chance(0.5) && c.mayHarm(killed, "old disk") {
		killed.disk = old
	}
	c.world.isolate(lagging.name, false, false)
	c.soon(killed.start)
}

// changeMachine moves a store and a copy of its disk to a new machine, or back to the disk and the marks that it has left on the last.
func (c *chaos) changeMachine(s *store) {
	left := s.leaveMachine()
	if former, moved := c.former[s]; moved && c.mayHarm(s, "former machine") {
		s.disk, s.marks = former.disk, former.marks
	}
	c.former[s] = left
	c.soon(s.start)
}

func (c *chaos) crashAll(*store) {
	for _, s := range c.stores {
		c.crash(s)
	}
}

func (c *chaos) crashInSync(s *store) {
	if p := s.process; p != nil {
		p.doomed = true
		c.soon(func() {
			p.doomed = false
			s.start()
		})
	}
}

func (c *chaos) stopGently(s *store) {
	if p := s.process; p != nil {
		p.do(p.leave)
		c.soon(func() { c.crash(s) })
	}
}

func (c *chaos) pause(s *store) {
	if p := s.process; p != nil {
		c.say("pause %s", s.name)
		p.busyUntil = c.time + c.upTo(longestFault)
	}
}

func (c *chaos) isolate(s *store) {
	in, out := c.chance(0.7), c.chance(0.7)
	c.say("isolate %s: in %t, out %t", s.name, in, out)
	c.world.isolate(s.name, in, out)
	c.after(c.upTo(longestFault), func() { c.world.isolate(s.name, false, false) })
}

func (w *world) isolate(name string, in, out bool) {
	for _, s := range w.stores {
		w.cut[[2]string{s.name, name}], w.cut[[2]string{name, s.name}] = in, out
	}
}

func (c *chaos) cutLink(s *store) {
	link := [2]string{s.name, c.victim().name}
	c.say("cut %s", link)
	c.cut[link] = true
	c.after(c.upTo(longestFault), func() { c.cut[link] = false })
}

func (c *chaos) fillDisk(s *store)  { c.raise(&s.disk.log.Full, "fill the disk of "+s.name) }
func (c *chaos) failSyncs(s *store) { c.raise(&s.disk.log.FailSync, "fail the syncs of "+s.name) }

func (c *chaos) raise(fault *bool, what string) {
	c.say("%s", what)
	*fault = true
	c.after(c.upTo(longestFault), func() { *fault = false })
}

func (c *chaos) skewClock(s *store) {
	if slices.ContainsFunc(c.stores, func(s *store) bool { return s.skew != 0 }) {
		return
	}
	s.skew = time.Duration(1-2*c.rand.IntN(2)) * (time.Minute + c.upTo(time.Hour))
	c.say("skew %s by %s", s.name, s.skew)
	c.after(c.upTo(longestFault), func() { s.skew = 0 })
}

// mayHarm reports whether the last disk that was harmed is whole again.
func (c *chaos) mayHarm(s *store, what string) bool {
	if b := c.badDisk; b != nil && b != s && (!b.isWhole() || slices.ContainsFunc(c.flips, flip.lurks)) {
		return false
	}
	c.say("%s on %s", what, s.name)
	c.badDisk = s
	return true
}

func (s *store) isWhole() bool {
	if s.process == nil {
		return false
	}
	for shard := range s.books {
		if g := s.process.group(shard); g != nil && (!g.caughtUp() || g.log.dirty || g.corruption.Load() != nil) || g == nil && s.mayBeMember(shard) {
			return false
		}
	}
	file, _, err := openLogs(s.disk.log.Clone(), simLogBytes)
	return err == nil && file.Damage() == nil
}

func (s *store) mayBeMember(shard int) bool {
	return slices.ContainsFunc(s.stores, func(other *store) bool {
		if other.process == nil {
			return true
		}
		g := other.process.group(shard)
		return g != nil && g.log.configuration().has(s.name)
	})
}

func (c *chaos) oldDisk(s *store) {
	if c.mayHarm(s, "old disk") {
		c.crash(s)
		s.disk = c.backups[s][c.rand.IntN(len(c.backups[s]))].clone()
	}
}

func (c *chaos) wipeDisk(s *store) {
	if c.mayHarm(s, "empty disk") {
		c.crash(s)
		if s.disk.log = (&waltest.Disk{}); c.chance(0.7) {
			s.disk = emptyDisk()
		}
	}
}

func (c *chaos) flipBit(s *store) {
	names, _ := s.disk.log.List()
	if len(names) == 0 || !c.mayHarm(s, "flipped bit") {
		return
	}
	file := names[c.rand.IntN(len(names))]
	if b := s.disk.log.Bytes(file); len(b) > 0 {
		at := c.rand.IntN(len(b))
		b[at] ^= 1 << c.rand.IntN(8)
		c.flips = append(c.flips, flip{s.process, file, at, b[at]})
	}
	if c.chance(0.5) {
		c.crash(s)
	}
}

func (c *chaos) tearTail(s *store) {
	if !c.mayHarm(s, "torn tail") {
		return
	}
	c.crash(s)
	if names, _ := s.disk.log.List(); len(names) > 0 {
		f, size, _ := s.disk.log.Open(names[len(names)-1])
		require.NoError(c, f.Truncate(c.rand.Int64N(size+1)))
	}
}

func (c *chaos) loseMachine(s *store) {
	if c.mayHarm(s, "lost machine") {
		c.crash(s)
		delete(s.disk.machines, c.rand.IntN(len(c.shards)))
	}
}

func (c *chaos) spoilMachine(s *store) {
	p := s.process
	if p == nil || c.time < p.busyUntil || len(p.held()) == 0 || !c.mayHarm(s, "corrupt machine") {
		return
	}
	g := p.held()[c.rand.IntN(len(p.held()))]
	g.ReportCorrupt(errors.New("bad checksum"))
}

// move edits the topology, which reaches each store in its own time. A zone has
// two stores: a and d, b and e, c and f.
func (c *chaos) move(*store) {
	shards := make([][]string, len(c.shards))
	for shard := range shards {
		shards[shard] = slices.Clone(c.shards[shard])
		for zone := range 3 {
			if c.chance(0.4) {
				shards[shard][zone] = c.stores[zone+3*c.rand.IntN(2)].name
			}
		}
	}
	c.say("move to %v", shards)
	c.shards = shards
	for _, s := range c.stores {
		c.soon(s.readTopology)
	}
}

func (s *store) readTopology() {
	s.layout = s.latest()
	if p := s.process; p != nil {
		p.do(func() { require.NoError(s, p.place(s.layout)) })
	}
}

// healthy reports whether each shard is served where it is wanted and nowhere
// else, and is led by its preferred leader.
func (w *world) healthy() bool {
	for _, s := range w.stores {
		if s.process == nil {
			return false
		}
		for shard, stores := range w.shards {
			g := s.process.group(shard)
			if (g != nil) != slices.Contains(stores, s.name) {
				return false
			}
			if g != nil && (!g.Status().Serving || g.Status().LeaderName != g.preferredLeaders[0] || len(g.log.configuration().members()) != 3 || g.Status().Voters != 3) {
				return false
			}
		}
	}
	return true
}

// requireHealthy also expects every acknowledged write on every replica, new
// writes to succeed, and the logs to be cut.
func (w *world) requireHealthy(limit time.Duration) {
	w.Helper()
	w.until("the cluster is healthy", limit, w.healthy)
	w.untilWritesSucceed()
	for shard := range w.shards {
		w.untilBackfillsResume(shard)
	}
	for shard, stores := range w.shards {
		want := w.books[shard].lastAcked()
		for _, name := range stores {
			w.until(name+" has every write", 5*time.Second, func() bool { return w.store(name).process.group(shard).applied >= want })
		}
	}
	for _, s := range w.stores {
		w.until(s.name+" cuts its log", 30*time.Second, func() bool { return s.process.file.Segments() <= keptSegments })
	}
}

func (w *world) untilWritesSucceed() time.Duration {
	w.Helper()
	start, want := w.time, w.acked()
	for shard, b := range w.books {
		w.until("writes succeed", 5*time.Second-(w.time-start), func() bool {
			w.write(shard)
			return b.acked > want[shard]
		})
	}
	return w.time - start
}

func (w *world) untilBackfillsResume(shard int) {
	w.Helper()
	w.until("backfills resume", 3*time.Second, func() bool { return w.confirmed(shard) > 0 })
}

func (w *world) acked() (counts []int) {
	for _, b := range w.books {
		counts = append(counts, b.acked)
	}
	return counts
}
