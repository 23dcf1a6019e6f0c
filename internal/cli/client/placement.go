package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

const (
	placementPoll, placementTimeout = 250 * time.Millisecond, 5 * time.Second
	progressEvery                   = 2 * time.Second
	// returnTime is ample for a store's machine to restart.
	returnTime = 2 * time.Minute
)

// AwaitPlacement returns once the shards have split and moved as a topology says, and each has a leader. It has no deadline, and shows
// a line of progress every few seconds. If a query node fails, it asks the next.
//
// Each retired store must itself say that it holds nothing. One that has never answered meanwhile may be dead, so
// it fails once it has waited for nothing else for returnTime.
func AwaitPlacement(ctx context.Context, t *topology.Topology, show func(progress string), nodes ...*Client) error {
	return await(ctx, t, returnTime, show, nodes)
}

// AwaitDeparture is AwaitPlacement, but takes no store for dead.
func AwaitDeparture(ctx context.Context, t *topology.Topology, show func(progress string), nodes ...*Client) error {
	return await(ctx, t, math.MaxInt64, show, nodes)
}

func await(ctx context.Context, t *topology.Topology, patience time.Duration, show func(progress string), nodes []*Client) error {
	heard := map[string]bool{}
	var onlyDeadSince time.Time // zero while it waits for anything else
	ranges, err := t.Ranges()
	if err != nil {
		return err
	}
	var pace pace
	for asked, shownAt := 0, time.Now(); ; {
		var status api.ClusterStatus
		var progress string
		try, cancel := context.WithTimeout(ctx, placementTimeout)
		_, err := nodes[asked%len(nodes)].Get(try, "status/cluster", nil, &status)
		cancel()
		for _, s := range status.Stores {
			heard[s.Name] = heard[s.Name] || s.Reachable
		}
		switch p := placementOf(t, ranges, status); {
		case err != nil:
			asked, progress = asked+1, fmt.Sprint("cannot see the cluster: ", err)
		case status.TopologyVersion > t.Version:
			return fmt.Errorf("the cluster has gone on from version %d of the topology to %d", t.Version, status.TopologyVersion)
		case status.TopologyVersion < t.Version:
			progress = fmt.Sprintf("%s has yet to take version %d of the topology", status.Node, t.Version)
		case p.isDone() && len(p.away) == 0:
			return nil
		case p.isDone() && !slices.ContainsFunc(p.away, func(store string) bool { return heard[store] }):
			progress, onlyDeadSince = p.String(), cmp.Or(onlyDeadSince, time.Now())
			if time.Since(onlyDeadSince) >= patience {
				return fmt.Errorf("%s, and may still have replicas, for which backfills wait: start it, or if it has stopped for good, run `fanout rebalance --remove %s`", p, p.away[0])
			}
		default:
			progress, onlyDeadSince = p.String()+pace.timeLeft(p.missing, time.Now()), time.Time{}
		}
		if time.Since(shownAt) >= progressEvery {
			shownAt = time.Now()
			show(progress)
		}
		if !sleep.For(ctx, placementPoll) {
			return context.Cause(ctx)
		}
	}
}

// A placement compares a cluster with its topology.
type placement struct {
	shards, born, led int
	placed, surplus   int      // replicas that serve where they should, and those that should not be where they are
	missing           float64  // the shares of all hashes that the other wanted replicas have
	away              []string // the stores that do not answer, so that nobody knows what they hold
}

func placementOf(t *topology.Topology, ranges []topology.Range, status api.ClusterStatus) placement {
	p := placement{shards: len(t.Shards), born: status.Shards, missing: topology.Replicas}
	for _, s := range status.Stores {
		if !s.Reachable {
			p.away = append(p.away, s.Name)
		}
		for _, r := range s.Replicas {
			switch {
			case r.Shard < 0 || r.Shard >= len(t.Shards) || !slices.Contains(t.Shards[r.Shard], s.Name):
				p.surplus++
			case r.Serving:
				p.placed, p.missing = p.placed+1, p.missing-ranges[r.Shard].Share()
			}
			if r.Leader {
				p.led++
			}
		}
	}
	return p
}

func (p placement) isDone() bool {
	return p.placed == topology.Replicas*p.shards && p.surplus == 0 && p.led >= p.shards
}

func (p placement) String() string {
	text := fmt.Sprintf("%d of %d replicas are in place", p.placed, topology.Replicas*p.shards)
	if p.born < p.shards {
		text += fmt.Sprintf("; splits to make: %d", p.shards-p.born)
	}
	if p.surplus > 0 {
		text += fmt.Sprintf("; replicas to leave their stores: %d", p.surplus)
	}
	if len(p.away) > 0 {
		text += fmt.Sprintf("; %s does not answer", p.away[0])
	}
	if len(p.away) > 1 {
		text += fmt.Sprintf(", nor do %d more", len(p.away)-1)
	}
	return text
}

// A pace estimates the time that some work has left, from how fast it has shrunk since it was first seen.
type pace struct {
	began time.Time
	first float64
}

func (p *pace) timeLeft(work float64, now time.Time) string {
	const leastWork = 1e-9 // which is more than any rounding error
	if p.began.IsZero() {
		p.began, p.first = now, work
	}
	if p.first-work < leastWork || work < leastWork {
		return ""
	}
	left := time.Duration(float64(now.Sub(p.began)) * work / (p.first - work))
	return fmt.Sprintf("; about %s left", max(left.Round(time.Second), time.Second))
}
