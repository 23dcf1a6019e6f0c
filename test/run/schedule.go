package main

import (
	"cmp"
	"context"
	"math"
	"path"
	"slices"
)

const (
	// coresAlone are set apart for the jobs that must be alone, one at a time. Other jobs run beside them only if as many are left.
	coresAlone = 6
	// A cluster is given headroom times the cores that it uses on a full machine, and at least one.
	headroom = 1.15
)

// floods has the cores for faults that work their nodes as hard as they can for a while, so that their average says little.
// Rules do that while they catch up.
var floods = map[string]float64{"series-burst": 14, "huge-samples": 8, "runaway": 7, "rules": 9, "rules-behind": 7}

// share is the number of cores that are counted as taken while the job runs.
func (j *job) share() float64 {
	if j.cluster {
		return max(1, headroom*j.expected.cores, floods[path.Base(j.test)])
	}
	return max(1, j.expected.cores)
}

// urgency puts long jobs first. One that needs a third of the machine comes before all, since cores would stand idle while it waited for more.
func (j *job) urgency(cores int) float64 {
	if j.share() > float64(cores)/3 {
		return math.Inf(1)
	}
	return j.expected.seconds
}

// schedule calls run for each job, the most urgent first, on a goroutine of its own and with the cores that the job may use.
func schedule(ctx context.Context, cores []int, jobs []*job, run func(*job, []int)) {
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
		running = append(running, j)
		go func() {
			run(j, cores)
			ended <- j
		}()
	}
	taken := func() (sum float64) {
		for _, j := range running {
			if !j.alone {
				sum += j.share()
			}
		}
		return sum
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
		for len(sharing) > 0 && len(shared) > 0 && (taken() == 0 || taken()+sharing[0].share() <= float64(len(shared))) {
			start(sharing[0], shared)
			sharing = sharing[1:]
		}
		if len(running) == 0 {
			return
		}
		done := <-ended
		running = slices.DeleteFunc(running, func(j *job) bool { return j == done })
	}
}
