package cache

import (
	"errors"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// An Origin is what gives the keys in a folder of the cache their meaning.
type Origin struct {
	Cluster string
	Build   string // has no space
}

// String is the form that files have.
func (o Origin) String() string { return o.Cluster + " " + o.Build }

var errOtherOrigin = errors.New("another cluster or build has computed it")

// inherits reports whether o would compute the table that a writer's evaluator has filed under a key.
//
// A key that is PromQL means the same in every build, so only the evaluators must agree. The other keys begin with "#".
// They name a build's own intermediate results, which it may change without saying so. And a warning can
// depend on how a build plans, where the values do not.
func (o Origin) inherits(writer string, evaluator int, key string, t *steps.Table) bool {
	build, ours := strings.CutPrefix(writer, o.Cluster+" ")
	if !ours || strings.Contains(build, " ") {
		return false
	}
	if build == o.Build && evaluator == plan.EvaluatorVersion {
		return true
	}
	if scoped, ok := strings.CutPrefix(key, tenantsMark); ok {
		_, key, _ = strings.Cut(scoped, " ")
	}
	warns := slices.ContainsFunc(t.Annotations, func(a steps.Annotation) bool { return a.Warning })
	return !strings.HasPrefix(key, "#") && !warns && plan.Agrees(evaluator, key)
}
