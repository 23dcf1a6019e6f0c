package ingest

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// cutAgain deals the samples of the parts whose shards have split, or that were held for a grant, into new parts, and returns those.
func (r *request) cutAgain(layout *topology.Layout) []part {
	isMoved := func(p part) bool { return p.receipt.Moved || p.held }
	if !slices.ContainsFunc(r.parts, isMoved) {
		return nil
	}
	moved := slices.DeleteFunc(slices.Clone(r.parts), func(p part) bool { return !isMoved(p) })
	r.parts = slices.DeleteFunc(r.parts, isMoved)
	done := len(r.parts)
	r.cutBy(layout)
	for _, p := range moved {
		for n, i := 0, p.first; n < p.records; n++ {
			next := r.samples[i].next
			r.dealAgain(layout, i)
			i = next
		}
		r.openPartsForPulses(p.Hashes)
	}
	for _, p := range moved {
		for _, i := range p.exemplars {
			r.dealExemplar(i)
		}
	}
	return r.parts[done:]
}

func (r *request) dealAgain(layout *topology.Layout, i int32) {
	s := &r.samples[i]
	series := &r.series[s.series]
	if series.grant == denied {
		r.leaveOut(s, overTenantLimit, &part{request: r})
		return
	}
	p := r.openPart(layout.Owner(series.hash))
	if series.unknown && (p.records == 0 || r.samples[p.last].series != s.series) {
		p.unknown++
	}
	p.link(i)
}
