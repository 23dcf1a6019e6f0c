package transport

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
)

// FuzzFrames hands some bytes, with room for a large body between them, to both ends of a link.
func FuzzFrames(f *testing.F) {
	part := bytes.Repeat([]byte{0xff}, largeBody+1)
	for kind := range kindPong + 2 {
		var small, large wire.Encoder
		frame{kind: kind, id: 1, method: "m", body: []byte{200}}.encodeHead(&small)
		small.Byte(200)
		frame{kind: kind, id: 1, method: "m", body: part}.encodeHead(&large)
		f.Add(small.B, small.B, false)
		f.Add(large.B, bytes.Repeat(small.B, maxCalls+1), true)
	}
	server := NewServer(Identity{})
	f.Cleanup(server.Close)
	server.Handle("m", echo)
	server.Receive("m", func(string, []byte) {})
	f.Fuzz(func(t *testing.T, first, second []byte, withPart bool) {
		pool := budget.NewPool("node", 16<<20)
		receive := func(handle func([]frame)) {
			between := part
			if !withPart {
				between = nil
			}
			conn := io.MultiReader(bytes.NewReader(first), bytes.NewReader(between), bytes.NewReader(second))
			reader := frameReader{conn: conn, pool: pool, heard: func(int) {}, handle: handle}
			require.Error(t, reader.run())
		}
		g := newServerLink(server, certs.Subject{})
		go g.outbox.drain(t.Context(), io.Discard)
		receive(g.handle)
		g.cancelAll()
		g.running.Wait()

		receive(func(batch []frame) {
			require.LessOrEqual(t, len(batch), readBytes/4+1)
			for _, f := range batch {
				_, err := f.result()
				require.Less(t, failure.KindOf(err), failure.Kinds)
				f.account.Close()
			}
		})
		require.Zero(t, pool.Used())

		_, _ = decodeHello(first)
		_, _ = readGreeting(bytes.NewReader(first))
	})
}
