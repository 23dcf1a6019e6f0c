package shard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// The limits on active series are meant for series that are spread over all shards. A window puts more of a job on some, and not
// all its series can go elsewhere: kin cannot, nor idle series, nor any once the job has the whole ring. So before a refusal of those
// is final, the leader compares the shard with the others. If the plain hash would have put fewer series here, it commits a
// write.Stretch, by which the limits leave that excess out, and has the batch sent again.

const (
	// stretchLife is how long a measurement is in force, since series may go idle.
	stretchLife = time.Minute
	// measuredFor is how long a job is not measured again once that has given it no more room.
	measuredFor = 5 * time.Second
	// mostStretched bounds the jobs of a stretch.
	mostStretched = 128
)

// An excess is how many of the shard's active series, and of one job's, the plain hash would have put elsewhere.
type excess struct{ shard, job int64 }

func excessIn(s *write.Stretch, job placement.ID) excess {
	e := excess{shard: s.GetExcess()}
	if i := slices.IndexFunc(s.GetJobs(), func(j *write.JobExcess) bool { return placement.IDOf(j.Id) == job }); i >= 0 {
		e.job = s.Jobs[i].Excess
	}
	return e
}

// limitedJobs are those of which an entry has refused series that could go nowhere else. The counts are the limiter's, at the last refusal.
type limitedJobs struct {
	series map[placement.ID]int64 // by whole job
	total  int64
	under  *write.Stretch
}

// takeStretch precedes an entry's records.
func (a *entryWriter) takeStretch() {
	next := a.fence.stretch
	if next != nil && a.stamp > next.Until {
		next = nil
	}
	if s := a.Placement.GetStretch(); s != nil {
		next, a.lapsed = s, a.limitedAt // What was refused may now be taken: see entryWriter.
	}
	if next != a.fence.stretch {
		a.fence.mu.Lock()
		defer a.fence.mu.Unlock()
		a.fence.stretch = next
	}
}

// checkActive returns why the current record's series may not become active, or write.Accepted.
func (a *entryWriter) checkActive(o jobMetric, movable bool) write.Reason {
	reason := a.limiter.check(samples.ActiveSeries, o, excess{})
	if reason == write.Accepted || movable || a.version < version.V5 || !a.usesRows() {
		return reason
	}
	job := samples.PlacementKeyOf(a.currentKey()).ID().WholeJob()
	if a.fence.stretch != nil {
		reason = a.limiter.check(samples.ActiveSeries, o, excessIn(a.fence.stretch, job))
	}
	if reason != write.Accepted {
		l := &a.limited
		if l.series == nil {
			l.series, l.under = map[placement.ID]int64{}, a.fence.stretch
		}
		if _, has := l.series[job]; has || len(l.series) < mostStretched {
			l.series[job], l.total = a.limiter.tally(samples.ActiveSeries).count(write.JobScope, o), a.limiter.total(samples.ActiveSeries)
		}
	}
	return reason
}

// A stretcher is what a leader remembers of its measurements.
type stretcher struct {
	mu     sync.Mutex                 // is held while it measures
	inVain map[placement.ID]time.Time // when each job was measured, and got no more room
	under  *write.Stretch             // than this gives it
}

// stretchFor follows an entry with some stamp. It reports whether the limits may now take series that the entry has refused.
func (r *Replica) stretchFor(ctx context.Context, limited limitedJobs, stamp int64) (mayTake bool, _ error) {
	m := r.machine
	if len(limited.series) == 0 || m.config.CountJobs == nil {
		return false, nil
	}
	s := &m.stretcher
	s.mu.Lock()
	defer s.mu.Unlock()
	m.fence.mu.RLock()
	inForce := m.fence.stretch
	m.fence.mu.RUnlock()
	if inForce != limited.under {
		return true, nil
	}
	if s.under != inForce || s.inVain == nil {
		s.inVain, s.under = map[placement.ID]time.Time{}, inForce
	}
	maps.DeleteFunc(s.inVain, func(_ placement.ID, at time.Time) bool { return time.Since(at) > measuredFor })
	jobs := slices.SortedFunc(maps.Keys(limited.series), placement.ID.Compare)
	if !slices.ContainsFunc(jobs, func(job placement.ID) bool { return s.inVain[job].IsZero() }) {
		return false, nil
	}
	next, err := r.measure(ctx, limited, jobs, stamp+stretchLife.Milliseconds())
	if err != nil {
		return false, err
	}
	if !slices.ContainsFunc(jobs, func(job placement.ID) bool {
		was, is := excessIn(inForce, job), excessIn(next, job)
		return givesRoom(limited.total, was.shard, is.shard) || givesRoom(limited.series[job], was.job, is.job)
	}) {
		for _, job := range jobs {
			s.inVain[job] = time.Now()
		}
		return false, nil
	}
	for _, j := range inForce.GetJobs() {
		if _, measured := limited.series[placement.IDOf(j.Id)]; !measured && j.Until > stamp && len(next.Jobs) < mostStretched {
			next.Jobs = append(next.Jobs, j)
		}
	}
	_, err = r.propose(ctx, m.tickWith(&write.Placement{Stretch: next}))
	return true, err
}

// givesRoom reports whether another excess would have a limit count enough fewer of some series to be worth an entry.
func givesRoom(series, was, is int64) bool { return is-was > (series-is)/64 }

// measure compares the shard with all others. One that does not answer counts as empty, since it cannot prove that a limit is reached.
func (r *Replica) measure(ctx context.Context, limited limitedJobs, jobs []placement.ID, until int64) (*write.Stretch, error) {
	owned, s := r.Range(), &write.Stretch{Until: until}
	least, leastOfJob := r.machine.fence.leastEvenShares(owned)
	if least == 1 {
		return s, nil
	}
	var here int64
	hereOfJob := map[placement.ID]int64{}
	for key, series := range r.ActiveByKey() {
		here += series
		hereOfJob[key.WholeJob()] += series
	}
	all, allOfJob, err := r.machine.config.CountJobs(ctx, jobs)
	// Only the ratio of these counts is of use. Unlike the limiter's, they have imported series and every HA sender's copy.
	excessOf := func(series, here, all int64, least float64) int64 {
		even := float64(max(all, here)) * owned.Share() / float64(max(here, 1))
		return int64(float64(series) * (1 - min(max(even, least), 1)))
	}
	s.Excess = excessOf(limited.total, here, all, least)
	for _, job := range jobs {
		if least, narrow := leastOfJob[job]; narrow && hereOfJob[job] > 0 {
			s.Jobs = append(s.Jobs, &write.JobExcess{Id: job.Proto(), Excess: excessOf(limited.series[job], hereOfJob[job], allOfJob[job], least), Until: until})
		}
	}
	return s, err
}

// leastEvenShares returns which part of a shard's series the plain hash would have put there, if all came from the narrowest window: of
// any job, and of each that has one. Beyond that, series are uneven by their own labels, and the plain hash would have refused them too.
func (f *fence) leastEvenShares(owned topology.Range) (least float64, ofJob map[placement.ID]float64) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	least, ofJob = 1, map[placement.ID]float64{}
	for key, row := range f.rows {
		for _, w := range row.Windows {
			share := owned.Share() / w.PartIn(owned)
			if before, has := ofJob[key.WholeJob()]; share < 1 && (!has || share < before) {
				least, ofJob[key.WholeJob()] = min(least, share), share
			}
		}
	}
	return least, ofJob
}
