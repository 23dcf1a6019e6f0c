package operator

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// This file has the functions that change labels or the order of rows, and no value.

func stringsOf(args []parser.Expr) (texts []string) {
	for _, arg := range args {
		texts = append(texts, arg.(*parser.StringLiteral).Val)
	}
	return texts
}

func (s *base) labelReplace(e *parser.Call) (operator, error) {
	args := stringsOf(e.Args[1:])
	name, replacement, source := args[0], args[1], args[2]
	replacer, err := pattern.NewReplacer(args[3])
	if err != nil {
		return nil, upstream.Errorf("invalid regular expression in label_replace(): %s", args[3])
	}
	if err := s.keep(replacer.Bytes()); err != nil {
		return nil, err
	}
	var lastText, lastValue string // series that follow each other often have one source
	var lastMatch []int
	known := false
	return s.setLabel(e, name, func(series labels.Labels) (string, error) {
		if text := series.Get(source); !known || text != lastText {
			if err := s.hold(2 * (len(replacement) + strings.Count(replacement, "$")*len(text))); err != nil {
				return "", err
			}
			match, err := replacer.Find(s.account, text)
			if err != nil {
				return "", err
			}
			known, lastText, lastMatch = true, text, match
			if lastMatch != nil {
				lastValue = string(replacer.ExpandString(nil, replacement, text, lastMatch))
			}
		}
		if lastMatch == nil {
			return series.Get(name), nil
		}
		return lastValue, nil
	})
}

func (s *base) labelJoin(e *parser.Call) (operator, error) {
	args := stringsOf(e.Args[1:])
	name, separator, sources := args[0], args[1], args[2:]
	for _, source := range sources {
		if !model.UTF8Validation.IsValidLabelName(source) {
			return nil, upstream.Errorf("invalid source label name in label_join(): %s", source)
		}
	}
	values := make([]string, len(sources))
	return s.setLabel(e, name, func(series labels.Labels) (string, error) {
		size := 0
		for i, source := range sources {
			values[i] = series.Get(source)
			size += len(values[i]) + len(separator)
		}
		if err := s.hold(size); err != nil {
			return "", err
		}
		return strings.Join(values, separator), nil
	})
}

// setLabel returns the operator that gives each series a value for one label.
func (s *base) setLabel(e *parser.Call, name string, valueOf func(labels.Labels) (string, error)) (operator, error) {
	if !model.UTF8Validation.IsValidLabelName(name) {
		return nil, upstream.Errorf("invalid destination label name in %s(): %s", e.Func.Name, name)
	}
	rewrites, b := s.node.Rewrites(), labels.NewBuilder(labels.EmptyLabels())
	names := &renaming{compute: func(series labels.Labels) (labels.Labels, error) {
		value, err := valueOf(series)
		if err == nil {
			err = cmp.Or(s.hold(len(name)+len(value)), s.evidence.Rewrite(s.node.ID, series, rewrites, value))
		}
		if err != nil {
			return series, err
		}
		b.Reset(series)
		return steps.Built(b.Set(name, value), series), nil
	}}
	in, err := s.vectorOf(e.Args[0])
	return batchwise{s, in, func(rows []row) ([]row, error) { return s.rename(rows, names) }}, err
}

// absentLabels returns the labels for which a selector has one matcher, of equality. As in
// Prometheus, matchers of other kinds do not count if they come before it.
func absentLabels(matchers []*labels.Matcher) labels.Labels {
	b := labels.NewBuilder(labels.EmptyLabels())
	for i, m := range matchers {
		equal := func(o *labels.Matcher) bool { return o.Name == m.Name && o.Type == labels.MatchEqual }
		if b.Del(m.Name); equal(m) && !slices.ContainsFunc(matchers[:i], equal) && !schema.IsMetadataLabel(m.Name) {
			b.Set(m.Name, m.Value)
		}
	}
	return b.Labels()
}

// sortByValue drops histograms, and puts NaN last. Rows have an order only if there is one step.
func (s *base) sortByValue(e *parser.Call) (operator, error) {
	sign := 1
	if e.Func.Name == "sort_desc" {
		sign = -1
	}
	in, err := s.vectorOf(e.Args[0])
	return batchwise{s, in, func(rows []row) ([]row, error) {
		for _, r := range rows {
			r.Histograms = nil
			s.emit(&r)
		}
		if s.node.Tiered {
			return sortInOrder(s.out, float64(sign)), nil
		}
		if s.grid.Len == 1 {
			slices.SortStableFunc(s.out, func(a, b row) int {
				if x, y := a.Floats[0], b.Floats[0]; math.IsNaN(x) || math.IsNaN(y) {
					return cmp.Compare(y, x)
				}
				return sign * cmp.Compare(a.Floats[0], b.Floats[0])
			})
		}
		return s.out, nil
	}}, err
}

func (s *base) sortByLabel(e *parser.Call) (operator, error) {
	compare := upstream.ByLabels(e.Func.Name, stringsOf(e.Args[1:]), s.account)
	in, err := s.vectorOf(e.Args[0])
	return batchwise{s, in, func(rows []row) ([]row, error) {
		if s.grid.Len == 1 {
			slices.SortStableFunc(rows, byTier) // Where a label is missing, compare is no order, and the input's counts.
			slices.SortFunc(rows, func(a, b row) int { return compare(a.Labels, b.Labels) })
		}
		for i := 0; s.node.Tiered && i < len(rows); i++ {
			rows[i].Tier = int64(i)
		}
		return rows, s.account.Err()
	}}, err
}
