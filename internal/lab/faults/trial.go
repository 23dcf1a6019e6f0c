// Package faults hurts a cluster while a witness writes to it and reads from it.
//
// A seed picks the victims, the order and the lengths. Before a fault is injected, it records a
// witness.Wound, which says what failures the fault excuses. It excuses nothing that the promises do
// not.
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// Config describes one run.
type Config struct {
	witness.Config  // less its URLs. With Jobs, the cluster has windows
	Program         string
	Stores          int           // 0 for six, which some faults need
	NextProgram     string        // the release after Program
	ChangedFunction string        // a function of one vector for which the two give different answers, if there is one
	Dir             string        // empty, for the nodes' data and logs
	Hold            time.Duration // how long the fault lasts the first time
	Memory          int64         // each node's --memory-limit; 0 leaves it to the fault
	Progress        io.Writer
}

// calm is how long the cluster is left healthy before and after: enough for the 5 s rule to apply.
const calm = 10 * time.Second

// Unavailable says why the fault cannot be injected here, if it cannot. dir is for trying.
func (f Fault) Unavailable(dir, program string) error {
	if f.ShiftsClocks && !canShiftClock(program) {
		return fmt.Errorf("%s needs a program whose clock can be shifted: run `make tiny`, and give --program bin/fanout-shifted", f.Name)
	}
	var err error
	switch {
	case f.needs != nothing && os.Geteuid() != 0:
		err = errors.New("this is not root")
	case f.needs == filters:
		err = canFilter()
	case f.needs == mounts:
		err = canMount(dir)
	case f.needs == traces:
		err = run("strace", "-qq", "-o", os.DevNull, "true")
	}
	if err != nil {
		return fmt.Errorf("%s needs root, and %s: %w", f.Name, [...]string{filters: "nftables", mounts: "the right to mount", traces: "strace"}[f.needs], err)
	}
	return nil
}

// A trial is one run of one fault.
type trial struct {
	*cluster
	ctx       context.Context
	random    *rand.Rand
	witness   *witness.Witness
	wounds    []witness.Wound
	audits    []func() error // a fault's own checks, which each zone must pass alone
	settlesAt time.Time      // the calm before the audit begins no sooner
	latent    bool           // a store may have damage that it has not found yet
}

// Run starts a cluster, and injects the fault under load: once for long, and twice briefly. The record
// is nil if the cluster never took traffic. With a record, an error means that the cluster crashed or
// did not heal.
func (f Fault) Run(ctx context.Context, config Config) (_ *witness.Record, err error) {
	c, err := newCluster(config, f)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.close()) }()
	t := &trial{cluster: c, ctx: ctx, random: rand.New(rand.NewPCG(config.Seed, 1<<32))}
	if t.witness, err = begin(ctx, c.Topology, config.Config); err != nil {
		return nil, errors.Join(err, c.checkAlive())
	}
	err = errors.Join(t.run(f), c.checkAlive())
	record := t.witness.Record()
	record.Wounds = t.wounds
	return record, err
}

// Watch records the traffic of a running cluster for a while, and leaves the
// faults to somebody else. The cluster must be whole at the start and the end,
// by the topology that its file has then.
func Watch(ctx context.Context, topologyPath string, config witness.Config, length time.Duration) (*witness.Record, error) {
	t, err := topology.Load(topologyPath)
	if err != nil {
		return nil, err
	}
	w, err := begin(ctx, t, config)
	if err != nil {
		return nil, err
	}
	sleep.For(ctx, length)
	if t, err = topology.Load(topologyPath); err == nil {
		err = await(ctx, func(ctx context.Context) error { return whole(ctx, t) })
	}
	if err == nil {
		err = w.Finish(ctx)
	}
	return w.Record(), err
}

func begin(ctx context.Context, t *topology.Topology, config witness.Config) (*witness.Witness, error) {
	if err := await(ctx, func(ctx context.Context) error { return whole(ctx, t) }); err != nil {
		return nil, err
	}
	config.URLs = map[string]string{}
	for _, n := range t.WithRole(topology.Query) {
		config.URLs[n.Name] = "http://" + n.HTTP
	}
	return witness.Start(ctx, config)
}

func (t *trial) run(f Fault) error {
	midCalm := time.Now().Add(calm / 2)
	firstFault := calm + t.upTo(2*time.Second)
	defer t.growJobs(firstFault)()
	t.sleep(firstFault)
	if err := f.run(t, t.Hold); err != nil {
		return err
	}
	settled := time.Now()
	for i := 0; i < 2 && !f.once; i++ {
		t.sleep(t.upTo(3 * time.Second))
		if err := f.run(t, t.upTo(min(t.Hold, 5*time.Second))); err != nil {
			return err
		}
		settled = time.Now()
	}
	t.witness.AwaitSeal(t.ctx, midCalm) // so that some of the run's own writes are asked for behind the seal
	t.sleep(max(time.Until(settled), time.Until(t.settlesAt)) + calm)
	if err := t.witness.Finish(t.ctx); err != nil {
		return err
	}
	return errors.Join(t.audit(), t.checkGenerations())
}

// audit has each zone answer alone, so that no replica can hide behind a sound one.
func (t *trial) audit() error {
	for zone, retries := 0, 2*len(t.Shards); zone < topology.Replicas; zone++ {
		others := without(t.names(topology.Store), t.zone(zone)...)
		var failure error
		err := t.wound(witness.Wound{Name: fmt.Sprint("audit ", t.zone(zone)), Stalls: true, Dark: t.latent}, 0, func() (func() error, error) {
			lift, err := t.pause(others)()
			failure = t.witness.Audit()
			for _, check := range t.audits {
				failure = errors.Join(failure, check())
			}
			return lift, err
		})
		if err == nil && failure != nil && t.latent && retries > 0 {
			zone, retries = zone-1, retries-1 // it has found its damage, and mended it
		} else if err = errors.Join(err, failure); err != nil {
			return err
		}
	}
	return nil
}

// wound injects a fault, lifts it after a while, and waits for the cluster to heal. w says what that
// excuses.
func (t *trial) wound(w witness.Wound, hold time.Duration, b injection) error {
	if err := t.strike(w, hold, b); err != nil {
		return err
	}
	return t.heal()
}

// strike injects a fault and lifts it, but does not wait for the cluster to heal. w goes on excusing
// failures until the next wound begins, or until heal.
func (t *trial) strike(w witness.Wound, hold time.Duration, b injection) error {
	t.say("%s, for %s", w.Name, hold.Round(time.Millisecond))
	w.Began = witness.Now()
	lift, err := b()
	if w.Struck = witness.Now(); err == nil {
		t.sleep(hold)
		w.Lifted = witness.Now()
		err = lift()
	}
	w.Healed = witness.Now()
	t.wounds = append(t.wounds, w)
	return err
}

// leave injects a fault that is to last through the next one, and returns how to lift it.
func (t *trial) leave(w witness.Wound, hold time.Duration, b injection) (lift func() error, err error) {
	err = t.strike(w, hold, func() (_ func() error, err error) {
		lift, err = b()
		return func() error { return nil }, err
	})
	return lift, err
}

func (t *trial) heal() error {
	var dead error
	// What query nodes say of a store can be this old.
	t.sleep(time.Second)
	err := await(t.ctx, func(ctx context.Context) error {
		if dead = t.checkAlive(); dead != nil {
			return nil
		}
		return whole(ctx, t.Topology)
	})
	w := &t.wounds[len(t.wounds)-1]
	w.Healed = witness.Now()
	if err = errors.Join(err, dead); err == nil {
		t.say("whole after %d ms", w.Healed-w.Lifted)
	}
	return err
}

func (t *trial) upTo(d time.Duration) time.Duration { return time.Duration(t.random.Int64N(int64(d))) }

func (t *trial) sleep(d time.Duration) { sleep.For(t.ctx, d) }

func (c *Config) say(format string, args ...any) {
	fmt.Fprintf(c.Progress, "%s %s\n", time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}
