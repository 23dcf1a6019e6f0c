package shard

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A backfill may bring a sample of a cold day that lies between its series' first and last. Only the bucket can tell whether it is
// new, and Apply must not wait for that. So Apply leaves it out, and the leader looks it up. It commits those that were absent in
// a further entry, which says as of when. Unless a period has been listed since, whatever was written since is still on each
// replica's own disk, so Apply compares the samples with just that. Otherwise it leaves them out again.

// An unread sample is one that Apply has left out.
type unread struct {
	write.Record     // with an id
	number       int // in its entry
}

// absentBytes bounds such a further entry.
const absentBytes = 1 << 20

func (a *entryWriter) leaveUnread(r *write.Record) {
	a.unread = append(a.unread, unread{write.Record{ID: uint64(a.id) + 1, T: r.T, F: r.F, Histogram: slices.Clone(r.Histogram)}, a.records})
}

// decideUnread returns the outcome that a backfill's entry would have had, if Apply could read the bucket.
func (r *Replica) decideUnread(ctx context.Context, origin write.Origin, result outcome) (outcome, error) {
	receipt := &result.receipt
	for left := result.unread; len(left) > 0; {
		count := 0
		for size := 0; count < len(left) && size < absentBytes; count++ {
			size += 32 + len(left[count].Histogram)
		}
		h := r.machine.header(write.Origin{Backfill: true, After: origin.After, Again: origin.Again, Range: origin.Range})
		var absent, conflicts []unread
		err := r.machine.config.Cache.Read(ctx, func() (err error) {
			h.absentAsOf = r.machine.shown.Load().index
			absent, conflicts, err = r.machine.lookUp(left[:count])
			return err
		})
		if err != nil {
			return outcome{}, failure.New(failure.Unavailable, "shard %d cannot compare a backfill with its history: %v", r.ID, err)
		}
		for _, u := range conflicts {
			receipt.Refusals = append(receipt.Refusals, write.Refusal{Record: u.number, Reason: write.Conflict})
		}
		if left = left[count:]; len(absent) == 0 {
			continue
		}
		var entry write.RecordWriter
		h.encode(&entry.Encoder)
		for _, u := range absent {
			entry.Write(&u.Record)
		}
		next, err := r.propose(ctx, entry.B)
		if err != nil {
			return outcome{}, err
		}
		if next.receipt.Moved {
			return outcome{}, failure.New(failure.Unavailable, "shard %d has split during a backfill", r.ID)
		}
		for _, refusal := range next.receipt.Refusals {
			receipt.Refusals = append(receipt.Refusals, write.Refusal{Record: absent[refusal.Record].number, Reason: refusal.Reason})
		}
		for _, u := range next.unread {
			left = append(left, absent[u.number])
		}
		last := next.receipt
		receipt.Era, receipt.InEra, receipt.Index, receipt.Stamp, receipt.Again = last.Era, last.InEra, last.Index, last.Stamp, receipt.Again || last.Again
	}
	slices.SortFunc(receipt.Refusals, func(a, b write.Refusal) int { return cmp.Compare(a.Record, b.Record) })
	return result, nil
}

// lookUp returns the samples that the shard lacks, and those for whose times it has other values.
func (m *Machine) lookUp(some []unread) (absent, conflicts []unread, err error) {
	checker := samples.Checker{View: m.db.View()}
	defer checker.View.Close()
	checker.View.HideBefore(math.MinInt64)
	var histograms write.HistogramParser
	for _, u := range some {
		var h *histogram.FloatHistogram
		if u.Histogram != nil {
			if h, _, err = histograms.Parse(u.Histogram); err != nil {
				return nil, nil, err
			}
		}
		switch found, err := checker.Check(samples.ID(u.ID-1), u.T, u.F, h); {
		case err != nil:
			return nil, nil, err
		case found == samples.Stored:
			absent = append(absent, u)
		case found == samples.Conflict:
			conflicts = append(conflicts, u)
		}
	}
	return absent, conflicts, checker.View.Verify()
}
