package faults

import (
	"errors"
	"fmt"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// startUp is ample for a query node to start, and to hear from the stores that it can reach.
const startUp = 6 * time.Second

// sealMinority leaves a query node with one replica of every shard, while the rest take
// late writes and seal them. The node first has its cache, and is then restarted.
func (t *trial) sealMinority(hold time.Duration) error {
	query := t.any(topology.Query)
	side := append(t.anyZone(), query...)
	w := witness.Wound{Name: fmt.Sprintf("cut %v off", side), Out: query, MinoritySince: witness.Now()}
	mend, err := t.leave(w, hold, t.cut(t.between(side, without(t.everyone(), side...))))
	if err != nil {
		return err
	}
	return t.restartInMinority(w, hold/4, mend, func() error { return t.stop(query, 0) })
}

// sealSurvivor needs no partition. A zone is paused while the rest take late writes
// and seal them. Then all who know of that are killed, and the zone wakes.
func (t *trial) sealSurvivor(hold time.Duration) error {
	survivors := t.anyZone()
	w := witness.Wound{Out: t.names(topology.Query), Stalls: true, Dark: true, MinoritySince: witness.Now()}
	wake, err := t.leave(named("pause %v", survivors), hold, t.pause(survivors))
	if err != nil {
		return err
	}
	startPeers := func() error { return t.start(without(t.names(topology.Store), survivors...)) }
	return t.restartInMinority(w, hold/4, startPeers, func() error {
		t.say("kill all but %v, and wake them", survivors)
		return errors.Join(t.stop(without(t.everyone(), survivors...), 0), wake())
	})
}

// restartInMinority starts the query nodes in w.Out again after kill has stopped them. Until lift,
// their answers are judged as those of a minority.
func (t *trial) restartInMinority(w witness.Wound, hold time.Duration, lift, kill func() error) error {
	restart := w
	restart.Name, restart.Restarts, restart.MinoritySince = fmt.Sprint("restart ", w.Out), true, 0
	if _, err := t.leave(restart, startUp, func() (func() error, error) { return nil, errors.Join(kill(), t.start(w.Out)) }); err != nil {
		return err
	}
	w.Name = fmt.Sprintf("leave %v with one zone", w.Out)
	defer t.witness.AskSealed(t.ctx)()
	return t.wound(w, hold, func() (func() error, error) { return lift, nil })
}
