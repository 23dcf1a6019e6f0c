// Package transport carries calls and one-way messages between nodes.
//
// A node keeps one TCP connection, a link, to each peer that it talks to. Both ends write
// frames, as many at a time as they have, so a call costs little more than its bytes. A call is
// sent at most once, and ends with its whole reply or with an error.
//
// The receiver of a large body reserves the memory first. If there is none, only that call fails.
//
//	call.go        calls, alone or in a [Batch]
//	health.go      the one place that judges whether a peer answers
//	congestion.go  whether the link to a peer that does is too slow to use
//	handshake.go   who may open a link, and which version of the protocol it speaks
//	link.go        the dialling end of a link; serverlink.go is the other end
//	quota.go       how many links and calls a server takes
//	outbox.go      writes frames; frame.go reads them
package transport

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// MaxBody is the largest request or reply, in bytes.
	MaxBody = 256 << 20
	// largeBody is the size from which a body is reserved. It is above that of any batch of writes, so
	// writes never wait for memory that queries hold.
	largeBody = 2 << 20
	// readBytes has room for a batch of a hundred small calls.
	readBytes = 32 << 10
)

// A frameKind that the receiver does not know is skipped.
type frameKind byte

const (
	// From the node that dialled.
	kindCall frameKind = iota
	kindMessage
	kindCancel
	kindPing
	// To it.
	kindReply
	kindError // the body is a failure.Kind, then the text
	kindPong
)

type frame struct {
	kind   frameKind
	id     uint64 // pairs a call with its reply or cancellation
	method string // of under 256 bytes
	body   []byte

	// sent is the sender's own. If it is not nil, it is closed when the frame has left.
	sent chan struct{}

	// These are the receiver's. Whoever handles the frame calls release.
	account *budget.Account // holds a large body
	call    hold            // and this the rest of a call
	refused error           // why the body was dropped
}

func (f frame) release() {
	f.account.Close()
	f.call.release()
}

// encodeHead writes all but the bytes of the body, which follow it.
func (f frame) encodeHead(e *wire.Encoder) {
	e.Byte(byte(f.kind))
	e.Uvarint(f.id)
	e.Byte(byte(len(f.method)))
	e.B = append(e.B, f.method...)
	e.Count(len(f.body))
}

func checkSize(body []byte) error {
	if len(body) > MaxBody {
		return failure.New(failure.Execution, "a message between nodes would take %d MiB, but the limit is %d: ask for less at once", len(body)>>20, MaxBody>>20)
	}
	return nil
}

func errorFrame(id uint64, err error) frame {
	return frame{kind: kindError, id: id, body: append([]byte{byte(failure.KindOf(err))}, err.Error()...)}
}

// result is what a reply or error frame means to the caller.
func (f frame) result() ([]byte, error) {
	if f.kind == kindReply || f.refused != nil {
		return f.body, f.refused
	}
	d := wire.NewDecoder(f.body)
	kind := failure.Kind(d.Byte())
	if kind >= failure.Kinds {
		kind = failure.Internal
	}
	return nil, failure.New(kind, "%s", d.B)
}

// A frameReader is the receiving half of either end of a link.
type frameReader struct {
	conn io.Reader
	// pool holds large bodies. With trusted set, it does not hold those of
	// one-way messages: they are Raft's, which has a window of its own.
	pool    *budget.Pool
	trusted bool
	// holdCall reserves what a call takes beside a large body. It may be nil.
	holdCall func(method string, bytes int64) (hold, error)
	// heard is called whenever bytes arrive.
	heard func(bytes int)
	// handle takes the frames that arrived together. It may keep their bodies, and releases them.
	handle func([]frame)

	frames []frame
	method string // of the last frame that had one
}

// run returns once the connection fails.
func (r *frameReader) run() error {
	defer r.deliver()
	for in := bufio.NewReaderSize(r, readBytes); ; {
		f, size, err := r.readHead(in)
		if err == nil {
			err = r.readBody(in, &f, size)
		}
		if err != nil {
			f.release()
			return err
		}
		r.frames = append(r.frames, f)
	}
}

// Read delivers the frames that are complete before it waits for more.
func (r *frameReader) Read(b []byte) (int, error) {
	r.deliver()
	n, err := r.conn.Read(b)
	if n > 0 {
		r.heard(n)
	}
	return n, err
}

func (r *frameReader) deliver() {
	if len(r.frames) > 0 {
		r.handle(r.frames)
		clear(r.frames)
		r.frames = r.frames[:0]
	}
}

func (r *frameReader) readHead(in *bufio.Reader) (f frame, size uint64, err error) {
	kind, err := in.ReadByte()
	if err != nil {
		return f, 0, err
	}
	f.kind = frameKind(kind)
	if f.id, err = binary.ReadUvarint(in); err != nil {
		return f, 0, err
	}
	length, err := in.ReadByte()
	if err != nil {
		return f, 0, err
	}
	if length > 0 {
		method, err := in.Peek(int(length))
		if err != nil {
			return f, 0, err
		}
		if string(method) != r.method {
			r.method = string(method)
		}
		f.method = r.method
		_, _ = in.Discard(len(method)) // they are buffered
	}
	if size, err = binary.ReadUvarint(in); size > MaxBody {
		err = wire.ErrMalformed
	}
	return f, size, err
}

func (r *frameReader) readBody(in *bufio.Reader, f *frame, size uint64) (err error) {
	rest := int64(size)
	if size > largeBody && (!r.trusted || f.kind != kindMessage) {
		f.account, rest = r.pool.Open(), 0
		f.refused = f.account.Reserve(int64(size))
	}
	if f.refused == nil && f.kind == kindCall && r.holdCall != nil {
		f.call, f.refused = r.holdCall(f.method, callBytes+rest)
	}
	if f.refused != nil {
		_, err = in.Discard(int(size))
		return err
	}
	f.body = make([]byte, size)
	_, err = io.ReadFull(in, f.body)
	return err
}
