package witness

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

func TestAHastyWriteSharesNoConnectionWithARead(t *testing.T) {
	from := make(chan string, 3)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from <- r.RemoteAddr
		w.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	w := &Witness{clients: map[string]*client.Client{"q": client.New(server.URL)}, hasty: map[string]*client.Client{"q": client.New(server.URL)}}
	w.read("q", Question{}, false)
	w.write("q", nil, false, timeout-1)
	w.read("q", Question{}, false)
	require.Len(t, from, 3)
	before, write, after := <-from, <-from, <-from
	require.NotContains(t, []string{before, after}, write)
}
