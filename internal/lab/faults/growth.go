package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const grownStores, shrunkStores = 24, 12

// growth has the cluster grow and shrink. The second sender of each HA pair takes over while shards split, and the
// first returns while they move. Backups from before, during and after the growth must restore.
func (t *trial) growth(time.Duration) error {
	g := &growth{trial: t, backups: map[string]int64{}}
	return t.pairsBeside(func(cutOff *[2]atomic.Bool) error {
		return t.rulesBeside(0, func() error {
			cutOff[0].Store(true)
			back := time.Now().Add(takeoverLimit)
			defer time.AfterFunc(takeoverLimit, func() { cutOff[0].Store(false) }).Stop()
			zones := t.random.Perm(topology.Replicas)
			err := g.backUp("before")
			if err == nil {
				err = g.grow(zones[0])
			}
			if err == nil {
				t.sleep(time.Until(back))
				err = g.shrink(zones[1])
			}
			if err == nil {
				err = g.backUp("after")
			}
			for folder, began := range g.backups {
				err = errors.Join(err, t.readBackup(folder, began))
			}
			return err
		})
	})
}

type growth struct {
	*trial
	backups map[string]int64 // when each began, by its folder
}

// backUp tries again after a failure, since a backup needs a leader of each shard.
func (g *growth) backUp(name string) error {
	folder := filepath.Join(g.Dir, "backup-"+name)
	return await(g.ctx, func(context.Context) error {
		g.backups[folder] = witness.Now()
		err := g.operate("backup", "--to", folder)
		g.say("backup %s: %v", name, err)
		return err
	})
}

func (g *growth) grow(hurtZone int) error {
	var flags, added []string
	for nth := range grownStores - len(g.names(topology.Store)) {
		name, flag, err := g.newStore(nth, nth%topology.Replicas)
		if err != nil {
			return err
		}
		added, flags = append(added, name), append(flags, flag)
	}
	first := len(g.Shards)
	if err := g.strike(named("grow to %d stores", grownStores), 0, func() (func() error, error) {
		return func() error { return g.start(added) }, g.edit(flags...)
	}); err != nil {
		return err
	}
	born := g.awaitShape(healing, func(s shape) bool { return s.shards > first }).shards
	if born <= first || born == len(g.Shards) {
		return fmt.Errorf("the cluster has %d of its %d shards, so no fault would meet a split", born, len(g.Shards))
	}
	var operator errgroup.Group
	operator.Go(func() error { return g.backUp("during") })
	return errors.Join(g.harass(hurtZone), operator.Wait())
}

func (g *growth) shrink(hurtZone int) error {
	var leaving, retire, remove []string
	for zone := range topology.Replicas {
		names := g.zone(zone)
		for _, i := range g.random.Perm(len(names))[shrunkStores/topology.Replicas:] {
			leaving, retire, remove = append(leaving, names[i]), append(retire, "--retire="+names[i]), append(remove, "--remove="+names[i])
		}
	}
	_, err := g.leave(named("retire %v", leaving), 0, func() (func() error, error) { return nil, g.edit(retire...) })
	if err == nil {
		err = g.harass(hurtZone)
	}
	if err != nil {
		return err
	}
	return g.rebalance(func() error { return g.stop(leaving, healing) }, remove...)
}

// harass kills and pauses a zone in turn, each time just after a split or a move has made headway. It then lets the cluster heal.
func (g *growth) harass(zone int) error {
	var last shape
	for round := range 4 {
		now := g.awaitShape(5*time.Second, func(s shape) bool {
			return s.shards > last.shards || s.shards == len(g.Shards) && s.placed > last.placed
		})
		last = now
		g.sleep(g.upTo(100 * time.Millisecond))
		g.wounds[len(g.wounds)-1].Healed = witness.Now() // The cluster has not been whole meanwhile.
		verb, harm := "kill", g.kill(g.zone(zone))
		if round%2 == 1 {
			verb, harm = "pause", g.pause(g.zone(zone))
		}
		w := named("%s zone %c, with %d shards and %d replicas in place", verb, 'a'+zone, now.shards, now.placed)
		if err := g.strike(w, g.upTo(3*time.Second), harm); err != nil {
			return err
		}
	}
	return g.heal()
}

// A shape says how far the splits and moves have got.
type shape struct{ shards, placed int }

func (g *growth) shape() shape {
	status, _ := statusOf(g.ctx, g.WithRole(topology.Query)[0]) // The witness notices a node that fails.
	if status.TopologyVersion != g.Version {
		return shape{}
	}
	s := shape{shards: status.Shards}
	for _, store := range status.Stores {
		for _, r := range store.Replicas {
			if r.Serving && slices.Contains(g.Shards[r.Shard], store.Name) {
				s.placed++
			}
		}
	}
	return s
}

// awaitShape returns the first shape that is wanted, or the last that it has seen.
func (g *growth) awaitShape(patience time.Duration, wanted func(shape) bool) shape {
	for end := time.Now().Add(patience); ; g.sleep(20 * time.Millisecond) {
		if s := g.shape(); wanted(s) || time.Now().After(end) || g.ctx.Err() != nil {
			return s
		}
	}
}
