// Package transport carries calls and one-way messages between nodes.
//
// Each pair of nodes shares one long-lived gRPC stream, and each gRPC message
// is a batch of frames, so a call costs little more than its bytes. A call is
// sent at most once, and ends with its whole reply or with an error. Nodes of
// different clusters, or of different protocol versions, refuse each other.
//
// A large body follows its frame in parts, so the receiver knows its size and
// reserves the memory first. If there is none, only that call fails.
//
// With credentials, a peer's name and role are those in its certificate. A node
// serves only peers of its own role, but for the methods that it shares.
package transport

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// protocolVersion covers the frames and every body that they carry.
	protocolVersion = "5"

	// MaxBody is the largest request or reply, in bytes.
	MaxBody = 256 << 20

	// largeBody is more than any batch of writes, which so never waits for queries' memory.
	largeBody = 2 << 20
	// partBytes is one gRPC message of a large body,
	partBytes = 256 << 10
	// and maxMessage is more than any batch of frames.
	maxMessage = 2 * outboxBytes

	// maxFrames is how many frames are handled at once. Each takes thirty times its least size on the wire.
	maxFrames = 4096

	// window is gRPC's flow-control window. A fixed one saves the pings with
	// which gRPC would measure the link after every message.
	window = 4 << 20

	serviceName = "fanout.Node"
)

var streamDesc = grpc.StreamDesc{StreamName: "Link", ServerStreams: true, ClientStreams: true}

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
	method string
	body   []byte

	// These are the sender's own.
	linger time.Duration // how long it may wait for company
	sent   chan struct{} // if not nil, it is closed when the frame has left

	// These are the receiver's, for a large body.
	account *budget.Account // holds it, until whoever handles the frame closes this
	refused error           // why it was dropped
}

// encodeHead writes all but the bytes of the body, which follow it: a large one in messages of its own.
func (f frame) encodeHead(e *wire.Encoder) {
	e.Byte(byte(f.kind))
	e.Uvarint(f.id)
	e.String(f.method)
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

// A stream is either end of a gRPC stream.
type stream interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// receive hands each batch that arrives to handle, until the stream fails.
// Bodies are never reused, so handle may keep them. A large one is reserved from pool,
// unless it is a one-way message and raft is set: Raft has a window of its own.
func receive(s stream, pool *budget.Pool, raft bool, handle func([]frame)) error {
	var frames []frame
	flush := func() {
		handle(frames)
		clear(frames)
		frames = frames[:0]
	}
	for {
		var batch []byte
		if err := s.RecvMsg(&batch); err != nil {
			return err
		}
		for d := wire.NewDecoder(batch); len(d.B) > 0; {
			f, size := frame{kind: frameKind(d.Byte()), id: d.Uvarint(), method: d.String()}, d.Uvarint()
			switch {
			case d.Err() != nil || size > MaxBody || size <= largeBody && size > uint64(len(d.B)) || size > largeBody && len(d.B) > 0:
				return wire.ErrMalformed
			case size <= largeBody:
				f.body = d.Take(int(size))
			default:
				flush() // those before it need not wait
				if !raft || f.kind != kindMessage {
					f.account = pool.Open()
				}
				if err := f.receiveLarge(s, int(size), func() { handle(nil) }); err != nil {
					return err
				}
			}
			if frames = append(frames, f); len(frames) == maxFrames {
				flush()
			}
		}
		flush()
	}
}

// receiveLarge reads a body's parts, and calls heard after each.
func (f *frame) receiveLarge(s stream, size int, heard func()) error {
	if f.refused = f.account.Reserve(int64(size)); f.refused == nil {
		f.body = make([]byte, 0, size)
	}
	for size > 0 {
		var part []byte
		err := s.RecvMsg(&part)
		if err == nil && len(part) > size {
			err = wire.ErrMalformed
		}
		if err != nil {
			f.account.Close()
			return err
		}
		if size -= len(part); f.refused == nil {
			f.body = append(f.body, part...)
		}
		heard()
	}
	return nil
}

// rawCodec passes batches through gRPC as they are.
type rawCodec struct{}

func (rawCodec) Name() string { return "fanout" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return v.(mem.BufferSlice), nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}
