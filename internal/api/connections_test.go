package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
)

func TestConnectionsThatHogMemoryGiveWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const room = 20 * connectionBytes
		pool, network := budget.NewPool("the node", 2*room), new(transporttest.Network)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, len(r.URL.RawQuery)) })}
		go server.Serve(LimitConnections(server, network.Listen("node"), pool.Share(0)))
		send := func(request string) net.Conn {
			conn, err := network.Dial(t.Context(), "node")
			require.NoError(t, err)
			go conn.Write([]byte(request))
			return conn
		}

		const long = 100_000
		request := "GET /?" + strings.Repeat("x", long)
		oldest := send(request)
		time.Sleep(evictAfter / 4)
		require.GreaterOrEqual(t, pool.Used(), int64(headerCopies*long), "half a header is reserved")
		hogs := []net.Conn{oldest}
		for range 40 {
			hogs = append(hogs, send(""))
		}
		time.Sleep(2 * evictAfter)
		_, err := oldest.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)

		client := send(request + " HTTP/1.1\r\nHost: h\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(client), nil)
		require.NoError(t, err)
		body, _ := io.ReadAll(response.Body)
		require.Equal(t, fmt.Sprint(long), string(body))

		for _, conn := range append(hogs, client) {
			conn.Close()
		}
		server.Close()
		time.Sleep(evictAfter)
		require.Zero(t, pool.Used())
	})
}

func TestDribbledHeadersLockNobodyOut(t *testing.T) {
	const room = 10
	for scarce, limits := range map[string]struct{ memory, descriptors int64 }{"memory": {room, 1000}, "descriptors": {1000, room}} {
		t.Run(scarce, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				pool, network := budget.NewPool("the node", 2*limits.memory*connectionBytes), new(transporttest.Network)
				server := &http.Server{Handler: http.NotFoundHandler()}
				limited := LimitConnections(server, network.Listen("node"), pool.Share(0)).(*listener)
				limited.most = limits.descriptors
				go server.Serve(limited)
				for range 3 * room {
					conn, err := network.Dial(t.Context(), "node")
					require.NoError(t, err)
					go func() {
						for _, err := io.WriteString(conn, "GET /"); err == nil; _, err = io.WriteString(conn, "x") {
							time.Sleep(evictAfter / 10)
						}
					}()
				}

				began := time.Now()
				client, err := network.Dial(t.Context(), "node")
				require.NoError(t, err)
				go io.WriteString(client, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
				_, err = http.ReadResponse(bufio.NewReader(client), nil)
				require.NoError(t, err)
				require.Less(t, time.Since(began), 4*evictAfter)
				require.LessOrEqual(t, limited.open.Load(), int64(room))

				client.Close()
				server.Close()
				time.Sleep(evictAfter)
			})
		})
	}
}

func TestHalfARequestOrAnUnreadReplyKeepsNobodyOut(t *testing.T) {
	for request, patience := range map[string]time.Duration{
		"POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n\r\n": 2 * evictAfter,
		"GET / HTTP/1.1\r\nHost: h\r\n\r\n":                       response.SendTimeout + evictAfter,
	} {
		bubble.Test(t, func(t *testing.T) {
			network := new(transporttest.Network)
			server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 100_000)) })}
			limited := LimitConnections(server, network.Listen("node"), nil).(*listener)
			limited.most = 1
			go server.Serve(limited)
			defer server.Close()
			hog, err := network.Dial(t.Context(), "node")
			require.NoError(t, err)
			_, err = io.WriteString(hog, request)
			require.NoError(t, err)

			client, err := network.Dial(t.Context(), "node")
			require.NoError(t, err)
			require.NoError(t, client.SetDeadline(time.Now().Add(patience)))
			_, err = io.WriteString(client, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
			require.NoError(t, err)
			_, err = http.ReadResponse(bufio.NewReader(client), nil)
			require.NoError(t, err)
		})
	}
}
