package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// At a cluster's first start, or after a restore of all of it, every store needs the word of every other. So that this takes
// no link between each two, all ask the first store of the topology, which calls the roll once for all that are waiting.

const (
	methodCallRoll, methodAnswerRoll = "roll/call", "roll/answer"

	rollPatience = 5 * time.Second // for one store's answer
)

// A rollCall is what the stores have answered under one topology, and in one incarnation of this store.
type rollCall struct {
	counts  bool     // or else each store must be asked
	awaited []string // have yet to answer
	asking  bool
	asksAt  int // the tick before which it does not ask again
}

func newRollCall(t *topology.Topology, self string) *rollCall {
	if stores := t.Stores(); len(stores) > fewStores {
		return &rollCall{counts: true, awaited: without(stores, self)}
	}
	return &rollCall{}
}

func planOf(t *topology.Topology) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%q %q %v", t.Stores(), t.Shards, t.Splits)) | 1
}

func (c *core) askForRoll() {
	roll, t := c.roll, c.topology
	if roll.asking || c.ticks < roll.asksAt {
		return
	}
	roll.asking = true
	c.host.callRoll(t.WithRole(topology.Store)[0], func(found *replicapb.Roll, err error) {
		if roll.asking, roll.asksAt = false, c.ticks+heartbeatTicks; err == nil {
			roll.counts = found.Plan == planOf(t)
			roll.awaited = slices.DeleteFunc(roll.awaited, func(name string) bool { return !slices.Contains(found.Silent, name) })
		}
	})
}

func (c *core) answerRoll() *replicapb.Roll {
	unwanted := func(g *Group) bool { return !slices.Contains(g.wanted, c.name) }
	if len(c.tombstones) > 0 || slices.ContainsFunc(c.held(), unwanted) {
		return &replicapb.Roll{}
	}
	return &replicapb.Roll{Plan: planOf(c.topology)}
}

// sumUpRoll takes the answers of a topology's stores, with nil for a silent one.
func sumUpRoll(t *topology.Topology, answers []*replicapb.Roll) *replicapb.Roll {
	sum := &replicapb.Roll{Plan: planOf(t)}
	for i, name := range t.Stores() {
		if answers[i] == nil {
			sum.Silent = append(sum.Silent, name)
		} else if answers[i].Plan != sum.Plan {
			sum.Plan = 0
		}
	}
	return sum
}

func (n *Node) callRoll(caller topology.Node, done func(*replicapb.Roll, error)) {
	n.run(func() func() {
		found, err := n.visit(caller, methodCallRoll, 4*rollPatience)
		return func() { done(found, err) }
	})
}

// visit makes a call over a link of its own, and closes that.
func (n *Node) visit(store topology.Node, method string, patience time.Duration) (*replicapb.Roll, error) {
	ctx, cancel := context.WithTimeout(n.ctx, patience)
	defer cancel()
	peers := n.cfg.Peers.Visiting(store)
	defer peers.Close()
	var roll replicapb.Roll
	reply, err := peers.Get(store.Name).Call(ctx, method, nil)
	if transport.IsUnknownMethod(err) { // An earlier release must be asked by each store.
		return &roll, nil
	}
	if err := cmp.Or(err, wire.Unmarshal(reply, &roll)); err != nil {
		return nil, err
	}
	return &roll, nil
}

func (n *Node) serveRollCalls() {
	n.cfg.Server.Handle(methodAnswerRoll, func(ctx context.Context, _ []byte) ([]byte, error) {
		var answer *replicapb.Roll
		if err := n.post(ctx, func(done func(error)) { answer = n.core.answerRoll(); done(nil) }); err != nil {
			return nil, err
		}
		return wire.Marshal(answer), nil
	})
	n.cfg.Server.Handle(methodCallRoll, func(context.Context, []byte) ([]byte, error) {
		for earlier := n.rollsBegun.Load(); ; { // No answer may be older than the question.
			found, err, _ := n.rolls.Do("", func() (any, error) { return n.askAllStores() })
			if roll := found.(calledRoll); err != nil || roll.number > earlier {
				return roll.reply, err
			}
		}
	})
}

type calledRoll struct {
	number int64
	reply  []byte
}

func (n *Node) askAllStores() (calledRoll, error) {
	number := n.rollsBegun.Add(1)
	var t *topology.Topology
	if err := n.post(n.ctx, func(done func(error)) { t = n.core.topology; done(nil) }); err != nil {
		return calledRoll{}, err
	}
	stores := t.WithRole(topology.Store)
	answers := make([]*replicapb.Roll, len(stores))
	var calls sync.WaitGroup
	for i, store := range stores {
		calls.Go(func() { answers[i], _ = n.visit(store, methodAnswerRoll, rollPatience) })
	}
	calls.Wait()
	return calledRoll{number, wire.Marshal(sumUpRoll(t, answers))}, nil
}
