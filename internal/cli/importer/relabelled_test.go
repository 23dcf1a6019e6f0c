package importer

import (
	"context"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

func TestRivalsThatAreTooManyToReadDivideNoPart(t *testing.T) {
	server := httptest.NewServer(prometheusHandler(t, 0))
	defer server.Close()
	u, err := url.Parse(server.URL)
	require.NoError(t, err)
	r := &run{Config: Config{Cluster: Cluster{Stored: remoteread.New(client.Client{URL: u, HTTP: server.Client()})}, Logger: quiet}}
	from := source{read: func(context.Context, part) ([]piece, func(), error) {
		return nil, func() {}, tooLarge{remoteread.ErrTooLarge, remoteread.Pivot{Value: "2"}}
	}}
	c := changed{[]piece{{name: labels.FromStrings("__name__", "a", "instance", "1:9100")}}, labels.FromStrings("__name__", "a", "instance", "1")}

	live, claimants, done, err := r.readLiveForms(t.Context(), []changed{c}, part{span: span{0, servedSamples}, targets: &targets{from: from}})
	defer done()
	require.NoError(t, err)
	require.NotEmpty(t, live.of(c.live))
	require.Empty(t, claimants)
}
