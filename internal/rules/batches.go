package rules

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/rules/templates"
)

// batchesOf cuts a group's rules into batches that give the same results as one rule after another. A batch is a
// run of consecutive rules, none of which reads another's output. They run at once, so they share
// their messages to the stores, and any scans of the same series. It also notes which rules read ahead, and which each must follow.
func batchesOf(spec *rulefile.Group, rules []*rule) (batches [][]*rule) {
	var writers rulefile.Writers
	positions := map[*rulefile.Rule]int{}
	for i, r := range rules {
		writers.Add(spec, r.text)
		positions[r.text] = i
	}
	var start, endBy int          // of the batch that is growing
	lastNamed := map[string]int{} // how many rules lead up to the last of each name, in the batches before that
	var lastQuerying int          // likewise, to the last that queries in its templates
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
				rules[at].follows = i + 1
			}
		}
		if i == endBy || before >= start {
			for _, ended := range rules[start:i] {
				lastNamed[ended.Name()] = ended.place + 1
			}
			batches = append(batches, nil)
			start, endBy = i, len(rules)
		}
		r.place, r.follows = i, max(r.follows, before+1, lastNamed[r.Name()], lastQuerying) // Rules of one name may write one series.
		if r.queriesInTemplates() {
			lastQuerying = i + 1
		}
		endBy = min(endBy, after)
		batches[len(batches)-1] = rules[start : i+1]
	}
	return batches
}

// inOrder is each for all rules. None waits for a whole batch, but only for the rules that it follows.
func (g *group) inOrder(work func(*rule) error) []error {
	ended := make([]chan struct{}, len(g.rules)+1) // each is closed once so many of the first rules have
	for i := range ended {
		ended[i] = make(chan struct{})
	}
	close(ended[0])
	return g.each(g.rules, func(r *rule) error {
		defer func() {
			<-ended[r.place]
			close(ended[r.place+1])
		}()
		<-ended[r.follows]
		return work(r)
	})
}

// queriesInTemplates reports whether the rule has queries that are known only once they run, and so may read anything.
func (r *rule) queriesInTemplates() bool {
	return slices.ContainsFunc(slices.Concat(r.labelTemplates, r.annotationTemplates), func(t templates.Template) bool { return t.Queries })
}
