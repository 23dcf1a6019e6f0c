package writer

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

// A bulletin is what a Writer tells other machines.
type bulletin struct {
	Dataset dataset.Spec
	Share   ledger.Share
	Status
}

// ServeHTTP publishes the Writer's status, for StatusOf.
func (w *Writer) ServeHTTP(out http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(out).Encode(bulletin{w.Fleet.Spec(), w.Share, w.Status()}) // the reader will miss it
}

// StatusOf returns the joint status of the Writers at some URLs, which must
// have all the shares of a dataset, in order.
func StatusOf(ctx context.Context, urls []string, spec dataset.Spec) (all Status, err error) {
	for i, url := range urls {
		b, err := fetch(ctx, url)
		if err != nil {
			return Status{}, fmt.Errorf("asking the sender at %s: %w", url, err)
		}
		if share := (ledger.Share{Index: i, Of: len(urls)}); b.Share != share || b.Dataset != spec {
			return Status{}, fmt.Errorf("the sender at %s writes share %v of %+v, not %v of %+v", url, b.Share, b.Dataset, share, spec)
		}
		if i == 0 {
			all.Progress = b.Progress
		}
		all = Status{
			Progress: ledger.Progress{Acknowledged: all.Acknowledged.Min(b.Acknowledged), Sent: all.Sent.Max(b.Sent)},
			Lag:      max(all.Lag, b.Lag),
			Samples:  all.Samples + b.Samples, Refused: all.Refused + b.Refused, Retries: all.Retries + b.Retries,
		}
	}
	return all, nil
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
