package load

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/writer"
)

// WriteModes lists what can be written during a run: every series, only the
// long families, nothing, or whatever senders elsewhere send.
var WriteModes = []string{"all", "long", "none", "external"}

const (
	caughtUp       = 5 * time.Second
	snapshotPeriod = 250 * time.Millisecond
	// senderPatience is how long senders elsewhere may take to say how far they
	// are. Then the run fails, rather than check its answers less strictly.
	senderPatience = 10 * time.Second
)

// writes runs the writer, or follows those elsewhere, and remembers what had
// been acknowledged when. The server under test has no say in that.
type writes struct {
	writer *writer.Writer // nil if it is not this process that writes
	ask    func() (writer.News, error)
	latest atomic.Pointer[writer.Status]

	// These are read only after run has returned.
	snapshots []snapshot
	receipts  ledger.Receipts
	requests  []writeRequest
}

// A snapshot was asked for after the one before it was taken, and had come by its time.
type snapshot struct {
	at time.Time
	ledger.Progress
	lag        time.Duration
	regionLags [dataset.Regions]time.Duration
}

// A writeRequest's latency runs from its first attempt to the answer to its last.
type writeRequest struct {
	began   time.Time
	latency Latency
}

func newWrites(c Config) (*writes, error) {
	if (c.Writes == "external") != (len(c.Senders) > 0) {
		return nil, errors.New("--writes external and --sender go together")
	}
	from, err := c.Ledger.Progress(ledger.Whole)
	if err != nil {
		return nil, err
	}
	w := &writes{snapshots: []snapshot{{Progress: from}}}
	switch c.Writes {
	case "none":
		w.ask = func() (writer.News, error) { return writer.News{Status: writer.Status{Progress: from}}, nil }
	case "external":
		remote := writer.NewRemote(c.Senders, c.Fleet.Spec())
		w.ask = func() (writer.News, error) {
			ctx, cancel := context.WithTimeout(context.Background(), senderPatience)
			defer cancel()
			return remote.News(ctx)
		}
	default:
		w.writer = writer.New(writer.Config{
			Fleet: c.Fleet, Ledger: c.Ledger, From: from, Client: client.New(c.URLs...),
			LongOnly: c.Writes == "long", LateRegion: c.LateRegion, Logger: c.Logger,
		})
		var news writer.News
		w.ask = func() (writer.News, error) {
			news = w.writer.News(news.Next)
			return news, nil
		}
	}
	return w, w.snapshot()
}

func (w *writes) status() writer.Status { return *w.latest.Load() }

func (w *writes) run(ctx context.Context) error {
	done := make(chan error, 1)
	go func() {
		if w.writer != nil {
			done <- w.writer.Run(ctx)
			return
		}
		<-ctx.Done()
		done <- nil
	}()
	for {
		select {
		case <-time.After(snapshotPeriod):
			if err := w.snapshot(); err != nil {
				return err
			}
		case err := <-done:
			return errors.Join(err, w.snapshot())
		}
	}
}

func (w *writes) snapshot() error {
	news, err := w.ask()
	if err != nil {
		return err
	}
	w.latest.Store(&news.Status)
	w.snapshots = append(w.snapshots, snapshot{time.Now(), news.Progress, news.Lag, news.RegionLags})
	for _, receipt := range news.Receipts {
		w.receipts.Add(receipt)
		latency := Latency(receipt.Answered.Sub(receipt.Began))
		if receipt.Refused {
			latency = Failed
		}
		w.requests = append(w.requests, writeRequest{receipt.Began, latency})
	}
	return nil
}

// awaitWrites returns when the run can begin.
func (r *run) awaitWrites(ctx context.Context) {
	if !r.Begin.IsZero() {
		return
	}
	// A history may be seeded a little past the present. Until its end there is nothing to write.
	sleep.Until(ctx, time.UnixMilli(r.Fleet.Spec().End))
	if r.Writes == "external" {
		// The first answer that is checked is held to what was acknowledged some time before.
		sleep.For(ctx, woundedFreshness-r.WarmUp)
		return
	}
	for i := 0; r.writes.status().Lag > caughtUp && ctx.Err() == nil; i++ {
		if s := r.writes.status(); i%20 == 0 {
			fmt.Fprintf(r.Progress, "catching up: %s behind, %d samples written\n", s.Lag.Round(time.Second), s.Samples)
		}
		time.Sleep(snapshotPeriod)
	}
}

// firstAfter returns the index of the first snapshot after a time.
func (w *writes) firstAfter(t time.Time) int {
	return sort.Search(len(w.snapshots), func(i int) bool { return w.snapshots[i].at.After(t) })
}

// acknowledgedBy and sentBy each err on the side of doubt, by at most two snapshots.
func (w *writes) acknowledgedBy(t time.Time) ledger.Frontier {
	return w.snapshots[w.firstAfter(t)-1].Acknowledged
}

func (w *writes) sentBy(t time.Time) ledger.Frontier {
	return w.snapshots[min(w.firstAfter(t)+1, len(w.snapshots)-1)].Sent
}

// writeLag returns the most that the writes were behind between two times in the run.
func (r *run) writeLag(from, to time.Duration) (lag Latency) {
	for _, s := range r.snapshots(from, to) {
		lag = max(lag, Latency(s.lag))
	}
	return lag
}

// senderLags is writeLag for each region's sender.
func (r *run) senderLags(from, to time.Duration) map[string]Latency {
	lags := map[string]Latency{}
	for _, s := range r.snapshots(from, to) {
		for region, lag := range s.regionLags {
			lags[dataset.Region(region)] = max(lags[dataset.Region(region)], Latency(lag))
		}
	}
	return lags
}

// snapshots returns those between two times in the run. If none came then, the one before stands, so that silence does not pass for no lag.
func (r *run) snapshots(from, to time.Duration) []snapshot {
	first, end := r.writes.firstAfter(r.began.Add(from)), r.writes.firstAfter(r.began.Add(max(from, to)))
	return r.writes.snapshots[min(first, end-1):end]
}

// writeLatency describes the writes that began between two times in the run. One that
// had no answer when the run ended is not among them, and shows in the lag instead.
func (r *run) writeLatency(from, to time.Duration) Summary {
	var latencies []Latency
	for _, request := range r.writes.requests {
		if at := request.began.Sub(r.began); from <= at && at < to {
			latencies = append(latencies, request.latency)
		}
	}
	return summarize(latencies)
}
