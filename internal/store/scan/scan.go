// Package scan runs a fragment on the shards of one store, and returns one partial.
//
// A scan is prepared, which selects its series and so tells its cost; it is run in morsels, by any
// goroutines in any order; and it is finished. Each goroutine adds to a partial of its own, and
// partials merge exactly, so no answer depends on how a scan was cut.
//
// A morsel is a range of units. A unit is the series whose hashed labels are equal, which is all
// that an operator on the shards may need to see together (pairing.go). In most fragments each
// series is a unit by itself.
//
//	scan.go       prepare, morsels, finish
//	program.go    cuts the units of a program into batches for package operator
//	selection.go  the series that each selector matches, which a store keeps
//	pairing.go    which of those are one unit, which it keeps too
//	lookup.go     look-ups of series, labels and raw samples
//	count.go      estimates
package scan

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/cpu"
)

// A Shard is a store's replica of one shard.
type Shard struct {
	ID         int
	Samples    *samples.DB
	Selections *Selections
}

// A Cost is what a scan will take, as far as that can be known before any sample is read.
type Cost struct {
	Series  int64 // that are alive in its window, once for each selector in the query
	Samples int64 // that those have in the window
	Points  int64 // series times steps
	CPU     time.Duration
}

// A Scan is one fragment on one store.
type Scan struct {
	ctx      context.Context
	fragment *plan.Fragment
	shards   []Shard
	account  *budget.Account

	units  int
	cost   Cost
	newJob func() (job, error)
	program

	failed atomic.Bool
	mu     sync.Mutex
	err    error // the first
	jobs   []job // those that are not running
}

// A job runs some of a scan's units on one goroutine at a time, and keeps their partial.
type job interface {
	// run runs the units from up to to. It may fetch ahead as far as end.
	run(from, to, end int) error
	// Finish hands over the partial. It takes the scan's error, if any, and returns the one to report.
	Finish(error) (*partial.Partial, error)
	Close()
}

// Prepare selects the series that f reads on some of a store's shards. Once ctx ends, the scan
// fails. The caller must close the scan, unless there is an error.
func Prepare(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) (_ *Scan, err error) {
	s := &Scan{ctx: ctx, fragment: f, shards: shards, account: account}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	defer upstream.Recover(&err)
	if f.Root == nil {
		s.prepareLookup()
	} else if err := s.prepareProgram(); err != nil {
		return nil, err
	}
	// Even without units there is a job, as some errors and warnings need no data.
	first, err := s.newJob()
	if err != nil {
		return nil, err
	}
	s.jobs = append(s.jobs, first)
	return s, nil
}

func (s *Scan) Cost() Cost { return s.cost }

// Len returns how many units the scan has.
func (s *Scan) Len() int { return s.units }

// morselTime is long beside what a morsel costs to start, and short beside a small query's wait.
const morselTime = 500 * time.Microsecond

// Stride returns how many units make a morsel.
func (s *Scan) Stride() int {
	return int(max(min(float64(s.units)*float64(morselTime)/float64(s.cost.CPU+1), float64(s.units)), 1))
}

// A PassKey is equal for scans that read the same series in the same order, and which may
// therefore share morsels. The zero PassKey is that of a scan that shares with none.
type PassKey struct {
	series string
	units  int
}

// Failed reports whether the scan needs no more morsels, because Finish will not use them.
func (s *Scan) Failed() bool { return s.failed.Load() }

// Morsel runs the units from up to to of each scan. Several scans must have one PassKey: they take
// turns on a few series at a time, so that those are fetched from memory once, and equal selectors
// are evaluated once. Each unit of a scan must be run just once, but morsels may run concurrently.
// If ctx has ended, all the scans fail.
func Morsel(ctx context.Context, from, to int, scans ...*Scan) {
	jobs, pipelines, turn := make([]job, len(scans)), make([]*operator.Pipeline, 0, len(scans)), to-from
	for i, s := range scans {
		if jobs[i] = s.takeJob(ctx); jobs[i] == nil {
			continue
		}
		defer s.putJob(jobs[i])
		if w, ok := jobs[i].(*worker); ok {
			pipelines = append(pipelines, w.Pipeline)
		}
		if len(scans) > 1 {
			turn = min(turn, s.batchSeries)
		}
	}
	operator.Share(pipelines...)
	for turn = max(turn, 1); from < to; from += turn {
		for i, s := range scans {
			if !s.Failed() {
				s.fail(runJob(jobs[i], from, min(from+turn, to), to))
			}
		}
	}
}

func runJob(j job, from, to, end int) (err error) {
	defer upstream.Recover(&err)
	return j.run(from, to, end)
}

// takeJob returns a job that is not running, or nil if the scan has failed.
func (s *Scan) takeJob(ctx context.Context) job {
	if s.fail(cmp.Or(ctx.Err(), s.ctx.Err())); s.Failed() {
		return nil
	}
	s.mu.Lock()
	if last := len(s.jobs) - 1; last >= 0 {
		defer s.mu.Unlock()
		j := s.jobs[last]
		s.jobs = s.jobs[:last]
		return j
	}
	s.mu.Unlock()
	j, err := s.newJob()
	s.fail(err)
	return j
}

func (s *Scan) putJob(j job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.jobs = append(s.jobs, j)
}

func (s *Scan) fail(err error) {
	if err == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
	s.failed.Store(true)
}

// Finish returns one partial for all the scan's shards. No morsel may be running.
func (s *Scan) Finish() (out *partial.Partial, err error) {
	defer upstream.Recover(&err)
	if out, err = s.jobs[0].Finish(s.err); err != nil {
		return nil, err
	}
	for _, j := range s.jobs[1:] {
		if s.err != nil { // the first partial says that only the root can tell
			break
		}
		other, err := j.Finish(nil)
		if err == nil {
			err = out.Merge(other)
			other.Release()
		}
		if err != nil {
			out.Release()
			return nil, err
		}
	}
	if s.parts != nil {
		out.Series = s.cost.Series
	}
	for _, shard := range s.shards {
		out.Shards.Add(shard.ID)
	}
	return out, nil
}

// Close gives back all that the scan holds, but for the partial that Finish has returned. No morsel may be running.
func (s *Scan) Close() {
	for _, j := range s.jobs {
		j.Close()
	}
	for _, p := range s.parts {
		p.view.Close()
	}
	s.selected.Close()
	s.jobs, s.parts = nil, nil
}

// room returns the account for one job's partial.
func (s *Scan) room() *budget.Account {
	if s.fragment.Cap.Bytes == 0 {
		return s.account
	}
	// One shard may have all of a store's groups, and be asked alone by a hedge.
	const shardsOfStore = 3
	return s.account.WithQuota(s.fragment.Cap.Bytes * int64(max(len(s.shards), shardsOfStore)))
}

// Run runs f on the calling goroutine.
func Run(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) (*partial.Partial, error) {
	s, err := Prepare(ctx, f, shards, account)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	for from, stride := 0, s.Stride(); from < s.Len() && !s.Failed(); from += stride {
		if s.parts != nil {
			s.fail(cpu.Yield(ctx, int64(s.cost.CPU/10))) // a point of the scheduler's is about 10 ns
		}
		Morsel(ctx, from, min(from+stride, s.Len()), s)
	}
	return s.Finish()
}
