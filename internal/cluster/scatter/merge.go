package scatter

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Among many stores, a job's bytes would all cross one query node's link: a copy of a large fragment for each store, or
// from each a partial with the same groups. A week of ten groups is 20 MB from 134 stores. Such a job goes by way of
// merging stores, which pass it on and merge the replies. Whatever one of those fails to bring is asked for directly.
const (
	// A job for over directShards shards has one merging store for each mergeShards.
	directShards  = 72
	mergeShards   = 36
	largeFragment = 64 << 10
)

// wantsMergers leaves bulky replies alone on one machine, where they fill no link, and one more copy of them only takes memory.
func (g *gather) wantsMergers() bool {
	return (g.job.Bulky && g.peers.Networked() || len(g.job.Fragment) > largeFragment) && len(g.shards) > directShards
}

// appointMergers gives each run of shards to a store that holds one of them.
// Always the same few merge, so that stores need few links to each other. Each
// is one triple further into its run than the last: stores are often dealt to
// machines in turn, and every twelfth may then be on the same one.
func (g *gather) appointMergers() {
	runs := map[int][]*shardJob{}
	width := mergeShards * ((g.shards[len(g.shards)-1].ID + 1) / len(g.shards)) // Runs are longer where most shards are skipped.
	for _, t := range g.shards {
		runs[t.ID/width] = append(runs[t.ID/width], t)
	}
	for number, run := range runs {
		place := slices.IndexFunc(run, func(t *shardJob) bool { return t.ID%mergeShards >= number*topology.Replicas%mergeShards })
		merger := g.choose(run[max(place, 0)]).store
		for _, t := range run {
			t.merger = merger
		}
	}
}

// preferOwnChoice puts first the replica that this node would ask. A merging store hears too little of the others to choose well.
func (g *gather) preferOwnChoice(t *shardJob) {
	if i := slices.Index(t.stores, g.choose(t).store); i > 0 {
		t.stores = slices.Concat(t.stores[i:i+1], t.stores[:i], t.stores[i+1:])
	}
}

// serveMerge gives up soon, and returns what it could get. The query node may reach what it cannot.
func (s *Scatterer) serveMerge(ctx context.Context, job Job, routes []route, account *budget.Account) (Scan, Cost, error) {
	for _, r := range routes {
		if len(r.stores) > 0 && r.stores[0].Doubtful() {
			r.stores[0].Probe() // Nothing else would tell this store that it is back.
		}
	}
	g := s.newGather(ctx, job, routes, account)
	g.beginAlone()
	err := g.run(transport.Silent, func() bool {
		return !slices.ContainsFunc(g.shards, func(t *shardJob) bool { return !t.done && !t.lost() })
	})
	r := g.result
	if err != nil {
		r.Cost = g.failedCost()
	}
	return Scan{Answer: r.Answer, AsOf: r.AsOf, Ends: r.Ends, ReadIndexes: r.ReadIndexes, Summaries: r.Summaries, Fullest: r.Fullest, Size: r.Size, Worked: time.Since(g.started) - r.Delay}, r.Cost, err
}
