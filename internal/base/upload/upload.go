// Package upload keeps clients that send slowly from holding a node's memory.
//
// The requests that are waiting for more of their bodies may hold only so much together. Beyond that, the oldest go on and the
// others pause, so a full link carries bodies that will be whole. Only those that make no progress are cut off, and those for which
// there is no room even to pause. The largest is not counted, so that a body of any size can arrive.
package upload

import (
	"cmp"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	// While the set is over its limit, a body is cut off once it is patience behind the pace at which it would take slowest.
	// A small one is paced as if it had leastBytes.
	patience, slowest, leastBytes = time.Second, time.Minute, 64 << 10
	// A body is not paused until it has been waited for pauseAfter in all, so one on a clear link never is.
	// Where room is short, it may be paused or cut off after leastPatience.
	pauseAfter, leastPatience = 500 * time.Millisecond, 100 * time.Millisecond
	// longestPause leaves a body most of a sender's usual timeout of 30 s.
	longestPause = 10 * time.Second
	reviewEvery  = 25 * time.Millisecond
)

var errSlow = failure.New(failure.Busy, "the body arrived too slowly, and other requests needed its memory: try again")

// A Set is the bodies that share a limit. It is safe for concurrent use.
type Set struct {
	limit int64
	begun atomic.Int64

	mu        sync.Mutex
	waiting   map[*body]struct{} // those that are in Read
	claimed   int64              // by those
	reviewing bool               // review is due
}

// NewSet returns a set whose bodies may hold so many bytes as they arrive, and as many again while they are paused.
func NewSet(limit int64) *Set { return &Set{limit: limit, waiting: map[*body]struct{}{}} }

// Body returns r's body, as one of the set. All that account holds is counted as the body's.
func (s *Set) Body(w http.ResponseWriter, r *http.Request, account *budget.Account) io.ReadCloser {
	return &body{ReadCloser: r.Body, set: s, w: w, account: account, length: min(r.ContentLength, math.MaxInt32), number: s.begun.Add(1), resumed: sync.NewCond(&s.mu)}
}

type body struct {
	io.ReadCloser
	set     *Set
	w       http.ResponseWriter
	account *budget.Account
	length  int64 // as its header says, or -1
	number  int64 // in the order of arrival

	// The set's mu guards these.
	held    int64
	state   state
	resumed *sync.Cond
	since   time.Time     // when waited and behind were last brought up to date, or its pause began
	waited  time.Duration // for the client, in all
	behind  time.Duration // see patience
}

type state uint8

const (
	arriving state = iota
	pausing        // at its next Read
	paused
	cut
)

func (b *body) Read(p []byte) (int, error) {
	if b.enter() {
		n, err := b.ReadCloser.Read(p)
		if b.leave(n) {
			return n, err
		}
	}
	b.w.Header().Set("Connection", "close") // Its deadline has passed, even if the body's end came in time.
	return 0, errSlow
}

// enter and leave report whether the body may go on.
func (b *body) enter() bool {
	s := b.set
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.state == cut {
		return false
	}
	b.held, b.since = b.account.Held(), time.Now()
	s.waiting[b] = struct{}{}
	s.claimed += b.claim()
	if b.state == pausing && s.claimed > s.limit {
		b.state = paused
	}
	s.planReview()
	for b.state == paused {
		b.resumed.Wait()
	}
	return b.state != cut
}

func (b *body) leave(read int) bool {
	s := b.set
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.state == cut {
		return false
	}
	b.countWait()
	b.behind = max(0, b.behind-slowest*time.Duration(read)/time.Duration(max(b.claim(), leastBytes)))
	s.remove(b)
	return true
}

// claim returns what the body will hold when it is whole, as far as that is known.
func (b *body) claim() int64 { return max(b.length, b.held) }

func (b *body) countWait() {
	if b.state != paused {
		d := time.Since(b.since)
		b.since, b.waited, b.behind = b.since.Add(d), b.waited+d, b.behind+d
	}
}

func (b *body) resume() {
	if b.state == paused {
		b.since = time.Now()
		b.resumed.Signal()
	}
	b.state = arriving
}

func (b *body) cutOff() {
	b.state = cut
	b.set.remove(b)
	b.resumed.Signal()
	_ = http.NewResponseController(b.w).SetReadDeadline(time.Now()) // It fails only if the connection is closed.
}

func (s *Set) remove(b *body) {
	delete(s.waiting, b)
	s.claimed -= b.claim()
}

func (s *Set) planReview() {
	if s.claimed > s.limit && !s.reviewing {
		s.reviewing = true
		time.AfterFunc(reviewEvery, s.review)
	}
}

func (s *Set) review() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reviewing = false
	if s.claimed > s.limit {
		s.holdBack(s.chooseWhoGoesOn())
	}
	if s.claimed <= s.limit {
		for b := range s.waiting {
			b.resume()
		}
	}
	s.planReview()
}

// chooseWhoGoesOn cuts off the bodies that have stalled, resumes the oldest, as far as they will fit when they are whole, and returns the rest.
func (s *Set) chooseWhoGoesOn() (rest []*body) {
	bodies := slices.SortedFunc(maps.Keys(s.waiting), func(a, b *body) int { return cmp.Compare(a.number, b.number) })
	largest := slices.MaxFunc(bodies, func(a, b *body) int { return cmp.Compare(a.held, b.held) })
	room := s.limit
	for _, b := range bodies {
		b.countWait()
		switch {
		case b == largest || s.claimed-largest.claim() <= s.limit:
			b.resume()
		case b.behind >= patience:
			b.cutOff()
		case b.claim() <= room:
			room -= b.claim()
			b.resume()
		default:
			rest = append(rest, b)
		}
	}
	return rest
}

// holdBack pauses bodies. If they hold too much even so, it cuts off those that are furthest behind.
func (s *Set) holdBack(bodies []*body) {
	slices.SortStableFunc(bodies, func(a, b *body) int { return cmp.Compare(a.behind, b.behind) })
	room := s.limit
	for _, b := range bodies {
		if b.held > room && b.waited >= leastPatience || b.state == paused && time.Since(b.since) >= longestPause {
			b.cutOff()
			continue
		}
		room -= b.held
	}
	after := pauseAfter
	if room < s.limit/2 {
		after = leastPatience
	}
	for _, b := range bodies {
		if b.state == arriving && b.waited >= after {
			b.state = pausing
		}
	}
}
