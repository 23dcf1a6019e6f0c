package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

const (
	// caughtUpWithin is how far a replica's safe time may trail its shard's clock. On a
	// healthy cluster every write shows within that time.
	caughtUpWithin = 5 * time.Second
	// stuckAfter is how long a read may wait for the disk before queries go to other replicas.
	stuckAfter = time.Second
	// leastFreeBytes is the room below which a disk counts as full, even while
	// small writes still fit into blocks that its files already have.
	leastFreeBytes = 1 << 20
)

// Ready returns nil while every replica is caught up and can take writes, and otherwise says which cannot.
func (n *Node) Ready() error {
	var all []error
	diskProblem := n.diskProblem()
	for _, r := range n.Shards() {
		if problem := n.problem(r, r.Status(), diskProblem); problem != "" {
			all = append(all, fmt.Errorf("shard %d on %s: %s", r.ID, n.config.Name, problem))
		}
	}
	t := n.topology.Load()
	for _, id := range t.ShardsOn(n.config.Name) {
		if split := t.SplitOf(id); split != nil && !n.hasHash(split.From) && n.Shard(id) == nil {
			all = append(all, fmt.Errorf("shard %d on %s: its replica has yet to be opened", id, n.config.Name))
		}
	}
	return errors.Join(all...)
}

// hasHash reports whether a hash is in the range of some replica. Until a shard has split off, its hashes are in its parent's.
func (n *Node) hasHash(h topology.Hash) bool {
	return slices.ContainsFunc(n.Shards(), func(r *shard.Replica) bool { return r.Range().Has(h) })
}

// problem says why a replica could not take over the work of one of its peers, or is empty. Both
// /-/ready and `fanout status` go by it.
func (n *Node) problem(r *shard.Replica, s shard.Status, diskProblem string) string {
	s.Problem = cmp.Or(s.Problem, diskProblem)
	if problem := s.Explain(); problem != "" {
		return problem
	}
	if lag := time.Duration(s.Now-s.SafeTime) * time.Millisecond; lag > caughtUpWithin {
		return fmt.Sprintf("%s, and is %s behind", n.progress(s).Shortfall(), lag.Round(time.Second))
	}
	return n.bucketProblem(r)
}

// A diskLook is what a report says of the disk.
type diskLook struct {
	at       time.Time
	problem  string
	setAside []string
}

// lookAtDisk looks once for the polls of one beat, and not for each read that catches up.
func (n *Node) lookAtDisk() *diskLook {
	const life = 250 * time.Millisecond
	look := n.diskLook.Load()
	if look == nil || monotonic.Since(look.at) >= life {
		last := look
		look = &diskLook{monotonic.Now(), n.diskProblem(), copiesSetAside(n.config.Dir)}
		n.diskLook.CompareAndSwap(last, look)
	}
	return look
}

// outdateDiskLook has the next report look again, even if another is looking just now.
func (n *Node) outdateDiskLook() { n.diskLook.Store(new(diskLook)) }

func (n *Node) diskProblem() string {
	if wait := mapped.LongestWait(); wait > caughtUpWithin {
		return fmt.Sprintf("a read from its disk has hung for %s", wait.Round(time.Second))
	}
	var disk unix.Statfs_t
	if err := unix.Statfs(n.config.Dir, &disk); err != nil {
		return fmt.Sprintf("cannot reach its data folder (%v)", err)
	}
	// A file system without a fixed size, or a fixed number of files, reports a total of 0.
	if disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < leastFreeBytes || disk.Files > 0 && disk.Ffree == 0 {
		return "its disk is full: free some space"
	}
	return ""
}
