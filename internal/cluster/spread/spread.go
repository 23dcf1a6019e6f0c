// Package spread brings a topology that an operator has handed to one node to all the others.
//
// A node's version only rises, and it never takes a second topology under one version. A node with
// credentials takes only what the cluster's authority has signed, so it need not trust the peer that brings it.
// No shard takes part, since `fanout recover` needs a new topology just when a shard has no quorum.
//
// A topology that a node has only read from its own file does not spread.
//
//	document.go  the text that travels, and its signature
//	saved.go     the copy in a node's data folder
//	handover.go  from the operator to every node in reach
//	promises.go  the splits that a node has agreed to, and that others may have made
//	file.go      when a store follows its own file
//	ask.go       to a node that was away, or is new
package spread

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Config is what a Keeper needs of its node.
type Config struct {
	Name, Dir   string
	Credentials certs.File
	// Topology is the one that the node starts with. Handed is the last that was handed over, or nil.
	Topology *topology.Topology
	Handed   *Document
	// Check says whether the node could go by a topology, and Adopt has it do so. No two calls overlap.
	Check, Adopt func(*topology.Topology) error
	Peers        *transport.Peers
	Logger       *slog.Logger
}

// A Keeper makes every change of one node's topology.
type Keeper struct {
	config Config

	mu       sync.Mutex
	current  *topology.Topology
	digest   []byte // of current
	handed   *Document
	saved    *Document // is not handed while the disk refuses that
	proposed proposal
	putOff   putOff
	promises promises
	stopped  bool
}

// New returns a Keeper. The caller has it Serve, and then Run.
func New(config Config) *Keeper {
	return &Keeper{config: config, current: config.Topology, digest: config.Topology.Digest(), handed: config.Handed, promises: loadPromises(config)}
}

// Serve has the node answer other nodes' Keepers.
func (k *Keeper) Serve(server *transport.Server) {
	server.Share(methodPropose, methodDecide, methodAsk)
	server.InTurn(methodPropose, methodAsk)
	server.Handle(methodPropose, withVerdict(k.consider))
	server.Handle(methodDecide, withVerdict(k.decide))
	server.Handle(methodAsk, k.answer)
}

// ChecksSignatures reports whether the node takes only what its authority has signed.
func (k *Keeper) ChecksSignatures() bool { return k.config.Credentials != "" }

// FollowFile adopts the topology of the node's own file, unless a newer one has been handed over.
func (k *Keeper) FollowFile(t *topology.Topology) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.handed != nil && t.Cluster == k.handed.Cluster && t.Version < k.handed.Version {
		return nil
	}
	if err := k.check(t); err != nil {
		return err
	}
	return k.adopt(t)
}

var errStopped = errors.New("the node is stopping")

func (k *Keeper) check(t *topology.Topology) error {
	if k.stopped {
		return errStopped
	}
	if err := t.CheckReplaces(k.current); err != nil {
		return err
	}
	return k.config.Check(t)
}

func (k *Keeper) adopt(t *topology.Topology) error {
	if t.Version == k.current.Version {
		return nil
	}
	if err := k.config.Adopt(t); err != nil {
		return err
	}
	k.current, k.digest = t, t.Digest()
	k.config.Logger.Info("following a new topology", "version", t.Version)
	return nil
}

// take saves and adopts a document whose signature has been checked. The caller holds k.mu.
//
// It goes on if the disk refuses, since a new topology is how a full store is relieved. Run saves it later.
func (k *Keeper) take(d *Document) error {
	if err := cmp.Or(k.check(d.Topology), k.checkNotSuperseded(d)); err != nil {
		return err
	}
	k.handed = d
	_ = k.save() // Run reports a failure that lasts.
	return k.adopt(d.Topology)
}

// save brings the data folder's copy up to date. The caller holds k.mu.
func (k *Keeper) save() error {
	if k.saved == k.handed {
		return nil
	}
	if err := k.handed.saveIn(k.config.Dir); err != nil {
		return fmt.Errorf("version %d cannot be saved, so after a restart it must be fetched again: %w", k.handed.Version, err)
	}
	k.saved = k.handed
	return nil
}
