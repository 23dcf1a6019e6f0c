package ingest

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// cutAgain deals the samples that are parked, and those of the parts that are not done, into new parts, and returns those.
// A part is not done if its shard has split, if it was held for a grant, or if some of its series are lost.
func (r *request) cutAgain(layout *topology.Layout) []part {
	isMoved := func(p part) bool { return p.receipt.Moved || p.held || p.strayed }
	if !slices.ContainsFunc(r.parts, isMoved) && r.parked.records+len(r.parked.exemplars) == 0 {
		return nil
	}
	moved := slices.DeleteFunc(slices.Clone(r.parts), func(p part) bool { return !isMoved(p) })
	r.parts = slices.DeleteFunc(r.parts, isMoved)
	done, parked := len(r.parts), r.parked
	r.parked = part{}
	r.cutBy(layout)
	r.dealAgain(&parked)
	exemplars := parked.exemplars
	for i := range moved {
		r.dealAgain(&moved[i])
		r.openPartsForPulses(moved[i].bundle, moved[i].Hashes)
		exemplars = append(exemplars, moved[i].exemplars...)
	}
	slices.Sort(exemplars)
	for _, i := range slices.Compact(exemplars) {
		r.dealExemplar(i)
	}
	return r.parts[done:]
}

func (r *request) dealAgain(p *part) {
	for n, i := 0, p.first; n < p.records; n++ {
		next := r.samples[i].next
		r.dealSampleAgain(i)
		i = next
	}
}

func (r *request) dealSampleAgain(i int32) {
	s := &r.samples[i]
	series := &r.series[s.series]
	if series.grant == denied {
		r.leaveOut(s, overTenantLimit, &part{request: r})
		return
	}
	p := r.partOf(series)
	if series.unknown && series.state == placed && (*r.permitOf(s.series)).To != p.Owner { // Its other candidates may no longer be the same shard.
		series.unknown = false
	}
	if series.unknown && (p.records == 0 || r.samples[p.last].series != s.series) {
		p.unknown++
	}
	p.link(i)
}
