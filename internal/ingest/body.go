package ingest

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// Snappy's best is 64 bytes from 3, so a body that claims more is lying.
const maxExpansion = 22

// memoryPatience is how long a request waits for each piece of the memory that it takes to read its
// message. Until that is read, nobody can tell whether the request should be sent again.
const memoryPatience = 2 * time.Second

var errSnappy = errors.New("the body is not compressed in snappy's block format")

type buffers struct{ body, message []byte }

var bufferPool = sync.Pool{New: func() any { return new(buffers) }}

// awaitMemory reserves n bytes, and waits a while if other requests hold them.
func awaitMemory(account *budget.Account, n int64) error {
	for waited := time.Duration(0); ; waited += memoryPatience / 100 {
		if err := account.Reserve(n); err == nil || failure.KindOf(err) != failure.Busy || waited >= memoryPatience {
			return err
		}
		time.Sleep(memoryPatience / 100)
	}
}

// readMessage reads and decompresses a body, and lends the result to use.
func readMessage(body io.Reader, account *budget.Account, use func(message []byte) error) error {
	b := bufferPool.Get().(*buffers)
	defer func() {
		if cap(b.body)+cap(b.message) <= maxPooledBytes {
			bufferPool.Put(b)
		}
	}()
	reserved, err := b.read(body, account)
	if err != nil {
		return err
	}
	size, err := snappy.DecodedLen(b.body)
	switch {
	case err != nil || size > maxExpansion*len(b.body):
		return errSnappy
	case size > maxMessageBytes:
		return errTooLarge
	}
	if err := awaitMemory(account, int64(size)); err != nil {
		return err
	}
	defer account.Release(int64(reserved + size))
	if b.message, err = snappy.Decode(slices.Grow(b.message[:0], size)[:size], b.body); err != nil {
		return errSnappy
	}
	return use(b.message)
}

// read reserves memory as the body arrives, not as its header promises.
func (b *buffers) read(body io.Reader, account *budget.Account) (reserved int, err error) {
	for b.body = b.body[:0]; ; {
		if len(b.body) > maxMessageBytes {
			return 0, errTooLarge
		}
		if len(b.body) == reserved {
			more := max(reserved/2, reserveStep)
			if err := awaitMemory(account, int64(reserved+more)); err != nil { // the old array is held too
				return 0, err
			}
			b.body = slices.Grow(b.body, more)
			account.Release(int64(reserved))
			reserved += more
		}
		n, err := body.Read(b.body[len(b.body):reserved])
		b.body = b.body[:len(b.body)+n]
		if err == io.EOF {
			return reserved, nil
		}
		if err != nil {
			return 0, failure.New(failure.Unavailable, "the body did not arrive whole, so send it again: %w", err)
		}
	}
}
