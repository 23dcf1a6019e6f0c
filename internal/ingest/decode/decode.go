// Package decode reads the body of a write, checks its series, and hands their samples to a Sink.
//
// Each series leaves in one canonical form, whatever protocol brought it. A bad series or sample is refused by
// itself, and an error means that the whole message is unusable. Memory is reserved before it is taken.
package decode

import (
	"fmt"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/remotewrite"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
)

// A Sink takes what one request holds. The strings and bytes that it is given point into the message, so it copies what it keeps.
// Its errors end the decoding.
type Sink interface {
	// Account is charged for the memory that decoding takes.
	Account() *budget.Account
	// Fill calls decode, which reads the whole message, once or twice. Only the last time counts.
	Fill(decode func() error) error
	// Spell counts n bytes that have been read, whether or not they are kept.
	Spell(n int) error
	// Foresee is called every few hundred series, with the bytes of the message that its series have taken, and that are left.
	Foresee(read, left int)

	// StartSeries begins the series to which the samples and exemplars that follow belong. One with a Flaw gets none.
	StartSeries(*Series) error
	// Add takes a float or, unless that is nil, a histogram in remote write's encoding.
	Add(t int64, f float64, histogram []byte) error
	// Invalid counts a sample that can never be stored.
	Invalid(describe func() string)
	// TakesExemplars reports whether AddExemplar may be called now.
	TakesExemplars() bool
	AddExemplar(exemplars.Exemplar)
	// Describe takes the metadata of the last series, or that which a message has by itself.
	Describe(_ metadata.Entry, ofSeries bool)
}

// A Source says whose series a request has, and by which rules they are named.
type Source struct {
	HA       []HALabelPair
	HASites  []string // more labels that name an HA group, where a series has them
	Version  version.Cluster
	Owner    string // the value of tenant.StoredLabel that each series gets, if any
	Backfill bool   // the request is one, and so an admin's
	Ruler    bool   // the request is this node's ruler's
}

// A Decoder reads one request into a Sink.
type Decoder struct {
	out     Sink
	rows    RowSink // out, or nil
	scan    rowScan
	symbols []string
	series  Series

	exemplarLabels exemplarLabels
	histograms     write.HistogramParser
	encoded        remotewrite.Request // see addSample
}

// New returns a decoder for one request.
func New(out Sink, from Source) *Decoder {
	rows, _ := out.(RowSink)
	return &Decoder{out: out, rows: rows, series: Series{Source: from}}
}

// Fill has the sink call read, which decodes the whole message, once or twice.
func (d *Decoder) Fill(read func() error) error {
	return d.out.Fill(func() error {
		defer d.series.release()
		return read()
	})
}

// Sink returns where the decoder's samples go.
func (d *Decoder) Sink() Sink { return d.out }

// Last returns the series of the last sample. It is valid until the next.
func (d *Decoder) Last() *Series { return &d.series }

// A Sample is one that has been translated from another protocol.
type Sample struct {
	Labels    []labels.Label // in any order
	T         int64
	F         float64
	H         *histogram.Histogram // nil for a float
	Exemplars []exemplar.Exemplar
	Metadata  metadata.Entry
}

// Add takes such a sample. It passes the same checks as one of remote write.
func (d *Decoder) Add(s *Sample) error {
	d.series.reset()
	for _, l := range s.Labels {
		d.series.Add(l.Name, l.Value)
	}
	if err := d.addSample(s); err != nil {
		return err
	}
	d.addTranslated(s.Exemplars, s.T)
	return d.describe(s.Metadata, true)
}

func (d *Decoder) addSample(s *Sample) error {
	if s.H != nil {
		d.encoded.Reset()
		d.encoded.Histogram(s.T, s.H)
		series := Fields{Message: d.encoded.Bytes()}
		series.Next()
		return d.samples(series.Bytes(), v1Histogram)
	}
	if err := d.startSeries(); err != nil {
		return err
	}
	if d.series.Flaw != "" {
		d.refuseSample()
		return nil
	}
	return d.out.Add(s.T, s.F, nil)
}

// startSeries follows the labels of a series.
func (d *Decoder) startSeries() error {
	d.series.Finish()
	return d.out.StartSeries(&d.series)
}

// refuseSample counts a sample of a series that has a Flaw.
func (d *Decoder) refuseSample() {
	d.out.Invalid(func() string { return fmt.Sprintf("series %s: %s", d.series.String(), d.series.Flaw) })
}
