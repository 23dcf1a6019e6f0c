package audit

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/inject"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// A harm starts a fault on the nodes that run, and returns how to lift it.
type harm func(*launch.Cluster) (lift func() error, err error)

// A choice picks some nodes.
type choice func(*launch.Node) bool

func zone(name string) choice {
	return func(n *launch.Node) bool { return n.Role == "store" && n.Zone == name }
}

func node(name string) choice { return func(n *launch.Node) bool { return n.Name == name } }

func chosen(c *launch.Cluster, choices []choice) (nodes []*launch.Node) {
	for i := range c.Nodes {
		for _, picks := range choices {
			if picks(&c.Nodes[i]) {
				nodes = append(nodes, &c.Nodes[i])
			}
		}
	}
	return nodes
}

func each(nodes []*launch.Node, do func(*launch.Node) error) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, do(n))
	}
	return err
}

func (r *run) killed(choices ...choice) harm {
	return func(c *launch.Cluster) (func() error, error) {
		nodes := chosen(c, choices)
		return func() error { return each(nodes, r.restart) }, each(nodes, r.kill)
	}
}

func (r *run) emptied(choices ...choice) harm {
	return func(c *launch.Cluster) (func() error, error) {
		lift, err := r.killed(choices...)(c)
		return lift, errors.Join(err, each(chosen(c, choices), func(n *launch.Node) error { return os.RemoveAll(n.Data) }))
	}
}

func paused(choices ...choice) harm {
	return func(c *launch.Cluster) (func() error, error) {
		signal := func(s syscall.Signal) error {
			return each(chosen(c, choices), func(n *launch.Node) error { return n.Signal(s) })
		}
		return func() error { return signal(syscall.SIGCONT) }, signal(syscall.SIGSTOP)
	}
}

func (r *run) cut(choices ...choice) harm {
	return func(c *launch.Cluster) (func() error, error) {
		ctx, cancel := context.WithCancel(r.ctx)
		ended := make(chan error)
		go func() { ended <- inject.Cut(ctx, c, chosen(c, choices)...) }()
		sleep.For(ctx, 500*time.Millisecond)
		return func() error { cancel(); return <-ended }, nil
	}
}

func (r *run) hungBucket(*launch.Cluster) (func() error, error) {
	r.s3.Signal(syscall.SIGSTOP)
	return func() error { r.s3.Signal(syscall.SIGCONT); return nil }, nil
}

func (r *run) deadBucket(*launch.Cluster) (func() error, error) {
	r.s3.Stop(0)
	return r.startS3, nil
}

// strike does some harms, and lifts them once hold has passed and meanwhile has returned. w says what that excuses,
// and goes on doing so until the next wound begins, or until heal.
func (r *run) strike(w witness.Wound, hold time.Duration, meanwhile func() error, harms ...harm) error {
	r.say("%s, for %s", w.Name, hold)
	running, err := r.running()
	if err != nil {
		return err
	}
	w.Began = witness.Now()
	if n := len(r.wounds); n > 0 && r.wounds[n-1].Healed == never {
		r.wounds[n-1].Healed = w.Began
	}
	var lifts []func() error
	for _, h := range harms {
		lift, failure := h(running)
		lifts, err = append(lifts, lift), errors.Join(err, failure)
	}
	w.Struck = witness.Now()
	end := time.Now().Add(hold)
	if err == nil && meanwhile != nil {
		err = meanwhile()
	}
	sleep.For(r.ctx, time.Until(end))
	w.Lifted, w.Healed = witness.Now(), never
	for _, lift := range lifts {
		err = errors.Join(err, lift())
	}
	r.wounds = append(r.wounds, w)
	return err
}

func (r *run) heal() error {
	err := r.awaitWhole()
	w := &r.wounds[len(r.wounds)-1]
	w.Healed = witness.Now()
	r.say("whole after %d ms", w.Healed-w.Lifted)
	return err
}

func (r *run) wound(w witness.Wound, hold time.Duration, meanwhile func() error, harms ...harm) error {
	if err := r.strike(w, hold, meanwhile, harms...); err != nil {
		return err
	}
	return r.heal()
}
