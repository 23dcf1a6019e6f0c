// Package exporter copies a cluster's samples into Prometheus's blocks, a day at a time.
package exporter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"net/url"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
	"github.com/fanoutdb/fanout/internal/storage/place"
)

const (
	day = int64(24 * time.Hour / time.Millisecond)
	// ahead is how far beyond the clock a cluster may have samples.
	ahead = 10 * time.Minute
	// longestRetention is more than any cluster has.
	longestRetention = time.Duration(math.MaxInt64)
	// patience is how long a failing request is made again.
	patience = 5 * time.Minute
)

// A Job is one export.
type Job struct {
	From *client.Client
	// Source tells the cluster, its history and the tenant from others, whose blocks in To are left alone.
	// FormerSources are what it may have been before some splits.
	Source        string
	FormerSources []string
	To            place.Place
	// Match selects the series that any of its selectors does, or all if it has none.
	Match []remoteread.Selector
	// Start and End are in milliseconds, and End is left out.
	Start, End int64
	// Parallel is how many reads are made at once.
	Parallel int
	// BlockBytes bounds the memory in which a block's index is built. A day that needs more gets several blocks.
	BlockBytes int
	// ReadBytes bounds one reply.
	ReadBytes int

	Logger   *slog.Logger
	Progress func(share float64)

	pivots sync.Map // how selections that were too large on one day are divided, on later days too
}

// A Tally says what a run did.
type Tally struct {
	Blocks, Samples int64
	// Carried counts those of the samples that came from an earlier run's blocks, since the cluster no longer has them.
	Carried int64
	// Kept counts the days that an earlier run had finished.
	Kept int
	// OpenFrom, unless it is zero, is the time from which samples could still arrive.
	OpenFrom time.Time
}

// A span runs from Start until before End.
type span struct{ Start, End int64 }

// dayOf returns the number of a time's day, which is negative before 1970.
func dayOf(t int64) int64 { return (t - (t%day+day)%day) / day }

// Run writes every day that no earlier run of the same job has finished.
func (j *Job) Run(ctx context.Context) (t Tally, err error) {
	if len(j.Match) == 0 {
		j.Match = []remoteread.Selector{nil}
	}
	var names []string
	for _, source := range append([]string{j.Source}, j.FormerSources...) {
		names = append(names, fmt.Sprint(source, j.Match))
	}
	record, err := openRecord(ctx, j.To, names)
	if err != nil {
		return t, err
	}
	server := remoteread.New(*j.From)
	server.MaxBytes, server.RefuseHidden = j.ReadBytes, true
	now := time.Now()
	whole := span{max(j.Start, now.Add(-longestRetention).UnixMilli()), min(j.End, now.Add(ahead).UnixMilli())}
	// Hidden days look empty, and so would be trimmed.
	if err := client.Retry(ctx, j.Logger, patience, func() error { return server.CheckShown(ctx, whole.Start) }, remoteread.ErrHidden); err != nil {
		return t, err
	}
	if whole, err = j.trim(ctx, whole); err != nil {
		return t, err
	}
	for start := dayOf(whole.Start) * day; start < whole.End; start += day {
		wanted := span{max(start, j.Start), min(start+day, j.End)}
		share := float64(min(start+day, whole.End)-max(start, whole.Start)) / float64(whole.End-whole.Start)
		before := float64(max(start, whole.Start)-whole.Start) / float64(whole.End-whole.Start)
		if wanted, done := record.plan(wanted); done {
			t.Kept++
		} else if err := j.copyDay(ctx, server, record, wanted, &t, func(part float64) { j.Progress(min(before+part*share, 0.999)) }); err != nil {
			return t, fmt.Errorf("export %s: %w", time.UnixMilli(start).UTC().Format(time.DateOnly), err)
		}
	}
	j.Progress(1)
	return t, nil
}

func (j *Job) copyDay(ctx context.Context, from *remoteread.Server, record *record, s span, t *Tally, progress func(float64)) error {
	sealed, err := j.sealedThrough(ctx)
	if err != nil {
		return err
	}
	if sealed < s.End-1 && t.OpenFrom.IsZero() {
		t.OpenFrom = time.UnixMilli(max(sealed+1, s.Start))
	}
	attempt := record.begin(s)
	out := &blockWriter{limit: j.BlockBytes, publish: func(b block) error {
		t.Blocks++
		t.Samples += int64(b.meta.Stats.NumSamples)
		return attempt.add(ctx, b)
	}}
	defer out.discard()
	r := reader{Job: j, from: from, out: out, progress: progress}
	if len(attempt.day.Blocks) > 0 {
		r.firsts = firsts{}
	}
	if err := r.readAll(ctx, s); err != nil {
		return err
	}
	for _, id := range attempt.day.Blocks {
		carried, err := r.carryOver(ctx, id)
		if t.Carried += carried; err != nil {
			return fmt.Errorf("read the earlier block %s: %w", id, err)
		}
	}
	if err := out.flush(ctx); err != nil {
		return err
	}
	return attempt.finish(ctx, sealed >= s.End-1)
}

// sealedThrough returns a time through which no read from now on can miss a sample that is yet to be written.
func (j *Job) sealedThrough(ctx context.Context) (sealed int64, err error) {
	err = client.Retry(ctx, j.Logger, patience, func() error {
		resp, err := j.From.Open(ctx, http.MethodGet, j.From.Endpoint("query", url.Values{"query": {"1"}}), nil)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if sealed, err = strconv.ParseInt(resp.Header.Get("Fanout-Sealed-Through"), 10, 64); err != nil {
			return j.From.Misdirected(errors.New("its reply to a query has no seal"))
		}
		return nil
	})
	return sealed, err
}

// trim drops the days before the first that has a series.
func (j *Job) trim(ctx context.Context, s span) (_ span, err error) {
	strong := *j.From
	strong.Header = http.Header{"X-Read-Consistency": {"strong"}}
	maps.Copy(strong.Header, j.From.Header)
	first := dayOf(s.Start)
	empty := sort.Search(int(max(0, dayOf(s.End)-first)), func(i int) bool {
		var names []string
		params := url.Values{"start": {model.Time(s.Start).String()}, "end": {model.Time((first + int64(i) + 1) * day).String()}, "limit": {"1"}}
		if err == nil {
			err = client.Retry(ctx, j.Logger, patience, func() error {
				_, err := strong.Get(ctx, "labels", params, &names)
				return err
			})
		}
		return len(names) > 0
	})
	return span{max(s.Start, (first+int64(empty))*day), s.End}, err
}
