package main

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

// A cluster is given so many times the cores that it uses on average. One with cores of its own cannot borrow any for a burst.
var headroom = map[stage]float64{computing: 1, apart: 1.3, sharing: 1.15}

// share is the number of cores that are counted as taken while the job runs. It is
// a binary fraction, so that shares have the same sum in any order.
func (j *job) share() float64 {
	cores := max(1, float64(j.least), headroom[j.stage]*j.expected.cores)
	if j.stage == apart {
		return math.Ceil(cores)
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

// schedule calls run for each job of one stage, the most urgent first, on a goroutine of its own and with the cores that the job may use.
// It plans with as many of them as left says there really are.
func schedule(ctx context.Context, cores []int, left func(cores int) int, waiting []*job, run func(*job, []int)) {
	slices.SortStableFunc(waiting, func(a, b *job) int { return cmp.Compare(b.urgency(len(cores)), a.urgency(len(cores))) })
	var running []*job
	free, owned := slices.Clone(cores), map[*job][]int{}
	ended := make(chan *job)
	for {
		for len(waiting) > 0 && ctx.Err() == nil {
			real := left(len(cores))
			i := next(waiting, running, real)
			if i < 0 {
				break
			}
			j, given := waiting[i], cores
			if j.stage == apart {
				need := min(int(j.share())*len(cores)/real, len(cores)) // more, if the host takes a part of each
				if need > len(free) {
					break
				}
				given, free = slices.Clone(free[:need]), free[need:]
				owned[j] = given
			}
			waiting, running = slices.Delete(waiting, i, i+1), append(running, j)
			j.began = time.Now()
			go func() {
				run(j, given)
				ended <- j
			}()
		}
		if len(running) == 0 {
			return
		}
		done := <-ended
		running = slices.DeleteFunc(running, func(j *job) bool { return j == done })
		free = append(free, owned[done]...)
	}
}

// next returns the index of the waiting job to start now, or -1. That is the first, if it has room. Another
// may pass it only if that is not expected to delay it.
func next(waiting, running []*job, cores int) int {
	running = slices.Clone(running)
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
