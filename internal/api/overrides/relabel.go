package overrides

import (
	"github.com/prometheus/prometheus/model/relabel"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// emptyBareKeys reads a rule's key that has no value as Prometheus does: as empty. This YAML library has left the default there.
// The overrides must have been read from the text.
func (o *Overrides) emptyBareKeys(text []byte) error {
	var file struct {
		Overrides map[string]struct {
			Rules []map[string]any `yaml:"metric_relabel_configs"`
		}
	}
	if err := yaml.Unmarshal(text, &file); err != nil {
		return err
	}
	for name, t := range file.Overrides {
		for i, keys := range t.Rules {
			for key, value := range keys {
				switch rule := o.Tenants[name].Relabel[i]; {
				case value != nil:
				case key == "regex":
					rule.Regex = relabel.MustNewRegexp("")
				case key == "separator":
					rule.Separator = ""
				case key == "replacement":
					rule.Replacement = ""
				case key == "action":
					rule.Action = ""
				}
			}
		}
	}
	return nil
}

// prepareRelabelling gives each tenant that needs one a Relabeller, with an equal part of some memory.
// Each carries on from that of the earlier overrides.
func (o *Overrides) prepareRelabelling(earlier *Overrides, bytes int64) {
	var needing []string
	for name, t := range o.Tenants {
		if len(t.rules())+len(t.DropLabels) > 0 {
			needing = append(needing, name)
		}
	}
	for _, name := range needing {
		t := o.Tenants[name]
		t.relabeller = decode.NewRelabeller(name, t.rules(), t.DropLabels, bytes/int64(len(needing)), earlier.Of(name).relabeller)
	}
}

func (t *Tenant) rules() []*relabel.Config {
	if t.Relabelling != nil && !*t.Relabelling {
		return nil
	}
	return t.Relabel
}
