package ingest

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARequestIsAsOldAsItsSocketSays(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	sender, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	socket, err := l.Accept()
	require.NoError(t, err)
	defer socket.Close()
	ask := func() sending { return new(pulse).sendingOf(WithSocket(t.Context(), socket)) }

	_, err = sender.Write([]byte("x"))
	require.NoError(t, err)
	_, err = socket.Read(make([]byte, 1))
	require.NoError(t, err)
	time.Sleep(leastStall / 2)
	require.GreaterOrEqual(t, time.Since(ask().earliest()), leastStall/3)
	require.Less(t, time.Since(ask().earliest()), longestTransit)

	require.False(t, ask().isAbandoned())
	unread, givenUp := Unread(WithSocket(t.Context(), socket))
	require.GreaterOrEqual(t, unread, leastStall/3)
	require.False(t, givenUp)
	require.NoError(t, sender.Close())
	require.Eventually(t, func() bool { return time.Since(ask().earliest()) >= longestTransit }, time.Minute, time.Millisecond)
	require.True(t, ask().isAbandoned())
	_, givenUp = Unread(WithSocket(t.Context(), socket))
	require.True(t, givenUp)
}
