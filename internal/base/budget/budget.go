// Package budget keeps a node inside its memory, and a query inside its limits.
//
// Whatever grows with the data or the query is reserved before it is
// allocated. A request that is too large by itself fails for good; one that
// only finds the pool taken by others may be sent again. Large requests never
// get all of the pool, and neither do clients' reads, however small and many.
// So writes and rules always find room.
//
// An account can carry the context of its work, so whatever reserves memory
// also stops when that work is no longer wanted.
package budget

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A Pool is the memory that one node shares among its requests.
type Pool struct {
	// Limits hold for each account. Set them before opening any.
	Limits Limits
	// Overshoot, if it is set, is how far the Go runtime may pass its own memory limit. See collectFor.
	Overshoot int64

	node      string
	size      int64
	lasting   *Account
	used      atomic.Int64
	peak      atomic.Int64              // of used
	reads     atomic.Int64              // of used, what clients' reads hold
	refused   atomic.Pointer[time.Time] // when a write last found no room
	claim     atomic.Pointer[claim]     // the last of MakeRoom
	unchecked atomic.Int64              // bytes reserved since collectFor was last called
	// collecting is locked by collectFor, also while it waits for the collector.
	collecting sync.RWMutex
	promised   int64 // bytes of large reservations since collectFor last collected
}

// NewPool returns a pool of size bytes. Refusals name the node.
func NewPool(node string, size int64) *Pool {
	p := &Pool{node: node, size: size}
	p.lasting = p.Open()
	return p
}

func (p *Pool) Size() int64 { return p.size }
func (p *Pool) Used() int64 { return p.used.Load() }
func (p *Pool) Peak() int64 { return p.peak.Load() }

// ResetPeak starts the peak afresh. Nothing may reserve meanwhile, or the peak can miss it.
func (p *Pool) ResetPeak() { p.peak.Store(p.Used()) }

// A Class is how much of the pool's last eighth an account must leave free however little it holds, in eighths of that.
type Class int64

const (
	Vital   Class = 0 // writes, rules and the node's own work
	Instant Class = 1 // a client's instant query, which may be an alert's
	Bulk    Class = 4 // any other read of a client
)

// room returns how full the pool may get for an account that holds so many bytes. The more an account
// holds, the more of the last eighth it must leave for smaller accounts, up to all of it.
func (p *Pool) room(class Class, held int64) int64 {
	var leave int64
	if held > p.size/128 {
		leave = min(p.size/32+held, p.size/8)
	}
	return p.size - leave - (p.size/8-leave)/8*int64(class)
}

// Open starts a Vital account.
func (p *Pool) Open() *Account { return p.OpenAs(Vital) }

// OpenAs starts an account, which may hold all of the pool but what is kept for
// small ones. A nil pool gives a nil account.
func (p *Pool) OpenAs(class Class) *Account {
	if p == nil {
		return nil
	}
	return &Account{ledger: &ledger{pool: p, class: class, limit: p.room(class, p.size)}}
}

// Lasting returns the account of what the node keeps from one request to the next. It is never closed.
func (p *Pool) Lasting() *Account { return p.lasting }

// OpenBesideLasting is Open for a request that is sent again until it is taken or refused for good. It may hold
// only what the Lasting account leaves, so it is never told to wait for memory that will not come free.
func (p *Pool) OpenBesideLasting() *Account {
	return &Account{ledger: &ledger{pool: p, write: true, limit: p.room(Vital, p.size) - p.lasting.Held()}}
}

// An Account is one request's share of a pool. It is safe for concurrent use,
// and a nil account has no limit.
type Account struct {
	*ledger
	ctx context.Context // nil if the work has no end: see Until
}

// A ledger is what an account holds.
type ledger struct {
	pool   *Pool
	parent *Account // of a quota or a scope
	class  Class
	write  bool
	limit  int64
	used   atomic.Int64
	spent  spent
	limits atomic.Pointer[Limits] // nil for the pool's: see SetLimits
	holds  atomic.Int32           // calls of Retain, less those of Close
}

// WithQuota returns an account that draws on a, and fails with ErrOverQuota beyond
// limit bytes. It need not be closed.
func (a *Account) WithQuota(limit int64) *Account {
	quota := &Account{ledger: &ledger{parent: a, limit: limit}}
	if a != nil {
		quota.ctx = a.ctx
	}
	return quota
}

// Until returns the same account, for work that ends with ctx. From then on it and its scopes reserve nothing,
// and their Err says why. Other work may go on with a itself, or with another context.
func (a *Account) Until(ctx context.Context) *Account {
	if a == nil {
		a = a.Scope()
	}
	return &Account{a.ledger, ctx}
}

// Err returns the error of the account's context. A loop that reserves nothing must ask for it.
func (a *Account) Err() error {
	if a == nil || a.ctx == nil {
		return nil
	}
	return a.ctx.Err()
}

// Scope returns an account that draws on a, for one step of its work. Closing it
// gives back all that the step reserved.
func (a *Account) Scope() *Account { return a.WithQuota(unlimited) }

// Grow is slices.Grow for a list whose capacity is reserved from account.
func Grow[T any](account *Account, list []T, n int) ([]T, error) {
	if len(list)+n <= cap(list) {
		return list, nil
	}
	room, size := max(len(list)+n, cap(list)+cap(list)/2), int64(unsafe.Sizeof(list[0]))
	if err := account.Reserve(int64(room) * size); err != nil {
		return list, err
	}
	defer account.Release(int64(cap(list)) * size)
	return append(make([]T, 0, room), list...), nil
}

// Hold reserves n bytes until ctx ends. It is for a reply, which outlives the
// account of the work that made it.
func (p *Pool) Hold(ctx context.Context, n int64) error {
	account := p.Open()
	err := account.Reserve(n)
	context.AfterFunc(ctx, account.Close)
	return err
}

// FitsBeside refuses n bytes that Hold could not reserve even if the pool had nothing else but this account.
func (a *Account) FitsBeside(n int64) error {
	if a == nil || a.Held()+n <= a.pool.room(Vital, n) {
		return nil
	}
	return a.tooLarge(a.Held() + n)
}

// ErrOverQuota is for whoever set the quota, and never reaches a client.
var ErrOverQuota = errors.New("the work is larger than its quota")

// Reserve takes n more bytes, or takes nothing and says why.
func (a *Account) Reserve(n int64) error {
	if a == nil {
		return nil
	}
	if err := a.Err(); err != nil {
		return err
	}
	held, ok := addWithin(&a.used, n, a.limit)
	switch {
	case !ok && a.pool == nil:
		return ErrOverQuota
	case !ok:
		return a.tooLarge(held)
	}
	var err error
	switch {
	case a.pool == nil:
		err = a.parent.Reserve(n)
	case !a.take(n, held):
		err = failure.New(failure.Busy, "other requests hold the memory of %s: try again, or raise --memory-limit", a.pool.node)
	case a.pool.unchecked.Add(n) >= a.pool.size/64:
		a.pool.unchecked.Store(0)
		a.pool.collectFor(n)
	case held >= a.pool.size/512:
		a.pool.awaitCollection()
	}
	if err != nil {
		a.used.Add(-n)
	}
	return err
}

// giveWayFor is how long clients' reads keep to half of the pool after a write has found no room. It covers a sender's
// pause. A write that is not small needs that, since many reads together would otherwise never leave it enough.
const giveWayFor = 5 * time.Second

// A claim has clients' reads keep to so many bytes, for giveWayFor.
type claim struct {
	at    time.Time
	reads int64
}

// beside returns what the Lasting account and work of n bytes leave.
func (p *Pool) beside(n int64) int64 { return p.room(Vital, p.size) - p.lasting.Held() - n }

// CanMakeRoom reports whether the Lasting account leaves n bytes.
func (p *Pool) CanMakeRoom(n int64) bool { return p.beside(n) >= 0 }

// OnlyReadsKeepOut reports whether there would be room for n more bytes if clients' reads held none.
func (p *Pool) OnlyReadsKeepOut(n int64) bool {
	return p.used.Load()-p.reads.Load()+n <= p.room(Vital, p.size)
}

// MakeRoom has clients' reads, but for small ones, leave n bytes for work that will ask again soon.
func (p *Pool) MakeRoom(n int64) {
	rest := p.beside(n)
	p.claim.Store(&claim{time.Now(), max(rest-p.size/8, rest/2)}) // Writes and rules need some of the rest.
}

// EndClaim undoes MakeRoom.
func (p *Pool) EndClaim() { p.claim.Store(nil) }

// readsGiveWay reports whether clients' reads must stay below so many bytes for now.
func (p *Pool) readsGiveWay(reads int64) bool {
	at, c := p.refused.Load(), p.claim.Load()
	return at != nil && reads > p.size/2 && time.Since(*at) < giveWayFor || c != nil && reads > c.reads && time.Since(c.at) < giveWayFor
}

// take takes n bytes from the pool, with which the account holds so many.
func (a *ledger) take(n, held int64) bool {
	p := a.pool
	if a.class != Vital && held > p.size/512 && p.readsGiveWay(p.reads.Load()+n) {
		return false
	}
	ok := p.take(n, p.room(a.class, held))
	switch {
	case ok && a.class != Vital:
		p.reads.Add(n)
	case !ok && a.write:
		p.refused.Store(new(time.Now()))
	}
	return ok
}

func (p *Pool) take(n, room int64) bool {
	used, ok := addWithin(&p.used, n, room)
	for peak := p.peak.Load(); ok && used > peak && !p.peak.CompareAndSwap(peak, used); {
		peak = p.peak.Load()
	}
	return ok
}

// addWithin adds n unless the sum would pass limit. Others never see a sum that was refused, and so cannot fail of it.
func addWithin(used *atomic.Int64, n, limit int64) (sum int64, ok bool) {
	for {
		old := used.Load()
		if n > limit-old {
			return old + n, false
		}
		if used.CompareAndSwap(old, old+n) {
			return old + n, true
		}
	}
}

// Fits refuses n bytes that the account could not hold even if it were empty.
func (a *Account) Fits(n int64) error {
	if a == nil || n <= a.limit {
		return nil
	}
	return a.tooLarge(n)
}

func (a *Account) tooLarge(need int64) error {
	return failure.New(failure.Execution,
		NeedsMemory+"at least %s of memory, but %s allows %s: select fewer series or steps, or raise --memory-limit",
		bytes(need), a.pool.node, bytes(a.limit))
}

// NeedsMemory begins the message of an error that says that some node can never hold what a query needs of it.
const NeedsMemory = "query needs "

// IsTooLarge reports whether err is such an error. It goes by the text, since only that and the kind pass between nodes.
func IsTooLarge(err error) bool {
	return err != nil && failure.KindOf(err) == failure.Execution && strings.Contains(err.Error(), NeedsMemory)
}

func bytes(n int64) string { return humanize.IBytes(uint64(n)) }

// Held returns the bytes that the account has reserved.
func (a *Account) Held() int64 {
	if a == nil {
		return 0
	}
	return a.used.Load()
}

// Spare returns how many more bytes the account's limit leaves.
func (a *Account) Spare() int64 {
	if a == nil {
		return unlimited
	}
	return a.limit - a.used.Load()
}

// Ceiling returns the least limit of the account and of those that it is part of.
func (a *Account) Ceiling() int64 {
	if a == nil {
		return unlimited
	}
	return min(a.limit, a.parent.Ceiling())
}

// Release gives back n bytes that Reserve took.
func (a *Account) Release(n int64) {
	if a == nil {
		return
	}
	if a.used.Add(-n); a.pool == nil {
		a.parent.Release(n)
	} else if a.pool.used.Add(-n); a.class != Vital {
		a.pool.reads.Add(-n)
	}
}

// Retain keeps an account of a pool open for work that may outlive its request, until that calls Close too.
func (a *Account) Retain() {
	if a != nil {
		a.holds.Add(1)
	}
}

// Closed reports whether the request, and all work that has retained its account, have ended. A nil account counts as closed.
func (a *Account) Closed() bool { return a == nil || a.holds.Load() < 0 }

// Close gives back everything. Nothing may use the account afterwards.
func (a *Account) Close() {
	if a != nil && a.holds.Add(-1) < 0 {
		a.Release(a.used.Load())
	}
}
