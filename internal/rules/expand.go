package rules

import (
	"context"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/rules/templates"
)

// A rule's annotations may take one interval, within these bounds, since its alerts wait for them.
const leastTemplateTime, mostTemplateTime = 10 * time.Second, 30 * time.Second

// An expander gives the alerts of one rule their labels and annotations, for one evaluation.
type expander struct {
	templates.Expander
	rule     *rule
	replaced *budget.Account // holds the annotations that it replaces, which the rule has until it has stored the next; may be nil
}

func (e *evaluation) expander(r *rule) *expander {
	g := e.group
	return &expander{rule: r, Expander: templates.Expander{
		Rule: r.Name(), ExternalURL: g.ruler.config.ExternalURL, ExternalLabels: g.ruler.config.ExternalLabels, Pool: g.ruler.config.Pool, Logger: g.logger, OutOfReach: outOfReach,
		Query: func(ctx context.Context, text string, at time.Time) (promql.Vector, *budget.Account, error) {
			return e.query(ctx, plan.TextBytes(len(text), plan.Depth(text)), text, at, 0)
		},
		Keep: func(bytes int64) error { return g.memory.admit(r, r.admitted+bytes) },
	}}
}

// labelsOf returns the labels of a sample's alert. A label whose template is cut short would name another alert, and so end this one.
func (x *expander) labelsOf(ctx context.Context, sample promql.Sample, at time.Time) (labels.Labels, error) {
	b := labels.NewBuilder(sample.Metric).Del(model.MetricNameLabel)
	for _, t := range x.rule.labelTemplates {
		text, cut := x.Expand(ctx, t, sample, at)
		if cut != nil {
			return labels.EmptyLabels(), fmt.Errorf("label %s: %w", t.Name, cut)
		}
		b.Set(t.Name, validText(text))
	}
	return b.Set(labels.AlertName, validText(x.rule.Name())).Labels(), nil
}

// validText replaces each byte that is not UTF-8, as JSON does. So an alert has the same labels here, in the stores and in Alertmanager.
func validText(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	return string([]rune(text))
}

// annotate expands an alert's annotations. One whose template is cut short stays as it was, if it was at all. Without memory for both, all do.
func (x *expander) annotate(ctx context.Context, a *alert, sample promql.Sample) {
	if x.replaced.Reserve(int64(a.Annotations.ByteSize())) != nil {
		a.annotatedAt = time.Time{}
		return
	}
	b := labels.NewScratchBuilder(len(x.rule.annotationTemplates))
	a.annotatedAt = a.seenAt
	for _, t := range x.rule.annotationTemplates {
		text, cut := x.Expand(ctx, t, sample, a.seenAt)
		if cut != nil {
			a.annotatedAt = time.Time{}
		}
		if cut != nil && a.Annotations.Has(t.Name) {
			text = a.Annotations.Get(t.Name)
		}
		b.Add(t.Name, text)
	}
	a.Annotations = b.Labels()
}

// complete expands an alert's annotations for its last sample, unless it has those already.
func (x *expander) complete(ctx context.Context, a *alert) {
	if !a.annotatedAt.Equal(a.seenAt) {
		x.annotate(ctx, a, promql.Sample{Metric: a.source, F: a.Value})
	}
}

// forAnnotations bounds the time that a rule's annotations take.
func (g *group) forAnnotations(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, min(max(g.interval, leastTemplateTime), mostTemplateTime))
}
