package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
