package rulefile

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A dialect is a rule file with the fields that Mimir, its tools and Thanos add.
type dialect struct {
	Namespace string         `yaml:"namespace"` // only tells mimirtool where to load the file
	Groups    []dialectGroup `yaml:"groups"`
}

// A dialectGroup has a name because the error for an unknown field quotes its type.
type dialectGroup struct {
	rulefmt.RuleGroup `yaml:",inline"`
	EvaluationDelay   *model.Duration `yaml:"evaluation_delay"` // an older name of query_offset
	SourceTenants     []string        `yaml:"source_tenants"`
	Aligned           bool            `yaml:"align_evaluation_time_on_interval"`
	PartialResponse   string          `yaml:"partial_response_strategy"` // changes nothing, since no answer is ever partial
}

// A groupText is all that a file says of a group, in whatever dialect.
type groupText struct {
	rulefmt.RuleGroup
	aligned bool
}

// parseDialects is rulefmt.Parse for a tenant's file that may have those fields. Each that would change results is
// honoured or refused, and any other unknown field is refused.
func (f *Loader) parseDialects(l *loading, owner string, text []byte) (groups []groupText, _ []error) {
	var extras dialect
	parsed, problems := rulefmt.Parse(text, false, model.UTF8Validation, l, f.Logger)
	if parsed == nil && l.refusal == nil { // Its YAML is not Prometheus's.
		decoder := yaml.NewDecoder(bytes.NewReader(text))
		decoder.KnownFields(true)
		if err := decoder.Decode(&extras); err != nil {
			return nil, []error{err}
		}
		parsed, problems = rulefmt.Parse(text, true, model.UTF8Validation, l, f.Logger)
	}
	if parsed == nil || len(problems) > 0 {
		return nil, problems
	}
	for _, g := range parsed.Groups {
		groups = append(groups, groupText{RuleGroup: g})
	}
	for i, g := range extras.Groups {
		if err := g.check(cmp.Or(owner, f.SoleTenant)); err != nil {
			return nil, []error{fmt.Errorf("group %q: %w", g.Name, err)}
		}
		groups[i].QueryOffset, groups[i].aligned = cmp.Or(g.QueryOffset, g.EvaluationDelay), g.Aligned
	}
	return groups, nil
}

// check refuses what cannot be honoured. If owner is empty, the cluster's one tenant has no known name, and any one may be it.
func (g *dialectGroup) check(owner string) error {
	if g.QueryOffset != nil && g.EvaluationDelay != nil && *g.QueryOffset != *g.EvaluationDelay {
		return fmt.Errorf("its query_offset is %s and its evaluation_delay %s, but both name the same thing: leave one out", g.QueryOffset, g.EvaluationDelay)
	}
	if len(g.SourceTenants) == 0 {
		return nil
	}
	own := cmp.Or(owner, g.SourceTenants[0])
	if slices.ContainsFunc(g.SourceTenants, func(source string) bool { return source != own }) {
		return fmt.Errorf("its source_tenants are %q, but a rule reads only the series of its own tenant", g.SourceTenants)
	}
	if slices.ContainsFunc(g.Rules, func(r rulefmt.Rule) bool { return strings.Contains(r.Expr, tenant.ShownLabel) }) {
		return fmt.Errorf("it has source_tenants and uses the label %s, which the series that a rule reads never have: give the rule that label in its labels", tenant.ShownLabel)
	}
	return nil
}
