package writer

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

const (
	flushPeriod    = time.Second
	batchSamples   = 10_000 // vmagent's default
	requestTimeout = 30 * time.Second
	firstBackoff   = 30 * time.Millisecond
	longestBackoff = time.Second
)

// A queue sends some slots of one region, one request at a time.
type queue struct {
	writer   *Writer
	region   int
	families []dataset.Family
	slots    []int
	// Only the queue's own goroutine changes these, under writer.mu.
	acknowledged, sent ledger.Frontier
}

// due returns the time through which the queue should have sent by now.
func (q *queue) due() int64 {
	now := time.Now()
	if q.writer.LateRegion && q.region == ledger.LateRegion {
		now = now.Add(-ledger.Lateness)
	}
	return min(now.UnixMilli(), q.writer.Until)
}

func (q *queue) oldest() int64 {
	oldest := int64(math.MaxInt64)
	for _, family := range q.families {
		oldest = min(oldest, q.acknowledged[ledger.LaneOf(q.region, family)])
	}
	return oldest
}

// run flushes once in every flushPeriod, at its own phase, and without a pause
// while it is behind.
func (q *queue) run(ctx context.Context, phase time.Duration) error {
	for q.oldest() < q.writer.Until {
		from, due := q.oldest(), q.due()
		next := time.Now().Add(-phase).Truncate(flushPeriod).Add(flushPeriod + phase)
		// Far behind, long windows spread a series' labels over many samples.
		window := min(max((due-from)/10, time.Minute.Milliseconds()), time.Hour.Milliseconds())
		to := min(due, from+window)
		if to > from {
			if err := q.flush(ctx, from, to); err != nil {
				return err
			}
		}
		if to == due && to < q.writer.Until && !sleep.Until(ctx, next) {
			return ctx.Err()
		}
	}
	return nil
}

// flush sends what is still missing in (from, to].
func (q *queue) flush(ctx context.Context, from, to int64) error {
	q.advance(&q.sent, to)
	for _, sender := range q.writer.senders {
		if err := q.send(ctx, sender, from, to); err != nil {
			return err
		}
	}
	q.advance(&q.acknowledged, to)
	return nil
}

// send is flush for one sender.
func (q *queue) send(ctx context.Context, sender ledger.Sender, from, to int64) error {
	mint, maxt := from+1-sender.Delay, to-sender.Delay
	var pending []dataset.Series
	for _, slot := range q.slots {
		for target := range q.writer.Fleet.TargetsIn(slot, mint, maxt) {
			if !target.Sampled(mint, maxt) {
				continue
			}
			for _, family := range q.families {
				pending = slices.AppendSeq(pending, target.Series(family))
			}
		}
	}
	for len(pending) > 0 {
		e := <-q.writer.encoders
		e.sender = sender
		rest := e.fill(pending, &q.acknowledged, to)
		samples, request := e.batch.Samples(), e.batch.Take()
		q.writer.encoders <- e
		last := pending[len(pending)-len(rest)-1]
		receipt := ledger.Receipt{Began: time.Now(), Share: q.writer.Share, Families: q.families, First: pending[0].Position(), Last: last.Position(), Through: to}
		if sender.Delay > 0 { // No query sees a standby's samples.
			receipt.Families = nil
		}
		if err := q.deliver(ctx, request, samples, receipt); err != nil {
			return err
		}
		pending = rest
	}
	return nil
}

func (q *queue) advance(f *ledger.Frontier, to int64) {
	q.writer.mu.Lock()
	defer q.writer.mu.Unlock()
	*f = f.Max(ledger.At(to))
}

type encoder struct {
	sender ledger.Sender
	batch  client.Batch
	pairs  []labels.Label
	ts     []int64
	vs     []float64
}

// labelsOf returns a series' labels as they are sent. They are valid until the next call.
func (e *encoder) labelsOf(s dataset.Series) []labels.Label {
	if e.pairs = s.AppendLabels(e.pairs[:0]); e.sender.Replica != "" {
		e.pairs = slices.Insert(e.pairs, 1, labels.Label{Name: ledger.ReplicaLabel, Value: e.sender.Replica}) // Only the name sorts before it.
	}
	return e.pairs
}

// fill adds series to the batch until it is full, and returns the rest.
func (e *encoder) fill(series []dataset.Series, after *ledger.Frontier, to int64) []dataset.Series {
	for ; len(series) > 0 && e.batch.Samples() < batchSamples; series = series[1:] {
		s := series[0]
		if s.Native() {
			if ts, hs := e.sender.Histograms(s, after.Of(s)+1, to); len(ts) > 0 {
				e.batch.AddHistograms(e.labelsOf(s), ts, hs)
			}
		} else if e.ts, e.vs = e.sender.Floats(s, e.ts, e.vs, after.Of(s)+1, to); len(e.ts) > 0 {
			e.batch.Add(e.labelsOf(s), e.ts, e.vs)
		}
	}
	return series
}

// deliver repeats a request until it is acknowledged or refused, and then completes its receipt.
func (q *queue) deliver(ctx context.Context, request []byte, samples int, receipt ledger.Receipt) error {
	w := q.writer
	for backoff := firstBackoff; samples > 0; backoff = min(2*backoff, longestBackoff) {
		status, err := w.attempt(ctx, request)
		receipt.Answered, receipt.Refused = time.Now(), err != nil
		switch {
		case err == nil:
			w.keep(receipt)
			w.mu.Lock()
			w.samples += int64(samples)
			w.mu.Unlock()
			return nil
		case status == http.StatusBadRequest:
			w.keep(receipt)
			w.complain(&w.refused, samples, "samples were refused, which leaves a hole; if they are behind the seal, use --backfill", err)
			return nil
		case status/100 == 4 && status != http.StatusTooManyRequests:
			return fmt.Errorf("the server does not take these writes: %w", err)
		case !sleep.For(ctx, backoff):
			return ctx.Err()
		}
		w.complain(&w.retries, 1, "a write failed and will be sent again", err)
	}
	return nil
}

func (w *Writer) attempt(ctx context.Context, request []byte) (status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	send := w.Client.Write
	if w.BackfillOnly {
		send = w.Client.Backfill
	}
	reply, err := send(ctx, request)
	if err == nil && reply.Status == http.StatusBadRequest && w.Backfill {
		reply, err = w.Client.Backfill(ctx, request)
	}
	if err != nil {
		return 0, err
	}
	return reply.Status, reply.Err()
}
