package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

var errHung = errors.New("it did not end")

// command runs one of fanout's, and kills it if it takes longer than patience.
func (t *trial) command(patience time.Duration, args ...string) error {
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, t.Program, args...).CombinedOutput()
	if err != nil && ctx.Err() != nil {
		err = errHung
	}
	if err != nil {
		return fmt.Errorf("fanout %s: %w: %s", args[0], err, strings.TrimSpace(string(out)))
	}
	return nil
}

func (t *trial) urls() (urls []string) {
	for _, n := range t.WithRole(topology.Query) {
		urls = append(urls, "http://"+n.HTTP)
	}
	return urls
}

// operate runs a command that speaks to a query node.
func (t *trial) operate(args ...string) error {
	return t.command(healing, append(args, "--url", t.urls()[0])...)
}

// enable restarts the query nodes in turn with more flags, which they then keep.
func (t *trial) enable(flags ...string) error {
	t.queryFlags = append(t.queryFlags, flags...)
	for _, name := range t.names(topology.Query) {
		if err := t.restartWith(witness.Wound{Name: "restart " + name, Out: []string{name}, Restarts: true}, []string{name}, nil); err != nil {
			return err
		}
	}
	return nil
}

// backups keeps only one backup. After each round, that must have all that the last successful one promised.
func (t *trial) backups(hold time.Duration) error {
	to := filepath.Join(t.Dir, "backups")
	var promised atomic.Int64
	backUp := func(patience time.Duration, url string) error {
		began := witness.Now()
		err := t.command(patience, "backup", "--to", to, "--keep=1", "--url", url)
		if t.say("backup: %v", err); err == nil {
			promised.Store(began)
		}
		return err
	}
	err := t.jump(t.names(topology.Store), t.names(topology.Query), 24*time.Hour, func() error {
		t.sleep(2 * time.Second)
		_ = backUp(healing, t.urls()[0]) // It may be refused.
		return nil
	})
	if err == nil {
		err = backUp(healing, t.urls()[0])
	}
	if err != nil {
		return err
	}
	return t.repeat(hold/2, time.Second, func() error {
		var operators errgroup.Group
		for _, url := range t.urls() {
			wait, patience := t.upTo(100*time.Millisecond), healing
			if t.random.IntN(4) == 0 {
				patience = t.upTo(500 * time.Millisecond)
			}
			operators.Go(func() error { t.sleep(wait); return backUp(patience, url) })
		}
		var err error
		if t.random.IntN(3) == 0 {
			t.sleep(t.upTo(300 * time.Millisecond))
			err = t.killStore(0)
		}
		_ = operators.Wait() // Any of them may fail.
		return errors.Join(err, t.readBackup(to, promised.Load()))
	})
}

// readBackup restores the newest backup as a cluster of its own, for the witness to read.
func (t *trial) readBackup(from string, began int64) error {
	dir := filepath.Join(t.Dir, "copy")
	defer os.RemoveAll(dir)
	if err := t.command(healing, "restore", "--from", from, "--dir", dir); err != nil {
		return err
	}
	up, err := launch.Start(t.log("copy"), t.Program, "up", "--dir", dir, "--listen", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer up.Stop(healing)
	return await(t.ctx, func(context.Context) error {
		restored, err := launch.ReadCluster(dir)
		if err != nil {
			return err
		}
		return t.witness.ReadCopy(restored.Role(topology.Query)[0].URL(), began)
	})
}

// retention hides and shows series that are older than any of the witness's. A count of them must be
// all or nothing, and once the command has returned it must be what that says.
func (t *trial) retention(hold time.Duration) error {
	const series = 120
	if err := t.enable("--enable-settings"); err != nil {
		return err
	}
	c, at := client.New(t.urls()...), time.Now().Add(-10*24*time.Hour).Truncate(time.Minute).UnixMilli()
	t.undo = append(t.undo, func() error { c.Close(); return nil })
	var batch client.Batch
	for id := range series {
		batch.Add(floodSeries("aged", id), []int64{at}, []float64{1})
	}
	reply, err := c.Backfill(t.ctx, batch.Take())
	if err != nil || reply.Err() != nil {
		return errors.Join(err, errors.New("the aged series were not taken"))
	}
	count := func(noStore bool, allowed ...float64) error {
		q := client.Query{Text: "count(aged) or vector(0)", Start: at, End: at + 60_000, Step: 60_000, NoStore: noStore}
		answer, err := c.Answer(t.ctx, q)
		if err != nil {
			return err
		}
		for _, p := range answer.Series[0].Floats {
			if !slices.Contains(allowed, p.F) {
				return fmt.Errorf("%s is %v, not one of %v (no-store %t)", q, p.F, allowed, noStore)
			}
		}
		return nil
	}
	change := func(retention string, want float64) error {
		var changed atomic.Bool
		var readers errgroup.Group
		for i := range 4 {
			readers.Go(func() (err error) {
				for ; err == nil && !changed.Load(); t.sleep(2 * time.Millisecond) {
					err = count(i > 0, 0, series)
				}
				return err
			})
		}
		err := t.operate("settings", "--retention", retention)
		changed.Store(true)
		return errors.Join(err, readers.Wait(), count(false, want), count(false, want), count(true, want), count(true, want))
	}
	t.audits = append(t.audits, func() error { return count(true, series) })
	return t.repeat(hold/2, time.Second, func() error {
		zone := t.anyZone()[:2*t.random.IntN(2)]
		return t.wound(named("lower and raise retention, with %v paused", zone), 0, func() (func() error, error) {
			wake, _ := t.pause(zone)()
			err := errors.Join(change("5d", 0), change("30d", series))
			return func() error { return errors.Join(err, wake(), count(true, series), count(true, series)) }, nil
		})
	})
}

// recoverShards first loses nothing: one disk goes well before the other, so that the third has every
// write. Then the third lags, and what it lacks must leave the caches too.
func (t *trial) recoverShards(hold time.Duration) error {
	holders := t.holders()
	if err := t.during(named("recover shards that are well"), func() error {
		if err := t.recoverOn(holders[0], t.ShardsOn(holders[0])[0]); err == nil || errors.Is(err, errHung) {
			return errors.Join(err, errors.New("fanout recover was not refused beside a leader"))
		}
		return nil
	}); err != nil {
		return err
	}
	if _, err := t.leave(named("empty the disk of %s", holders[0]), 5*time.Second, t.kill(holders[:1], os.RemoveAll)); err != nil {
		return err
	}
	w := witness.Wound{Name: fmt.Sprintf("empty the disk of %s too, and recover", holders[1]), Stalls: true, Dark: true}
	err := t.wound(w, 3*time.Second, func() (func() error, error) {
		_, err := t.kill(holders[1:2], os.RemoveAll)()
		return func() error { return t.revive(holders) }, errors.Join(err, t.start(holders[:2]))
	})
	if err != nil {
		return err
	}

	t.sleep(hold / briefly)
	holders = t.holders()
	from := witness.Now() - (5 * time.Second).Milliseconds() // for what the third store lacks already
	return t.undoing(fmt.Sprintf("pause %s, empty the disks of %v, and recover", holders[2], holders[:2]), from, func() error {
		wake, _ := t.pause(holders[2:])()
		t.sleep(8 * time.Second)
		_, err := t.kill(holders[:2], os.RemoveAll)()
		return errors.Join(err, wake(), t.start(holders[:2]), t.revive(holders))
	})
}

func (t *trial) recoverOn(name string, shard int) error {
	return t.command(healing, "recover", "--data", t.data(name), "--shard", strconv.Itoa(shard))
}

// revive recovers the shards of the holders, of which only the last has data. An operator may try the wrong
// store, or too soon. That may be refused, but it must end, and do no harm.
func (t *trial) revive(holders []string) error {
	for _, shard := range t.ShardsOn(holders[2]) {
		t.sleep(time.Second)
		err := t.recoverOn(t.oneOf(holders), shard)
		if err != nil && !errors.Is(err, errHung) {
			err = await(t.ctx, func(context.Context) error { return t.recoverOn(holders[2], shard) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// initAgain acts as a script for a machine's first start does, which cannot tell that from a lost or unmounted disk.
func (t *trial) initAgain(hold time.Duration) error {
	initialise := func(dir string) error {
		return t.command(healing, "init", "--name", filepath.Base(dir), "--topology", t.topologyPath(), "--data", dir)
	}
	refused := func(dir string) error {
		if err := initialise(dir); err == nil || errors.Is(err, errHung) {
			return errors.Join(err, fmt.Errorf("fanout init was not refused on %s, which has data", dir))
		}
		return nil
	}
	tried := func(dir string) error {
		t.say("init on an empty %s: %v", filepath.Base(dir), initialise(dir)) // It may be refused.
		return nil
	}
	running, stopped, zone := t.any(topology.Store), t.any(topology.Store), t.anyZone()
	err := t.during(named("init on %v, which runs", running), func() error { return refused(t.data(running[0])) })
	if err == nil {
		err = t.wound(named("kill %v, and init", stopped), 0, t.kill(stopped, refused))
	}
	if err == nil {
		err = t.wound(named("empty the disks of %v, and init", zone), 0, t.kill(zone, os.RemoveAll, tried))
	}

	// No write may be taken on the wrong folders, and no answer come from them, also once the query nodes have restarted.
	unmount := func(dir string) error { return os.Rename(dir, dir+".kept") }
	mount := func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".kept", dir)) }
	queries := t.names(topology.Query)
	for _, names := range [][]string{t.holders()[:2], t.holders(), t.names(topology.Store)} {
		if err != nil {
			return err
		}
		t.sleep(5 * time.Second)
		if t.LateWindow <= t.Hold {
			t.sleep(t.LateWindow) // The seal has that long to be back in step, and cannot gain during the next stall.
		}
		w := witness.Wound{Name: fmt.Sprintf("start %v without their disks, after init", names), Out: queries, Restarts: true, Stalls: true, Dark: true}
		err = t.wound(w, hold/briefly, func() (func() error, error) {
			start, err := t.kill(names, unmount, tried)()
			err = errors.Join(err, start())
			t.sleep(hold / briefly)
			err = errors.Join(err, t.stop(queries, 0), t.start(queries))
			return func() error {
				start, err := t.kill(names, mount)()
				return errors.Join(err, start())
			}, err
		})
	}
	return err
}

// undoing takes a step that gives up the writes since a time. The seal may move back with them.
func (t *trial) undoing(name string, from int64, step func() error) error {
	t.say("%s", name)
	err := step()
	now := witness.Now()
	t.wounds = append(t.wounds, witness.Wound{
		Name: name, Began: from, Struck: now, Lifted: now, Undoes: witness.Span{From: from, To: now},
		Out: t.names(topology.Query), Restarts: true, Stalls: true, Dark: true,
	})
	if err != nil {
		return err
	}
	return t.heal()
}

// rollback goes back to a backup, and then to an older one. Before that an operator changes a setting,
// which must go back too. At last one store returns with its disk from between the two.
func (t *trial) rollback(hold time.Duration) error {
	if err := t.enable("--enable-settings"); err != nil {
		return err
	}
	var began [2]int64
	folder := func(i int) string { return filepath.Join(t.Dir, fmt.Sprint("backup-", i)) }
	for i := range began {
		began[i] = witness.Now()
		if err := t.operate("backup", "--to", folder(i)); err != nil {
			return err
		}
		t.sleep(3 * time.Second)
	}
	stores, queries, victim := t.names(topology.Store), t.names(topology.Query), t.any(topology.Store)
	kept := t.data(victim[0]) + ".kept"
	for i := len(began) - 1; i >= 0; i-- {
		err := t.undoing(fmt.Sprint("restore all stores from backup ", i), began[i], func() error {
			err := errors.Join(t.operate("settings", "--retention", "1d"), t.stop(stores, healing), os.RemoveAll(kept), os.Rename(t.data(victim[0]), kept))
			for _, name := range stores {
				err = errors.Join(err, os.RemoveAll(t.data(name)),
					t.command(healing, "restore", "--from", folder(i), "--topology", t.topologyPath(), "--name", name, "--dir", t.data(name)))
			}
			err = errors.Join(err, t.start(stores))
			t.sleep(t.upTo(5 * time.Second))
			return errors.Join(err, t.stop(queries, healing), t.start(queries))
		})
		if err != nil {
			return err
		}
		t.sleep(hold / briefly)
	}
	putBack := func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(kept, dir)) }
	return t.wound(named("put back the disk that %v had before the last rollback", victim), 0, t.kill(victim, putBack))
}
