package topology

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
)

// Digest is the same for two topologies only if they say the same, however their files are laid out.
func (t *Topology) Digest() []byte {
	h := sha256.New()
	fmt.Fprintf(h, "%x %q", t.checksum(), t.Past.Checksum) // The checksum covers all but the nodes.
	for _, n := range t.Nodes {
		fmt.Fprintf(h, "%q %q %q %q %q %t", n.Name, n.Role, n.Zone, n.HTTP, n.RPC, n.Retired)
	}
	return h.Sum(nil)
}

// CheckReplaces fails unless t is the topology in use, or can follow it.
func (t *Topology) CheckReplaces(inUse *Topology) error {
	switch {
	case t.Cluster != inUse.Cluster:
		return fmt.Errorf("one is of cluster %q and the other of %q, and a cluster's name is fixed", t.Cluster, inUse.Cluster)
	case t.Version < inUse.Version:
		return fmt.Errorf("version %d is older than version %d, which is in use", t.Version, inUse.Version)
	case t.Version == inUse.Version && !bytes.Equal(t.Digest(), inUse.Digest()):
		return ErrTwoOfVersion(t.Version)
	}
	return cmp.Or(t.CheckShardsAfter(inUse), t.checkKeepsStores(inUse))
}

// checkKeepsStores refuses a topology that has never heard of stores which have shards, such as an old one under a new version.
// One that has removed them remembers that in its Past, unless that was done by hand. Such an edit may take a replica
// from a shard, but not its quorum. If versions lie between the two, nothing can be told.
func (t *Topology) checkKeepsStores(inUse *Topology) error {
	mayLose := Replicas
	if t.Recorded() != 0 && len(t.Past.Unknown) == 0 {
		mayLose = 0
	} else if t.Version == inUse.Version+1 {
		mayLose = Replicas / 2
	}
	listed := map[string]bool{}
	for _, n := range t.Nodes {
		listed[n.Name] = true
	}
	for shard, holders := range inUse.Shards[:min(len(inUse.Shards), len(t.Shards))] {
		lost := slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return listed[name] || slices.Contains(t.Past.Left[shard], name) })
		if len(lost) > mayLose {
			return fmt.Errorf("it lacks the stores %v, which have shard %d in version %d: make each change from the topology that is in use, and retire a store before you remove it", lost, shard, inUse.Version)
		}
	}
	return nil
}

// ErrTwoOfVersion refuses a second topology under one version.
func ErrTwoOfVersion(version int) error {
	return fmt.Errorf("two different topologies have version %d: give the right one a higher version", version)
}

// Newer returns whichever of two topologies can replace the other. a may be nil.
func Newer(a, b *Topology) (*Topology, error) {
	if a == nil {
		return b, nil
	}
	if a.Version < b.Version {
		a, b = b, a
	}
	return a, a.CheckReplaces(b)
}
