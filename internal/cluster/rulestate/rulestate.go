// Package rulestate says how the labels of an alert or a recorded series are kept within those of a *member*, which
// is one of the hidden series in which rule groups store their state. Rules write members, and deletions must find them.
package rulestate

import (
	"encoding/json"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

const (
	// PartLabel is MemberPart in a member.
	PartLabel, MemberPart = "__part__", "member"
	// SeriesLabel has a member's own labels, by Encode.
	SeriesLabel = "__series__"
	// SourceLabel has, for an alert, how the labels of its sample differ.
	SourceLabel = "__source__"
	// JobLabel names a member's group and rule. The limits on series take it for the job, and placement does not.
	JobLabel = "__job__"
)

// Prometheus records an alert's state in AlertsMetric, by StateLabel, and the time when it became active in ActiveAtMetric.
const (
	AlertsMetric   = "ALERTS"
	ActiveAtMetric = "ALERTS_FOR_STATE"
	StateLabel     = "alertstate"
)

// Encode returns some labels as the value of one.
func Encode(set map[string]string) string {
	text, _ := json.Marshal(set) // Strings always marshal.
	return string(text)
}

// Decode is the inverse of Encode.
func Decode(text string) (set map[string]string) {
	_ = json.Unmarshal([]byte(text), &set) // Only Encode writes them, and "" is none.
	return set
}

// EncodeSource returns the value of SourceLabel.
func EncodeSource(own, source labels.Labels) string {
	differences := source.Map()
	own.Range(func(l labels.Label) {
		if differences[l.Name] == l.Value {
			delete(differences, l.Name)
		} else if !source.Has(l.Name) {
			differences[l.Name] = ""
		}
	})
	return Encode(differences)
}

// Own returns the labels in a series' SeriesLabel.
func Own(series labels.Labels) labels.Labels { return labels.FromMap(Decode(series.Get(SeriesLabel))) }

// Source returns the labels of the sample that an alert came from, given the alert's member and its own.
func Source(member, own labels.Labels) labels.Labels {
	b := labels.NewBuilder(own)
	for name, text := range Decode(member.Get(SourceLabel)) {
		b.Set(name, text)
	}
	return b.Labels()
}

// Public returns the series whose labels a member repeats: a recorded one, or an alert's sample and the series that show the alert.
func Public(member labels.Labels) []labels.Labels {
	own := Own(member)
	if !member.Has(SourceLabel) {
		return []labels.Labels{own}
	}
	b := labels.NewBuilder(own)
	return []labels.Labels{
		Source(member, own), b.Set(model.MetricNameLabel, ActiveAtMetric).Labels(),
		b.Set(model.MetricNameLabel, AlertsMetric).Set(StateLabel, "pending").Labels(), b.Set(StateLabel, "firing").Labels(),
	}
}
