package faults

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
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

// turnedAway cuts a query node off from the stores of some shards. A sender that knows only that node has a
// sample just inside the late window, and tries again with growing pauses, as vmagent does.
func (t *trial) turnedAway(hold time.Duration) error {
	const margin, recovery = 15 * time.Second, 3 * time.Minute
	query, unreached := t.any(topology.Query), t.holders()
	node, _ := t.Node(query[0])
	c := client.New("http://" + node.HTTP)
	defer c.Close()
	outcome := make(chan error, 1)
	w := witness.Wound{Name: fmt.Sprintf("cut %v from %v", query, unreached), Out: query}
	err := t.wound(w, hold, func() (func() error, error) {
		mend, err := t.cut(t.between(query, unreached))()
		go func() { outcome <- t.sendUntilTaken(c, time.Now().Add(margin-t.LateWindow)) }()
		return mend, err
	})
	if err != nil {
		return err
	}
	if t.LateWindow <= recovery {
		t.settlesAt = time.Now().Add(recovery) // to see the seal back in step
	}
	return <-outcome
}

// sendUntilTaken writes to every shard at a time, and fails unless it gets 503s and then a 2xx.
func (t *trial) sendUntilTaken(c *client.Client, at time.Time) error {
	var batch client.Batch
	for id := range 100 {
		batch.Add(floodSeries("backlog", id), []int64{at.UnixMilli()}, []float64{1})
	}
	body := batch.Take()
	for tries := 0; ; tries++ {
		reply, err := t.witness.WriteBeside(t.ctx, c, body)
		switch {
		case err != nil:
			return err
		case reply.Status == http.StatusServiceUnavailable:
			t.sleep(min(time.Second<<tries, time.Minute))
		case tries == 0:
			return fmt.Errorf("the sender was never turned away, but got %d", reply.Status)
		case reply.Err() != nil:
			return fmt.Errorf("the seal passed a sender that had got only 503s: %w", reply.Err())
		default:
			return nil
		}
	}
}
