package gate

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/config"
	"golang.org/x/crypto/bcrypt"

	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

const (
	// checkPatience is how long a password that has not been seen waits for its turn.
	checkPatience = time.Second
	loginsKept    = 4096
	// longestPause is how long after a 503 a sender may try again. It is vmagent's minute, with jitter.
	longestPause = 75 * time.Second
)

var (
	errStranger = errors.New("the user or the password is wrong")
	errBusy     = errors.New("too many passwords are waiting to be checked: try again")
)

// A login is the digest of a user, its hash in the web config, and a password.
type login [sha256.Size]byte

// passwords runs bcrypt for one request at a time, and remembers what it found. Wrong passwords cannot
// push out right ones, so no number of them delays a user who has passed once.
type passwords struct {
	right, wrong *lru.Cache[login, struct{}]
	compare      func(hash, password []byte) error

	// A request takes its host's lane, and then the turn. So one host's guesses delay another's login by only one check.
	seed  maphash.Seed
	lanes [256]chan struct{}
	turn  chan struct{}

	// keptSendersWaiting is called when a password proves right, soon after a write has missed its turn. Anybody can
	// bring about the missed turn, but no stranger the call.
	keptSendersWaiting func()
	senderMissedTurn   atomic.Pointer[time.Time]
}

func newPasswords() *passwords {
	p := &passwords{
		right: lru.New[login, struct{}](loginsKept), wrong: lru.New[login, struct{}](loginsKept),
		compare: bcrypt.CompareHashAndPassword, seed: maphash.MakeSeed(), turn: make(chan struct{}, 1), keptSendersWaiting: func() {},
	}
	for i := range p.lanes {
		p.lanes[i] = make(chan struct{}, 1)
	}
	return p
}

// check returns nil, errStranger or errBusy. There must be some users.
func (p *passwords) check(r *http.Request, users map[string]config.Secret) error {
	user, password, ok := r.BasicAuth()
	if !ok {
		return errStranger
	}
	hash, known := users[user]
	l := login(sha256.Sum256(fmt.Appendf(nil, "%q %q %q", user, string(hash), password)))
	if err := p.recall(l); err != errBusy {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), checkPatience)
	defer cancel()
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	for _, place := range []chan struct{}{p.laneOf(host), p.turn} {
		select {
		case place <- struct{}{}:
			defer func() { <-place }()
		case <-ctx.Done():
			if turnaway.IsSender(r) {
				p.senderMissedTurn.Store(new(time.Now()))
			}
			return p.recall(l)
		}
	}
	if err := p.recall(l); err != errBusy {
		return err
	}
	if !known { // Any other user's hash takes as long, so the time does not tell which names exist.
		for _, hash = range users {
			break
		}
	}
	verdicts := p.wrong
	if p.compare([]byte(hash), []byte(password)) == nil && known {
		verdicts = p.right
		if at := p.senderMissedTurn.Load(); at != nil && time.Since(*at) < longestPause {
			p.keptSendersWaiting()
		}
	}
	verdicts.Put(l, struct{}{}, 1)
	return p.recall(l)
}

func (p *passwords) laneOf(host string) chan struct{} {
	return p.lanes[maphash.String(p.seed, host)%uint64(len(p.lanes))]
}

// recall returns errBusy for a login that has not been checked.
func (p *passwords) recall(l login) error {
	if _, ok := p.right.Get(l); ok {
		return nil
	}
	if _, ok := p.wrong.Get(l); ok {
		return errStranger
	}
	return errBusy
}
