package importer

import (
	"context"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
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

func TestALiveSampleThatTwoSeriesHaveStandsForTheOneThatHasTheOthers(t *testing.T) {
	pieceOf := func(state string, values ...float64) piece {
		series := promql.Series{Metric: labels.FromStrings("state", state)}
		for i, v := range values {
			series.Floats = append(series.Floats, promql.FPoint{T: int64(i), F: v})
		}
		return piece{Series: promql.NewStorageSeries(series), name: series.Metric}
	}
	claimants := []piece{pieceOf("finished", 1, 1, 3), pieceOf("started", 1, 2, 3)}
	live := []sample{{time: 0, value: 1}, {time: 1, value: 2}, {time: 2, value: 3}}
	for i, want := range []int{0, len(live)} {
		share, _, err := new(writer).shareOf(changed{pieces: claimants[i : i+1]}, live, claimants)
		require.NoError(t, err)
		require.Len(t, slices.DeleteFunc(share, sample.stale), want, claimants[i].name)
	}
}
