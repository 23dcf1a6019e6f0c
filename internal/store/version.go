package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
)

// resumeVersion puts the version of a data folder in force, and has the folder follow each rise.
//
// A folder that is older than this build can write is first marked as converted, which shuts out the build that wrote it.
// So the store refuses to do that while a peer still runs that build: the operator can then still go back.
func (id identity) resumeVersion(config Config) error {
	save := func(mark version.Mark) error {
		id.Mark = mark
		if err := id.save(config.Dir); err != nil {
			return err
		}
		config.Logger.Info("the data folder has moved to a new cluster version, so earlier releases will refuse it", "version", mark.Version)
		return nil
	}
	if id.Version < version.Oldest {
		if err := upgrade.Ask(context.Background(), config.Peers, partners(config.Topology, config.Name)).Compatible(); err != nil {
			return fmt.Errorf("%s is at cluster version %d and has not been changed, since %w; stop every node before you start any on this release", config.Dir, id.Version, err)
		}
		if err := save(version.Oldest.Mark()); err != nil {
			return err
		}
	}
	config.Peers.Version().Resume(id.Version, save)
	return nil
}

// partners returns the stores that may share a shard with the named one.
func partners(t *topology.Topology, name string) []topology.Node {
	shares := map[string]bool{}
	for shard := range t.Shards {
		if stores := t.Candidates(shard); slices.Contains(stores, name) {
			for _, other := range stores {
				shares[other] = other != name
			}
		}
	}
	return slices.DeleteFunc(t.WithRole(topology.Store), func(other topology.Node) bool { return !shares[other.Name] })
}

// identity returns that of the store's data folder as it is now.
func (n *Node) identity() identity {
	id := n.id
	id.Mark = n.config.Peers.Version().Get().Mark()
	return id
}

// storedVersion is upgrade.Node.Stored.
func (n *Node) storedVersion() version.Cluster {
	stored := n.config.Peers.Version().Get()
	for _, r := range n.Shards() {
		stored = min(stored, r.StoredVersion())
	}
	return stored
}

// hearOfVersion lets a store without shards, which no log tells of an upgrade, follow the query nodes.
func (n *Node) hearOfVersion(v version.Cluster) {
	if inForce := n.config.Peers.Version(); v > inForce.Get() && len(n.raft.Groups()) == 0 {
		_ = inForce.Raise(v) // The next poll tries again, and `fanout upgrade` shows the store as behind.
	}
}

// writtenSeriesBytes is what a series that is being written takes of Config.HeadBytes. See docs/capacity.md.
const writtenSeriesBytes = 256

func (n *Node) countPairs() (upgrade.Pairs, error) {
	p := upgrade.Pairs{Room: n.config.HeadBytes / writtenSeriesBytes}
	for _, r := range n.Shards() {
		if err := r.CountPairs(&p); err != nil {
			return p, err
		}
	}
	return p, nil
}
