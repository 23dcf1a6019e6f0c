// Package overrides follows the file of --runtime-config.file, which has each tenant's limits, relabelling and blocked queries in Mimir's format.
//
// Each query node goes by its own file, and takes it whole or not at all. Only retention is the cluster's: see retention.go.
package overrides

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/relabel"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// Flag names the file.
const Flag = "runtime-config.file"

// Overrides are what one file says. They are never changed once they are in force.
type Overrides struct {
	Tenants map[string]*Tenant `yaml:"overrides"`
}

// A Tenant has the overrides of one. What is nil or zero is not overridden.
type Tenant struct {
	MaxSeries      *count `yaml:"max_global_series_per_user,omitempty"`
	SampleRate     *count `yaml:"ingestion_rate,omitempty"`
	SampleBurst    count  `yaml:"ingestion_burst_size,omitempty"`
	QueryRate      *count `yaml:"max_queries_per_second,omitempty"`
	RunningQueries *count `yaml:"max_running_queries,omitempty"`
	RuleGroups     *count `yaml:"ruler_max_rule_groups_per_tenant,omitempty"`

	Retention *duration `yaml:"compactor_blocks_retention_period,omitempty"`

	Relabelling *bool             `yaml:"metric_relabeling_enabled,omitempty"`
	Relabel     []*relabel.Config `yaml:"metric_relabel_configs,omitempty"`
	DropLabels  []string          `yaml:"drop_labels,omitempty"`

	Blocked       []*Block `yaml:"blocked_queries,omitempty"`
	QueryLength   duration `yaml:"max_total_query_length,omitempty"`
	QuerySeries   count    `yaml:"max_fetched_series_per_query,omitempty"`
	QueryCPU      duration `yaml:"max_query_cpu,omitempty"`
	QueryTransfer size     `yaml:"max_query_transfer,omitempty"`
	ResultSize    size     `yaml:"max_result_size,omitempty"`

	relabeller *decode.Relabeller
}

// These are read as the flags are.
type (
	count    int64
	size     int64
	duration time.Duration
)

func parseScalar[T, Parsed ~int64](into *T, node *yaml.Node, parse func(string) (Parsed, error)) error {
	value, err := parse(node.Value)
	if node.Kind != yaml.ScalarNode {
		err = errors.New("a single value is needed here")
	}
	if *into = T(value); err != nil {
		return &yaml.TypeError{Errors: []string{fmt.Sprintf("line %d: %v", node.Line, err)}}
	}
	return nil
}

func (c *count) UnmarshalYAML(node *yaml.Node) error {
	return parseScalar(c, node, func(text string) (int64, error) { return typed.CountBetween(text, 0, math.MaxInt32) })
}

func (s *size) UnmarshalYAML(node *yaml.Node) error {
	return parseScalar(s, node, func(text string) (int64, error) { return typed.Size(text, 0) })
}

func (d *duration) UnmarshalYAML(node *yaml.Node) error {
	return parseScalar(d, node, func(text string) (time.Duration, error) { return typed.Duration(text, 0) })
}

func (d duration) MarshalYAML() (any, error) { return model.Duration(d).String(), nil }

// unknownKey matches the library's error, which names a type of Go.
var unknownKey = regexp.MustCompile(`field (.*?) not found in type [\w.]+`)

// noOverrides is how a file says that there are none.
const noOverrides = "overrides: {}"

var errEmpty = errors.New("it is empty, as a failed export leaves it: to have no overrides, write `" + noOverrides + "`")

// Parse reads a file.
func Parse(text []byte) (*Overrides, error) {
	o, decoder := new(Overrides), yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	err := decoder.Decode(o)
	if wrong, ok := errors.AsType[*yaml.TypeError](err); ok {
		const mostShown = 10
		problems := strings.Join(wrong.Errors[:min(len(wrong.Errors), mostShown)], "; ")
		return nil, errors.New(unknownKey.ReplaceAllString(problems, "the key $1 is not supported here (see docs/overrides.md)"))
	}
	if err != nil && err != io.EOF {
		return nil, err
	}
	if typed.HasLaterDocuments(text) {
		return nil, errors.New("it has more than one document: put all tenants under one overrides")
	}
	if o.Tenants == nil {
		return nil, errEmpty
	}
	if err := o.emptyBareKeys(text); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(o.Tenants)) {
		if _, err := tenant.ParseName(name); err != nil {
			return nil, err
		}
		if name == "*" {
			return nil, errors.New("a tenant's name is no pattern: set the limits of every tenant with `fanout settings --all-tenants`")
		}
		o.Tenants[name] = cmp.Or(o.Tenants[name], new(Tenant))
		if err := o.Tenants[name].check(); err != nil {
			return nil, fmt.Errorf("tenant %s: %w", name, err)
		}
	}
	return o, nil
}

func (t *Tenant) check() error {
	if t.Retention != nil && *t.Retention == 0 {
		return errors.New("compactor_blocks_retention_period is 0, which Mimir takes for ever: give a long one, such as 100y")
	}
	for i, c := range t.Relabel {
		if c == nil {
			return fmt.Errorf("metric_relabel_configs: entry %d is empty", i+1)
		}
		if err := c.Validate(model.UTF8Validation); err != nil {
			return fmt.Errorf("metric_relabel_configs: entry %d: %w", i+1, err)
		}
	}
	for _, name := range t.DropLabels {
		if name == "" || name == model.MetricNameLabel || strings.ContainsAny(name, ", ") {
			return fmt.Errorf("drop_labels: %q cannot be dropped: list one label in each entry, and not the metric's name", name)
		}
	}
	for i, b := range t.Blocked {
		if err := b.compile(); err != nil {
			return fmt.Errorf("blocked_queries: entry %d: %w", i+1, err)
		}
	}
	return nil
}

// Check refuses overrides that a node could not apply. lateWindow is the cluster's, or 0 if that is not known.
func (o *Overrides) Check(hasTenants bool, lateWindow time.Duration) error {
	for _, name := range slices.Sorted(maps.Keys(o.Tenants)) {
		switch t := o.Tenants[name]; {
		case !hasTenants && (len(t.limits()) > 0 || t.SampleBurst > 0):
			return fmt.Errorf("tenant %s: limits on series, rates and rule groups need --tenants", name)
		case t.Retention != nil && time.Duration(*t.Retention) < lateWindow:
			return fmt.Errorf("tenant %s: compactor_blocks_retention_period must be at least --late-window, %s", name, model.Duration(lateWindow))
		}
	}
	return nil
}

// Text writes the overrides as they were understood.
func (o *Overrides) Text() []byte {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	if err := cmp.Or(encoder.Encode(o), encoder.Close()); err != nil {
		panic(err) // Every field has a text.
	}
	return text.Bytes()
}

// Of returns a tenant's.
func (o *Overrides) Of(name string) *Tenant { return cmp.Or(o.Tenants[name], none) }

var none = new(Tenant)

func (t *Tenant) limits() map[settings.Limit]int64 {
	given := map[settings.Limit]int64{}
	for limit, value := range [settings.LimitCount]*count{
		settings.ActiveSeries: t.MaxSeries, settings.SampleRate: t.SampleRate, settings.QueryRate: t.QueryRate,
		settings.RunningQueries: t.RunningQueries, settings.RuleGroups: t.RuleGroups,
	} {
		if value != nil {
			given[settings.Limit(limit)] = int64(*value)
		}
	}
	return given
}

// Limits returns those that `fanout settings --tenant` can set too, and the most samples that each tenant may save up, where that is given.
func (o *Overrides) Limits() (limits []settings.LimitsChange, bursts map[string]int64) {
	bursts = map[string]int64{}
	for name, t := range o.Tenants {
		if given := t.limits(); len(given) > 0 {
			limits = append(limits, settings.LimitsChange{Tenant: name, Values: given})
		}
		bursts[name] = int64(t.SampleBurst)
	}
	return limits, bursts
}

// Budgets returns those of a tenant's query on a node that has some by its flags.
func (t *Tenant) Budgets(l budget.Limits) budget.Limits {
	l.Series, l.CPU = cmp.Or(int64(t.QuerySeries), l.Series), cmp.Or(time.Duration(t.QueryCPU), l.CPU)
	l.Transfer, l.Result = cmp.Or(int64(t.QueryTransfer), l.Transfer), cmp.Or(int64(t.ResultSize), l.Result)
	return l
}

// InForce returns all that holds for the tenant, under the file's keys. The arguments have what other sources decide too.
func (t *Tenant) InForce(limits settings.Limits, retention time.Duration, flags budget.Limits) map[string]any {
	budgets := t.Budgets(flags)
	all := Tenant{
		MaxSeries: new(count(limits[settings.ActiveSeries])), SampleRate: new(count(limits[settings.SampleRate])), SampleBurst: t.SampleBurst,
		QueryRate: new(count(limits[settings.QueryRate])), RunningQueries: new(count(limits[settings.RunningQueries])), RuleGroups: new(count(limits[settings.RuleGroups])),
		Retention: new(duration(retention)), Relabelling: t.Relabelling, Relabel: t.Relabel, DropLabels: t.DropLabels, Blocked: t.Blocked, QueryLength: t.QueryLength,
		QuerySeries: count(budgets.Series), QueryCPU: duration(budgets.CPU), QueryTransfer: size(budgets.Transfer), ResultSize: size(budgets.Result),
	}
	shown := map[string]any{"compactor_blocks_retention_period_seconds": int64(retention.Seconds())} // as Mimir names it there
	inFlow := struct {                                                                               // The library cannot read back a block of text that begins with white space.
		All Tenant `yaml:",flow"`
	}{all}
	var node yaml.Node
	if err := cmp.Or(node.Encode(inFlow), node.Decode(&struct{ All *map[string]any }{&shown})); err != nil {
		panic(err) // as in Text
	}
	return shown
}
