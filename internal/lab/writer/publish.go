package writer

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

// receiptsKept is how long a Writer keeps a receipt for those who follow it.
const receiptsKept = 2 * time.Minute

// News is a Writer's status, and its receipts from some number on.
type News struct {
	Status
	Receipts []ledger.Receipt
	// Next is the number of the first receipt that is still to come.
	Next int
}

// News may be called at any time.
func (w *Writer) News(from int) News {
	status := w.Status()
	w.mu.Lock()
	defer w.mu.Unlock()
	known := min(max(0, from-w.firstReceipt), len(w.receipts))
	return News{status, slices.Clone(w.receipts[known:]), w.firstReceipt + len(w.receipts)}
}

func (w *Writer) keep(r ledger.Receipt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.receipts = append(w.receipts, r)
	for r.Answered.Sub(w.receipts[0].Answered) > receiptsKept {
		w.receipts = w.receipts[1:]
		w.firstReceipt++
	}
}

// A bulletin is what a Writer tells other machines.
type bulletin struct {
	Dataset dataset.Spec
	Share   ledger.Share
	News
}

// ServeHTTP publishes the Writer's news, for a Remote.
func (w *Writer) ServeHTTP(out http.ResponseWriter, request *http.Request) {
	from, _ := strconv.Atoi(request.FormValue("from"))                               // Without it, all receipts are new.
	_ = json.NewEncoder(out).Encode(bulletin{w.Fleet.Spec(), w.Share, w.News(from)}) // The reader will miss it.
}

// A Remote follows Writers on other machines.
type Remote struct {
	urls []string
	spec dataset.Spec
	next []int
}

// NewRemote follows the Writers at some URLs, which must have all the shares of a dataset, in order.
func NewRemote(urls []string, spec dataset.Spec) *Remote {
	return &Remote{urls, spec, make([]int, len(urls))}
}

// News returns the Writers' joint status, and the receipts since the last call.
func (r *Remote) News(ctx context.Context) (all News, err error) {
	for i, url := range r.urls {
		b, err := fetch(ctx, fmt.Sprintf("%s?from=%d", url, r.next[i]))
		if err != nil {
			return News{}, fmt.Errorf("asking the sender at %s: %w", url, err)
		}
		if share := (ledger.Share{Index: i, Of: len(r.urls)}); b.Share != share || b.Dataset != r.spec {
			return News{}, fmt.Errorf("the sender at %s writes share %v of %+v, not %v of %+v", url, b.Share, b.Dataset, share, r.spec)
		}
		if i == 0 {
			all.Progress = b.Progress
		}
		all.add(b.Status)
		all.Receipts = append(all.Receipts, b.Receipts...)
		r.next[i] = b.Next
	}
	return all, nil
}

func (s *Status) add(other Status) {
	s.Acknowledged, s.Sent = s.Acknowledged.Min(other.Acknowledged), s.Sent.Max(other.Sent)
	s.Lag = max(s.Lag, other.Lag)
	for region, lag := range other.RegionLags {
		s.RegionLags[region] = max(s.RegionLags[region], lag)
	}
	s.Samples += other.Samples
	s.Refused += other.Refused
	s.Retries += other.Retries
}

func fetch(ctx context.Context, url string) (b bulletin, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return b, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return b, err
	}
	defer reply.Body.Close()
	err = json.NewDecoder(reply.Body).Decode(&b)
	return b, err
}
