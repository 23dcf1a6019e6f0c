package ingest

import (
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// Describe reports an entry, or holds it back if it is new and belongs to the last series. Neighbouring series mostly have the same.
func (r *request) Describe(e metadata.Entry, ofSeries bool) {
	if e == r.described || r.phase == counting {
		return
	}
	if r.metadataTable.HasHeard(e, &r.describedOn) {
		r.described = e
	} else if !ofSeries || !r.metadataTable.WouldAdd(e) || !r.holdBack(e) {
		r.described = e
		r.metadataTable.Report(e)
	}
}

// heldMetadata is a request's new entries. They wait for their series to be stored, since no deletion finds a refused one.
type heldMetadata struct {
	series  map[metadata.Entry]*[]int32 // in request.series
	bytes   int64
	refused []int32 // how many samples of each series
}

// holdBack reports whether the request has room to keep an entry of its last series.
func (r *request) holdBack(e metadata.Entry) bool {
	const entryBytes, memberBytes = 256, 16
	held, need := &r.metadata, int64(memberBytes)
	members := held.series[e]
	if members == nil {
		need += int64(entryBytes + len(e.Name) + len(e.Help) + len(e.Unit))
	}
	if held.bytes+need > r.limit/16 || r.account.Reserve(need) != nil {
		return false
	}
	if held.series == nil {
		held.series = map[metadata.Entry]*[]int32{}
	}
	if members == nil {
		e.Name, e.Help, e.Unit = strings.Clone(e.Name), strings.Clone(e.Help), strings.Clone(e.Unit)
		members = new([]int32)
		held.series[e] = members
	}
	*members, held.bytes = append(*members, int32(len(r.series)-1)), held.bytes+need
	return true
}

func (r *request) dropMetadata() {
	r.account.Release(r.metadata.bytes)
	r.metadata = heldMetadata{}
}

func (r *request) noteRefused(s *sample) {
	if held := &r.metadata; held.series != nil {
		if held.refused == nil {
			held.refused = make([]int32, len(r.series))
		}
		held.refused[s.series]++
	}
}

// keepMetadata reports what a finished request has held back, but for the entries of which every series had all its samples refused.
func (r *Router) keepMetadata(samples *request) {
	held := &samples.metadata
	kept := func(int32) bool { return true }
	if held.series != nil && samples.refusals.err() != nil {
		sent, refused := make([]int32, len(samples.series)), make([]int32, len(samples.series))
		copy(refused, held.refused)
		for i := range samples.samples {
			sent[samples.samples[i].series]++
		}
		// Invalid samples are not listed, so a series with none may have had only such.
		kept = func(i int32) bool { return refused[i] < sent[i] || sent[i] == 0 && samples.counts[invalid] == 0 }
	}
	for e, members := range held.series {
		if slices.ContainsFunc(*members, kept) {
			r.metadata.Report(e)
		}
	}
}
