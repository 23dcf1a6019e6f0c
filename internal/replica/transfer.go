package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A replica that catches up pulls what it lacks, one piece at a time: entries
// by index, and the files of a snapshot by offset.
const (
	methodEntries = "entries"
	methodOffer   = "snapshot"
	methodPiece   = "snapshot-piece"
	methodRelease = "snapshot-release"

	maxPieceBytes = 2 << 20
	minPieceBytes = maxPieceBytes >> 8
	// queueDelay is how long pieces may hold up the heartbeats that share their link.
	queueDelay = 150 * time.Millisecond
	// stuckAfter ends a call to a peer that answers pings and nothing else.
	stuckAfter = 2 * time.Minute
)

// A pacer keeps a store's catch-up within its rate limit, and sizes pieces to the
// link. A piece should take about queueDelay longer than the fastest did: that
// keeps a link busy whatever its speed and round trip, and its queue short.
type pacer struct {
	limit   *rate.Limiter // its burst is the largest piece
	fetched atomic.Int64  // bytes

	mu    sync.Mutex
	links map[string]*pacedLink // by peer; all shards use the same size, and so get equal shares
}

type pacedLink struct {
	pieceBytes int
	fastest    time.Duration
}

func newPacer(bytesPerSecond int64) *pacer {
	limit := rate.NewLimiter(rate.Inf, maxPieceBytes)
	if bytesPerSecond > 0 {
		limit = rate.NewLimiter(rate.Limit(bytesPerSecond), int(min(max(bytesPerSecond/8, minPieceBytes), maxPieceBytes)))
	}
	return &pacer{limit: limit, links: map[string]*pacedLink{}}
}

func (p *pacer) pieceBytes(from string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links[from] == nil {
		p.links[from] = &pacedLink{pieceBytes: minPieceBytes}
	}
	return p.links[from].pieceBytes
}

// note takes in how long a piece took, and waits for the rate limit.
func (p *pacer) note(ctx context.Context, from string, bytes int, took time.Duration) error {
	p.fetched.Add(int64(bytes))
	p.mu.Lock()
	l := p.links[from]
	if l.pieceBytes == minPieceBytes || took < l.fastest {
		l.fastest = took // if even the smallest pieces are slow, the cause is not their size
	}
	if took > l.fastest+queueDelay {
		l.pieceBytes = max(l.pieceBytes*3/4, minPieceBytes)
	} else if 2*bytes >= l.pieceBytes {
		l.pieceBytes = min(l.pieceBytes*5/4, p.limit.Burst())
	}
	p.mu.Unlock()
	for ; bytes > 0; bytes -= p.limit.Burst() { // one entry can be larger than a piece
		if err := p.limit.WaitN(ctx, min(bytes, p.limit.Burst())); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) call(to, method string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(n.ctx, stuckAfter)
	defer cancel()
	return n.cfg.Peers.Get(to).Call(ctx, method, request)
}

// fetchPiece ends a request with the most bytes that the reply should have, and makes the call.
func (n *Node) fetchPiece(from, method string, request wire.Encoder) ([]byte, error) {
	request.Int(n.pacer.pieceBytes(from))
	start := time.Now()
	reply, err := n.call(from, method, request.B)
	if err != nil {
		return nil, err
	}
	return reply, n.pacer.note(n.ctx, from, len(reply), time.Since(start))
}

func (b entriesReply) encode() []byte {
	size := 256
	for _, entry := range b.entries {
		size += 24 + len(entry.Data)
	}
	e := wire.Encoder{B: make([]byte, 0, size)}
	e.Uvarint(b.priorTerm)
	e.Count(len(b.entries))
	for _, entry := range b.entries {
		encodeEntry(&e, entry)
	}
	b.tip.encode(&e)
	return e.B
}

func decodeEntriesReply(reply []byte, after uint64) (entriesReply, error) {
	d := wire.NewDecoder(reply)
	b := entriesReply{priorTerm: d.Uvarint()}
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		entry := decodeEntry(d)
		if after++; entry.GetIndex() != after {
			d.Fail(wire.ErrMalformed)
		}
		b.entries = append(b.entries, entry)
	}
	b.tip = decodeBase(d)
	return b, d.Finish()
}

func (n *Node) fetchEntries(shard int, from string, after uint64, done func(entriesReply, error)) {
	n.run(func() func() {
		var request wire.Encoder
		request.Int(shard)
		request.Uvarint(after)
		var b entriesReply
		reply, err := n.fetchPiece(from, methodEntries, request)
		if err == nil {
			b, err = decodeEntriesReply(reply, after)
		}
		return func() { done(b, err) }
	})
}

func (n *Node) serveEntries(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	shard, after, maxBytes := d.Int(), d.Uvarint(), min(d.Int(), applyBytes)
	g, err := n.groupAskedFor(shard, d)
	if err != nil {
		return nil, err
	}
	var given entriesReply // read only after done, since the core may answer a caller that has left
	err = n.post(ctx, func(done func(error)) {
		g.giveEntries(after, maxBytes, func(b entriesReply) { given = b; done(nil) })
	})
	if err != nil {
		return nil, err
	}
	return given.encode(), nil
}

// groupAskedFor ends the decoding of a request that names a shard.
func (n *Node) groupAskedFor(shard int, request *wire.Decoder) (*Group, error) {
	if err := request.Finish(); err != nil {
		return nil, err
	}
	if g := n.Group(shard); g != nil {
		return g, nil
	}
	return nil, failure.New(failure.Unavailable, "%s does not hold shard %d", n.cfg.Name, shard)
}

// diskSpace reports a disk whose size is unknown as vast. If that disk does fill up, the writes to it
// fail.
func (n *Node) diskSpace() (free, total int64) {
	var s unix.Statfs_t
	if unix.Statfs(n.cfg.Dir, &s) != nil || s.Blocks == 0 {
		return 1 << 50, 1 << 50
	}
	return int64(s.Bavail) * int64(s.Bsize), int64(s.Blocks-s.Bfree+s.Bavail) * int64(s.Bsize)
}
