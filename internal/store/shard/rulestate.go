package shard

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var isMember = labels.MustNewMatcher(labels.MatchEqual, rulestate.PartLabel, rulestate.MemberPart)

// members returns, in order, the series of the rules' state that repeat labels which the deletion names. No client
// knows of them, so one that the range covers only in part is left out, and refuses nothing.
func (d Deletion) members(view *samples.View, account *budget.Account) ([]samples.ID, error) {
	isNamed := pattern.AnyOf(d.Selectors)
	ids, err := view.SelectRuleState(isMember, account)
	return slices.DeleteFunc(ids, func(id samples.ID) bool {
		first, last, exists := view.Span(id)
		return !exists || first < d.MinT || last > d.MaxT || !slices.ContainsFunc(rulestate.Public(view.Labels(id)), isNamed)
	}), err
}
