package witness

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// checkList judges a list of series, label names or label values. It must have an item for every
// sample in its window that is due, and none that no sample sent into that window explains.
func (j *judge) checkList(r *Read) {
	items, err := r.items()
	if err != nil {
		j.Violate(Exact, "%v: %s", err, r)
		return
	}
	explained := map[string]bool{}
	for _, item := range items {
		explained[item] = false
	}
	if len(explained) < len(items) || r.Lookup != "series" && !slices.IsSorted(items) {
		j.Violate(Exact, "there are repeats or disorder in %s", r)
	}
	seal := j.sealFor(r)
	healthy := !j.wounded(r.Sent-freshHealthy, r.Done, nil)
	due := map[string]bool{}
	for _, f := range j.selected(r) {
		rule := j.dueBy(r, seal, healthy, f)
		for _, item := range f.items(r.Lookup, j.Jobs) {
			if _, listed := explained[item]; listed && f.offered <= r.Done {
				explained[item] = true
			} else if !listed && rule != "" {
				j.Violate(rule, "%s is missing, in spite of %s, acknowledged at %s, from %s", item, f.Cell, clock(f.acked), r)
				return
			}
			if rule != "" {
				due[item] = true
			}
		}
	}
	j.Seen[seenListed] += len(due)
	if i := slices.IndexFunc(items, func(item string) bool { return !explained[item] }); i >= 0 {
		j.Violate(Exact, "no sample accounts for %s in %s", items[i], r)
	}
}

func (r *Read) items() (items []string, err error) {
	body, err := r.Body()
	if err != nil {
		return nil, err
	}
	if r.Lookup != "series" {
		var envelope struct{ Data []string }
		err = json.Unmarshal(body, &envelope)
		return envelope.Data, err
	}
	var envelope struct{ Data []labels.Labels }
	err = json.Unmarshal(body, &envelope)
	for _, series := range envelope.Data {
		items = append(items, series.String())
	}
	return items, err
}

// items returns what a sample in the cell adds to a list.
func (c Cell) items(lookup string, withJob bool) (items []string) {
	if lookup == "series" {
		return []string{labels.New(c.pairs(withJob)...).String()}
	}
	for _, l := range c.pairs(withJob) {
		if lookup == "labels" {
			items = append(items, l.Name)
		} else if strings.Split(lookup, "/")[1] == l.Name {
			items = append(items, l.Value)
		}
	}
	return items
}
