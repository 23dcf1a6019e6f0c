package ha

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A plea goes past the series' own shards, so the book must keep one that is older than a deletion from undoing it.
// The book may keep no deleted label, so a fence has only hashes, and covers more series than its selector.

const (
	// mostFences bounds those of a book, and mostFencesAtOnce those of one deletion.
	mostFences, mostFencesAtOnce = 256, 64
	mostFenceLabels, fenceBytes  = 8, 2 * itemBytes
	fenceLasts                   = 10 * minute
)

// FencesOf returns the fences for a deletion of some selectors.
func FencesOf(scope tenant.Scope, selectors [][]*labels.Matcher) (fences []*Fence) {
	if len(selectors) > mostFencesAtOnce {
		selectors = [][]*labels.Matcher{nil}
	}
	for _, selector := range selectors {
		var hashes []uint32
		for _, m := range scope.Select(selector) {
			if m.Type == labels.MatchEqual && (m.Value != "" || m.Name == tenant.StoredLabel) {
				hashes = append(hashes, uint32(labelHash(m.Name, m.Value)))
			}
		}
		fences = append(fences, &Fence{Labels: newest(hashes, mostFenceLabels)}) // The tenant's is the last.
	}
	return fences
}

func (b *Book) addFences(fences []*Fence) {
	if len(fences) == 0 {
		fences = []*Fence{{}}
	}
	for _, f := range fences {
		b.state.Fences = append(b.state.Fences, &Fence{Labels: slices.Clone(f.Labels), Stamp: b.state.Stamp})
	}
	b.dropFences()
}

// dropFences has the oldest fences stand for all series, which takes no memory.
func (b *Book) dropFences() {
	s := b.state
	for len(s.Fences) > mostFences || len(s.Fences) > 0 && s.Fences[0].Stamp < s.Stamp-fenceLasts {
		s.ErasedAt, s.Fences = max(s.ErasedAt, s.Fences[0].Stamp), slices.Delete(s.Fences, 0, 1)
	}
}

// isOvertaken reports whether a plea's request may be older than a deletion of one of its series, which it must not undo.
// The plea is logged all the same, so that the next one has a later stamp to go by.
func (a appeal) isOvertaken() bool {
	sent := a.plea.SentAfter
	switch {
	case sent == 0:
		return false
	case sent <= a.state.ErasedAt:
		return true
	}
	first := slices.IndexFunc(a.state.Fences, func(f *Fence) bool { return sent <= f.Stamp })
	if first < 0 {
		return false
	}
	var pleaded prompb.WriteRequest
	if a.family == nil || pleaded.Unmarshal(a.plea.Samples) != nil {
		return true
	}
	has := []uint32{uint32(labelHash(tenant.StoredLabel, samples.KeyValue(a.family.Key, tenant.StoredLabel)))}
	return slices.ContainsFunc(pleaded.Timeseries, func(series prompb.TimeSeries) bool {
		has = has[:1]
		for _, l := range series.Labels {
			has = append(has, uint32(labelHash(l.Name, l.Value)))
		}
		return slices.ContainsFunc(a.state.Fences[first:], func(f *Fence) bool { return f.covers(has) })
	})
}

// covers reports whether a series with labels of those hashes may have been deleted.
func (f *Fence) covers(has []uint32) bool {
	return !slices.ContainsFunc(f.Labels, func(hash uint32) bool { return !slices.Contains(has, hash) })
}
