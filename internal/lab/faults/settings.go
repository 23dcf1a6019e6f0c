package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// wrongFlags would erase nearly all of the witness's history, and refuse its new series.
var wrongFlags = []string{"--retention=3h", "--max-series=1"}

// restartWith kills nodes, does something to their disks, and starts them at once with more flags.
func (t *trial) restartWith(w witness.Wound, names, flags []string, meanwhile ...func(dir string) error) error {
	return t.wound(w, 0, func() (func() error, error) {
		_, err := t.kill(names, meanwhile...)()
		return func() error { return t.start(names, flags...) }, err
	})
}

// wrongFlag gives the flags to one zone, to the next on empty disks, and then to all stores of a shard at once.
func (t *trial) wrongFlag(hold time.Duration) error {
	zones := t.random.Perm(topology.Replicas)
	full, empty, all := t.zone(zones[0]), t.zone(zones[1]), t.holders()
	if err := t.restartWith(named("restart %v with %v", full, wrongFlags), full, wrongFlags); err != nil {
		return err
	}
	t.sleep(hold / 2) // so that they come to lead
	if err := t.restartWith(named("restart %v on empty disks with %v", empty, wrongFlags), empty, wrongFlags, os.RemoveAll); err != nil {
		return err
	}
	t.sleep(hold / 2)
	return t.restartWith(witness.Wound{Name: fmt.Sprint("restart ", all, " with ", wrongFlags), Stalls: true, Dark: true}, all, wrongFlags)
}

// settingsRace has two operators change the settings at once, through different
// query nodes, while a zone is down. Every other time one of those nodes is killed
// in the middle. The values all keep the witness's samples, so no answer may change.
func (t *trial) settingsRace(hold time.Duration) error {
	queries, enable := t.names(topology.Query), []string{"--enable-settings"}
	for _, name := range queries {
		if err := t.restartWith(witness.Wound{Name: "restart " + name, Out: []string{name}, Restarts: true}, []string{name}, enable); err != nil {
			return err
		}
	}
	round := 0
	return t.repeat(hold, time.Second, func() error {
		round++
		zone, victim := t.anyZone(), queries[:1]
		changes := [][2]string{{"retention", fmt.Sprint(8+7*t.random.IntN(40), "d")}, {"max-series", fmt.Sprint(1_000_000 + round)}}
		acknowledged := make([]bool, len(changes))
		w, dies := named("pause %v, and set %v", zone, changes), round%2 == 0
		if dies {
			w.Name, w.Out, w.Restarts = fmt.Sprint(w.Name, " while ", victim, " is killed"), victim, true
		}
		err := t.wound(w, 0, func() (func() error, error) {
			wake, _ := t.pause(zone)()
			t.sleep(t.upTo(3 * time.Second))
			var operators errgroup.Group
			for i, change := range changes {
				n, _ := t.Node(queries[i])
				operators.Go(func() error {
					out, err := exec.Command(t.Program, "settings", "--url", "http://"+n.HTTP, "--"+change[0], change[1]).CombinedOutput()
					if acknowledged[i] = err == nil; err != nil && !(dies && i == 0) {
						return fmt.Errorf("fanout settings: %w: %s", err, out)
					}
					return nil
				})
			}
			var err error
			if dies {
				t.sleep(t.upTo(500 * time.Millisecond))
				err = errors.Join(t.stop(victim, 0), t.start(victim, enable...))
			}
			return wake, errors.Join(err, operators.Wait())
		})
		if err != nil {
			return err
		}
		return await(t.ctx, func(ctx context.Context) error { return t.settingsAgree(ctx, changes, acknowledged) })
	})
}

// settingsAgree succeeds if every replica goes by one version, which has each acknowledged change.
func (t *trial) settingsAgree(ctx context.Context, changes [][2]string, acknowledged []bool) error {
	var versions []uint64
	for _, n := range t.WithRole(topology.Query) {
		status, err := statusOf(ctx, n)
		if err != nil {
			return err
		}
		s := status.Settings
		if versions = append(versions, s.Version); len(s.Behind) > 0 || len(slices.Compact(versions)) > 1 {
			return fmt.Errorf("the settings differ: versions %v, and %s sees %+v", versions, n.Name, s)
		}
		for i, change := range changes {
			if acknowledged[i] && s.Values[change[0]] != change[1] {
				return fmt.Errorf("%v was acknowledged, but %s sees %v", change, n.Name, s.Values)
			}
		}
	}
	return nil
}
