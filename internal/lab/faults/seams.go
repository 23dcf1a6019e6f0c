package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// Seams lists the compound faults: those that strike while the cluster is coping with another fault,
// or with a move.
var Seams = []Fault{
	{Name: "medley", Help: "twenty kinds of fault, briefly and in any order", needs: filters, ShiftsClocks: true, once: true, run: (*trial).medley},
	{Name: "flicker", Help: "a store stutters, and is killed while it is hedged", once: true, run: (*trial).flicker},
	{Name: "laggard", Help: "a zone loses the other stores again and again, and queries still reach it", needs: filters, once: true, run: (*trial).laggard},
	{Name: "zone-after-zone", Help: "SIGSTOP of each zone for 30 s, a second after the last one wakes", once: true, run: (*trial).zoneAfterZone},
	{Name: "snapshot-crash", Help: "an emptied store, or its peer, is killed while it is refilled", once: true, run: (*trial).snapshotCrash},
	{Name: "move-crash", Help: "stores are killed while replicas move", once: true, run: (*trial).moveCrash},
	{Name: "retire-silent", Help: "a paused, a cut-off and a dead store are retired, and come back", needs: filters, once: true, run: (*trial).retireSilent},
	{Name: "retire-dead", Help: "a dead store is retired and removed", once: true, run: (*trial).retireDead},
	{Name: "retire-minority", Help: "a zone is replaced while it is cut off with a query node, and neither is told", needs: filters, once: true, run: (*trial).retireMinority},
	{Name: "settings-race", Help: "two operators change settings at once, beside a paused zone and a dying query node", once: true, run: (*trial).settingsRace},
}

// repeat injects faults for twice the hold, with rests of up to so long.
func (t *trial) repeat(hold, rest time.Duration, run func() error) error {
	for end := time.Now().Add(2 * hold); time.Now().Before(end) && t.ctx.Err() == nil; t.sleep(t.upTo(rest)) {
		if err := run(); err != nil {
			return err
		}
	}
	return nil
}

// crash kills a store some time soon, and starts it again.
func (t *trial) crash(name string) error {
	t.sleep(t.upTo(1800 * time.Millisecond))
	t.say("crash %s", name)
	err := t.stop([]string{name}, 0)
	t.sleep(t.upTo(time.Second))
	return errors.Join(err, t.start([]string{name}))
}

// crashSome crashes up to three of the stores, one after another.
func (t *trial) crashSome(among []string) (err error) {
	for range 1 + t.random.IntN(3) {
		err = errors.Join(err, t.crash(t.oneOf(among)))
	}
	return err
}

func (t *trial) medley(hold time.Duration) error {
	runs := []func(time.Duration) error{
		t.killStore, t.killQuery, t.killAll, t.pauseZone, t.pauseQuery, t.stragglers, t.cutZone, t.oneWay, t.cutLeader, t.hideLeader,
		t.cutLink, t.minority, t.emptyDisk, t.oldDisk, t.oldMajority, t.tornLog, t.storeClock, t.queryClock, t.twoDown, t.threeDown,
	}
	return t.repeat(hold, 7*time.Second, func() error {
		return runs[t.random.IntN(len(runs))](3*time.Second + t.upTo(3*time.Second))
	})
}

func (t *trial) flicker(hold time.Duration) error {
	return t.repeat(hold, 2*time.Second, func() error {
		names := t.storeOrZone()
		return t.wound(named("stutter and kill %v", names), t.upTo(300*time.Millisecond), func() (func() error, error) {
			for stutters := t.random.IntN(4); ; stutters-- {
				wake, _ := t.pause(names)()
				if t.sleep(t.upTo(200 * time.Millisecond)); stutters == 0 {
					return t.kill(names)()
				}
				wake()
				t.sleep(t.upTo(100 * time.Millisecond))
			}
		})
	})
}

// laggard aims at the moment in which a replica lacks acknowledged writes, and is still asked.
func (t *trial) laggard(hold time.Duration) error {
	return t.repeat(hold, time.Second, func() error {
		names := t.anyZone()
		peers := without(t.names(topology.Store), names...)
		return t.wound(named("cut %v from %v", names, peers), 200*time.Millisecond+t.upTo(6*time.Second), t.cut(t.between(names, peers)))
	})
}

func (t *trial) snapshotCrash(hold time.Duration) error {
	return t.repeat(hold, 5*time.Second, func() error {
		holders, peer := t.holders(), t.random.IntN(3) == 0
		emptied, victim := holders[:1], holders[:1]
		if peer {
			victim = holders[1:2]
		}
		w := witness.Wound{Name: fmt.Sprintf("empty the disk of %v, and crash %v", emptied, victim), Stalls: peer}
		return t.wound(w, 0, func() (func() error, error) {
			start, err := t.kill(emptied, os.RemoveAll)()
			return func() error { return errors.Join(start(), t.crashSome(victim)) }, err
		})
	})
}

// moveCrash replaces four stores in turn. The crashes are in the zone of the move, or in the next.
func (t *trial) moveCrash(time.Duration) error {
	for i := range 4 {
		zone := t.random.IntN(topology.Replicas)
		added, flag, err := t.newStore(i, zone)
		if err != nil {
			return err
		}
		retired := t.oneOf(t.zone(zone))
		if err := t.rebalance(func() error { return errors.Join(t.start([]string{added}), t.crashSome(t.zone(zone))) }, flag); err != nil {
			return err
		}
		t.sleep(t.upTo(5 * time.Second))
		victims := t.zone((zone + t.random.IntN(2)) % topology.Replicas)
		if err := t.rebalance(func() error { return t.crashSome(victims) }, "--retire", retired); err != nil {
			return err
		}
		if err := t.remove(retired); err != nil {
			return err
		}
		t.sleep(t.upTo(8 * time.Second))
	}
	return nil
}

func (t *trial) retireSilent(hold time.Duration) error {
	for zone, how := range t.random.Perm(topology.Replicas) {
		names := []string{t.oneOf(t.zone(zone))}
		silence := []injection{t.pause(names), t.cut(t.between(names, without(t.names(topology.Store), names...))), t.kill(names)}[how]
		w := named("retire %v, which is %s", names, []string{"paused", "cut off from its peers", "dead"}[how])
		err := t.wound(w, hold/2+t.upTo(hold), func() (func() error, error) {
			lift, err := silence()
			t.sleep(t.upTo(3 * time.Second))
			return lift, errors.Join(err, t.edit("--retire", names[0]))
		})
		if err != nil {
			return err
		}
		t.sleep(t.upTo(calm))
	}
	return nil
}

// retireDead removes one store long after its replicas have moved, and another perhaps before.
func (t *trial) retireDead(hold time.Duration) error {
	for i, zone := range t.random.Perm(topology.Replicas)[:2] {
		name := t.oneOf(t.zone(zone))
		err := t.wound(named("kill and retire %s, then remove it", name), []time.Duration{hold, t.upTo(2 * time.Second)}[i], func() (func() error, error) {
			return func() error { return t.edit("--remove", name) }, errors.Join(t.stop([]string{name}, 0), t.edit("--retire", name))
		})
		if err != nil {
			return err
		}
		t.sleep(calm)
	}
	return nil
}

// retireMinority leaves a query node with old replicas of every shard, which still vouch for the
// past. It would miss any backfill that the rest acknowledged.
func (t *trial) retireMinority(hold time.Duration) error {
	zone, query := t.random.IntN(topology.Replicas), t.any(topology.Query)
	retired := t.zone(zone)
	side := slices.Concat(retired, query)
	added, flag, err := t.newStore(0, zone)
	if err != nil {
		return err
	}
	flags := []string{flag}
	for _, name := range retired {
		flags = append(flags, "--retire", name)
	}
	w := witness.Wound{Name: fmt.Sprintf("cut %v off, and move their replicas to %s", side, added), Out: query}
	err = t.wound(w, 2*hold, func() (func() error, error) {
		if err := errors.Join(t.withholdTopology(side), t.edit(flags...)); err != nil {
			return nil, err
		}
		_, err := t.markConnections() // of the new store too
		mend, cutErr := t.cut(t.between(side, without(t.everyone(), side...)))()
		err = errors.Join(err, cutErr, t.start([]string{added}), t.forget(without(t.names(topology.Query), query...)))
		return func() error { return errors.Join(mend(), t.shareTopology(side)) }, err
	})
	for _, name := range retired {
		if err == nil {
			err = t.remove(name)
		}
	}
	return err
}

// forget restarts a query node, which would otherwise hold up backfills for the replicas that it once heard of.
func (t *trial) forget(query []string) error {
	return t.strike(witness.Wound{Name: fmt.Sprint("restart ", query), Out: query, Restarts: true}, 0, func() (func() error, error) {
		n, _ := t.Node(query[0])
		ready := func(ctx context.Context) error {
			_, err := get(ctx, n, "/-/ready")
			return err
		}
		return func() error { return errors.Join(t.start(query), await(t.ctx, ready)) }, t.stop(query, 0)
	})
}
