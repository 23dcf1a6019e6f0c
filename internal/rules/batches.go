package rules

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/rules/templates"
)

// batchesOf cuts a group's rules into batches that give the same results as one rule after another. A batch is a
// run of consecutive rules, none of which reads another's output. They run at once, so they share
// their messages to the stores, and any scans of the same series. It also notes which rules read ahead.
func batchesOf(spec *rulefile.Group, rules []*rule) (batches [][]*rule) {
	var writers rulefile.Writers
	positions := map[*rulefile.Rule]int{}
	for i, r := range rules {
		writers.Add(spec, r.text)
		positions[r.text] = i
	}
	var start, endBy int // of the batch that is growing
	for i, r := range rules {
		// Of the rules that it reads, these are the nearest on either side.
		before, after := -1, len(rules)
		if r.queriesInTemplates() {
			before, after = i-1, i+1
		}
		for read := range writers.ReadBy(r.text) {
			at := positions[read]
			r.readsAhead = r.readsAhead || at >= i
			if at < i {
				before = max(before, at)
			} else if at > i {
				after = min(after, at)
			}
		}
		if i == endBy || before >= start {
			batches = append(batches, nil)
			start, endBy = i, len(rules)
		}
		endBy = min(endBy, after)
		batches[len(batches)-1] = rules[start : i+1]
	}
	return batches
}

// queriesInTemplates reports whether the rule has queries that are known only once they run, and so may read anything.
func (r *rule) queriesInTemplates() bool {
	return slices.ContainsFunc(slices.Concat(r.labelTemplates, r.annotationTemplates), func(t templates.Template) bool { return t.Queries })
}
