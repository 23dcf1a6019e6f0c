package ingest

import (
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
		return d.describe(e)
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
		return d.describe(e)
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

// describe reports an entry. Neighbouring series mostly have the same.
func (d *decoder) describe(e metadata.Entry) error {
	e.Owner = d.series.owner
	size := len(e.Name) + len(e.Help) + len(e.Unit)
	if size <= metadata.Longest && e != d.described {
		d.described = e
		d.metadata.Report(e)
	}
	return d.out.spell(min(size, metadata.Longest))
}
