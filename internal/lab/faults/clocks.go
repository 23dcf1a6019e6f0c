package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// canShiftClock reports whether a program was built with overlay.ShiftedClock.
func canShiftClock(program string) bool {
	help, _ := exec.Command(program, "store", "--help").CombinedOutput()
	return bytes.Contains(help, []byte("DIR.clock"))
}

// shift sets the wall clocks of nodes so far ahead of the true time.
func (t *trial) shift(names []string, by time.Duration) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.WriteFile(t.data(name)+".clock", []byte(by.String()), 0o644))
	}
	return err
}

func (t *trial) storeClock(hold time.Duration) error {
	return t.restartShifted(witness.Wound{}, t.storeOrZone(), hold)
}

func (t *trial) queryClock(hold time.Duration) error {
	names := t.any(topology.Query)
	return t.restartShifted(witness.Wound{Out: names, Restarts: true}, names, hold)
}

func (t *trial) restartShifted(w witness.Wound, names []string, hold time.Duration) error {
	offset := time.Duration((2+t.random.IntN(14))*(1-2*t.random.IntN(2))) * time.Minute
	w.Name = fmt.Sprintf("move the clocks of %v by %s", names, offset)
	restart := func(by time.Duration) error { return errors.Join(t.stop(names, 0), t.shift(names, by), t.start(names)) }
	return t.wound(w, hold, func() (func() error, error) { return func() error { return restart(0) }, restart(offset) })
}

func (t *trial) clocksAhead(hold time.Duration) error  { return t.jumpClocks(1, hold) }
func (t *trial) clocksBehind(hold time.Duration) error { return t.jumpClocks(-1, hold) }

// jumpClocks moves the clocks of running nodes. No query and no write may fail for it.
func (t *trial) jumpClocks(sign, hold time.Duration) error {
	const year = 365 * 24 * time.Hour
	stores, queries := t.names(topology.Store), t.names(topology.Query)
	if err := t.jump(without(stores, t.anyZone()...), nil, sign*10*time.Minute, func() error { t.sleep(hold); return nil }); err != nil {
		return err
	}
	err := t.jump(stores, queries, sign*year, func() error {
		// Every leader restarts with the wrong clock, and has only its peers to learn the time from.
		for _, zone := range t.random.Perm(topology.Replicas) {
			if err := t.wound(named("kill %v", t.zone(zone)), t.upTo(3*time.Second), t.kill(t.zone(zone))); err != nil {
				return err
			}
		}
		return t.pauseZone(hold / 8)
	})
	if err != nil {
		return err
	}
	return t.jump(stores, nil, sign*time.Minute, func() error { return t.stragglers(hold / 8) })
}

// jump keeps clocks shifted for as long as meanwhile takes. The query nodes'
// clocks follow the stores', since one that alone has the wrong time may refuse.
func (t *trial) jump(stores, queries []string, by time.Duration, meanwhile func() error) error {
	w := witness.Wound{Name: fmt.Sprintf("move the clocks of %v by %s", slices.Concat(stores, queries), by), ClockShift: by.Milliseconds()}
	inTurn := func(first, second []string, by time.Duration) error {
		err := t.shift(first, by)
		t.sleep(time.Second)
		return errors.Join(err, t.shift(second, by))
	}
	return t.wound(w, 0, func() (func() error, error) {
		return func() error { return errors.Join(meanwhile(), inTurn(queries, stores, 0)) }, inTurn(stores, queries, by)
	})
}

// clocksAtStart leaves no replica running that could lend its time. The cluster may wait for the clocks
// to be corrected, but it may not seal the future.
func (t *trial) clocksAtStart(hold time.Duration) error {
	all := t.names(topology.Store)
	wrong, by := without(all, t.anyZone()...), t.LateWindow+time.Hour
	w := witness.Wound{Name: fmt.Sprintf("restart all stores, with the clocks of %v %s ahead", wrong, by), Stalls: true, Dark: true, ClockShift: by.Milliseconds()}
	return t.wound(w, hold/2, func() (func() error, error) {
		return func() error { return t.shift(wrong, 0) }, errors.Join(t.stop(all, 0), t.shift(wrong, by), t.start(all))
	})
}

// clockLeap moves one monotonic clock in each shard, and no wall clock.
func (t *trial) clockLeap(hold time.Duration) error {
	names, err := t.leaders()
	if err != nil {
		return err
	}
	leap := func(dir string) error { return os.WriteFile(dir+".leap", []byte("1000h"), 0o644) }
	forget := func(dir string) error { return os.Remove(dir + ".leap") }
	return t.wound(named("the monotonic clocks of %v leap, and they restart later", names), hold/2, func() (func() error, error) {
		return func() error {
			start, err := t.kill(names, forget)()
			return errors.Join(err, start())
		}, errors.Join(leap(t.data(names[0])), leap(t.data(names[1])))
	})
}

// restartAhead leaves no node that knows the time. Only the senders do, and none of their samples may be refused.
func (t *trial) restartAhead(hold time.Duration) error {
	const by = 3 * time.Hour
	all := t.everyone()
	w := witness.Wound{Name: fmt.Sprintf("restart all nodes %s ahead", by), Out: t.names(topology.Query), Restarts: true, Stalls: true, Dark: true, ClockShift: by.Milliseconds(), ShiftStays: true}
	return t.wound(w, 2*hold+hold/2, func() (func() error, error) { // longer than the seal holds after any outage
		return func() error { return t.shift(all, 0) }, errors.Join(t.stop(all, 0), t.shift(all, by), t.start(all))
	})
}
