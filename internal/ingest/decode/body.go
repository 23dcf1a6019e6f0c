package decode

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// firstBytes is the size of a body's first array.
const firstBytes = 64 << 10

// Snappy's best is 64 bytes from 3, so a body that claims more is lying.
const maxExpansion = 22

// snappySlack is how far decompress may read past a body, and write past a message, if their arrays have that room.
const snappySlack = 64

// MemoryPatience is how long a request waits for each piece of the memory that it takes to read its
// message. Until that is read, nobody can tell whether the request should be sent again.
const MemoryPatience = 2 * time.Second

var errSnappy = Malformed("the body is not compressed in snappy's block format")

// Arrays are reused, but a request that may yet wait for its client takes none that is larger than it reserves.
var bodies, messages = sync.Pool{New: func() any { return new([firstBytes]byte) }}, sync.Pool{New: func() any { return new([]byte) }}

// AwaitMemory reserves n bytes, and waits a while if other requests hold them.
func AwaitMemory(account *budget.Account, n int64) error {
	for waited := time.Duration(0); ; waited += MemoryPatience / 100 {
		if err := Reserve(account, n); err == nil || failure.KindOf(err) != failure.Busy || waited >= MemoryPatience {
			return err
		}
		time.Sleep(MemoryPatience / 100)
	}
}

// ReadMessage reads and decompresses a body, and lends the result to use.
func ReadMessage(body io.Reader, account *budget.Account, use func(message []byte) error) error {
	in := bufio.NewReaderSize(body, 16) // only to look at the first bytes
	header, err := in.Peek(binary.MaxVarintLen32)
	if err != nil && err != io.EOF {
		return err
	}
	size, err := snappy.DecodedLen(header)
	if err != nil {
		return errSnappy
	}
	first := bodies.Get().(*[firstBytes]byte)
	defer bodies.Put(first)
	compressed, reserved, err := ReadBody(in, first[:0], account, account.Spare(), size)
	switch {
	case err != nil:
		return err
	case size > maxExpansion*len(compressed):
		return errSnappy
	case size > MaxMessageBytes:
		return ErrTooLarge
	}
	if err := AwaitMemory(account, int64(size)); err != nil {
		return err
	}
	defer account.Release(int64(reserved + size))
	message := messages.Get().(*[]byte)
	if size <= MaxPooledBytes {
		defer messages.Put(message)
	}
	if *message = slices.Grow((*message)[:0], size+snappySlack)[:size]; decompress(*message, compressed) != nil {
		return errSnappy
	}
	return use(*message)
}

// ReadBody appends to an empty b, and reserves memory as the body arrives, not as its header promises. If other requests
// hold that memory, it still finds out whether the body, and a message of so many bytes beside it, could ever fit in limit.
func ReadBody(body io.Reader, b []byte, account *budget.Account, limit int64, message int) (_ []byte, reserved int, err error) {
	for {
		if len(b) > MaxMessageBytes {
			return nil, 0, ErrTooLarge
		}
		if len(b) == reserved {
			more := growth(reserved)
			err := AwaitMemory(account, int64(reserved+more)) // the old array is held too
			if failure.KindOf(err) == failure.Busy {
				rest, _ := io.CopyN(io.Discard, body, MaxMessageBytes+1) // what did arrive may be too much already
				if !readable(len(b)+int(rest), message, limit) {
					return nil, 0, ErrTooLarge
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
func growth(size int) int { return max(size/2, firstBytes) }

// readable reports whether a body and its message can be read with limit bytes.
func readable(body, message int, limit int64) bool {
	old, array := 0, 0
	for array < body {
		old, array = array, array+growth(array)
	}
	return max(body, message) <= MaxMessageBytes && int64(array+max(old, message)) <= limit
}
