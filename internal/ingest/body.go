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

// Arrays are reused, but a request that may yet wait for its client takes none that is larger than it reserves.
var bodies, messages = sync.Pool{New: func() any { return new([reserveStep]byte) }}, sync.Pool{New: func() any { return new([]byte) }}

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
	in := bufio.NewReaderSize(body, 16) // only to look at the first bytes
	header, err := in.Peek(binary.MaxVarintLen32)
	if err != nil && err != io.EOF {
		return err
	}
	size, err := snappy.DecodedLen(header)
	if err != nil {
		return errSnappy
	}
	first := bodies.Get().(*[reserveStep]byte)
	defer bodies.Put(first)
	compressed, reserved, err := readBody(in, first[:0], account, account.Spare(), size)
	switch {
	case err != nil:
		return err
	case size > maxExpansion*len(compressed):
		return errSnappy
	case size > maxMessageBytes:
		return errTooLarge
	}
	if err := awaitMemory(account, int64(size)); err != nil {
		return err
	}
	defer account.Release(int64(reserved + size))
	message := messages.Get().(*[]byte)
	if size <= maxPooledBytes {
		defer messages.Put(message)
	}
	if *message, err = snappy.Decode(slices.Grow((*message)[:0], size)[:size], compressed); err != nil {
		return errSnappy
	}
	return use(*message)
}

// readBody appends to an empty b, and reserves memory as the body arrives, not as its header promises. If other requests
// hold that memory, it still finds out whether the body, and a message of so many bytes beside it, could ever fit in limit.
func readBody(body io.Reader, b []byte, account *budget.Account, limit int64, message int) (_ []byte, reserved int, err error) {
	for {
		if len(b) > maxMessageBytes {
			return nil, 0, errTooLarge
		}
		if len(b) == reserved {
			more := growth(reserved)
			err := awaitMemory(account, int64(reserved+more)) // the old array is held too
			if failure.KindOf(err) == failure.Busy {
				rest, _ := io.CopyN(io.Discard, body, maxMessageBytes+1) // what did arrive may be too much already
				if !readable(len(b)+int(rest), message, limit) {
					return nil, 0, errTooLarge
				}
			}
			if err != nil {
				return nil, 0, err
			}
			b = slices.Grow(b, more)
			account.Release(int64(reserved))
			reserved += more
		}
		n, err := body.Read(b[len(b):reserved])
		b = b[:len(b)+n]
		if err == io.EOF {
			return b, reserved, nil
		}
		if err != nil {
			return nil, 0, err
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

// An arriving body marks the errors of its connection, after which a request should be sent again.
type arriving struct{ io.Reader }

func (a arriving) Read(b []byte) (int, error) {
	n, err := a.Reader.Read(b)
	if err != nil && err != io.EOF && failure.KindOf(err) != failure.Busy {
		err = failure.New(failure.Unavailable, "the body did not arrive whole, so send it again: %v", err)
	}
	return n, err
}
