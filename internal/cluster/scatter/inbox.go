package scatter

import (
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

const (
	// smallMessage is the bytes up to which a request or a reply is not worth reserving,
	smallMessage = 64 << 10
	// and tinyReply those up to which a reply is merged faster than a goroutine wakes.
	tinyReply = 8 << 10
)

// An inbox holds the outcomes that wait to be merged, and reserves the large
// ones: a hundred stores can send faster than one goroutine merges.
type inbox struct {
	account *budget.Account
	ready   chan struct{} // holds a token when outcomes should be taken

	mu       sync.Mutex
	outcomes []outcome
	enough   int // of them to be worth a token
	held     int64
	closed   bool // a call may end after its gather has, and the account
}

type outcome struct {
	attempt *attempt
	came    time.Time
	reply   []byte
	err     error
	dropped error // there was no memory for the request or the reply
}

func (b *inbox) put(o outcome) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return
	}
	urgent := len(o.reply) <= 1 || len(o.reply) > tinyReply
	if size := int64(len(o.reply)); size > smallMessage {
		if o.dropped = b.account.Reserve(size); o.dropped == nil {
			b.held += size
		} else {
			o.reply = nil
		}
	}
	if b.outcomes = append(b.outcomes, o); urgent || len(b.outcomes) == b.enough {
		b.signal()
	}
}

// await returns a channel that is ready once there are n outcomes, or an urgent one.
func (b *inbox) await(n int) <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.enough = n; len(b.outcomes) >= n {
		b.signal()
	}
	return b.ready
}

func (b *inbox) signal() {
	select {
	case b.ready <- struct{}{}:
	default:
	}
}

func (b *inbox) take() []outcome {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken := b.outcomes
	b.outcomes = nil
	return taken
}

func (b *inbox) release(reply []byte) {
	if len(reply) > smallMessage {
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
	b.closed, b.outcomes = true, nil
}
