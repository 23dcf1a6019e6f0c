package main

import (
	"cmp"
	"context"
	"math"
	"path"
	"slices"
	"time"
)

const (
	// coresAlone are set apart for the jobs that must be alone, one at a time. Other jobs run beside them only if as many are left.
	coresAlone = 6
	// A cluster is given headroom times the cores that it uses on a full machine, and at least one.
	headroom = 1.15
)

// floods has the cores for faults that work their nodes as hard as they can for a while, so that their average says little.
// Rules do that while they catch up.
var floods = map[string]float64{"series-burst": 14, "huge-samples": 8, "hogged-connections": 8, "runaway": 7, "rules": 9, "rules-behind": 7}

// share is the number of cores that are counted as taken while the job runs. It is
// a binary fraction, so that shares have the same sum in any order.
func (j *job) share() float64 {
	cores := max(1, j.expected.cores)
	if j.cluster {
		cores = max(1, headroom*j.expected.cores, floods[path.Base(j.test)])
	}
	return math.Ceil(cores*1024) / 1024
}

// urgency puts long jobs first. One that needs a third of the machine comes before all, since cores would stand idle while it waited for more.
func (j *job) urgency(cores int) float64 {
	if j.share() > float64(cores)/3 {
		return math.Inf(1)
	}
	return j.expected.seconds
}

// schedule calls run for each job, the most urgent first, on a goroutine of its own and with the cores that the job may use.
// It plans with as many of them as left says there really are.
func schedule(ctx context.Context, cores []int, left func(cores int) int, jobs []*job, run func(*job, []int)) {
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(b.urgency(len(cores)), a.urgency(len(cores))) })
	alone := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return !j.alone })
	sharing := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.alone })
	apart := cores
	if len(cores) >= 2*coresAlone {
		apart = cores[:coresAlone]
	}

	var running []*job
	ended := make(chan *job)
	start := func(j *job, cores []int) {
		running, j.began = append(running, j), time.Now()
		go func() {
			run(j, cores)
			ended <- j
		}()
	}
	apartInUse := func() bool { return slices.ContainsFunc(running, func(j *job) bool { return j.alone }) }

	for {
		if ctx.Err() != nil {
			alone, sharing = nil, nil
		}
		if len(alone) > 0 && !apartInUse() {
			start(alone[0], apart)
			alone = alone[1:]
		}
		shared := cores
		if apartInUse() {
			shared = cores[len(apart):]
		}
		for len(sharing) > 0 && len(shared) > 0 {
			i := next(sharing, running, left(len(shared)))
			if i < 0 {
				break
			}
			start(sharing[i], shared)
			sharing = slices.Delete(sharing, i, i+1)
		}
		if len(running) == 0 {
			return
		}
		done := <-ended
		running = slices.DeleteFunc(running, func(j *job) bool { return j == done })
	}
}

// next returns the index of the waiting job to start now, or -1. That is the first, if it has room. Another
// may pass it only if that is not expected to delay it.
func next(waiting, running []*job, cores int) int {
	running = slices.DeleteFunc(slices.Clone(running), func(j *job) bool { return j.alone })
	free := float64(cores)
	for _, j := range running {
		free -= j.share()
	}
	spare := free - waiting[0].share()
	if len(running) == 0 || spare >= 0 {
		return 0
	}
	now := time.Now()
	left := func(j *job) float64 { return j.expected.seconds - now.Sub(j.began).Seconds() }
	slices.SortFunc(running, func(a, b *job) int { return cmp.Compare(left(a), left(b)) })
	wait := 0.0
	for _, j := range running {
		if wait, spare = left(j), spare+j.share(); spare >= 0 {
			break
		}
	}
	return slices.IndexFunc(waiting, func(j *job) bool {
		return j.share() <= free && (j.expected.seconds <= wait || j.share() <= spare)
	})
}
