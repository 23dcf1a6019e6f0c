// Package transfer moves a shard's bytes between stores, and makes no decision of Raft's.
//
// The receiver pulls one piece at a time, so a copy can stop and resume anywhere, and never fills the
// link that heartbeats share. There is one way to copy files: a peer and a backup both read an offer,
// by the messages of package snapshot.
//
//	transfer.go   calls, paced to the link
//	offer.go      the source's end of a snapshot's copy
//	download.go   the receiver's end
//	progress.go   how far a catch-up has come, and whether it will end
package transfer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const (
	minPieceBytes = snapshot.PieceBytes >> 8
	// queueDelay is how long pieces may hold up the heartbeats that share their link.
	queueDelay = 150 * time.Millisecond
	// stuckAfter ends a call to a peer that answers pings and nothing else.
	stuckAfter = 2 * time.Minute
)

// A Pacer keeps a store's catch-up within its rate limit, and sizes pieces to the
// link. A piece should take about queueDelay longer than the fastest did: that
// keeps a link busy whatever its speed and round trip, and its queue short.
type Pacer struct {
	peers   *transport.Peers
	limit   *rate.Limiter // its burst is the largest piece
	fetched atomic.Int64  // bytes

	mu    sync.Mutex
	links map[string]*pacedLink // by peer; all shards use the same size, and so get equal shares
}

type pacedLink struct {
	pieceBytes int
	fastest    time.Duration
}

// NewPacer takes a limit of 0 for none.
func NewPacer(peers *transport.Peers, bytesPerSecond int64) *Pacer {
	limit := rate.NewLimiter(rate.Inf, snapshot.PieceBytes)
	if bytesPerSecond > 0 {
		limit = rate.NewLimiter(rate.Limit(bytesPerSecond), int(min(max(bytesPerSecond/8, minPieceBytes), snapshot.PieceBytes)))
	}
	return &Pacer{peers: peers, limit: limit, links: map[string]*pacedLink{}}
}

func (p *Pacer) pieceBytes(from string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links[from] == nil {
		p.links[from] = &pacedLink{pieceBytes: minPieceBytes}
	}
	return p.links[from].pieceBytes
}

// note takes in how long a piece took, and waits for the rate limit.
func (p *Pacer) note(ctx context.Context, from string, bytes int, took time.Duration) error {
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

// Fetched returns the bytes of all pieces so far.
func (p *Pacer) Fetched() int64 { return p.fetched.Load() }

func (p *Pacer) call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	return p.peers.Get(to).Call(ctx, method, request)
}

// Fetch calls a peer for a piece. request is given the most bytes that the reply should have.
func (p *Pacer) Fetch(ctx context.Context, from, method string, request func(maxBytes int) []byte) ([]byte, error) {
	start := time.Now()
	reply, err := p.call(ctx, from, method, request(p.pieceBytes(from)))
	if err != nil {
		return nil, err
	}
	return reply, p.note(ctx, from, len(reply), time.Since(start))
}

// DiskSpace reports a disk whose size is unknown as vast. If that disk does fill up, the writes to it
// fail.
func DiskSpace(dir string) (free, total int64) {
	var s unix.Statfs_t
	if unix.Statfs(dir, &s) != nil || s.Blocks == 0 {
		return 1 << 50, 1 << 50
	}
	return int64(s.Bavail) * int64(s.Bsize), int64(s.Blocks-s.Bfree+s.Bavail) * int64(s.Bsize)
}
