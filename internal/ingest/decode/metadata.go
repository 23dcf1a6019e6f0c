package decode

import (
	"strings"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// The fields of metadata. Version 1.0 sends it in requests of its own, and 2.0 with every series.
const (
	v1Metadata   = 3<<3 | AsBytes
	metadataType = 1<<3 | asVarint
	v1Family     = 2<<3 | AsBytes
	v1Help       = 4<<3 | AsBytes
	v1Unit       = 5<<3 | AsBytes

	v2Metadata = 5<<3 | AsBytes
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

func (d *Decoder) metadata1(message []byte) error {
	e, f := metadata.Entry{Type: typeNumbered(0)}, Fields{Message: message}
	for f.Next() {
		switch f.Tag {
		case metadataType:
			e.Type = typeNumbered(f.Number)
		case v1Family:
			e.Name = view(f.Bytes())
		case v1Help:
			e.Help = view(f.Bytes())
		case v1Unit:
			e.Unit = view(f.Bytes())
		}
	}
	if !f.Broken {
		return d.describe(e, false)
	}
	return f.err()
}

// metadata2 reads the metadata of the series whose labels have just been read.
func (d *Decoder) metadata2(message []byte) error {
	e, f := metadata.Entry{Type: typeNumbered(0)}, Fields{Message: message}
	for f.Next() {
		switch {
		case f.Tag == metadataType:
			e.Type = typeNumbered(f.Number)
		case f.Tag == v2HelpRef && f.Number < uint64(len(d.symbols)):
			e.Help = d.symbols[f.Number]
		case f.Tag == v2UnitRef && f.Number < uint64(len(d.symbols)):
			e.Unit = d.symbols[f.Number]
		}
	}
	if !f.Broken && d.series.Flaw == "" && e != (metadata.Entry{Type: typeNumbered(0)}) {
		e.Name = familyOf(d.series.metric(), model.MetricType(e.Type))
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

func (d *Decoder) describe(e metadata.Entry, ofSeries bool) error {
	e.Owner = d.series.Owner
	size := len(e.Name) + len(e.Help) + len(e.Unit)
	if size <= metadata.Longest {
		d.out.Describe(e, ofSeries)
	}
	return d.out.Spell(min(size, metadata.Longest))
}
