package transport

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A replay is a stream that delivers some messages, and then ends.
type replay [][]byte

func (*replay) SendMsg(any) error { return nil }

func (r *replay) RecvMsg(v any) error {
	if len(*r) == 0 {
		return io.EOF
	}
	*v.(*[]byte), *r = (*r)[0], (*r)[1:]
	return nil
}

// FuzzFrames hands two batches, with the parts of a large body between them, to both ends of a link.
func FuzzFrames(f *testing.F) {
	part := make([]byte, largeBody+1)
	for kind := range kindPong + 2 {
		var small, large wire.Encoder
		frame{kind: kind, id: 1, method: "m", body: []byte{200}}.encodeHead(&small)
		small.Byte(200)
		frame{kind: kind, id: 1, method: "m", body: part}.encodeHead(&large)
		f.Add(small.B, small.B, false)
		f.Add(large.B, bytes.Repeat(small.B, maxFrames+1), true)
	}
	server := NewServer(Identity{})
	f.Cleanup(server.Close)
	server.Handle("m", echo)
	server.Receive("m", func(string, []byte) {})
	f.Fuzz(func(t *testing.T, first, second []byte, withPart bool) {
		batches := func() *replay {
			if withPart {
				return &replay{first, part, second}
			}
			return &replay{first, second}
		}
		pool := budget.NewPool("node", 16<<20)
		ctx, cancel := context.WithCancel(t.Context())
		g := &guest{server: server, ctx: ctx, outbox: newOutbox(), calls: map[uint64]context.CancelFunc{}}
		require.Error(t, receive(batches(), pool, false, g.handle))
		cancel()
		g.running.Wait()

		require.Error(t, receive(batches(), pool, false, func(batch []frame) {
			require.LessOrEqual(t, len(batch), maxFrames)
			for _, f := range batch {
				_, err := f.result()
				require.Less(t, failure.KindOf(err), failure.Kinds)
				f.account.Close()
			}
		}))
		require.Zero(t, pool.Used())
	})
}
