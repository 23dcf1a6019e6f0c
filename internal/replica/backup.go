package replica

import (
	"fmt"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// backupKey names a shard's offer to a backup. No store has an empty name.
func backupKey(shard int) offerKey { return offerKey{shard, ""} }

// Export puts a snapshot of g's machine into a folder, and returns the log's base at that snapshot,
// which Restore takes. If the machine has not yet saved index atLeast, Export asks for a checkpoint
// and fails as unavailable. The folder lasts until Unexport or the next Export, or until Exported has
// not been called for some minutes.
func (n *Node) Export(g *Group, atLeast uint64) (dir string, base []byte, err error) {
	o, err := n.newOffer(g, atLeast)
	if err != nil {
		return "", nil, err
	}
	n.offers.add(backupKey(g.shard), o)
	var e wire.Encoder
	o.at.encode(&e)
	return o.dir, e.B, nil
}

// Exported returns the folder of a shard's last Export, or "" if that is gone.
func (n *Node) Exported(shard int) string {
	if o := n.offers.use(backupKey(shard)); o != nil {
		return o.dir
	}
	return ""
}

// Unexport deletes that folder.
func (n *Node) Unexport(shard int) { n.offers.withdraw(backupKey(shard)) }

// Restore writes the first log of a store whose machines come from Export. bases are by shard.
//
// In a new cluster, each shard's group begins at its base, on the stores that shards names. In the
// cluster that was backed up, the result equals an old copy of the store's disk. So it is as safe as
// any old disk, even if the store's peers have kept running.
func Restore(dir, name string, shards [][]string, bases [][]byte, newCluster bool) error {
	return foundAt(logIn(dir), name, shards, func(shard int) (base, error) {
		d := wire.NewDecoder(bases[shard])
		b, stores := decodeBase(d), shards[shard]
		if newCluster {
			b.configuration = configuration{index: b.index, holders: stores, voters: stores, fork: b.configuration.fork}
		} else if was := b.configuration.holders; d.Err() == nil && !slices.Equal(slices.Sorted(slices.Values(was)), slices.Sorted(slices.Values(stores))) {
			return b, fmt.Errorf("shard %d was on %v, and the topology has it on %v: use the topology of that time, or that of a new cluster", shard, was, stores)
		}
		return b, d.Finish()
	})
}
