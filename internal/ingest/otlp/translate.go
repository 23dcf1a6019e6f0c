package otlp

import (
	"context"
	"fmt"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// translate adds a request's samples to d. A metric that Prometheus does not take, such as one with deltas, is refused by itself.
func (o *Receiver) translate(d *decode.Decoder, metrics pmetric.Metrics, account *budget.Account, usual ...usualMetrics) error {
	p := pruner{Receiver: o, out: d.Sink()}
	p.prune(metrics, usual)
	if err := decode.AwaitMemory(account, p.retained); err != nil {
		return err
	}
	return d.Fill(func() error { return o.convert(d, metrics, usual, p.targets) })
}

func (o *Receiver) convert(d *decode.Decoder, metrics pmetric.Metrics, usual []usualMetrics, targets []target) error {
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	note := func(err error) {
		if err != nil && ctx.Err() == nil {
			d.Sink().Invalid(func() string { return fmt.Sprintf("%.*s", decode.MaxNamedBytes, firstOf(err)) })
		}
	}
	out, withoutTargets := &translated{decoder: d, stop: stop, watch: o.senders}, o.settings
	withoutTargets.DisableTargetInfo = true

	// The translator is lent one resource at a time, so that each sample's sender is known.
	converter, alone := translator.NewPrometheusConverter(out), pmetric.NewMetrics()
	lent, quick := alone.ResourceMetrics().AppendEmpty(), newReader(o)
	for place, r := range metrics.ResourceMetrics().All() {
		if ctx.Err() != nil {
			break
		}
		out.resource = hashAttributes(r.Resource().Attributes())
		if own := nextOf(&usual, place); own.metrics != nil {
			quick.beginResource(own.resource)
			for _, metric := range own.metrics {
				if err := quick.addMetric(metric, out); err != nil {
					return err
				}
			}
		}
		r.MoveTo(lent)
		_, err := converter.FromMetrics(ctx, alone, withoutTargets)
		lent.MoveTo(r)
		note(err)
	}
	out.watch = nil
	for _, t := range targets {
		if ctx.Err() == nil {
			note(t.translate(ctx, out, o.settings))
		}
	}
	return context.Cause(ctx)
}

// firstOf returns the first of the translator's errors. It nests them one in another, so printing
// them all would take time by the square of their number.
func firstOf(err error) error {
	for {
		joined, ok := err.(interface{ Unwrap() []error })
		if !ok {
			return err
		}
		err = joined.Unwrap()[0]
	}
}

// labelCopies is how often the translator copies a sample's labels, at most.
const labelCopies = 4

// translated takes the translator's samples.
type translated struct {
	decoder                     *decode.Decoder
	storage.AppenderTransaction // never used
	stop                        context.CancelCauseFunc
	spelledBytes                uint64 // of the labels so far, also of series that were refused and so hold no memory

	labels []labels.Label // of the last sample

	watch    *senderWatch // may be nil
	resource uint64       // the hash of the current one's attributes
}

func (t *translated) Append(_ storage.SeriesRef, ls labels.Labels, start, at int64, v float64, h *histogram.Histogram, _ *histogram.FloatHistogram, o storage.AOptions) (storage.SeriesRef, error) {
	if t.spelledBytes += ls.ByteSize(); t.spelledBytes > decode.MaxRecordBytes {
		t.stop(decode.ErrTooLarge)
		return 0, decode.ErrTooLarge
	}
	t.decoder.Sink().Account().Litter(labelCopies * int64(ls.ByteSize()))
	t.labels = t.labels[:0]
	ls.Range(func(l labels.Label) { t.labels = append(t.labels, l) })
	err := t.add(&decode.Sample{
		Labels: t.labels, T: at, F: v, H: h, Exemplars: o.Exemplars,
		Metadata: metadata.Entry{Name: o.MetricFamilyName, Type: string(o.Metadata.Type), Help: o.Metadata.Help, Unit: o.Metadata.Unit},
	}, start)
	if err != nil {
		t.stop(err)
	}
	return 0, err
}

// add takes a sample of a series that has counted since start.
func (t *translated) add(s *decode.Sample, start int64) error {
	if err := t.decoder.Add(s); err != nil || t.watch == nil {
		return err
	}
	sender := t.resource
	if s.Metadata.Type != string(model.MetricTypeGauge) { // A gauge's start may change with each point.
		sender += uint64(start)
	}
	t.watch.note(t.decoder.Last(), sender, s.T)
	return nil
}
