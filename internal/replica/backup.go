package replica

import "github.com/fanoutdb/fanout/internal/base/wire"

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
