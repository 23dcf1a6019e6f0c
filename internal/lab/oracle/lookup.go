package oracle

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

// VerifyLookup checks the answer to a request for series, label names or a
// label's values. It must name exactly those that have a sample in the window.
func (o *Oracle) VerifyLookup(q client.Query, answer *client.Answer, through ledger.Frontier) (err error) {
	var matchers []*labels.Matcher
	if q.Text != "" {
		if matchers, err = promParser.ParseMetricSelector(q.Text); err != nil {
			return err
		}
	}
	label := strings.TrimSuffix(strings.TrimPrefix(q.Lookup, "label/"), "/values")
	want := map[string]bool{}
	for s := range o.fleet.Select(q.Start, q.End, matchers...) {
		if !s.Target.Sampled(max(q.Start, o.fleet.Start(s.Family)), min(q.End, through.Of(s))) {
			continue
		}
		switch ls := s.Labels(); {
		case q.Lookup == "series":
			want[ls.String()] = true
		case q.Lookup == "labels":
			ls.Range(func(l labels.Label) { want[l.Name] = true })
		case ls.Has(label):
			want[ls.Get(label)] = true
		}
	}
	for _, item := range answer.Found {
		if !want[item] {
			return wrong("%s: %s should not be there, or only once", q, item)
		}
		delete(want, item)
	}
	if len(want) > 0 {
		return wrong("%s: %d items are missing, such as %s", q, len(want), slices.Min(slices.Collect(maps.Keys(want))))
	}
	return nil
}
