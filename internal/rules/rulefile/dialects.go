package rulefile

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"
)

// A dialect is a rule file with the fields that Mimir, its tools and Thanos add.
type dialect struct {
	Namespace string         `yaml:"namespace"`
	Groups    []dialectGroup `yaml:"groups"`
}

// A dialectGroup has a name because the error for an unknown field quotes its type.
type dialectGroup struct {
	rulefmt.RuleGroup `yaml:",inline"`
	EvaluationDelay   *model.Duration `yaml:"evaluation_delay"` // an older name of query_offset
	SourceTenants     []string        `yaml:"source_tenants"`
	// These have no effect. A group's times follow from its name, and no answer is ever partial.
	AlignsEvaluations bool   `yaml:"align_evaluation_time_on_interval"`
	PartialResponse   string `yaml:"partial_response_strategy"`
}

// parseDialects is rulefmt.Parse for a tenant's file that may have those fields. Any other unknown field is still refused.
func (f *Loader) parseDialects(l *loading, tenant string, text []byte) (*rulefmt.RuleGroups, []error) {
	parsed, problems := rulefmt.Parse(text, false, model.UTF8Validation, l, f.Logger)
	if parsed != nil || l.refusal != nil { // Its YAML is Prometheus's.
		return parsed, problems
	}
	var extras dialect
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&extras); err != nil {
		return nil, []error{err}
	}
	if parsed, problems = rulefmt.Parse(text, true, model.UTF8Validation, l, f.Logger); len(problems) > 0 {
		return nil, problems
	}
	for i, g := range extras.Groups {
		if f.HasTenants && slices.ContainsFunc(g.SourceTenants, func(source string) bool { return source != tenant }) {
			return nil, []error{fmt.Errorf("group %q: its source_tenants are %q, but a rule reads only the series of its own tenant", g.Name, g.SourceTenants)}
		}
		parsed.Groups[i].QueryOffset = cmp.Or(g.QueryOffset, g.EvaluationDelay)
	}
	return parsed, nil
}
