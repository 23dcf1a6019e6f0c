// Package transport carries calls and one-way messages between nodes.
//
// Each pair of nodes shares one long-lived gRPC stream, and each gRPC message
// is a batch of frames, so a call costs little more than its bytes. A call is
// sent at most once, and ends with its whole reply or with an error. Nodes of
// different clusters, or of different protocol versions, refuse each other.
//
// With credentials, a peer's name and role are those in its certificate. A node
// serves only peers of its own role, but for the methods that it shares.
package transport

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/wire"
)

const (
	// protocolVersion covers the frames and every body that they carry.
	protocolVersion = "5"

	// MaxBody is the largest request or reply, in bytes.
	MaxBody = 256 << 20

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

	linger time.Duration // how long it may wait for company; not sent
}

// encodeHead writes all but the bytes of the body, which follow it.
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
	if f.kind == kindReply {
		return f.body, nil
	}
	d := wire.NewDecoder(f.body)
	return nil, failure.New(failure.Kind(d.Byte()), "%s", d.B)
}

// A stream is either end of a gRPC stream.
type stream interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// receive hands each batch that arrives to handle, until the stream fails.
// Bodies are never reused, so handle may keep them.
func receive(s stream, handle func([]frame)) error {
	var frames []frame
	for {
		var batch []byte
		if err := s.RecvMsg(&batch); err != nil {
			return err
		}
		for d := wire.NewDecoder(batch); len(d.B) > 0; {
			frames = append(frames, frame{kind: frameKind(d.Byte()), id: d.Uvarint(), method: d.String(), body: d.Bytes()})
			if d.Err() != nil {
				return d.Err()
			}
		}
		handle(frames)
		clear(frames)
		frames = frames[:0]
	}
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
