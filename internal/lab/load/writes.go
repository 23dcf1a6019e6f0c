package load

import (
	"context"
	"fmt"
	"io"
	"sort"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/writer"
)

// WriteModes lists what can be written during a run: every series, only the
// long families, nothing, or whatever senders elsewhere send.
var WriteModes = []string{"all", "long", "none", "external"}

const (
	// externalLag is how far behind senders elsewhere are taken to be at most.
	externalLag    = 15 * time.Second
	caughtUp       = 5 * time.Second
	snapshotPeriod = 250 * time.Millisecond
)

// writes runs the writer, and remembers what had been acknowledged when.
type writes struct {
	writer    *writer.Writer // nil if it is not this process that writes
	status    func() writer.Status
	snapshots []snapshot // read only after run has returned
}

type snapshot struct {
	at time.Time
	ledger.Progress
}

func newWrites(c Config) (*writes, error) {
	from, err := c.Ledger.Progress(ledger.Whole)
	w := &writes{snapshots: []snapshot{{Progress: from}}}
	switch c.Writes {
	case "none":
		w.status = func() writer.Status { return writer.Status{Progress: from} }
	case "external":
		w.status = func() writer.Status { return writer.Status{Progress: assume(from, time.Now(), c.LateRegion)} }
		// They were already at work, so the run does not begin from the ledger.
		w.snapshots[0].Progress = assume(from, time.Now().Add(-woundedFreshness), c.LateRegion)
	default:
		w.writer = writer.New(writer.Config{
			Fleet: c.Fleet, Ledger: c.Ledger, From: from, Client: client.New(c.URLs...),
			LongOnly: c.Writes == "long", LateRegion: c.LateRegion, Logger: c.Logger,
		})
		w.status = w.writer.Status
	}
	return w, err
}

// assume returns where senders that keep up have come at a time.
func assume(from ledger.Progress, now time.Time, lateRegion bool) ledger.Progress {
	const clockSkew = time.Second
	acknowledged, sent := ledger.At(now.Add(-externalLag).UnixMilli()), ledger.At(now.Add(clockSkew).UnixMilli())
	if lateRegion {
		acknowledged, sent = acknowledged.Delayed(), sent.Delayed()
	}
	return ledger.Progress{Acknowledged: from.Acknowledged.Max(acknowledged), Sent: from.Sent.Max(sent)}
}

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
			w.snapshot()
		case err := <-done:
			w.snapshot()
			return err
		}
	}
}

func (w *writes) snapshot() {
	progress := w.status().Progress
	w.snapshots = append(w.snapshots, snapshot{time.Now(), progress})
}

func (w *writes) awaitCaughtUp(ctx context.Context, progress io.Writer) {
	for i := 0; w.status().Lag > caughtUp && ctx.Err() == nil; i++ {
		if s := w.status(); i%20 == 0 {
			fmt.Fprintf(progress, "catching up: %s behind, %d samples written\n", s.Lag.Round(time.Second), s.Samples)
		}
		time.Sleep(snapshotPeriod)
	}
}

// between returns what was acknowledged by one time, and what was sent by
// another. Each errs on the side of doubt by at most two snapshots.
func (w *writes) between(acknowledgedBy, sentBy time.Time) ledger.Progress {
	firstAfter := func(t time.Time) int {
		return sort.Search(len(w.snapshots), func(i int) bool { return w.snapshots[i].at.After(t) })
	}
	return ledger.Progress{
		Acknowledged: w.snapshots[firstAfter(acknowledgedBy)-1].Acknowledged,
		Sent:         w.snapshots[min(firstAfter(sentBy)+1, len(w.snapshots)-1)].Sent,
	}
}
