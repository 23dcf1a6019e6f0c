package replica

import (
	"context"
	"fmt"
	"math"
	"slices"
)

// An Eraser is a Machine whose entries can delete data. The entries that had brought that data are then
// dropped from the node's disk as soon as that is safe, and not only once the log is long.
type Eraser interface {
	// ErasedAt returns the index of the last such entry that has been applied, or 0. It may be called at any time.
	ErasedAt() uint64
	// Purged returns ErasedAt, and whether the machine's files have lost all that was deleted up to there. It too may be called at any time.
	Purged() (through uint64, done bool)
}

// hurriesLog notes which replicas have dropped the entries up to their last deletion, and reports whether any has yet to cut them.
// So it does for a shard that has left, of whose deletions the store will not hear.
func (c *core) hurriesLog() (hurries bool) {
	for _, l := range c.tombstones {
		if l.lingers() {
			hurries = true
			l.dirty = l.dirty || c.file.Segments() == 1 // nothing else may come to begin the next
		}
	}
	for _, g := range c.held() {
		eraser, ok := g.machine.(Eraser)
		if !ok {
			continue
		}
		switch at := eraser.ErasedAt(); {
		case at == g.erasedThrough:
		case at > g.log.base.index:
			hurries = hurries || at <= g.log.commit
		case g.log.lingers():
			hurries = true
		case !slices.ContainsFunc(c.archive.files, func(f archiveFile) bool { return f.shard == g.shard && f.first <= at }):
			g.erasedThrough = at
		}
	}
	return hurries
}

func (n *Node) purgedThrough(shard int) uint64 {
	g := n.Group(shard)
	if g == nil {
		return 0
	}
	if eraser, ok := g.machine.(Eraser); ok {
		if through, done := eraser.Purged(); done {
			return through
		}
	}
	return 0
}

// HasUnpurgedCopies reports whether a snapshot on its way to or from this replica may have what its Eraser has deleted.
func (g *Group) HasUnpurgedCopies() bool {
	_, downloading := g.core.host.copyOf(g.shard)
	at := g.machine.(Eraser).ErasedAt()
	return at > 0 && downloading || g.core.offers.Unpurged(g.shard, at)
}

// EndUnpurgedOffers ends those of them that their readers seem to have abandoned.
func (g *Group) EndUnpurgedOffers() {
	g.core.offers.EndUnpurged(g.shard, g.machine.(Eraser).ErasedAt())
}

// Leftovers names something that the store still has of a shard that has left it, or returns "". It ends abandoned offers of such shards.
func (n *Node) Leftovers(ctx context.Context) (string, error) {
	var left string // read only after done, since the core may answer a caller that has left
	err := n.post(ctx, func(done func(error)) {
		c := n.core
		for shard, l := range c.tombstones {
			c.offers.EndUnpurged(shard, math.MaxUint64)
			if l.lingers() || slices.ContainsFunc(c.archive.files, func(f archiveFile) bool { return f.shard == shard }) {
				left = fmt.Sprintf("the log of shard %d, which has left it", shard)
			} else if c.offers.Unpurged(shard, math.MaxUint64) {
				left = fmt.Sprintf("a snapshot of shard %d, which has left it", shard)
			}
		}
		done(nil)
	})
	if err != nil {
		return "", err
	}
	return left, nil
}
