package ingest

import (
	"bufio"
	"encoding/binary"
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

type buffers struct {
	in            *bufio.Reader // only to look at a body's first bytes
	body, message []byte
}

var bufferPool = sync.Pool{New: func() any { return &buffers{in: bufio.NewReaderSize(nil, 16)} }}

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
	b.in.Reset(body)
	defer b.in.Reset(nil)
	header, err := b.in.Peek(binary.MaxVarintLen32)
	if err != nil && err != io.EOF {
		return notWhole(err)
	}
	size, err := snappy.DecodedLen(header)
	if err != nil {
		return errSnappy
	}
	reserved, err := b.read(b.in, account, account.Spare(), size)
	switch {
	case err != nil:
		return err
	case size > maxExpansion*len(b.body):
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

// read reserves memory as the body arrives, not as its header promises. If other requests hold that memory,
// it still finds out whether the body, and a message of so many bytes beside it, could ever fit in limit.
func (b *buffers) read(body io.Reader, account *budget.Account, limit int64, message int) (reserved int, err error) {
	for b.body = b.body[:0]; ; {
		if len(b.body) > maxMessageBytes {
			return 0, errTooLarge
		}
		if len(b.body) == reserved {
			more := growth(reserved)
			err := awaitMemory(account, int64(reserved+more)) // the old array is held too
			if failure.KindOf(err) == failure.Busy {
				rest, _ := io.CopyN(io.Discard, body, maxMessageBytes+1) // what did arrive may be too much already
				if !readable(len(b.body)+int(rest), message, limit) {
					return 0, errTooLarge
				}
			}
			if err != nil {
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
			return 0, notWhole(err)
		}
	}
}

// growth is how much a body's array grows when it is full.
func growth(size int) int { return max(size/2, reserveStep) }

// readable reports whether a body and its message can be read with limit bytes.
func readable(body, message int, limit int64) bool {
	old, array := 0, 0
	for array < body {
		old, array = array, array+growth(array)
	}
	return max(body, message) <= maxMessageBytes && int64(array+max(old, message)) <= limit
}

func notWhole(err error) error {
	return failure.New(failure.Unavailable, "the body did not arrive whole, so send it again: %w", err)
}
