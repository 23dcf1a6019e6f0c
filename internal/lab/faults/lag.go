package faults

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// replayTime is about how long a zone of 150 million series takes to apply 90 s of writes. It is well
// beyond the time in which a store could take its leads back, and that for which a write may then wait.
const replayTime = 15 * time.Second

// slow has stores take so much longer for each entry that they apply. So the witness's small entries cost what real ones would, without the cores.
func (t *trial) slow(names []string, by time.Duration) injection {
	set := func(by time.Duration) (err error) {
		for _, name := range names {
			err = errors.Join(err, os.WriteFile(t.data(name)+".slow", []byte(by.String()), 0o644))
		}
		return err
	}
	return func() (func() error, error) { return func() error { return set(0) }, set(by) }
}

// returningZone wakes stores that soon have the whole log, and long after that have yet to apply it.
func (t *trial) returningZone(hold time.Duration) error {
	names, err := t.leader()
	if err != nil {
		return err
	}
	for zone := range topology.Replicas {
		if slices.Contains(t.zone(zone), names[0]) {
			names = t.zone(zone)
		}
	}
	return t.wound(named("pause %v, which then apply slowly", names), replayTime, func() (func() error, error) {
		wake, err := t.pause(names)()
		if err != nil {
			return nil, err
		}
		t.sleep(hold / 3)
		quicken, err := t.slow(names, 400*time.Millisecond)()
		return quicken, errors.Join(err, wake())
	})
}

func (t *trial) slowLeader(hold time.Duration) error {
	names, err := t.leader()
	if err != nil {
		return err
	}
	return t.wound(named("%v applies slowly", names), hold/2, t.slow(names, 2*time.Second))
}
