package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/placement/planner"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/table"
)

// Placement is the data of /api/v1/status/placement.
type Placement struct {
	Setting string `json:"setting"`
	Windows bool   `json:"windows"` // new series go into windows, and not all over the ring
	// Keys counts the asker's pairs of a job and a namespace that have windows. If Closed, it gets no more of them.
	Keys   int  `json:"keys"`
	Closed bool `json:"closed,omitempty"`
	// Stores has the fullest first.
	Stores []StoreLoad `json:"stores"`
	Job    *JobWindows `json:"job,omitempty"`
}

// A StoreLoad has a store's active series, over the mean of all stores.
type StoreLoad struct {
	Name string  `json:"name"`
	Load float64 `json:"load"`
}

// JobWindows says where the series of a job go, in all of its namespaces together or in one.
type JobWindows struct {
	Keys        int      `json:"keys"`
	Generations int      `json:"generations"` // the most that one of those has had
	Newest      []string `json:"newest"`      // the stores of new series
	Earlier     []string `json:"earlier"`     // the others that may have older ones
}

func (s *server) placementStatus(c *call) error {
	const patience = 2 * time.Second
	known, t := s.Query.Settings(), s.Topology()
	if known.Version == 0 {
		return failure.New(failure.Unavailable, "%s has not heard the cluster's settings from any store yet", s.Name)
	}
	shown := Placement{Setting: placement.ModeNames[known.Mode()], Windows: known.HasRows && planner.Narrows(t, known.Mode())}
	if known.ClusterVersion < version.V4 {
		return c.replyWith(shown)
	}
	var warnings []string
	loads, err := table.Survey(c.Context(), s.Peers, t, patience, nil, func(*table.KeyLoad) {})
	if err != nil {
		warnings = append(warnings, "the stores' loads are not whole: "+err.Error())
	}
	shown.Stores = storeLoads(t, loads)

	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	rows, err := s.Ingest.Table(ctx)
	if err != nil {
		warnings = append(warnings, "the windows may be out of date: "+err.Error())
	}
	key := placement.Key{Job: c.Form.Get("job"), Namespace: c.Form.Get(placement.NamespaceLabel)}
	id, tenants := key.ID(), map[uint64]bool{}
	for one := range c.tenants.Each() {
		tenant := placement.Key{Tenant: one.Stored()}.ID().Tenant
		tenants[tenant], shown.Closed = true, shown.Closed || known.HasRows && rows.Closes(tenant)
	}
	var ofJob []*placement.Row
	for row := range rows.All() {
		if !tenants[row.ID.Tenant] {
			continue
		}
		shown.Keys++
		if row.ID.Job == id.Job && (row.ID.Namespace == id.Namespace || !c.Form.Has(placement.NamespaceLabel)) {
			ofJob = append(ofJob, row)
		}
	}
	if key.Job != "" {
		shown.Job = jobWindows(t, ofJob)
	}
	return c.reply(func(e *response.Encoder) { e.Marshal(shown) }, warnings, nil)
}

func storeLoads(t *topology.Topology, loads []*table.Load) (stores []StoreLoad) {
	byStore, all := map[string]float64{}, 0.0
	for _, l := range loads {
		for _, store := range t.Shards[l.Shard] {
			byStore[store] += float64(l.Series)
			all += float64(l.Series)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byStore)) {
		stores = append(stores, StoreLoad{name, byStore[name] * float64(len(byStore)) / max(all, 1)})
	}
	slices.SortStableFunc(stores, func(a, b StoreLoad) int { return cmp.Compare(b.Load, a.Load) })
	return stores
}

func jobWindows(t *topology.Topology, rows []*placement.Row) *JobWindows {
	job, isNewest := &JobWindows{Keys: len(rows)}, map[string]bool{}
	ranges, _ := t.Ranges() // The topology has been checked.
	for _, row := range rows {
		job.Generations = max(job.Generations, row.Generations())
		for generation, window := range row.Windows {
			for shard, owned := range ranges {
				if window.PartIn(owned) == 0 {
					continue
				}
				for _, store := range t.Shards[shard] {
					isNewest[store] = isNewest[store] || generation == row.Generations()-1
				}
			}
		}
	}
	for _, store := range t.Stores() {
		if newest, ever := isNewest[store]; newest {
			job.Newest = append(job.Newest, store)
		} else if ever {
			job.Earlier = append(job.Earlier, store)
		}
	}
	return job
}
