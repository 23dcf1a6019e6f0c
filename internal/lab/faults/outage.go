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

// These faults begin with a zone away for long enough that its replicas lose their votes.

const (
	longSilence = 30 * time.Second
	// backWithin is how soon a restarted store must be ready. The witness then gives writes 5 s, which makes the 15 s that are promised.
	backWithin = 10 * time.Second
)

// silenceZone kills or pauses a zone for longSilence, and returns how to bring it back.
func (t *trial) silenceZone(names []string, kill bool) (bringBack func() error, err error) {
	w, silence := named("pause %v", names), t.pause(names)
	if kill {
		w, silence = named("kill %v", names), t.kill(names)
	}
	err = t.strike(w, longSilence, func() (_ func() error, err error) {
		bringBack, err = silence()
		return func() error { return nil }, err
	})
	return bringBack, err
}

// restartInOutage restarts the leader of a shard, and then its follower, with each kind of disk.
func (t *trial) restartInOutage(time.Duration) error {
	zone := t.anyZone()
	pair := without(t.Shards[0], zone...)
	disks := map[string]map[string]func(string) error{}
	for _, name := range pair {
		restore, err := t.copyDisk(name)
		if err != nil {
			return err
		}
		// The leader may be the same store both times, so a copy is kept.
		backup := t.data(name) + ".backup"
		if err := restore(backup); err != nil {
			return err
		}
		disks[name] = map[string]func(string) error{
			"its own":  func(string) error { return nil },
			"an old":   func(dir string) error { return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))) },
			"an empty": os.RemoveAll,
		}
	}
	bringBack, err := t.silenceZone(zone, t.random.IntN(2) == 0)
	if err != nil {
		return err
	}
	for _, disk := range []string{"its own", "an old", "an empty"} {
		for _, role := range []string{"leader", "follower"} {
			name, err := t.leaderAmong(pair)
			if err != nil {
				return err
			}
			if role == "follower" {
				name = without(pair, name)[0]
			}
			t.wounds[len(t.wounds)-1].Healed = witness.Now() // The zone was still away while the leader was looked for.
			w := witness.Wound{Name: fmt.Sprintf("restart the %s %s with %s disk", role, name, disk), Stalls: true}
			if err := t.restartBeside(zone, w, t.kill([]string{name}, disks[name][disk]), name); err != nil {
				return err
			}
		}
	}
	return t.wound(named("bring back %v", zone), 0, lifting(bringBack))
}

// restartBeside restarts a store while others are away, and then expects its shards to go on without those.
func (t *trial) restartBeside(away []string, w witness.Wound, kill injection, name string) error {
	if err := t.strike(w, t.upTo(4*time.Second), kill); err != nil {
		return err
	}
	if err := t.awaitBack(name); err != nil {
		return err
	}
	// This wound excuses no failed read, and no write that waits over 5 s.
	return t.strike(named("go on without %v", away), 6*time.Second, lifting(func() error { return nil }))
}

// lifting returns an injection for a fault that is already in place.
func lifting(lift func() error) injection { return func() (func() error, error) { return lift, nil } }

func (t *trial) leaderAmong(names []string) (string, error) {
	status, err := statusOf(t.ctx, t.WithRole(topology.Query)[0])
	for _, s := range status.Stores {
		for _, r := range s.Replicas {
			if r.Shard == 0 && r.Leader && slices.Contains(names, s.Name) {
				return s.Name, nil
			}
		}
	}
	return "", errors.Join(err, fmt.Errorf("none of %v leads shard 0", names))
}

// awaitBack ends the last wound once a store is ready, which takes a commit in each of its shards.
func (t *trial) awaitBack(name string) error {
	n, _ := t.Node(name)
	err := await(t.ctx, func(ctx context.Context) error {
		_, err := get(ctx, n, "/-/ready")
		return err
	})
	w := &t.wounds[len(t.wounds)-1]
	w.Healed = witness.Now()
	took := time.Duration(w.Healed-w.Lifted) * time.Millisecond
	if t.say("back after %s", took); err == nil && took > backWithin {
		err = fmt.Errorf("%s took %s to be ready, not %s", name, took, backWithin)
	}
	return err
}

// zoneAfterZone pauses each zone in turn, and gives the last one only a second to get its votes back.
func (t *trial) zoneAfterZone(time.Duration) error {
	for i, zone := range t.random.Perm(topology.Replicas) {
		wake, err := t.silenceZone(t.zone(zone), false)
		if err == nil {
			err = t.strike(named("wake zone %d of %d", i+1, topology.Replicas), 0, lifting(func() error {
				defer t.sleep(time.Second)
				return wake()
			}))
		}
		if err != nil {
			return err
		}
	}
	return t.heal()
}
