package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestABalancerGoesRoundASilentServerUntilItIsBack(t *testing.T) {
	var silent atomic.Bool
	cut := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if silent.Load() {
			<-r.Context().Done()
		}
	}))
	t.Cleanup(cut.Close)
	sound := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(sound.Close)
	c := New(cut.URL, sound.URL)
	c.Balance(t.Context())
	answerer := func() string {
		reply, err := c.Get(t.Context(), "/")
		require.NoError(t, err)
		return reply.Server
	}

	require.NotEqual(t, answerer(), answerer())
	silent.Store(true)
	for range 4 {
		require.Equal(t, sound.URL, answerer())
	}
	silent.Store(false)
	require.Eventually(t, func() bool { return answerer() == cut.URL }, time.Minute, 10*time.Millisecond)
}

func TestABalancerKeepsToItsSocketsAndGoesOnChecking(t *testing.T) {
	const sockets = 3
	var requests, checks atomic.Int64
	release := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/-/ready" {
			checks.Add(1)
			return
		}
		requests.Add(1)
		select {
		case <-release:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	c := New(server.URL)
	c.balance(t.Context(), sockets)
	var group errgroup.Group
	for range 10 * sockets {
		group.Go(func() error { _, err := c.Get(t.Context(), "/"); return err })
	}

	require.Eventually(t, func() bool { return requests.Load() >= sockets }, time.Minute, time.Millisecond)
	before := checks.Load()
	require.Eventually(t, func() bool { return checks.Load() > before+1 }, time.Minute, time.Millisecond)
	require.EqualValues(t, sockets, requests.Load())
	close(release)
	require.NoError(t, group.Wait())
}
