package writer

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

func TestReceiptsTellExactlyWhatAStalledSenderGotThrough(t *testing.T) {
	t.Run("all families", func(t *testing.T) { checkReceipts(t, Config{}) })
	t.Run("long families", func(t *testing.T) { checkReceipts(t, Config{LongOnly: true}) })
	t.Run("floats", func(t *testing.T) { checkReceipts(t, Config{FloatsOnly: true}) })
}

func checkReceipts(t *testing.T, config Config) {
	const end, taken = 1_700_000_000_000, 7
	fleet := newFleet(t, end)
	r, c := receive(t, func(_ string, request int) int {
		if request > taken {
			return http.StatusServiceUnavailable
		}
		return http.StatusNoContent
	})
	began := time.Now()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var urls []string
	for i := range 2 {
		config.Fleet, config.Client, config.Logger = fleet, c, quiet
		config.From, config.Until, config.Share = ledger.Settled(ledger.At(end)), end+60_000, ledger.Share{Index: i, Of: 2}
		w := New(config)
		go w.Run(ctx)
		published := httptest.NewServer(w)
		defer published.Close()
		urls = append(urls, published.URL)
	}

	remote := NewRemote(urls, fleet.Spec())
	var receipts ledger.Receipts
	for count := 0; count < taken; time.Sleep(10 * time.Millisecond) {
		news, err := remote.News(ctx)
		require.NoError(t, err)
		require.Less(t, time.Since(began), time.Minute)
		for _, receipt := range news.Receipts {
			receipts.Add(receipt)
			count++
		}
	}
	news, err := remote.News(ctx)
	require.NoError(t, err)
	require.Empty(t, news.Receipts, "a receipt comes once")
	stop()

	r.mu.Lock()
	defer r.mu.Unlock()
	pastFrontier := 0
	for s := range fleet.Select(end, end+60_000) {
		promised, _ := s.Append(nil, nil, end+1, max(end, receipts.Through(s, time.Now())))
		require.Len(t, r.series[s.Labels().String()], len(promised), s.Labels().String())
		require.Less(t, receipts.Through(s, began), int64(end))
		if len(promised) > 0 && news.Acknowledged.Of(s) == end {
			pastFrontier++
		}
	}
	require.Positive(t, pastFrontier)
}
