package ingest

import (
	"context"
	"slices"

	"github.com/fanoutdb/fanout/internal/ingest/route"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Two things are dropped because their series does not exist: its exemplars, and its samples if a tenant has no room for it.
// Both need proof of that: see route.Router.Vouch.

// vouch gives some series their places and permits, and returns those that exist. No part of the request is in a queue.
func (r *Router) vouch(ctx context.Context, req *request, all []int32) (existing []int32, _ error) {
	scope := req.account.Scope()
	defer scope.Close()
	if scope.Reserve(int64(min(len(all), soughtAtOnce)*soughtBytes)) != nil {
		return nil, errFull
	}
	for some := range slices.Chunk(all, soughtAtOnce) {
		asked := make([]route.Series, len(some))
		for n, i := range some {
			asked[n] = route.Series{Labels: req.at(req.series[i].key), Place: req.series[i].place, Permit: *req.permitOf(i)}
		}
		if err := r.routes.Vouch(ctx, asked); err != nil {
			return nil, err
		}
		for n, i := range some {
			req.series[i].place, *req.permitOf(i) = asked[n].Place, asked[n].Permit
			if asked[n].Exists {
				existing = append(existing, i)
			}
		}
	}
	return existing, nil
}

// followStrays comes after all of a request's samples have been stored or refused. It looks for the series of the exemplars that have
// gone to a shard without them, and returns parts for those that it finds.
func (r *Router) followStrays(req *request) []part {
	if len(req.exemplars.list) == 0 || req.unplaced != nil || slices.ContainsFunc(req.parts, func(p part) bool { return p.err != nil }) {
		return nil
	}
	strays := req.takeStrays()
	if len(strays) == 0 {
		return nil
	}
	series := make([]int32, len(strays))
	for n, i := range strays {
		series[n] = req.exemplars.list[i].series
		*req.permitOf(series[n]) = nil // Its other candidates may not have been asked.
	}
	ctx, cancel := context.WithDeadline(r.ctx, req.deadline)
	defer cancel()
	existing, err := r.vouch(ctx, req, slices.Compact(series))
	if req.unplaced = err; err != nil {
		return nil
	}
	for _, i := range strays {
		e := &req.exemplars.list[i]
		if _, exists := slices.BinarySearch(existing, e.series); exists {
			req.parked.exemplars = append(req.parked.exemplars, i)
		} else {
			e.orphan = true
		}
	}
	return req.cutAgain(r.leaders.Splits.Layout())
}

// takeStrays removes from finished parts the exemplars whose series their shards lacked, and returns those in order.
func (r *request) takeStrays() (strays []int32) {
	for i := range r.parts {
		p := &r.parts[i]
		if len(p.receipt.Fence.GetStrays()) == 0 {
			continue
		}
		r.digestSeries()
		lacked := map[string]bool{}
		for digest := range slices.Chunk(p.receipt.Fence.Strays, len(samples.Digest{})) {
			lacked[string(digest)] = true
		}
		p.exemplars = slices.DeleteFunc(p.exemplars, func(i int32) bool {
			isStray := lacked[string(r.series[r.exemplars.list[i].series].digest[:])]
			if isStray {
				strays = append(strays, i)
			}
			return isStray
		})
	}
	slices.Sort(strays)
	return slices.Compact(strays)
}
