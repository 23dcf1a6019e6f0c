package otlp

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// Most metrics are *usual*: gauges, cumulative sums and classic histograms without exemplars, whose attributes are few, short,
// and get distinct names. This file reads those in place, and makes the samples that the translator would (journal 942).
// It refuses nothing. Whatever it does not know to be usual is left to the library and the translator.

const (
	asVarint, asFixed64, asBytes = 0, 1, decode.AsBytes

	resourceAttribute = 1<<3 | asBytes

	metricName, metricHelp, metricUnit      = 1<<3 | asBytes, 2<<3 | asBytes, 3<<3 | asBytes
	metricGauge, metricSum, metricHistogram = 5<<3 | asBytes, 7<<3 | asBytes, 9<<3 | asBytes
	metricMetadata                          = 12<<3 | asBytes

	dataPoints, dataTemporality, dataMonotonic = 1<<3 | asBytes, 2<<3 | asVarint, 3<<3 | asVarint
	cumulative                                 = 2

	pointStart, pointTime        = 2<<3 | asFixed64, 3<<3 | asFixed64
	numberDouble, numberInteger  = 4<<3 | asFixed64, 6<<3 | asFixed64
	numberAttribute, numberFlags = 7<<3 | asBytes, 8<<3 | asVarint

	histogramCount, histogramSum       = 4<<3 | asFixed64, 5<<3 | asFixed64
	histogramCounts, histogramBounds   = 6<<3 | asBytes, 7<<3 | asBytes
	histogramAttribute, histogramFlags = 9<<3 | asBytes, 10<<3 | asVarint
	histogramMin, histogramMax         = 11<<3 | asFixed64, 12<<3 | asFixed64

	noRecordedValue = 1 // among the flags

	attributeKey, attributeValue         = 1<<3 | asBytes, 2<<3 | asBytes
	stringValue, boolValue, integerValue = 1<<3 | asBytes, 2<<3 | asVarint, 3<<3 | asVarint
)

// These keep a usual series far from the limits on labels, and what a reader remembers too small to reserve.
const (
	usualResourceBytes = 16 << 10
	usualLabels        = 64
	usualTextBytes     = 512 // of an attribute, or of a metric's name with its unit
	usualBuckets       = 256
	rememberedNames    = 256
)

// A reader reads the usual metrics of one request. Its strings point into the message.
type reader struct {
	*Receiver
	labelNames  map[string]string // by an attribute's key
	metricNames map[otlptranslator.Metric]metadata.Entry

	// labels has the metric name, the resource's labels, and from shared on those of the last point.
	labels []labels.Label
	shared int
	keys   []string // of that point's attributes, which the next mostly has too

	bounds      string // of the last histogram, as they are encoded
	boundLabels []string
}

func newReader(o *Receiver) *reader {
	return &reader{Receiver: o, labelNames: map[string]string{}, metricNames: map[otlptranslator.Metric]metadata.Entry{}}
}

func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// splitAttribute returns the key of an attribute, and its encoded value.
func splitAttribute(attribute []byte) (key string, encoded []byte, ok bool) {
	f := decode.Fields{Message: attribute}
	for f.Next() {
		switch {
		case f.Tag == attributeKey:
			key = view(f.Bytes())
		case f.Tag == attributeValue && encoded == nil:
			encoded = f.Bytes()
		default:
			return "", nil, false
		}
	}
	if f.Broken {
		return "", nil, false
	}
	return key, encoded, true
}

// textOf returns a value as a label has it.
func textOf(encoded []byte) (text string, usual bool) {
	f := decode.Fields{Message: encoded}
	switch {
	case !f.Next() || !f.Ended():
	case f.Tag == stringValue:
		return view(f.Bytes()), true
	case f.Tag == integerValue:
		return strconv.FormatInt(int64(f.Number), 10), true
	case f.Tag == boolValue:
		return strconv.FormatBool(f.Number != 0), true
	}
	return "", false
}

// addLabel reports false if the translator would have to choose between two labels of that name.
func (r *reader) addLabel(name, text string) (usual bool) {
	usual = len(r.labels) < usualLabels && !r.hasLabel(name)
	r.labels = append(r.labels, labels.Label{Name: name, Value: text})
	return usual
}

func (r *reader) hasLabel(name string) bool {
	return slices.ContainsFunc(r.labels, func(l labels.Label) bool { return l.Name == name })
}

func (r *reader) addAttribute(key, text string) (usual bool) {
	name, known := r.labelNames[key]
	if !known {
		var err error
		if name, err = r.labelNamer.Build(key); err != nil || len(key) > usualTextBytes || !strings.ContainsFunc(key, isAlphanumeric) {
			return false
		}
		remember(r.labelNames, key, name)
	}
	return r.addLabel(name, text)
}

func remember[K comparable, V any](names map[K]V, key K, name V) {
	if len(names) == rememberedNames {
		clear(names)
	}
	names[key] = name
}

// beginResource takes the labels that all series of a resource have. Unless it is usual, none of its metrics is.
func (r *reader) beginResource(resource []byte) (usual bool) {
	r.labels, r.keys = append(r.labels[:0], labels.Label{Name: model.MetricNameLabel}), r.keys[:0]
	var service [len(identifying)]struct {
		text string
		has  bool
	}
	f := decode.Fields{Message: resource}
	for usual = len(resource) <= usualResourceBytes; usual && f.Next(); {
		if f.Tag != resourceAttribute {
			continue // The library reads all of a resource anyway, for target_info.
		}
		key, encoded, ok := splitAttribute(f.Bytes())
		if usual = ok && strings.ContainsFunc(key, isAlphanumeric); !usual || !r.labelsEverySeries(key) {
			continue
		}
		text, ok := textOf(encoded)
		usual = ok && (!r.promotes(key) || r.addAttribute(key, text))
		if i := slices.Index(identifying[:], key); i >= 0 && !service[i].has {
			service[i].text, service[i].has = text, true
		}
	}
	namespace, job, instance := service[0], service[1], service[2]
	if job.has && namespace.has {
		job.text = namespace.text + "/" + job.text
	}
	usual = usual && (job.text == "" || r.addLabel(model.JobLabel, job.text))
	usual = usual && (instance.text == "" || r.addLabel(model.InstanceLabel, instance.text))
	r.shared = len(r.labels)
	return usual && !f.Broken
}

// A metric is one of the current resource's.
type metric struct {
	metadata.Entry
	data        []byte
	isHistogram bool
}

// readMetric reads all but the points.
func (r *reader) readMetric(encoded []byte) (m metric, usual bool) {
	var named otlptranslator.Metric
	var help string
	var kind uint64
	f := decode.Fields{Message: encoded}
	for f.Next() {
		switch f.Tag {
		case metricName:
			named.Name = view(f.Bytes())
		case metricHelp:
			help = view(f.Bytes())
		case metricUnit:
			named.Unit = view(f.Bytes())
		case metricGauge, metricSum, metricHistogram:
			if kind != 0 {
				return m, false
			}
			kind, m.data = f.Tag, f.Bytes()
		case metricMetadata: // The translator ignores it, but the library refuses it if it is broken.
			_, encoded, _ := splitAttribute(f.Bytes())
			if _, ok := textOf(encoded); !ok {
				return m, false
			}
		default:
			return m, false
		}
	}
	if named.Type, usual = typeOf(kind, m.data); !usual || f.Broken || kind == metricHistogram && r.settings.ConvertHistogramsToNHCB {
		return m, false
	}
	m.Entry, usual = r.describe(named)
	m.Help, m.isHistogram = help, kind == metricHistogram
	return m, usual
}

// typeOf takes the tag and the bytes of a metric's data.
func typeOf(kind uint64, data []byte) (_ otlptranslator.MetricType, usual bool) {
	var temporality, monotonic uint64
	f := decode.Fields{Message: data}
	for f.Next() {
		switch {
		case f.Tag == dataPoints:
		case f.Tag == dataTemporality && kind != metricGauge:
			temporality = f.Number
		case f.Tag == dataMonotonic && kind == metricSum:
			monotonic = f.Number
		default:
			return 0, false
		}
	}
	switch usual = !f.Broken && (kind == metricGauge || temporality == cumulative); {
	case kind == metricGauge:
		return otlptranslator.MetricTypeGauge, usual
	case kind == metricHistogram:
		return otlptranslator.MetricTypeHistogram, usual
	case monotonic != 0:
		return otlptranslator.MetricTypeMonotonicCounter, usual
	}
	return otlptranslator.MetricTypeNonMonotonicCounter, usual
}

// describe returns a metric's metadata, but for its help.
func (r *reader) describe(m otlptranslator.Metric) (e metadata.Entry, usual bool) {
	if e, known := r.metricNames[m]; known {
		return e, true
	}
	if len(m.Name)+len(m.Unit) > usualTextBytes {
		return e, false
	}
	name, err := r.metricNamer.Build(m)
	if err != nil {
		return e, false
	}
	e = metadata.Entry{Name: name, Type: string(model.MetricTypeGauge), Unit: new(otlptranslator.UnitNamer).Build(m.Unit)}
	switch m.Type {
	case otlptranslator.MetricTypeMonotonicCounter:
		e.Type = string(model.MetricTypeCounter)
	case otlptranslator.MetricTypeHistogram:
		e.Type = string(model.MetricTypeHistogram)
	}
	remember(r.metricNames, m, e)
	return e, true
}

// A point has its labels in reader.labels.
type point struct {
	start, time, flags uint64
	value              float64 // a histogram's count

	sum            float64
	hasSum         bool
	counts, bounds []byte
}

func millis(nanos uint64) int64 { return int64(nanos) / 1e6 }

// readPoint reads one of a metric's points.
func (r *reader) readPoint(m *metric, encoded []byte, p *point) (usual bool) {
	*p = point{}
	attributes, f := 0, decode.Fields{Message: encoded}
	attributeTag, flagsTag := uint64(numberAttribute), uint64(numberFlags)
	if m.isHistogram {
		attributeTag, flagsTag = histogramAttribute, histogramFlags
	}
	for usual = true; usual && f.Next(); {
		switch {
		case f.Tag == attributeTag:
			usual = r.setAttribute(attributes, f.Bytes())
			attributes++
		case f.Tag == pointStart:
			p.start = f.Number
		case f.Tag == pointTime:
			p.time = f.Number
		case f.Tag == flagsTag:
			p.flags = f.Number
		case m.isHistogram:
			usual = p.takeOfHistogram(&f)
		case f.Tag == numberDouble:
			p.value = math.Float64frombits(f.Number)
		case f.Tag == numberInteger:
			p.value = float64(int64(f.Number))
		default:
			usual = false
		}
	}
	if usual {
		r.keepAttributes(attributes)
	}
	return usual && !f.Broken && p.time != 0 && !(m.isHistogram && r.hasLabel(model.BucketLabel))
}

func (p *point) takeOfHistogram(f *decode.Fields) (usual bool) {
	isList := f.Number%8 == 0 && f.Number <= 8*usualBuckets
	switch {
	case f.Tag == histogramCount:
		p.value = float64(f.Number)
	case f.Tag == histogramSum:
		p.sum, p.hasSum = math.Float64frombits(f.Number), true
	case f.Tag == histogramCounts && isList && p.counts == nil:
		p.counts = f.Bytes()
	case f.Tag == histogramBounds && isList && p.bounds == nil:
		p.bounds = f.Bytes()
	default:
		return f.Tag == histogramMin || f.Tag == histogramMax
	}
	return true
}

// setAttribute takes the attribute of a point that follows n others.
func (r *reader) setAttribute(n int, attribute []byte) (usual bool) {
	key, encoded, _ := splitAttribute(attribute)
	text, usual := textOf(encoded)
	if !usual || len(attribute) > usualTextBytes {
		return false
	}
	if n < len(r.keys) && r.keys[n] == key {
		r.labels[r.shared+n].Value = text
		return true
	}
	if r.keepAttributes(n); !r.addAttribute(key, text) {
		r.keepAttributes(n)
		return false
	}
	r.keys = append(r.keys, key)
	return true
}

func (r *reader) keepAttributes(n int) { r.labels, r.keys = r.labels[:r.shared+n], r.keys[:n] }

// checkMetric appends the times of a metric's points, if it is usual.
func (r *reader) checkMetric(encoded []byte, times []int64) (_ []int64, usual bool) {
	m, usual := r.readMetric(encoded)
	more := times
	var p point
	for f := (decode.Fields{Message: m.data}); usual && f.Next(); {
		if f.Tag == dataPoints {
			usual = r.readPoint(&m, f.Bytes(), &p)
			more = withTime(more, millis(p.time))
		}
	}
	if !usual {
		return times, false
	}
	return more, true
}

// addMetric adds the samples of a metric that checkMetric has found to be usual.
func (r *reader) addMetric(encoded []byte, out *translated) (err error) {
	m, _ := r.readMetric(encoded)
	s, p := decode.Sample{Metadata: m.Entry}, point{}
	add := func(name string, v float64, own []labels.Label) {
		if p.flags&noRecordedValue != 0 {
			v = math.Float64frombits(value.StaleNaN)
		}
		if err == nil {
			own[0].Value, s.Labels, s.T, s.F = name, own, millis(p.time), v
			err = out.add(&s, millis(p.start))
		}
	}
	var sum, count, bucket string
	if m.isHistogram {
		sum, count, bucket = m.Name+"_sum", m.Name+"_count", m.Name+"_bucket"
	}
	for f := (decode.Fields{Message: m.data}); err == nil && f.Next(); {
		if f.Tag != dataPoints {
			continue
		}
		if r.readPoint(&m, f.Bytes(), &p); !m.isHistogram {
			add(m.Name, p.value, r.labels)
			continue
		}
		if p.hasSum {
			add(sum, p.sum, r.labels)
		}
		add(count, p.value, r.labels)
		var upTo uint64
		withBound := append(r.labels, labels.Label{Name: model.BucketLabel})
		bound := &withBound[len(r.labels)].Value
		for i, text := range r.labelsOfBounds(p.bounds)[:min(len(p.bounds), len(p.counts))/8] {
			if upTo += binary.LittleEndian.Uint64(p.counts[8*i:]); text != infinity {
				*bound = text
				add(bucket, float64(upTo), withBound)
			}
		}
		*bound = infinity
		add(bucket, p.value, withBound)
	}
	return err
}

const infinity = "+Inf"

func (r *reader) labelsOfBounds(encoded []byte) []string {
	if r.bounds != view(encoded) {
		r.bounds, r.boundLabels = view(encoded), r.boundLabels[:0]
		for bound := range slices.Chunk(encoded, 8) {
			r.boundLabels = append(r.boundLabels, strconv.FormatFloat(math.Float64frombits(binary.LittleEndian.Uint64(bound)), 'f', -1, 64))
		}
	}
	return r.boundLabels
}
