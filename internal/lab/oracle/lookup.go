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
// label's values. It must name exactly those that have a sample in the window,
// where a sample on its way, or past retention, may count or not.
func (o *Oracle) VerifyLookup(q client.Query, answer *client.Answer, seen ledger.Progress) (err error) {
	var matchers []*labels.Matcher
	if q.Text != "" {
		if matchers, err = promParser.ParseMetricSelector(q.Text); err != nil {
			return err
		}
	}
	label := strings.TrimSuffix(strings.TrimPrefix(q.Lookup, "label/"), "/values")
	needed := map[string]bool{} // It has every item that may be there.
	for s := range o.fleet.Select(q.Start, q.End, matchers...) {
		start := max(q.Start, o.fleet.Start(s.Family))
		if !s.Target.Sampled(start, min(q.End, seen.Sent.Of(s))) {
			continue
		}
		certain := s.Target.Sampled(max(start, o.known.RetainedFrom), min(q.End, o.through(s, &seen.Acknowledged)))
		allow := func(item string) { needed[item] = needed[item] || certain }
		switch ls := s.Labels(); {
		case q.Lookup == "series":
			allow(ls.String())
		case q.Lookup == "labels":
			ls.Range(func(l labels.Label) { allow(l.Name) })
		case ls.Has(label):
			allow(ls.Get(label))
		}
	}
	for _, item := range answer.Found {
		if _, allowed := needed[item]; !allowed {
			return wrong("%s: %s should not be there, or only once", q, item)
		}
		delete(needed, item)
	}
	maps.DeleteFunc(needed, func(_ string, certain bool) bool { return !certain })
	if len(needed) > 0 {
		return wrong("%s: %d items are missing, such as %s", q, len(needed), slices.Min(slices.Collect(maps.Keys(needed))))
	}
	return nil
}
