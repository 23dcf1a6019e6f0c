package transport

import (
	"container/list"
	"io"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

const (
	// handshakeBytes is the most that a stranger can make a handshake of TLS hold.
	handshakeBytes = 192 << 10
	// handshakeGrace is the time that each handshake has, however many others are waiting.
	handshakeGrace = 50 * time.Millisecond
)

// A lobby bounds the handshakes that are under way. When it is full, the oldest gives way.
type lobby struct {
	room int

	mu     sync.Mutex
	guests list.List // oldest first
}

type guest struct {
	io.Closer
	entered time.Time
}

// newLobby makes room for an eighth of the pool's size, within bounds. That comes out of the node's slack.
func newLobby(pool *budget.Pool) *lobby {
	const least, most = 64, 512
	if pool == nil {
		return &lobby{room: most}
	}
	return &lobby{room: min(max(int(pool.Size()/8/handshakeBytes), least), most)}
}

// enter waits for room. The caller must call leave when the handshake has ended.
func (l *lobby) enter(conn io.Closer) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.guests.Len() >= l.room {
		if oldest := l.guests.Front(); time.Since(oldest.Value.(guest).entered) >= handshakeGrace {
			_ = l.guests.Remove(oldest).(guest).Close()
			continue
		}
		l.mu.Unlock()
		time.Sleep(handshakeGrace / 10)
		l.mu.Lock()
	}
	place := l.guests.PushBack(guest{conn, time.Now()})
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.guests.Remove(place)
	}
}
