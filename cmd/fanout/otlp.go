package main

import (
	"errors"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/config"

	"github.com/fanoutdb/fanout/internal/base/typed"
)

// otlpFlags are the otlp section of Prometheus's configuration.
type otlpFlags struct {
	config.OTLPConfig
	strategyChosen bool
}

func (f *otlpFlags) add(cmd flagger) {
	f.OTLPConfig = config.DefaultOTLPConfig
	attributes := typed.List(typed.AttributeName)
	cmd.Flag("otlp.promote-resource-attributes", "Resource attributes that become labels of all their resource's series.").
		PlaceHolder("NAME,...").SetValue(list(&f.PromoteResourceAttributes, attributes))
	cmd.Flag("otlp.promote-all-resource-attributes", "Promote every resource attribute that is not ignored.").BoolVar(&f.PromoteAllResourceAttributes)
	cmd.Flag("otlp.ignore-resource-attributes", "The exceptions to --otlp.promote-all-resource-attributes.").
		PlaceHolder("NAME,...").SetValue(list(&f.IgnoreResourceAttributes, attributes))
	cmd.Flag("otlp.translation-strategy", "How names are written: UnderscoreEscapingWithSuffixes, UnderscoreEscapingWithoutSuffixes (as in Mimir), NoUTF8EscapingWithSuffixes or NoTranslation. "+
		"If it is not given, Mimir's path has Mimir's names, except in a cluster from 0.3.0 or earlier.").
		Default(string(f.TranslationStrategy)).IsSetByUser(&f.strategyChosen).EnumVar((*string)(&f.TranslationStrategy),
		string(otlptranslator.UnderscoreEscapingWithSuffixes), string(otlptranslator.UnderscoreEscapingWithoutSuffixes),
		string(otlptranslator.NoUTF8EscapingWithSuffixes), string(otlptranslator.NoTranslation))
	cmd.Flag("otlp.keep-identifying-resource-attributes", "Keep service.name, service.namespace and service.instance.id as labels of target_info.").BoolVar(&f.KeepIdentifyingResourceAttributes)
	cmd.Flag("otlp.promote-scope-metadata", "Add the name, version and attributes of a metric's scope as otel_scope_ labels.").BoolVar(&f.PromoteScopeMetadata)
	cmd.Flag("otlp.convert-histograms-to-nhcb", "Store histograms with explicit bounds as native histograms with custom buckets.").BoolVar(&f.ConvertHistogramsToNHCB)
}

func (f *otlpFlags) check() error {
	switch {
	case f.PromoteAllResourceAttributes && len(f.PromoteResourceAttributes) > 0:
		return errors.New("give either --otlp.promote-resource-attributes or --otlp.promote-all-resource-attributes")
	case !f.PromoteAllResourceAttributes && len(f.IgnoreResourceAttributes) > 0:
		return errors.New("--otlp.ignore-resource-attributes needs --otlp.promote-all-resource-attributes")
	}
	return nil
}
