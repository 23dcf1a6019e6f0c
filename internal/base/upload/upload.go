// Package upload keeps clients that send slowly from holding a node's memory.
//
// The requests that are waiting for more of their bodies may hold only so much together. Beyond that,
// those that have waited longest are cut off. The largest is not counted, so that a body of any size can arrive.
package upload

import (
	"cmp"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	// A body is cut off only if it has been waited for so long in all: patience while the set
	// is over its limit, and leastPatience while it is over twice that.
	patience      = time.Second
	leastPatience = 100 * time.Millisecond
	reviewEvery   = 25 * time.Millisecond
)

var errSlow = failure.New(failure.Busy, "the body arrived too slowly, and other requests needed its memory: try again")

// A Set is the bodies that share a limit. It is safe for concurrent use.
type Set struct {
	limit int64

	mu        sync.Mutex
	waiting   map[*body]struct{} // those that are in Read
	held      int64              // by those
	reviewing bool               // review is due
}

// NewSet returns a set whose bodies may hold so many bytes.
func NewSet(limit int64) *Set { return &Set{limit: limit, waiting: map[*body]struct{}{}} }

// Body returns r's body, as one of the set. All that account holds is counted as the body's.
func (s *Set) Body(w http.ResponseWriter, r *http.Request, account *budget.Account) io.ReadCloser {
	return &body{ReadCloser: r.Body, set: s, w: w, account: account}
}

type body struct {
	io.ReadCloser
	set     *Set
	w       http.ResponseWriter
	account *budget.Account

	// The set's mu guards these.
	held   int64
	origin time.Time     // when the Read began, less waited
	waited time.Duration // in earlier Reads
	cut    bool
}

func (b *body) Read(p []byte) (int, error) {
	if b.enter() {
		n, err := b.ReadCloser.Read(p)
		if b.leave() {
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
	if b.cut {
		return false
	}
	b.held, b.origin = b.account.Held(), time.Now().Add(-b.waited)
	s.waiting[b] = struct{}{}
	s.held += b.held
	s.planReview()
	return true
}

func (b *body) leave() bool {
	s := b.set
	s.mu.Lock()
	defer s.mu.Unlock()
	if !b.cut {
		b.waited = time.Since(b.origin)
		s.remove(b)
	}
	return !b.cut
}

func (s *Set) remove(b *body) {
	delete(s.waiting, b)
	s.held -= b.held
}

func (s *Set) planReview() {
	if s.held > s.limit && !s.reviewing {
		s.reviewing = true
		time.AfterFunc(reviewEvery, s.review)
	}
}

func (s *Set) review() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reviewing = false
	if s.held <= s.limit {
		return
	}
	bodies := slices.SortedFunc(maps.Keys(s.waiting), func(a, b *body) int { return a.origin.Compare(b.origin) })
	largest := slices.MaxFunc(bodies, func(a, b *body) int { return cmp.Compare(a.held, b.held) })
	for _, b := range bodies {
		held, waited := s.held-largest.held, time.Since(b.origin)
		if b != largest && (held > s.limit && waited >= patience || held > 2*s.limit && waited >= leastPatience) {
			b.cut = true
			s.remove(b)
			_ = http.NewResponseController(b.w).SetReadDeadline(time.Now()) // It fails only if the connection is closed.
		}
	}
	s.planReview()
}
