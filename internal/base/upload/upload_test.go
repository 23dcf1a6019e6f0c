package upload

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
)

type connection struct {
	http.ResponseWriter
	net.Conn
}

func (c connection) Write(b []byte) (int, error) { return c.ResponseWriter.Write(b) }

// begin starts a request that holds so many bytes until its body ends.
func begin(t *testing.T, s *Set, pool *budget.Pool, held int64) (client net.Conn, ended chan error) {
	client, server := net.Pipe()
	t.Cleanup(func() { client.Close() })
	account := pool.Open()
	require.NoError(t, account.Reserve(held))
	ended = make(chan error, 1)
	go func() {
		defer server.Close()
		_, err := io.Copy(io.Discard, s.Body(connection{httptest.NewRecorder(), server}, &http.Request{Body: server}, account))
		account.Close()
		ended <- err
	}()
	return client, ended
}

func TestSlowBodiesGiveWayOldestFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, pool := NewSet(1000), budget.NewPool("node", 1<<20)
		defer time.Sleep(time.Second) // for the last review
		dribbler, oldest := begin(t, s, pool, 100)
		go func() {
			for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
				_, err = dribbler.Write([]byte("a"))
			}
		}()
		large, largeEnded := begin(t, s, pool, 50_000)
		time.Sleep(10 * time.Second)
		require.Empty(t, oldest, "there is room for it")

		for range 100 {
			begin(t, s, pool, 100)
		}
		time.Sleep(leastPatience + 2*reviewEvery)
		require.ErrorIs(t, <-oldest, errSlow)
		require.EqualValues(t, 50_000+2000, pool.Used())

		brisk, briskEnded := begin(t, s, pool, 100)
		time.Sleep(patience / 2)
		brisk.Close()
		require.NoError(t, <-briskEnded)
		time.Sleep(patience)
		require.EqualValues(t, 50_000+1000, pool.Used())
		large.Close()
		require.NoError(t, <-largeEnded)
	})
}

// N1. Eighty senders share a link, on which each body would take 8 s. The set has room for a fifth of them.
func TestBodiesOnAFullLinkArriveWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const senders, size, piece = 80, 100_000, 2500
		s, pool := NewSet(senders*size/5), budget.NewPool("node", 1<<30)
		defer time.Sleep(time.Second) // for the last review
		link, began := make(chan struct{}, 1), time.Now()
		send := func(client net.Conn) {
			defer client.Close()
			for range size / piece {
				link <- struct{}{}
				time.Sleep(8 * time.Second * piece / size / senders)
				<-link
				_, _ = client.Write(make([]byte, piece))
			}
		}
		var all errgroup.Group
		for range senders {
			all.Go(func() error {
				for range 3 {
					client, server := net.Pipe()
					go send(client)
					account := pool.Open()
					body := s.Body(connection{httptest.NewRecorder(), server}, &http.Request{Body: server, ContentLength: size}, account)
					var err error
					for err == nil && account.Reserve(piece) == nil {
						_, err = body.Read(make([]byte, piece))
					}
					account.Close()
					if server.Close(); err != io.EOF {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, all.Wait())
		require.Less(t, time.Since(began), 25*time.Second, "the link stays full")
		require.LessOrEqual(t, pool.Peak(), 2*s.limit+size)
	})
}
