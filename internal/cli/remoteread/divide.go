package remoteread

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
)

// A Selector selects the series that match all its matchers. An empty one selects every series.
type Selector []*labels.Matcher

// withName adds a matcher that every series passes. Some servers need one that is not satisfied by a missing label.
func (s Selector) withName() Selector {
	return append(slices.Clip(s), labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+"))
}

func (s Selector) String() string {
	texts := make([]string, len(s))
	for i, m := range s {
		texts[i] = m.String()
	}
	return "{" + strings.Join(texts, ",") + "}"
}

func (s Selector) allows(label, value string) bool {
	return !slices.ContainsFunc(s, func(m *labels.Matcher) bool { return m.Name == label && !m.Matches(value) })
}

// A Pivot divides series by whether their value of a label sorts before its own. A missing label does.
type Pivot struct{ Label, Value string }

// Divide returns the two halves of s. The pivot must lie inside s, so that it replaces s's earlier bounds on its label.
func (s Selector) Divide(p Pivot) (halves [2]Selector) {
	for i, kind := range []labels.MatchType{labels.MatchRegexp, labels.MatchNotRegexp} {
		others := slices.DeleteFunc(slices.Clone(s), func(m *labels.Matcher) bool { return m.Name == p.Label && m.Type == kind })
		halves[i] = append(others, labels.MustNewMatcher(kind, p.Label, "(?s:"+before([]rune(p.Value))+")"))
	}
	return halves
}

// before returns a regular expression for the strings that sort before value, which is not empty.
func before(value []rune) string {
	var choices []string
	if value[0] > 0 {
		choices = append(choices, fmt.Sprintf(`[\x00-\x{%x}].*`, value[0]-1))
	}
	if len(value) > 1 {
		choices = append(choices, regexp.QuoteMeta(string(value[0]))+before(value[1:]))
	}
	return "(?:" + strings.Join(choices, "|") + ")?"
}

const (
	// maxPivot bounds a pivot's characters, and so the depth of its regular expression.
	maxPivot = 200
	// maxValues bounds the values of a label that are read to find a pivot.
	maxValues = 50_000
)

// Two kinds of label do not divide a selection as they seem to. By an HA sender's, one half would have the senders' copies beside the merged series.
// And Prometheus selects series before it adds its external labels, so a half has series that do not match it.

// IsUnfit reports whether replies have shown a label to be of those kinds.
func (s *Server) IsUnfit(label string) bool {
	_, is := s.unfit.Load(label)
	return is
}

func (s *Server) noteAdded(selector Selector, found []storage.Series) {
	for _, m := range selector {
		if slices.ContainsFunc(found, func(series storage.Series) bool { return !m.Matches(series.Labels().Get(m.Name)) }) {
			s.unfit.Store(m.Name, true)
		}
	}
}

// FindPivot looks for a pivot that halves a selection, by a label that usable allows. It asks the server's
// API for labels, which only guides it: the halves are complete whatever that says. Without that API there is no pivot.
func (s *Server) FindPivot(ctx context.Context, selector Selector, start, end int64, usable func(label string) bool) (Pivot, bool) {
	params := url.Values{"start": {model.Time(start).String()}, "end": {model.Time(end).String()}}
	by := func(label string) (Pivot, bool) {
		values := s.lookUp(ctx, "label/"+model.EscapeName(label, model.ValueEncodingEscaping)+"/values", params, func(value string) bool { return selector.allows(label, value) })
		value, ok := middle(values)
		return Pivot{label, value}, ok
	}
	// A server lists all metrics' names from its index, even if it has too many series to select them all.
	if p, ok := by(model.MetricNameLabel); ok {
		return p, true
	}
	params.Set("match[]", selector.withName().String())
	names := s.lookUp(ctx, "labels", params, model.UTF8Validation.IsValidLabelName)
	for _, label := range append([]string{model.InstanceLabel}, names...) { // Instances divide a metric most evenly.
		if label == model.MetricNameLabel || s.IsUnfit(label) || !usable(label) {
			continue
		}
		if p, ok := by(label); ok {
			return p, true
		}
	}
	return Pivot{}, false
}

// middle returns the shortest text that the first half of the values sort before, and the second half do not.
func middle(values []string) (string, bool) {
	slices.Sort(values)
	if values = slices.Compact(values); len(values) < 2 {
		return "", false
	}
	low, high := values[len(values)/2-1], []rune(values[len(values)/2])
	for n := 1; n <= min(len(high), maxPivot); n++ {
		if prefix := string(high[:n]); prefix > low {
			return prefix, true
		}
	}
	return "", false
}

// lookUp returns the first strings of an API's list that pass a filter, or as many as it got before an error.
func (s *Server) lookUp(ctx context.Context, path string, params url.Values, keep func(string) bool) (values []string) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	resp, err := s.api.Open(ctx, http.MethodGet, s.api.Endpoint(path, params), nil)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	reply := json.NewDecoder(resp.Body)
	var token json.Token
	for err == nil && token != "data" {
		token, err = reply.Token()
	}
	for err == nil && token != json.Delim(']') && len(values) < maxValues {
		token, err = reply.Token()
		if value, ok := token.(string); ok && keep(value) {
			values = append(values, value)
		}
	}
	return values
}
