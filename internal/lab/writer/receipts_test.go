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
		w := New(Config{Fleet: fleet, Client: c, From: ledger.Settled(ledger.At(end)), Share: ledger.Share{Index: i, Of: 2}, Until: end + 60_000, Logger: quiet})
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
		require.Len(t, r.series[s.Labels().String()], len(promised))
		require.Less(t, receipts.Through(s, began), int64(end))
		if len(promised) > 0 && news.Acknowledged.Of(s) == end {
			pastFrontier++
		}
	}
	require.Positive(t, pastFrontier)
}
