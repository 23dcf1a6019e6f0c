package placement

import (
	"errors"
	"fmt"

	"github.com/fanoutdb/fanout/internal/base/placement/placementpb"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

func (id ID) Proto() *placementpb.ID {
	return &placementpb.ID{Tenant: id.Tenant, Job: id.Job, Namespace: id.Namespace}
}

// IDOf is the inverse of ID.Proto.
func IDOf(p *placementpb.ID) ID { return ID{p.GetTenant(), p.GetJob(), p.GetNamespace()} }

func (r *Row) Proto() *placementpb.Row {
	p := &placementpb.Row{Id: r.ID.Proto(), Quota: r.Quota, Day: r.Day, Windows: make([]*placementpb.Window, len(r.Windows))}
	for i, w := range r.Windows {
		bounds := make([]uint64, 0, 2*len(w))
		for _, part := range w {
			bounds = append(bounds, uint64(part.First), uint64(part.Last))
		}
		p.Windows[i] = &placementpb.Window{Bounds: bounds}
	}
	return p
}

// RowOf is the inverse of Row.Proto. It refuses what no planner would have made.
func RowOf(p *placementpb.Row) (*Row, error) {
	if n := len(p.GetWindows()); n == 0 || p.Quota < 0 {
		return nil, fmt.Errorf("a row of placement has %d windows and a quota of %d", n, p.GetQuota())
	}
	r := &Row{ID: IDOf(p.Id), Quota: p.Quota, Day: p.Day, Windows: make([]Window, len(p.Windows))}
	for i, w := range p.Windows {
		for bounds := w.GetBounds(); len(bounds) > 0; bounds = bounds[2:] {
			before := r.Windows[i]
			if len(bounds) < 2 || bounds[0] > bounds[1] || len(before) > 0 && topology.Hash(bounds[0]) <= before[len(before)-1].Last {
				return nil, errors.New("a window's ranges are out of order")
			}
			r.Windows[i] = append(before, topology.Range{First: topology.Hash(bounds[0]), Last: topology.Hash(bounds[1])})
		}
	}
	return r, nil
}
