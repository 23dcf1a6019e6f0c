package transport

import (
	"io"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	// linksPerPeer has room for two links (see Peers.Apart) that their peer has given up, beside those that replace them.
	linksPerPeer = 4
	// callBytes is what a call takes beside its body: a context, and a goroutine if it waits.
	callBytes = 12 << 10
	// SmallReply is the part of that for its reply. For a larger one a handler must reserve memory, or run InTurn.
	SmallReply = 4 << 10
	// turns is how many calls of such a method one link runs at once.
	turns = 4
	// linkBytes is what each link has for each method, whatever else goes on. So a node's polls are never refused.
	linkBytes = 96 << 10
	// ownParts is how many methods may fill their own parts at once.
	ownParts = 3
)

// quotas bound what peers can make a server hold. Pings and one-way messages need none, since the link's reader handles them.
//
// A call that finds no room is refused. Were it left unread, then pings, Raft's messages and
// the cancellations that would make room would all wait behind it.
type quotas struct {
	mu      sync.Mutex
	seats   map[string][]seat // by peer, oldest first
	own     *budget.Account   // all methods' own parts
	methods map[string][]*budget.Account
}

type seat struct {
	link     io.Closer
	accepted time.Time
}

// seat counts a peer's link until leave is called. If that makes too many, it closes the one that was accepted first.
func (s *Server) seat(peer string, link io.Closer, accepted time.Time) (leave func()) {
	if s.Memory == nil {
		return func() {}
	}
	q := &s.quotas
	q.mu.Lock()
	defer q.mu.Unlock()
	seats := append(q.seats[peer], seat{link, accepted})
	slices.SortStableFunc(seats, func(a, b seat) int { return a.accepted.Compare(b.accepted) })
	if len(seats) > linksPerPeer {
		_ = seats[0].link.Close()
		seats = slices.Delete(seats, 0, 1)
	}
	q.seats[peer] = seats
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.seats[peer] = slices.DeleteFunc(q.seats[peer], func(s seat) bool { return s.link == link }); len(q.seats[peer]) == 0 {
			delete(q.seats, peer)
		}
	}
}

// A hold is the memory of one call.
type hold struct {
	from  *budget.Account
	bytes int64
}

func (h hold) release() { h.from.Release(h.bytes) }

// callHolder returns what reserves the calls of one link, for its reader alone. A call takes the
// link's own room for its method, or else the method's own part, or else borrows from the pool.
func (s *Server) callHolder() func(method string, bytes int64) (hold, error) {
	if s.Memory == nil {
		return nil
	}
	accounts := map[string][]*budget.Account{}
	return func(method string, bytes int64) (hold, error) {
		known := method
		if s.handlers[method] == nil {
			known = ""
		}
		if accounts[known] == nil {
			accounts[known] = append([]*budget.Account{besidePool(linkBytes)}, s.accountsOf(known)...)
		}
		for _, account := range accounts[known] {
			if account.Reserve(bytes) == nil {
				return hold{account, bytes}, nil
			}
		}
		return hold{}, failure.New(failure.Busy, "%s has no memory for more calls of %q: try again, or raise --memory-limit", s.id.Node, method)
	}
}

// accountsOf returns a method's own part, which holds an ordinary number of its calls whatever queries do, and its loan.
func (s *Server) accountsOf(method string) []*budget.Account {
	q, part := &s.quotas, max(s.Memory.Size()/8, 2*(largeBody+callBytes))
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.own == nil {
		q.own = besidePool(ownParts * part)
	}
	if q.methods[method] == nil {
		q.methods[method] = []*budget.Account{q.own.WithQuota(part), s.Memory.Open().WithQuota(s.Memory.Size() / 2)}
	}
	return q.methods[method]
}

func besidePool(bytes int64) *budget.Account { return (*budget.Account)(nil).WithQuota(bytes) }
