package scatter

import (
	"sync"

	"github.com/fanoutdb/fanout/internal/budget"
)

// smallReply is the bytes up to which a reply is not worth reserving.
const smallReply = 64 << 10

// An inbox reserves the replies that wait to be merged. A hundred stores can
// send faster than one goroutine merges.
type inbox struct {
	account *budget.Account

	mu     sync.Mutex
	held   int64
	closed bool // a call may end after its gather has, and the account
}

func (b *inbox) hold(reply []byte) error {
	if len(reply) <= smallReply {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return nil
	}
	err := b.account.Reserve(int64(len(reply)))
	if err == nil {
		b.held += int64(len(reply))
	}
	return err
}

func (b *inbox) release(reply []byte) {
	if len(reply) > smallReply {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.account.Release(int64(len(reply)))
		b.held -= int64(len(reply))
	}
}

func (b *inbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.account.Release(b.held)
	b.closed = true
}
