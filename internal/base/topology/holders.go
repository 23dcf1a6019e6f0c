package topology

import (
	"slices"
	"strings"
)

// "The stores of a shard" can mean four things:
//
//	wanted     Topology.Shards: where it should be. In a move, none of them need have it yet.
//	possible   Topology.Candidates: where to look for it.
//	heard of   feed.Watcher.Holders: a query node's guess, which may lack some.
//	committed  Committed: those that may answer for it, by its own log.
//
// Any of them will do to find one replica. Whatever needs all replicas must go by the last.

// Committed is the holders in a committed configuration of a shard. It can be compared. The zero value names none.
type Committed struct {
	packed string // each name, followed by a zero byte
}

// CommittedTo is for the replica that has the configuration, and for those that it tells.
func CommittedTo(stores []string) Committed {
	var c Committed
	for _, name := range stores {
		c.packed += name + "\x00"
	}
	return c
}

// Stores returns the holders' names.
func (c Committed) Stores() []string {
	names := strings.Split(c.packed, "\x00")
	return names[:len(names)-1]
}

// Is reports whether c is CommittedTo(stores), and allocates nothing.
func (c Committed) Is(stores []string) bool {
	rest := c.packed
	for _, name := range stores {
		first, after, found := strings.Cut(rest, "\x00")
		if !found || first != name {
			return false
		}
		rest = after
	}
	return rest == ""
}

// Candidates returns the listed stores that may have a replica of a shard. After an edit by hand, any may.
func (t *Topology) Candidates(shard int) []string {
	if t.Recorded() == 0 {
		return t.Stores()
	}
	return slices.DeleteFunc(t.MayHold(shard), func(name string) bool {
		_, listed := t.Node(name)
		return !listed
	})
}
