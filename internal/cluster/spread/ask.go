package spread

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/spread/spreadpb"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const (
	methodAsk = "topology/ask"

	// A node asks one peer, drawn at random, every askEvery. It goes on to the next after only askSoon
	// if that peer is silent, and until firstAnswers have answered, since its neighbours may have been away with it.
	askEvery, askSoon = 10 * time.Second, time.Second
	firstAnswers      = 3

	// complainEvery spaces the log's lines about a problem that lasts.
	complainEvery = 5 * time.Minute
)

// Run fetches what the node has missed, until ctx ends. Once it has returned, the Keeper adopts nothing more.
func (k *Keeper) Run(ctx context.Context) {
	var complained time.Time
	for answers := 0; ctx.Err() == nil; {
		answered, problem := k.catchUp(ctx)
		if problem != nil && time.Since(complained) >= complainEvery {
			k.config.Logger.Error("the topology needs attention", "err", problem)
			complained = time.Now()
		}
		pause := askSoon
		if answered {
			answers++
		}
		if answered && answers >= firstAnswers {
			pause = askEvery
		}
		sleep.For(ctx, pause)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stopped = true
}

// catchUp saves what has yet to be saved, and asks one peer for a newer topology.
func (k *Keeper) catchUp(ctx context.Context) (answered bool, problem error) {
	k.mu.Lock()
	unsaved := cmp.Or(k.save(), k.savePromises())
	after := k.current.Version - 1 // A node that has read a version from its file still lacks the signature.
	if k.handed != nil {
		after = max(after, k.handed.Version)
	}
	nodes := k.current.Nodes
	k.mu.Unlock()

	peer := nodes[rand.IntN(len(nodes)-1)]
	if peer.Name == k.config.Name {
		peer = nodes[len(nodes)-1]
	}
	answer, err := ask(ctx, k.config.Peers, peer, after)
	if err != nil {
		return false, unsaved
	}
	if err := k.learn(answer); err != nil {
		return true, fmt.Errorf("%s has version %d: %w", peer.Name, answer.Version, err)
	}
	return true, unsaved
}

// errFromFile is why a node that goes by a version has no text of it to give.
var errFromFile = errors.New("it has read that from a file, and only a topology that was handed over spreads: run `fanout spread`")

func (k *Keeper) learn(answer *spreadpb.Answer) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(answer.Text) > 0 {
		d, err := open(answer.Text, k.config.Credentials)
		if err == nil && d.Version >= k.current.Version { // or else it was overtaken on its way
			err = k.take(d)
		}
		if err != nil {
			return err
		}
	}
	switch own := k.current.Version; {
	case answer.Version == int64(own) && !bytes.Equal(answer.Digest, k.digest):
		return topology.ErrTwoOfVersion(own)
	case answer.Version > int64(own) && k.handed != nil: // In a cluster that goes by files alone, this node's is on its way.
		return errFromFile
	}
	return nil
}

// ask uses a link of its own, and closes it. Otherwise every node would in time have a link to every other.
func ask(ctx context.Context, from *transport.Peers, peer topology.Node, after int) (*spreadpb.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	peers := from.Visiting(peer)
	defer peers.Close()
	var answer spreadpb.Answer
	reply, err := peers.Get(peer.Name).Call(ctx, methodAsk, wire.Marshal(&spreadpb.Question{After: int64(after)}))
	return &answer, cmp.Or(err, wire.Unmarshal(reply, &answer))
}

func (k *Keeper) answer(_ context.Context, request []byte) ([]byte, error) {
	var q spreadpb.Question
	if err := wire.Unmarshal(request, &q); err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	answer := &spreadpb.Answer{Version: int64(k.current.Version), Digest: k.digest}
	if k.handed != nil && int64(k.handed.Version) > q.After {
		answer.Text = k.handed.text
	}
	return wire.Marshal(answer), nil
}

// Join fetches the topology from whichever node has an RPC address. Without credentials, peers need not know their cluster's name.
func Join(ctx context.Context, peers *transport.Peers, credentials certs.File, address string) (*Document, error) {
	answer, err := ask(ctx, peers, topology.Node{Name: transport.Anyone, RPC: address}, -1)
	if err != nil {
		return nil, err
	}
	if len(answer.Text) > 0 {
		if d, err := open(answer.Text, credentials); err != nil || int64(d.Version) >= answer.Version {
			return d, err
		}
	}
	return nil, fmt.Errorf("that node has version %d of the topology: %w", answer.Version, errFromFile)
}
