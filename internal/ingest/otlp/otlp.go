// Package otlp turns OTLP's metrics into the series that Prometheus would make of them.
//
// Prometheus's translator names them, or for the usual metrics a quicker reader that a test holds to it.
// The samples depend only on the request and the Options, so a resend has the
// same ones. A point that could never be a sample is refused by itself, before the translator takes memory for it.
package otlp

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/config"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
)

// Options say how OTLP becomes series. The zero value gives Prometheus's defaults.
type Options struct {
	Naming *config.OTLPConfig // the otlp section of Prometheus's configuration
	// StrategyChosen says that the operator has given Naming's strategy, so that it holds at Mimir's path too.
	StrategyChosen bool
	// Lookback is that of queries. Each point must find a sample of target_info within it.
	Lookback time.Duration
}

// A Receiver is what all OTLP requests of a node share.
type Receiver struct {
	naming      config.OTLPConfig
	settings    translator.Settings
	labelNamer  otlptranslator.LabelNamer // as the translator makes them of the settings
	metricNamer otlptranslator.MetricNamer
	senders     *senderWatch
	asMimir     *Receiver
	// Translation is equal on nodes that make the same samples of a request.
	Translation string
}

// New returns a receiver, and registers its metrics.
func New(o Options, logger *slog.Logger, registerer prometheus.Registerer) *Receiver {
	c, senders := *cmp.Or(o.Naming, &config.DefaultOTLPConfig), newSenderWatch(logger, registerer)
	r := newReceiver(c, o.Lookback, senders)
	if !o.StrategyChosen {
		c.TranslationStrategy = otlptranslator.UnderscoreEscapingWithoutSuffixes
	}
	r.asMimir = newReceiver(c, o.Lookback, senders)
	return r
}

// AsMimir returns the receiver that adds no suffixes to names, as Mimir does by default, unless the operator has chosen a strategy.
func (o *Receiver) AsMimir() *Receiver { return o.asMimir }

func newReceiver(c config.OTLPConfig, lookback time.Duration, senders *senderWatch) *Receiver {
	o := &Receiver{naming: c, senders: senders, Translation: fmt.Sprintf("%#v %s", c, lookback), settings: translator.Settings{
		AddMetricSuffixes:                    c.TranslationStrategy.ShouldAddSuffixes(),
		AllowUTF8:                            !c.TranslationStrategy.ShouldEscape(),
		PromoteResourceAttributes:            translator.NewPromoteResourceAttributes(c),
		KeepIdentifyingResourceAttributes:    c.KeepIdentifyingResourceAttributes,
		ConvertHistogramsToNHCB:              c.ConvertHistogramsToNHCB,
		PromoteScopeMetadata:                 c.PromoteScopeMetadata,
		LabelNameUnderscoreSanitization:      c.LabelNameUnderscoreSanitization,
		LabelNamePreserveMultipleUnderscores: c.LabelNamePreserveMultipleUnderscores,
		LookbackDelta:                        cmp.Or(lookback, 5*time.Minute),
	}}
	o.metricNamer = otlptranslator.MetricNamer{WithMetricSuffixes: o.settings.AddMetricSuffixes, UTF8Allowed: o.settings.AllowUTF8}
	o.labelNamer = otlptranslator.LabelNamer{
		UTF8Allowed: o.settings.AllowUTF8, PreserveMultipleUnderscores: c.LabelNamePreserveMultipleUnderscores,
		//lint:ignore SA1019 Prometheus still sets it by default.
		UnderscoreLabelSanitization: c.LabelNameUnderscoreSanitization,
	}
	return o
}

// identifying are the resource attributes of which job and instance are made.
var identifying = [...]string{"service.namespace", "service.name", "service.instance.id"}

// labelsEverySeries reports whether a resource attribute goes into all of the resource's series, and not only into target_info.
func (o *Receiver) labelsEverySeries(key string) bool {
	return slices.Contains(identifying[:], key) || o.promotes(key)
}

// promotes reports whether it does so as a label of its own.
func (o *Receiver) promotes(key string) bool {
	if o.naming.PromoteAllResourceAttributes {
		return !slices.Contains(o.naming.IgnoreResourceAttributes, key)
	}
	return slices.Contains(o.naming.PromoteResourceAttributes, key)
}
