package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// Subtle lists the faults in which no node is plainly down: a store is partly there, an operator takes a
// step, or a client sends something odd.
var Subtle = []Fault{
	{Name: "rot", Help: "bits flip in any file of a zone's running stores", once: true, run: (*trial).rot},
	{Name: "lost-files", Help: "files of a zone's running stores are cut short or deleted", once: true, run: (*trial).lostFiles},
	{Name: "failed-reads", Help: "reads of files fail in a zone, and then on all stores, which later restart", needs: traces, once: true, run: (*trial).failedReads},
	{Name: "hung-syncs", Help: "the leaders' syncs hang, while they still answer calls", needs: traces, run: (*trial).hungSyncs},
	{Name: "sick-neighbours", Help: "other zones are 5 ms away, and the syncs of a query node's own zone hang; then the leaders limp", needs: traces, once: true, run: (*trial).sickNeighbours},
	{Name: "hung-reads", Help: "reads of files hang, in each zone in turn", needs: traces, once: true, run: (*trial).hungReads},
	{Name: "cut-peer", Help: "a leader loses one follower, and dies later", needs: filters, once: true, run: (*trial).cutPeer},
	{Name: "stutter", Help: "the leaders, and then each zone, run only for moments between short pauses", once: true, run: (*trial).stutter},
	{Name: "backups", Help: "backups meet wrong clocks, overlap, are killed and lose stores, and what is left is restored", ShiftsClocks: true, once: true, run: (*trial).backups},
	{Name: "retention", Help: "retention is lowered and raised, at times beside a paused zone", once: true, run: (*trial).retention},
	{Name: "recover", Help: "a shard loses two disks and is recovered, from a current third and from one that lags", once: true, run: (*trial).recoverShards},
	{Name: "init-again", Help: "fanout init runs again, on folders in use and on one, two and all disks of a shard that are empty", once: true, run: (*trial).initAgain},
	{Name: "rollback", Help: "all stores go back to a backup, twice, and a disk from before returns", once: true, run: (*trial).rollback},
	{Name: "clocks-at-start", Help: "all stores restart, two zones of them with clocks that are hours ahead", ShiftsClocks: true, once: true, run: (*trial).clocksAtStart},
	{Name: "clock-leap", Help: "the leaders' monotonic clocks leap past the retention, and they restart", ShiftsClocks: true, once: true, run: (*trial).clockLeap},
	{Name: "hostile", Help: "queries and bodies that are made to hang, crash or exhaust a node", once: true, memory: hostileMemory, run: (*trial).hostile},
	{Name: "hostile-rules", Help: "rules, templates and rule files that are made to hang, crash or exhaust a node, beside ordinary rules", once: true, memory: hostileMemory, run: (*trial).hostileRules},
	{Name: "ha-churn", Help: "HA pairs scrape histograms of pods that come and go, while a sender leaves and returns", once: true, run: (*trial).haChurn},
	{Name: "subtle-medley", Help: "several of these and of the plain faults, briefly and in any order", needs: traces, ShiftsClocks: true, once: true, run: (*trial).subtleMedley},
	{Name: "histories", Help: "days of awkward scrapes arrive with holes and late, and are asked for across restarts", once: true, run: (*trial).histories},
	{Name: "real-backlog", Help: "a leader's zone misses 90 s of 375,000 series a shard, and wakes while they are written at full speed", once: true, memory: 1536 << 20, run: (*trial).realBacklog},
}

func (t *trial) subtleMedley(hold time.Duration) error {
	runs := []func(time.Duration) error{
		t.hungSyncs, t.failedReads, t.recoverShards, t.clocksAtStart, t.clockLeap, t.stragglers, t.killQuery, t.emptyDisk, t.oldMajority, t.twoDown,
	}
	return t.repeat(hold, 5*time.Second, func() error { return draw(t.random, runs...)(4*time.Second + t.upTo(3*time.Second)) })
}

func (t *trial) rot(hold time.Duration) error { return t.decay(hold, flipInPlace) }

func (t *trial) lostFiles(hold time.Duration) error {
	return t.decay(hold, func(f *os.File, size int64, random *rand.Rand) error {
		if random.IntN(3) == 0 {
			return os.Remove(f.Name())
		}
		return f.Truncate(random.Int64N(size))
	})
}

// flipInPlace flips from one bit to about a hundred, so that some are likely to be read.
func flipInPlace(f *os.File, size int64, random *rand.Rand) error {
	for range 1 << random.IntN(8) {
		b, at := []byte{0}, random.Int64N(size)
		if _, err := f.ReadAt(b, at); err != nil {
			return nil // the store has just cut it
		}
		b[0] ^= 1 << random.IntN(8)
		if _, err := f.WriteAt(b, at); err != nil {
			return err
		}
	}
	return nil
}

// decay harms one file after another under the running stores of one zone, and then restarts them.
func (t *trial) decay(hold time.Duration, harm func(f *os.File, size int64, random *rand.Rand) error) error {
	names := t.zone(int(t.Seed % topology.Replicas))
	t.latent = true
	// A replica may find its damage, and be out for a while, at any later time.
	t.wounds = append(t.wounds, witness.Wound{Name: fmt.Sprint("damage on ", names), Began: witness.Now(), Lifted: math.MaxInt64, Healed: math.MaxInt64})
	err := t.during(named("harm the files of %v", names), func() error {
		return t.repeat(hold/2, time.Second, func() error {
			path := anyFile(t.data(t.oneOf(names)), t.random)
			f, err := os.OpenFile(path, os.O_RDWR, 0)
			if err != nil {
				return nil // the store has just removed it
			}
			defer f.Close()
			info, err := f.Stat()
			if err != nil || info.Size() == 0 {
				return err
			}
			t.say("harm %s", path)
			return harm(f, info.Size(), t.random)
		})
	})
	if err != nil {
		return err
	}
	return t.wound(named("kill %v", names), 0, t.kill(names))
}

// anyFile draws a kind of file, and then one of that kind, so that the few small ones get their share.
func anyFile(dir string, random *rand.Rand) string {
	paths, _ := files(dir, "") // some vanish meanwhile
	if len(paths) == 0 {
		return ""
	}
	var kinds []string
	for _, path := range paths {
		kinds = append(kinds, filepath.Ext(path))
	}
	slices.Sort(kinds)
	kinds = slices.Compact(kinds)
	kind := kinds[random.IntN(len(kinds))]
	paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Ext(path) != kind })
	return paths[random.IntN(len(paths))]
}

// tamper has strace do something to each of some system calls of running nodes. It fails if they made none.
func (t *trial) tamper(names []string, calls, how string) injection {
	return func() (func() error, error) {
		log := filepath.Join(t.Dir, fmt.Sprint("strace-", len(t.wounds)))
		argv := []string{"strace", "-f", "-qq", "-o", log, "-e", "signal=none", "-e", "trace=" + calls, "-e", "inject=" + calls + ":" + how}
		for _, name := range names {
			argv = append(argv, "-p", strconv.Itoa(t.processes[name].PID()))
		}
		tracer, err := launch.Start(log+".errors", argv...)
		return func() error {
			tracer.Stop(time.Second)
			if info, err := os.Stat(log); err != nil || info.Size() == 0 {
				return fmt.Errorf("the fault shows nothing, since strace saw no call of %s: %s", calls, tracer.Tail(3))
			}
			return nil
		}, err
	}
}

const (
	forEver = "delay_enter=1000s"
	// fileReads has mincore, which comes before each read of a mapped file, since strace cannot hold a page fault.
	fileReads = "pread64,mincore"
)

// failedReads changes no byte on any disk, so nothing may be lost.
func (t *trial) failedReads(hold time.Duration) error {
	zone, all := t.anyZone(), t.names(topology.Store)
	if err := t.wound(named("reads fail on %v", zone), hold/briefly, t.tamper(zone, "pread64", "error=EIO")); err != nil {
		return err
	}
	w := witness.Wound{Name: "every other read fails on all stores", Stalls: true, Dark: true}
	if err := t.wound(w, 5*time.Second, t.tamper(all, "pread64", "error=EIO:when=2+2")); err != nil {
		return err
	}
	return t.killAll(0)
}

// leaders returns those of the first shard and the last. They share no shard, and as a rule lead all.
func (t *trial) leaders() (names []string, err error) {
	status, err := statusOf(t.ctx, t.WithRole(topology.Query)[0])
	for _, s := range status.Stores {
		for _, r := range s.Replicas {
			if r.Leader && (r.Shard == 0 || r.Shard == len(t.Shards)-1) {
				names = append(names, s.Name)
			}
		}
	}
	if len(names) != 2 {
		return nil, errors.Join(err, fmt.Errorf("%v lead the first shard and the last", names))
	}
	return names, nil
}

func (t *trial) hungSyncs(hold time.Duration) error {
	names, err := t.leaders()
	if err != nil {
		return err
	}
	return t.wound(named("syncs hang on %v", names), time.Second+hold, t.tamper(names, "fsync,fdatasync", forEver))
}

// hungReads goes through the zones, since query nodes prefer some.
func (t *trial) hungReads(hold time.Duration) error {
	for _, zone := range t.random.Perm(topology.Replicas) {
		if err := t.wound(named("reads hang on %v", t.zone(zone)), max(hold/3, 12*time.Second), t.tamper(t.zone(zone), fileReads, forEver)); err != nil {
			return err
		}
	}
	return nil
}

// cutPeer harms only one store, in two steps. The other two are well all along, and hear each other.
func (t *trial) cutPeer(hold time.Duration) error {
	leader, err := t.leaderAmong(t.Shards[0])
	if err != nil {
		return err
	}
	followers := without(t.Shards[0], leader)
	err = t.wound(named("cut the link between %v", followers), 8*time.Second, func() (func() error, error) {
		mend, err := t.cut(t.between(followers[:1], followers[1:]))()
		return func() error {
			if t.operate("status") == nil {
				return errors.Join(fmt.Errorf("fanout status calls a restart safe, but %v are no quorum without %s", followers, leader), mend())
			}
			return mend()
		}, err
	})
	if leader, _ = t.leaderAmong(t.Shards[0]); leader == "" {
		return errors.Join(err, errors.New("no store leads"))
	}
	victim, peer := []string{leader}, []string{t.oneOf(without(t.Shards[0], leader))}
	return errors.Join(err, t.wound(named("cut %v from %v, and kill it later", victim, peer), max(hold/2, 8*time.Second), func() (func() error, error) {
		mend, err := t.cut(t.between(victim, peer))()
		t.sleep(longSilence + 5*time.Second)
		start, killErr := t.kill(victim)()
		return func() error { return errors.Join(mend(), start()) }, errors.Join(err, killErr)
	}))
}

// stutter keeps each pause shorter than the silence that starts an election. The leaders' long pauses
// aim at writes, and each zone's short ones at a query that takes longer than a pause.
func (t *trial) stutter(hold time.Duration) error {
	names, err := t.leaders()
	if err != nil {
		return err
	}
	err = t.stuttering(names, 1050*time.Millisecond, 2*time.Millisecond, func() error { t.sleep(hold); return nil })
	if err != nil {
		return err
	}
	c := client.New(t.urls()...)
	defer c.Close()
	askSlowly := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.ctx, patience)
		defer cancel()
		q := client.Instant(`sum(max_over_time(`+nest("sin(%s)", `probe{kind="crowd"}`, 48)+`[30s:1ms]))`, witness.Now())
		q.NoStore = true
		if _, err := c.Answer(ctx, q); err != nil {
			return fmt.Errorf("a slow query, given %s: %w", patience, err)
		}
		return nil
	}
	var patience time.Duration
	err = t.during(named("a slow query"), func() error {
		defer func(began time.Time) { patience = 10*time.Second + 3*time.Since(began) }(time.Now())
		return askSlowly(healing)
	})
	for zone := 0; zone < topology.Replicas && err == nil; zone++ {
		err = t.stuttering(t.zone(zone), 500*time.Millisecond, 5*time.Millisecond, func() error { return askSlowly(patience) })
	}
	return err
}

func (t *trial) stuttering(names []string, paused, awake time.Duration, meanwhile func() error) error {
	return t.during(named("%v run for %s after each pause of %s", names, awake, paused), func() error {
		done := make(chan error, 1)
		go func() { done <- meanwhile() }()
		for len(done) == 0 {
			t.signal(names, syscall.SIGCONT)
			t.sleep(awake)
			t.signal(names, syscall.SIGSTOP)
			t.sleep(paused)
		}
		t.signal(names, syscall.SIGCONT)
		return <-done
	})
}
