package ingest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/config"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
)

// OTLPOptions say how OTLP becomes series. The zero value gives Prometheus's defaults.
type OTLPOptions struct {
	Naming *config.OTLPConfig // the otlp section of Prometheus's configuration
	// Lookback is that of queries. Each point must find a sample of target_info within it.
	Lookback time.Duration
}

// An otlpReceiver is what all OTLP requests of a node share.
type otlpReceiver struct {
	naming   config.OTLPConfig
	settings translator.Settings
	senders  *senderWatch
	// translation is equal on nodes that make the same samples of a request.
	translation string
}

func newOTLPReceiver(o OTLPOptions, senders *senderWatch) *otlpReceiver {
	c := *cmp.Or(o.Naming, &config.DefaultOTLPConfig)
	return &otlpReceiver{naming: c, senders: senders, translation: fmt.Sprintf("%#v %s", c, o.Lookback), settings: translator.Settings{
		AddMetricSuffixes:                    c.TranslationStrategy.ShouldAddSuffixes(),
		AllowUTF8:                            !c.TranslationStrategy.ShouldEscape(),
		PromoteResourceAttributes:            translator.NewPromoteResourceAttributes(c),
		KeepIdentifyingResourceAttributes:    c.KeepIdentifyingResourceAttributes,
		ConvertHistogramsToNHCB:              c.ConvertHistogramsToNHCB,
		PromoteScopeMetadata:                 c.PromoteScopeMetadata,
		LabelNameUnderscoreSanitization:      c.LabelNameUnderscoreSanitization,
		LabelNamePreserveMultipleUnderscores: c.LabelNamePreserveMultipleUnderscores,
		LookbackDelta:                        cmp.Or(o.Lookback, 5*time.Minute),
	}}
}

// labelsEverySeries reports whether a resource attribute goes into all of the resource's series, and not only into target_info.
func (o *otlpReceiver) labelsEverySeries(key string) bool {
	switch {
	case key == "service.namespace" || key == "service.name" || key == "service.instance.id":
		return true
	case o.naming.PromoteAllResourceAttributes:
		return !slices.Contains(o.naming.IgnoreResourceAttributes, key)
	}
	return slices.Contains(o.naming.PromoteResourceAttributes, key)
}
