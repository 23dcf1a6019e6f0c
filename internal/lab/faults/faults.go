package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// A need is what a fault takes beyond an ordinary user's rights.
type need int

const (
	nothing need = iota
	filters
	mounts
	traces
)

// A Fault is one way to hurt a cluster.
type Fault struct {
	Name, Help   string
	needs        need
	ShiftsClocks bool  // it needs a program whose wall clock can be shifted, and whose replicas can be slowed
	NeedsNext    bool  // it needs Config.NextProgram
	stores       int   // how many it begins with, if it cannot begin with any other number
	once         bool  // it cannot be repeated on one cluster
	memory       int64 // each node's limit, if the fault attacks that
	run          func(t *trial, hold time.Duration) error
}

// All lists the faults.
var All = slices.Concat(Plain, Seams, Subtle, Upgrades)

// Plain lists the faults that do one thing at a time.
var Plain = []Fault{
	{Name: "kill-store", Help: "SIGKILL of a store, or of a zone", run: (*trial).killStore},
	{Name: "kill-query", Help: "SIGKILL of a query node", run: (*trial).killQuery},
	{Name: "kill-all", Help: "SIGKILL of every node at once", run: (*trial).killAll},
	{Name: "rolling-restart", Help: "SIGTERM and restart of each node in turn", once: true, run: (*trial).rollingRestart},
	{Name: "pause-zone", Help: "SIGSTOP of a zone", run: (*trial).pauseZone},
	{Name: "pause-query", Help: "SIGSTOP of a query node, which wakes with an old cache", run: (*trial).pauseQuery},
	{Name: "stragglers", Help: "SIGSTOP of a changing store, for 2 s each", once: true, run: (*trial).stragglers},
	{Name: "cut-zone", Help: "a zone loses all packets", needs: filters, run: (*trial).cutZone},
	{Name: "lossy-zone", Help: "a zone loses 5% to 50% of its packets", needs: filters, run: (*trial).lossyZone},
	{Name: "one-way", Help: "a zone cannot send, receive, dial or be dialled", needs: filters, run: (*trial).oneWay},
	{Name: "cut-leader", Help: "a leader loses its followers, and queries still reach it", needs: filters, run: (*trial).cutLeader},
	{Name: "hide-leader", Help: "query nodes lose a leader, and its followers still reach it", needs: filters, run: (*trial).hideLeader},
	{Name: "cut-link", Help: "one query node loses a leader", needs: filters, run: (*trial).cutLink},
	{Name: "minority", Help: "a zone and a query node are cut off together", needs: filters, run: (*trial).minority},
	{Name: "empty-disk", Help: "a store or a zone comes back with nothing", run: (*trial).emptyDisk},
	{Name: "old-disk", Help: "a store comes back with an old copy of its disk", run: (*trial).oldDisk},
	{Name: "old-majority", Help: "an old disk and a lagging replica are the only majority", run: (*trial).oldMajority},
	{Name: "restart-in-outage", Help: "with a zone away for 30 s, a leader and a follower restart, with their own, old and empty disks", once: true, run: (*trial).restartInOutage},
	{Name: "torn-log", Help: "a store comes back with the end of its log torn", run: (*trial).tornLog},
	{Name: "flipped-bit", Help: "a store comes back with one bit of one file flipped", run: (*trial).flippedBit},
	{Name: "full-disk", Help: "one, two or three disks of a shard are full", needs: mounts, run: (*trial).fullDisk},
	{Name: "store-clock", Help: "a store's clock is minutes ahead or behind", ShiftsClocks: true, run: (*trial).storeClock},
	{Name: "query-clock", Help: "a query node's clock is minutes ahead or behind", ShiftsClocks: true, run: (*trial).queryClock},
	{Name: "two-down", Help: "two replicas of a shard are killed or paused", run: (*trial).twoDown},
	{Name: "three-down", Help: "all replicas of a shard are killed or paused", run: (*trial).threeDown},
	{Name: "reshape", Help: "six stores grow to nine, and one is retired", once: true, run: (*trial).reshape},
	{Name: "seal-minority", Help: "a zone and a query node are cut off while the others seal what they miss", needs: filters, once: true, run: (*trial).sealMinority},
	{Name: "seal-survivor", Help: "a zone sleeps while the others seal what it misses, and wakes alone, to new query nodes", once: true, run: (*trial).sealSurvivor},
	{Name: "clocks-ahead", Help: "two zones' clocks jump 10 minutes ahead, then all clocks a year, while leaders change", ShiftsClocks: true, once: true, run: (*trial).clocksAhead},
	{Name: "clocks-behind", Help: "the same, backwards", ShiftsClocks: true, once: true, run: (*trial).clocksBehind},
	{Name: "wrong-flag", Help: "stores come back with a shorter retention, on full disks and on empty ones", once: true, run: (*trial).wrongFlag},
	{Name: "runaway", Help: "three senders in turn flood the cluster with series, while nodes are killed, emptied and paused", once: true, run: (*trial).runaway},
	{Name: "series-burst", Help: "new series come as fast as they are taken, a store restarts, and clients list them all", once: true, memory: floodMemory, run: (*trial).seriesBurst},
	{Name: "huge-samples", Help: "long labels, wide histograms and a sample every millisecond are written and read", once: true, memory: floodMemory, run: (*trial).hugeSamples},
	{Name: "hogged-connections", Help: "clients send huge headers and forms, never finish, and never read", once: true, memory: floodMemory, run: (*trial).hoggedConnections},
	{Name: "ha-pairs", Help: "HA pairs write through restarts, and then each sender is cut off in turn while a leader changes", once: true, run: (*trial).haPairs},
	{Name: "rules", Help: "rules record and alert while their query node is killed, paused and cut off, each time together with stores", needs: filters, once: true, run: (*trial).rules},
	{Name: "long-calm", Help: "no fault and no backfill, so that caches serve steps as long as they dare; then SIGSTOP of a zone", once: true, run: (*trial).longCalm},
	{Name: "rules-behind", Help: "the fault rules, with the default query offset in place of none", needs: filters, once: true, run: (*trial).rulesBehind},
	{Name: "killed-beside-silent", Help: "stores restart beside one that has just died; then with a reverted disk, and on a former machine", once: true, run: (*trial).killedBesideSilent},
	{Name: "turned-away", Help: "a sender with a backlog gets only 503s from its query node, while every shard takes writes", needs: filters, once: true, run: (*trial).turnedAway},
	{Name: "restart-ahead", Help: "every node restarts with its clock three hours ahead, beside senders whose clocks are right", ShiftsClocks: true, once: true, run: (*trial).restartAhead},
	{Name: "ha-handover", Help: "an HA pair changes hands twice, as a shard's leader and a query node are killed", once: true, run: (*trial).haHandover},
	{Name: "pins", Help: "SIGSTOP of a changing store for moments, so that one query reads several replicas; then a store is repaired from nothing", once: true, run: (*trial).pins},
	{Name: "returning-zone", Help: "a leader's zone wakes from a pause, and takes 15 s to apply its backlog", ShiftsClocks: true, once: true, run: (*trial).returningZone},
	{Name: "slow-leader", Help: "a leader answers its peers at once, but takes seconds to apply each entry", ShiftsClocks: true, once: true, run: (*trial).slowLeader},
	{Name: "growth", Help: "three stores grow to 24 and shrink to 12, beside HA pairs, rules, backups, kills and pauses", stores: 3, once: true, run: (*trial).growth},
	{Name: "deletions", Help: "series are deleted and written again, while stores are killed, paused and emptied", once: true, run: (*trial).deletions},
}

func (t *trial) anyZone() []string { return t.zone(t.random.IntN(topology.Replicas)) }

func (t *trial) oneOf(names []string) string { return names[t.random.IntN(len(names))] }

func (t *trial) any(role topology.Role) []string { return []string{t.oneOf(t.names(role))} }

func (t *trial) storeOrZone() []string {
	if t.random.IntN(2) == 0 {
		return t.anyZone()
	}
	return t.any(topology.Store)
}

// holders returns the stores of some shard, in any order.
func (t *trial) holders() []string {
	names := slices.Clone(t.Shards[t.random.IntN(len(t.Shards))])
	t.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// leader returns a store that leads a shard.
func (t *trial) leader() ([]string, error) {
	status, err := statusOf(t.ctx, t.WithRole(topology.Query)[0])
	var leaders []string
	for _, s := range status.Stores {
		for _, r := range s.Replicas {
			if r.Leader {
				leaders = append(leaders, s.Name)
			}
		}
	}
	if len(leaders) == 0 {
		return nil, errors.Join(err, errors.New("no store leads"))
	}
	return []string{t.oneOf(leaders)}, nil
}

// An injection starts a fault, and returns how to lift it.
type injection func() (lift func() error, err error)

// kill stops nodes, and does something to their disks before they start again.
func (t *trial) kill(names []string, meanwhile ...func(dir string) error) injection {
	return func() (func() error, error) {
		err := t.stop(names, 0)
		for _, harm := range meanwhile {
			for _, name := range names {
				err = errors.Join(err, harm(t.data(name)))
			}
		}
		return func() error { return t.start(names) }, err
	}
}

func (t *trial) pause(names []string) injection {
	return func() (func() error, error) {
		t.signal(names, syscall.SIGSTOP)
		return func() error { t.signal(names, syscall.SIGCONT); return nil }, nil
	}
}

func (t *trial) killOrPause(w witness.Wound, names []string, hold time.Duration) error {
	if t.random.IntN(2) == 0 {
		w.Name = fmt.Sprint("kill ", names)
		return t.wound(w, hold, t.kill(names))
	}
	w.Name = fmt.Sprint("pause ", names)
	return t.wound(w, hold, t.pause(names))
}

func (t *trial) cut(matches []string) injection {
	return func() (func() error, error) { return t.drop(matches, 100) }
}

func named(format string, args ...any) witness.Wound {
	return witness.Wound{Name: fmt.Sprintf(format, args...)}
}

func (t *trial) killStore(hold time.Duration) error {
	names := t.storeOrZone()
	return t.wound(named("kill %v", names), hold, t.kill(names))
}

func (t *trial) killQuery(hold time.Duration) error {
	names := t.any(topology.Query)
	return t.wound(witness.Wound{Name: fmt.Sprint("kill ", names), Out: names, Restarts: true}, hold, t.kill(names))
}

func (t *trial) killAll(hold time.Duration) error {
	w := witness.Wound{Name: "kill all", Out: t.names(topology.Query), Restarts: true, Stalls: true, Dark: true}
	return t.wound(w, hold, t.kill(t.everyone()))
}

func (t *trial) rollingRestart(time.Duration) error {
	all := t.everyone()
	for _, i := range t.random.Perm(len(all)) {
		names, w := all[i:i+1], named("restart %s", all[i])
		if slices.Contains(t.names(topology.Query), all[i]) {
			w.Out, w.Restarts = names, true
		}
		err := t.wound(w, t.upTo(time.Second), func() (func() error, error) {
			return func() error { return t.start(names) }, t.stop(names, healing)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) pauseZone(hold time.Duration) error {
	names := t.anyZone()
	return t.wound(named("pause %v", names), hold, t.pause(names))
}

func (t *trial) longCalm(hold time.Duration) error {
	t.witness.Calm(t.ctx, hold)
	return t.pauseZone(2 * time.Second)
}

func (t *trial) pauseQuery(hold time.Duration) error {
	names := t.any(topology.Query)
	return t.wound(witness.Wound{Name: fmt.Sprint("pause ", names), Out: names}, hold, t.pause(names))
}

// stragglers gives the cluster no time to heal between pauses.
func (t *trial) stragglers(hold time.Duration) error {
	for end := time.Now().Add(hold); time.Now().Before(end) && t.ctx.Err() == nil; {
		names := t.any(topology.Store)
		if err := t.strike(named("pause %v", names), 2*time.Second, t.pause(names)); err != nil {
			return err
		}
	}
	return t.heal()
}

// pins is for the tiny build, whose query nodes count as busy and whose stores flush every few seconds.
func (t *trial) pins(hold time.Duration) error {
	for end := time.Now().Add(hold); time.Now().Before(end) && t.ctx.Err() == nil; t.sleep(t.upTo(300 * time.Millisecond)) {
		names := t.storeOrZone()
		if err := t.strike(named("pause %v", names), t.upTo(600*time.Millisecond), t.pause(names)); err != nil {
			return err
		}
	}
	if err := t.heal(); err != nil {
		return err
	}
	return t.emptyDisk(hold)
}

func (t *trial) cutZone(hold time.Duration) error {
	names := t.anyZone()
	return t.wound(named("cut %v off", names), hold, t.cut(t.between(names, without(t.everyone(), names...))))
}

func (t *trial) lossyZone(hold time.Duration) error {
	names, percent := t.anyZone(), 5+t.random.IntN(46)
	return t.wound(named("%v lose %d%% of their packets", names, percent), hold, func() (func() error, error) {
		return t.drop(t.between(names, without(t.everyone(), names...)), percent)
	})
}

func (t *trial) oneWay(hold time.Duration) error {
	from := t.anyZone()
	to := without(t.everyone(), from...)
	if t.random.IntN(2) == 0 {
		from, to = to, from
	}
	if t.random.IntN(2) == 0 {
		return t.wound(named("%v cannot dial %v", from, to), hold, t.cut(t.dialled(from, to)))
	}
	return t.wound(named("%v cannot send to %v", from, to), hold, t.cut(t.packets(from, to)))
}

func (t *trial) cutLeader(hold time.Duration) error {
	return t.cutLeaderFrom(t.names(topology.Store), hold)
}

func (t *trial) hideLeader(hold time.Duration) error {
	return t.cutLeaderFrom(t.names(topology.Query), hold)
}

func (t *trial) cutLink(hold time.Duration) error {
	return t.cutLeaderFrom(t.any(topology.Query), hold)
}

func (t *trial) cutLeaderFrom(names []string, hold time.Duration) error {
	leader, err := t.leader()
	if err != nil {
		return err
	}
	others := without(names, leader...)
	return t.wound(named("cut %v from %v", leader, others), hold, t.cut(t.between(leader, others)))
}

func (t *trial) minority(hold time.Duration) error {
	query := t.any(topology.Query)
	side := append(t.anyZone(), query...)
	return t.wound(witness.Wound{Name: fmt.Sprintf("cut %v off", side), Out: query}, hold, t.cut(t.between(side, without(t.everyone(), side...))))
}

// Damage to a disk shows only once its store is back, so these faults keep the store away for a short
// part of their time.
const briefly = 4

func (t *trial) emptyDisk(hold time.Duration) error {
	names := t.storeOrZone()
	return t.wound(named("empty the disks of %v", names), hold/briefly, t.kill(names, os.RemoveAll))
}

func (t *trial) tornLog(hold time.Duration) error {
	names := t.storeOrZone()
	return t.wound(named("tear the logs of %v", names), hold/briefly, t.kill(names, func(dir string) error { return tear(dir, t.random) }))
}

// flippedBit keeps to one zone, since a flip may lie unseen until long after the next.
func (t *trial) flippedBit(hold time.Duration) error {
	names := t.zone(int(t.Seed % topology.Replicas))
	t.latent = true
	return t.wound(named("flip a bit on %v", names), hold/briefly, t.kill(names, func(dir string) error {
		path, err := flip(dir, t.random)
		t.say("flipped a bit of %s", path)
		return err
	}))
}

// copyDisk copies a store's folder as a snapshot of its disk would, and returns how to put that back.
func (t *trial) copyDisk(name string) (restore func(dir string) error, err error) {
	old := t.data(name) + ".old"
	restore = func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(old, dir)) }
	return restore, t.wound(named("copy the disk of %s", name), 0, func() (func() error, error) {
		lift, _ := t.pause([]string{name})()
		t.sleep(100 * time.Millisecond) // for system calls that are under way
		return lift, os.CopyFS(old, os.DirFS(t.data(name)))
	})
}

func (t *trial) oldDisk(hold time.Duration) error {
	names := t.any(topology.Store)
	restore, err := t.copyDisk(names[0])
	if err != nil {
		return err
	}
	t.sleep(hold)
	return t.wound(named("put back the old disk of %v", names), t.upTo(time.Second), t.kill(names, restore))
}

// oldMajority leaves acknowledged writes on one store alone, and that store down.
func (t *trial) oldMajority(hold time.Duration) error {
	holders := t.holders()
	restore, err := t.copyDisk(holders[1])
	if err != nil {
		return err
	}
	return t.besideOldDisk(holders, t.pause(holders[2:]), hold, restore)
}

// besideOldDisk has the third of a shard's holders lag. It then kills the first, and restores the second's folder.
func (t *trial) besideOldDisk(holders []string, lag injection, hold time.Duration, restore func(dir string) error) error {
	sound, old, lagging := holders[:1], holders[1:2], holders[2:]
	wake, err := t.leave(named("have %v lag", lagging), 3*time.Second+hold/briefly, lag)
	if err != nil {
		return err
	}
	w := witness.Wound{Name: fmt.Sprintf("kill %v, wake %v, and give %v its old disk", sound, lagging, old), Stalls: true, Dark: true}
	return t.wound(w, 3*time.Second+hold/2, func() (func() error, error) {
		err := errors.Join(t.stop(holders[:2], 0), restore(t.data(old[0])), t.start(old), wake())
		return func() error { return errors.Join(t.checkWaits(old[0]), t.start(sound)) }, err
	})
}

func (t *trial) fullDisk(hold time.Duration) error {
	names := t.holders()[:max(1, t.random.IntN(4))]
	w := witness.Wound{Name: fmt.Sprint("fill the disks of ", names), Stalls: len(names) > 1}
	return t.wound(w, hold, func() (_ func() error, err error) {
		for _, name := range names {
			err = errors.Join(err, fill(t.data(name)))
		}
		return func() (err error) {
			for _, name := range names {
				err = errors.Join(err, os.Remove(filepath.Join(t.data(name), ballast)))
			}
			return err
		}, err
	})
}

func (t *trial) twoDown(hold time.Duration) error {
	return t.killOrPause(witness.Wound{Stalls: true}, t.holders()[:2], hold)
}

func (t *trial) threeDown(hold time.Duration) error {
	names := t.holders()
	return t.killOrPause(witness.Wound{Stalls: true, Lost: t.ShardsOn(names[0])}, names, hold)
}

func (t *trial) reshape(time.Duration) error {
	var flags, added []string
	for zone := range topology.Replicas {
		name, flag, err := t.newStore(zone, zone)
		if err != nil {
			return err
		}
		added, flags = append(added, name), append(flags, flag)
	}
	if err := t.rebalance(func() error { return t.start(added) }, flags...); err != nil {
		return err
	}
	t.sleep(t.upTo(5 * time.Second))
	retired := t.oneOf(t.names(topology.Store))
	if err := t.rebalance(func() error { return nil }, "--retire", retired); err != nil {
		return err
	}
	return t.remove(retired)
}

// rebalance edits the topology, does what follows from that, and waits for the replicas to move.
func (t *trial) rebalance(then func() error, flags ...string) error {
	return t.wound(named("rebalance %v", flags), 0, func() (func() error, error) { return then, t.edit(flags...) })
}

// remove takes a store that holds nothing out of the topology, and stops it.
func (t *trial) remove(name string) error {
	return t.rebalance(func() error { return t.stop([]string{name}, healing) }, "--remove", name)
}
