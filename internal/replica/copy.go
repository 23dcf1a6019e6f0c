package replica

import (
	"context"
	"errors"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/replica/transfer"
)

// This file joins the core to package transfer, at both ends of a copy.

const methodEntries = "entries"

func (n *Node) fetchExcerpt(shard int, from string, after uint64, done func(excerpt, error)) {
	n.run(func() func() {
		x, err := n.askExcerpt(n.ctx, shard, from, after)
		return func() { done(x, err) }
	})
}

func (n *Node) askExcerpt(ctx context.Context, shard int, from string, after uint64) (excerpt, error) {
	reply, err := n.pacer.Fetch(ctx, from, methodEntries, func(maxBytes int) []byte {
		var request wire.Encoder
		request.Int(shard)
		request.Uvarint(after)
		request.Int(maxBytes)
		return request.B
	})
	if err != nil {
		return excerpt{}, err
	}
	return decodeExcerpt(reply, after)
}

func (n *Node) serveExcerpt(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	shard, after, maxBytes := d.Int(), decodeNumber(d), min(d.Int(), applyBytes)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	g, err := n.groupAskedFor(shard)
	if err != nil {
		return nil, err
	}
	var given excerpt // read only after done, since the core may answer a caller that has left
	err = n.post(ctx, func(done func(error)) {
		g.giveExcerpt(after, maxBytes, func(x excerpt) { given = x; done(nil) })
	})
	if err != nil {
		return nil, err
	}
	return given.encode(), nil
}

func (n *Node) groupAskedFor(shard int) (*Group, error) {
	if g := n.Group(shard); g != nil {
		return g, nil
	}
	return nil, failure.New(failure.Unavailable, "%s does not hold shard %d", n.cfg.Name, shard)
}

func (n *Node) fetchSnapshot(shard int, sources []string, atLeast uint64, done func(string, string, base, error)) {
	into := target{n, n.Group(shard)}
	n.run(func() func() {
		var at base
		from, dir, encoded, err := n.downloads.Fetch(n.ctx, shard, into, sources, atLeast)
		if err == nil {
			at, err = parseBase(encoded)
		}
		return func() { done(from, dir, at, err) }
	})
}

func (n *Node) copyOf(shard int) (transfer.Copy, bool) { return n.downloads.Of(shard) }
func (n *Node) discard(shard int)                      { n.downloads.Discard(shard) }
func (n *Node) diskSpace() (free, total int64)         { return transfer.DiskSpace(n.cfg.Dir) }

// A target is a replica as its download sees it, from another goroutine.
type target struct {
	node *Node
	*Group
}

func (t target) Reuse(name, dir string) bool { return t.machine.Reuse(name, dir) }

func (t target) Clear() error { return t.node.post(t.node.ctx, t.makeRoom) }

// Offers returns the snapshots that Offer has made.
func (n *Node) Offers() *transfer.Offers { return n.offers }

// Offer makes a snapshot of a shard for a reader. Its Base is what Restore takes. If the machine has
// not yet saved the index that is asked for, Offer asks for a checkpoint and fails as unavailable.
func (n *Node) Offer(reader string, request snapshot.Open) (snapshot.Snapshot, error) {
	g, err := n.groupAskedFor(request.Shard)
	if err != nil {
		return snapshot.Snapshot{}, err
	}
	var at base
	s, err := n.offers.Make(reader, g.shard, func(dir string) ([]byte, error) {
		// The machine is waited for even if the caller leaves, since it writes to dir.
		if err := n.post(n.ctx, func(done func(error)) {
			g.export(dir, request.Index, func(b base, err error) { at = b; done(err) })
		}); err != nil {
			return nil, err
		}
		return at.bytes(), nil
	})
	if err == nil {
		s.Children = at.configuration.births.childrenOf(g.shard)
	}
	return s, err
}

// offerToPeer gives a peer the same snapshot again while entries can follow it, so that no compaction
// here breaks a copy that was interrupted.
func (n *Node) offerToPeer(ctx context.Context, peer string, request snapshot.Open) (snapshot.Snapshot, error) {
	s, open := n.offers.Find(peer, request.Shard)
	if g := n.Group(request.Shard); open && g != nil {
		outdated := errors.New("outdated")
		err := n.post(ctx, func(done func(error)) {
			at, err := parseBase(s.Base)
			if !g.continues(at) {
				err = outdated
			}
			done(err)
		})
		if !errors.Is(err, outdated) {
			return s, err
		}
	}
	return n.Offer(peer, request)
}
