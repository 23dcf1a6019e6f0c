package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/remotewrite"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
	"github.com/fanoutdb/fanout/internal/ingest"
)

const (
	// batchBytes is about the size of a request, before compression. A query node decodes a larger one twice, the first time to count it.
	batchBytes = 1 << 20
	// senders is how many requests are in flight. Each waits for every replica's disk.
	senders = 16
	// patience is how long one request is tried again while a server cannot take it.
	patience = 5 * time.Minute
)

// A writer cuts the series of one part into requests, and sends them while it is given more. A long series spans several.
type writer struct {
	*run
	// stored is told, in order, how many series the cluster has in full. It is not told once a sample was skipped.
	stored func(series uint64)

	decoded  []sample // of the current series
	request  remotewrite.Request
	samples  int64  // in the request
	oldest   int64  // of those
	series   uint64 // that were finished, or wait in changed
	changed  changedSeries
	inFlight []chan receipt
	skipped  bool
	err      error
}

// requests are empty.
var requests = sync.Pool{New: func() any { return new(remotewrite.Request) }}

// A receipt is what became of a request.
type receipt struct {
	Tally
	series uint64 // that end in this request or an earlier one
	err    error
}

func (w *writer) add(ctx context.Context, name labels.Labels, samples []sample) {
	if w.rehearsing {
		return
	}
	w.request.Series(name)
	for _, s := range samples {
		if s.histogram != nil {
			w.request.FloatHistogram(s.time, s.histogram)
		} else {
			w.request.Float(s.time, s.value)
		}
		if w.samples == 0 || s.time < w.oldest {
			w.oldest = s.time
		}
		w.samples++
		if w.request.Size() >= batchBytes {
			w.flush(ctx)
			w.request.Series(name)
		}
	}
}

func (w *writer) flush(ctx context.Context) {
	for len(w.inFlight) >= senders || len(w.inFlight) > 0 && len(w.inFlight[0]) > 0 {
		w.awaitOldest()
	}
	if w.samples > 0 && w.err == nil {
		full := requests.Get().(*remotewrite.Request)
		*full, w.request = w.request, *full
		r, oldest, reply := receipt{Tally: Tally{Sent: w.samples}, series: w.changed.finishedOf(w.series)}, w.oldest, make(chan receipt, 1)
		w.inFlight = append(w.inFlight, reply)
		w.senders <- struct{}{}
		go func() {
			body := s2.EncodeSnappy(nil, full.Bytes())
			full.Reset()
			requests.Put(full)
			r.Skipped, r.Expired, r.err = w.send(ctx, body, oldest)
			<-w.senders
			reply <- r
		}()
	}
	w.request.Reset()
	w.samples = 0
}

func (w *writer) awaitOldest() {
	r := <-w.inFlight[0]
	w.inFlight = w.inFlight[1:]
	w.err = cmp.Or(w.err, r.err)
	w.skipped = w.skipped || r.Skipped > 0
	if r.err == nil {
		w.count(r.Tally)
	}
	if w.err == nil && !w.skipped {
		w.stored(r.series)
	}
}

// close waits for every request, and reports whether the cluster has the whole part. readErr is why it may not have been given all.
func (w *writer) close(ctx context.Context, readErr error) (whole bool, err error) {
	if readErr == nil {
		w.flush(ctx)
	}
	for len(w.inFlight) > 0 {
		w.awaitOldest()
	}
	err = cmp.Or(w.err, readErr)
	return err == nil && !w.skipped, err
}

// send counts the request's samples that are not stored. It takes the time of the oldest.
func (r *run) send(ctx context.Context, body []byte, oldest int64) (skipped, justExpired int64, _ error) {
	err := r.retry(ctx, func() error { return r.Send(ctx, body) })
	var skippable, expired int64
	if status, ok := errors.AsType[*client.StatusError](err); ok && status.Code == http.StatusBadRequest {
		skippable, expired = countRefused(status.Header, "expired", "conflict", "other_sender", "invalid"), countRefused(status.Header, "expired")
	}
	switch {
	case err == nil:
		return 0, 0, nil
	case expired > 0 && r.wasInRetention && oldest < r.horizon(time.Now().Add(ahead)): // The cluster's clock may be ahead of this one.
		return 0, expired, nil
	case skippable > 0 && r.SkipRefused || expired > 0 && r.takesWhatIsKept:
		r.Logger.Warn("some samples were refused", "reason", err)
		return skippable, 0, nil
	case expired > 0:
		return 0, 0, fmt.Errorf("%w; raise their retention with `fanout settings`, or leave out old samples with --since or --skip-refused", err)
	case skippable > 0:
		return 0, 0, fmt.Errorf("%w; leave out old samples with --since, or go on without the refused ones with --skip-refused", err)
	}
	return 0, 0, fmt.Errorf("%w; the same command goes on from here", err)
}

// retry makes a request again, unless it would fail in the same way.
func (r *run) retry(ctx context.Context, request func() error) error {
	return client.Retry(ctx, r.Logger, patience, request, remoteread.ErrTooLarge)
}

// countRefused counts a reply's refused samples, or returns 0 if any was refused for another reason than these.
func countRefused(h http.Header, reasons ...string) (total int64) {
	for item := range strings.SplitSeq(strings.Join(h.Values(ingest.RefusedHeader), ","), ",") {
		reason, count, _ := strings.Cut(strings.TrimSpace(item), "=")
		n, err := strconv.ParseInt(count, 10, 64)
		if err != nil || !slices.Contains(reasons, reason) {
			return 0
		}
		total += n
	}
	return total
}
