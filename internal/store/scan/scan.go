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
//	answer.go     the entry point
//	scan.go       prepare, morsels, finish
//	price.go      what a scan will cost, and how many workers it is worth
//	volume.go     about how many samples it will read
//	program.go    cuts the units of a program into batches for package operator
//	selection.go  the series that each selector matches
//	copies.go     which of those are copies of one series, from the senders of an HA group
//	pairing.go    which of those are one unit
//	kept.go       how a store keeps these
//	arena.go      memory that one scan leaves to the next
//	lookup.go     look-ups of series, labels and raw samples
//	count.go      the size of a fragment that is over its cap
package scan

import (
	"cmp"
	"context"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A Shard is a store's replica of one shard.
type Shard struct {
	ID         int
	Samples    *samples.DB
	Selections *Selections
	// Yield, if it is set, is called when the scan holds up the replica's writes. It should end the scan's context.
	Yield func()
	// HiddenBefore, if not nil, replaces the replica's own bound of retention.
	HiddenBefore *int64
	// Hidden hides more of some series.
	Hidden *retention.Floors
	// Pin, unless it is 0, is the index of the last log entry whose samples the scan may see.
	Pin uint64
	// Open, unless it is 0, is the time from which on samples are expected: see pairs.Settled.
	Open int64
}

// A Scan is one fragment on one store.
type Scan struct {
	ctx      context.Context
	fragment *plan.Fragment
	shards   []Shard
	account  *budget.Account
	space    *arenas

	units     int
	price     cardinality.Price
	groupsCPU float64         // the part of that price which is for groups; 0 if the scan is too short for a second worker
	parts     []part          // one for each shard
	selected  *budget.Account // pays for their series
	newJob    func() (job, error)
	program

	failed    atomic.Bool
	extraJobs atomic.Int64 // jobs that were made after the first
	mu        sync.Mutex
	err       error // the first
	jobs      []job // those that are not running
}

// A job runs some of a scan's units on one goroutine at a time, and keeps their partial.
type job interface {
	// run runs the units from up to to. It may fetch ahead as far as end.
	run(from, to, end int) error
	// Finish hands over the partial. It takes the scan's error, if any, and returns the one to report.
	Finish(error) (*partial.Partial, error)
	Close()
}

// newScan returns a scan of some of a store's shards. Once ctx ends, the scan fails. The caller must close it.
func newScan(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) *Scan {
	space := spareArenas.Get().(*arenas)
	s := &space.scan
	account = account.Until(ctx)
	*s = Scan{ctx: ctx, fragment: f, shards: shards, account: account, selected: account.Scope(), space: space}
	if f.Root != nil {
		s.findLeaves()
	}
	return s
}

// openViews fixes the samples that the scan reads. A view keeps flushed samples in memory, which may
// hold up writes, so a scan has none until its turn has come.
func (s *Scan) openViews() (err error) {
	if s.parts != nil {
		return nil
	}
	s.parts = s.space.parts.take(len(s.shards))
	for i, shard := range s.shards {
		view := shard.Samples.YieldingView(shard.Yield)
		s.parts[i].view = view
		view.ShowTo(s.fragment.Tenants)
		view.UseCache(shard.Selections.derived)
		view.HideSome(shard.Hidden)
		if shard.HiddenBefore != nil {
			view.HideBefore(*shard.HiddenBefore)
		}
		if shard.Open != 0 && s.fragment.Root != nil {
			view.OpenFrom(shard.Open)
		}
		if shard.Pin != 0 {
			err = cmp.Or(err, view.Pin(shard.Pin))
		}
	}
	return err
}

// settled is of all that the scan has read.
func (s *Scan) settled() pairs.Settled {
	all := pairs.Final
	for i := range s.parts {
		all = all.And(s.parts[i].view.Settled())
	}
	return all
}

// catch is deferred wherever the scan reads its views, inside upstream.Recover. It turns damage into an error.
func (s *Scan) catch(wasPanicking bool, err *error) {
	debug.SetPanicOnFault(wasPanicking)
	if cause := recover(); cause != nil {
		*err = mapped.Damage(cause)
		for _, p := range s.parts {
			p.view.Report(*err)
		}
	}
}

// verify returns an error if anything that the scan has read was damaged, or has yet to be fetched from the bucket. No morsel may be running.
func (s *Scan) verify() error {
	var missing *mapped.Missing
	for i, p := range s.parts {
		err := p.view.Verify()
		if own, lacks := err.(*mapped.Missing); lacks {
			missing = own.With(missing)
		} else if err != nil {
			return failure.New(failure.Unavailable, "shard %d: %w", s.shards[i].ID, err)
		}
	}
	if missing != nil {
		return missing
	}
	return nil
}

// prepare selects the scan's series, and prices it. It fails with budget.ErrOverQuota if that is over the fragment's cap.
func (s *Scan) prepare() (_ Work, err error) {
	defer upstream.Recover(&err)
	defer s.catch(debug.SetPanicOnFault(true), &err)
	if err := s.openViews(); err != nil {
		return Work{}, err
	}
	if s.fragment.Root == nil {
		s.newJob, s.units = s.newLookup, len(s.shards)
		s.priceLookup()
	} else if s.excessCandidates() > 0 {
		return Work{}, budget.ErrOverQuota
	} else {
		if s.newJob, err = s.newWorker, s.selectAll(); err != nil {
			return Work{}, err
		}
		if s.Failed() {
			s.units = 0
		} else if s.priceProgram(); s.price.Exceeds(s.fragment.Cap, len(s.shards)) {
			return Work{}, budget.ErrOverQuota
		} else if s.price.Series == 0 && !slices.ContainsFunc(s.shards, func(shard Shard) bool { return shard.ID == s.fragment.First }) {
			// Some rows, errors and warnings need no data. It is enough that the first shard has those.
			s.newJob, s.units = s.newIdle, 0
		}
	}
	first, err := s.newJob()
	if err != nil {
		return Work{}, err
	}
	s.jobs = append(s.jobs, first)
	cost := time.Duration(budget.Bound(s.price.CPU*float64(time.Second))) - operator.FragmentTime // which no worker spends
	return Work{Scan: s, Cost: max(cost, 0), Units: s.units, Pass: s.passKey()}, nil
}

// Failed reports whether the scan needs no more morsels, because finish will not use them.
func (s *Scan) Failed() bool { return s.failed.Load() }

// Parallel reports whether the scan can afford one more goroutine. Each has a partial of its own,
// and those must not make a scan too large that would fit on one.
func (s *Scan) Parallel() bool {
	const share = 16 // of what the account may hold
	return s.jobBytes() < s.account.Spare()/share
}

// jobBytes returns the memory of all the scan's jobs, most of which is in their partials.
func (s *Scan) jobBytes() int64 { return s.account.Held() - s.selected.Held() }

// Morsel runs the units from up to to of each scan. Several scans must have one Pass: they take
// turns on a few series at a time, so that those are fetched from memory once, and equal selectors
// are evaluated once. Each unit of a scan must be run just once, but morsels may run concurrently.
func Morsel(from, to int, scans ...*Scan) {
	jobs, pipelines, turn := make([]job, len(scans)), make([]*operator.Pipeline, 0, len(scans)), to-from
	for i, s := range scans {
		if jobs[i] = s.takeJob(); jobs[i] == nil {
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
				s.fail(s.runJob(jobs[i], from, min(from+turn, to), to))
			}
		}
	}
}

func (s *Scan) runJob(j job, from, to, end int) (err error) {
	defer upstream.Recover(&err)
	defer s.catch(debug.SetPanicOnFault(true), &err)
	return j.run(from, to, end)
}

// takeJob returns a job that is not running, or nil if the scan has failed.
func (s *Scan) takeJob() job {
	if s.fail(s.ctx.Err()); s.Failed() {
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
	s.extraJobs.Add(1)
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

// finish returns one partial for all the scan's shards. No morsel may be running.
func (s *Scan) finish() (out *partial.Partial, err error) {
	defer upstream.Recover(&err)
	defer s.catch(debug.SetPanicOnFault(true), &err)
	slices.Reverse(s.jobs) // the last to run has the largest partial, if any is large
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
	if s.fragment.Root != nil {
		out.Series = int64(s.price.Series)
	}
	for _, shard := range s.shards {
		out.Shards.Add(shard.ID)
	}
	return out, nil
}

// release gives back the scan's memory, but for the partial that finish has returned. No morsel may be running.
func (s *Scan) release() {
	for _, j := range s.jobs {
		j.Close()
	}
	for i := range s.parts {
		s.parts[i].all = operator.Batch{}
	}
	s.selected.Close()
	s.jobs = nil
}

func (s *Scan) close() {
	s.release()
	for _, p := range s.parts {
		p.view.Close()
	}
	s.space.recycle()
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
