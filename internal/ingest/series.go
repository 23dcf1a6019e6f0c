package ingest

import (
	"cmp"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/samples"
	"github.com/fanoutdb/fanout/internal/topology"
)

const (
	maxLabels     = 256
	maxLabelBytes = 64 << 10 // of all of a series' names and values
	maxNamedBytes = 1000     // of a series quoted in an error
)

// series gathers the labels of one series of a request, and checks them.
type series struct {
	labels []labels.Label
	size   int
	flaw   string // why the series is refused, if it is

	// Set by finish.
	key  []byte
	hash topology.Hash

	// checked holds, for each position, the last valid label seen there.
	// Neighbours come from one scrape, and differ in few labels.
	checked [maxLabels]checkedLabel
}

type checkedLabel struct {
	labels.Label
	hash topology.Hash
}

func (s *series) reset() { s.labels, s.size, s.flaw, s.key, s.hash = s.labels[:0], 0, "", s.key[:0], 0 }

func (s *series) add(name, value string) {
	s.size += len(name) + len(value)
	if len(s.labels) == maxLabels || s.size > maxLabelBytes {
		s.flaw = tooLarge
		return
	}
	s.labels = append(s.labels, labels.Label{Name: name, Value: value})
}

var tooLarge = fmt.Sprintf("a series may have at most %d labels, of %d bytes in all", maxLabels, maxLabelBytes)

func byName(a, b labels.Label) int { return cmp.Compare(a.Name, b.Name) }

// finish puts the labels in their one canonical form: sorted, without empty values.
func (s *series) finish() {
	if !s.ascending() {
		slices.SortFunc(s.labels, byName)
		if !s.ascending() {
			s.flaw = "a label name is empty or occurs twice"
		}
	}
	named := false
	for i, l := range s.labels {
		if l.Value == "" {
			continue
		}
		checked := &s.checked[i]
		if checked.Label != l {
			if !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value) {
				s.flaw = "a label is not valid UTF-8"
				return
			}
			*checked = checkedLabel{Label: l}
			checked.hash.Add(l.Name, l.Value)
		}
		named = named || l.Name == model.MetricNameLabel
		s.hash += checked.hash
		s.key = samples.AppendLabel(s.key, l.Name, l.Value)
	}
	if !named && s.flaw == "" {
		s.flaw = "it has no metric name"
	}
}

func (s *series) ascending() bool {
	last := ""
	for _, l := range s.labels {
		if l.Name <= last {
			return false
		}
		last = l.Name
	}
	return true
}

func (s *series) String() string { return quote(labels.New(s.labels...)) }

// quote writes a series as a selector, cut short if it is long.
func quote(series labels.Labels) string {
	text := series.String()
	if len(text) > maxNamedBytes {
		return text[:maxNamedBytes] + "..."
	}
	return text
}
