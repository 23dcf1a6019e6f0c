package ingest

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// The fields of metadata. Version 1.0 sends it in requests of its own, and 2.0 with every series.
const (
	v1Metadata   = 3<<3 | asBytes
	metadataType = 1<<3 | asVarint
	v1Family     = 2<<3 | asBytes
	v1Help       = 4<<3 | asBytes
	v1Unit       = 5<<3 | asBytes

	v2Metadata = 5<<3 | asBytes
	v2HelpRef  = 3<<3 | asVarint
	v2UnitRef  = 4<<3 | asVarint
)

// metricTypes are by their numbers in both versions.
var metricTypes = []model.MetricType{
	model.MetricTypeUnknown, model.MetricTypeCounter, model.MetricTypeGauge, model.MetricTypeHistogram,
	model.MetricTypeGaugeHistogram, model.MetricTypeSummary, model.MetricTypeInfo, model.MetricTypeStateset,
}

func typeNumbered(n uint64) string {
	if n >= uint64(len(metricTypes)) {
		n = 0
	}
	return string(metricTypes[n])
}

func (d *decoder) metadata1(message []byte) error {
	e, f := metadata.Entry{Type: typeNumbered(0)}, fields{message: message}
	for f.next() {
		switch f.tag {
		case metadataType:
			e.Type = typeNumbered(f.number)
		case v1Family:
			e.Name = view(f.bytes())
		case v1Help:
			e.Help = view(f.bytes())
		case v1Unit:
			e.Unit = view(f.bytes())
		}
	}
	if !f.broken {
		return d.describe(e, false)
	}
	return f.err()
}

// metadata2 reads the metadata of the series whose labels have just been read.
func (d *decoder) metadata2(message []byte) error {
	e, f := metadata.Entry{Type: typeNumbered(0)}, fields{message: message}
	for f.next() {
		switch {
		case f.tag == metadataType:
			e.Type = typeNumbered(f.number)
		case f.tag == v2HelpRef && f.number < uint64(len(d.symbols)):
			e.Help = d.symbols[f.number]
		case f.tag == v2UnitRef && f.number < uint64(len(d.symbols)):
			e.Unit = d.symbols[f.number]
		}
	}
	if !f.broken && d.series.flaw == "" && e != (metadata.Entry{Type: typeNumbered(0)}) {
		e.Name = familyOf(d.series.metric, model.MetricType(e.Type))
		return d.describe(e, true)
	}
	return f.err()
}

// familyOf returns the name under which a series' metadata is listed.
func familyOf(metric string, kind model.MetricType) string {
	if kind == model.MetricTypeHistogram || kind == model.MetricTypeGaugeHistogram || kind == model.MetricTypeSummary {
		for _, suffix := range []string{"_bucket", "_sum", "_count", "_gsum", "_gcount", "_created"} {
			if family, ok := strings.CutSuffix(metric, suffix); ok {
				return family
			}
		}
	}
	return metric
}

// describe reports an entry, or holds it back if it is new and belongs to the last series. Neighbouring series mostly have the same.
func (d *decoder) describe(e metadata.Entry, ofSeries bool) error {
	e.Owner = d.series.owner
	r, size := d.out, len(e.Name)+len(e.Help)+len(e.Unit)
	if size <= metadata.Longest && e != d.described && r.phase != counting {
		if !ofSeries || !d.metadata.WouldAdd(e) || !r.holdBack(e, size) {
			d.described = e
			d.metadata.Report(e)
		}
	}
	return r.spell(min(size, metadata.Longest))
}

// heldMetadata is a request's new entries. They wait for their series to be stored, since no deletion finds a refused one.
type heldMetadata struct {
	series  map[metadata.Entry]*[]int32 // in request.series
	bytes   int64
	refused []int32 // how many samples of each series
}

// holdBack reports whether the request has room to keep an entry of its last series.
func (r *request) holdBack(e metadata.Entry, size int) bool {
	const entryBytes, memberBytes = 256, 16
	held, need := &r.metadata, int64(memberBytes)
	members := held.series[e]
	if members == nil {
		need += int64(entryBytes + size)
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
