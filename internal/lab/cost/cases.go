package cost

import (
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

// A Case is a request whose cost is measured.
type Case struct {
	Group, Name string
	Query       client.Query
}

// Cases returns what is asked of a fleet whose samples are all there through
// end: the list of shapes if the fleet is dataset.Kinds, and otherwise a week's panels.
func Cases(fleet *dataset.Fleet, end int64) ([]Case, error) {
	if fleet.Spec().Size == dataset.Kinds {
		return parseShapes(shapes, end)
	}
	return panels(end), nil
}

// panels returns the flagship, its variants and one panel of each other kind and the wild ones, fleet-wide.
func panels(end int64) []Case {
	const step, window = workload.FlagshipStep, workload.FlagshipWindow
	end -= end % step.Milliseconds()
	week := func(name string, p workload.Panel, window, step, shift time.Duration) Case {
		last := end - shift.Milliseconds()
		return Case{"a week's panels", name, client.Query{
			Text: p.Text("", window), Start: last - workload.Week.Truncate(step).Milliseconds(), End: last, Step: step.Milliseconds(), NoStore: true,
		}}
	}
	flagship := workload.Panels[0]
	cases := []Case{
		week("flagship", flagship, window, step, 0),
		week("flagship, unaligned", flagship, window, step, 277_123*time.Millisecond),
		week("flagship, odd step", flagship, window, 613*time.Second, 0),
		week("flagship, rate interval", flagship, workload.RateInterval(step), step, 0),
	}
	for _, p := range slices.Concat(workload.Panels[1:workload.Kinds], workload.WildPanels) {
		cases = append(cases, week(p.Name, p, window, step, 0))
	}
	return cases
}

//go:embed shapes.txt
var shapes string

// rangeAtStep is how far back a range query goes at each step of the list.
var rangeAtStep = map[time.Duration]time.Duration{15 * time.Second: 3 * time.Hour, time.Minute: 12 * time.Hour, 10 * time.Minute: 72 * time.Hour}

var variable = regexp.MustCompile(`\$[a-z]\w*`)

// parseShapes reads the format that shapes.txt describes.
func parseShapes(text string, end int64) (cases []Case, err error) {
	var group string
	selectors := map[string]string{}
	for line := range strings.Lines(text) {
		line = strings.Join(strings.Fields(line), " ")
		first, rest, _ := strings.Cut(line, " ")
		switch {
		case line == "" || line[0] == '#':
		case line[0] == '[':
			group = strings.Trim(line, "[]")
		case line[0] == '$':
			selectors[first] = rest
		default:
			for _, name := range variable.FindAllString(rest, -1) {
				if selectors[name] == "" {
					return nil, fmt.Errorf("shape %q: %s is not defined", line, name)
				}
			}
			q, err := parseShape(first, variable.ReplaceAllStringFunc(rest, func(name string) string { return selectors[name] }), end)
			if err != nil {
				return nil, fmt.Errorf("shape %q: %w", line, err)
			}
			q.NoStore = true
			cases = append(cases, Case{group, line, q})
		}
	}
	return cases, nil
}

func parseShape(times, text string, end int64) (client.Query, error) {
	if times == "now" {
		return client.Instant(text, end), nil
	}
	lengthText, agoText, past := strings.Cut(times, "-")
	length, err := model.ParseDuration(lengthText)
	if err != nil {
		return client.Query{}, err
	}
	if past {
		ago, err := model.ParseDuration(agoText)
		if err != nil {
			return client.Query{}, err
		}
		end -= time.Duration(ago).Milliseconds()
	}
	millis := time.Duration(length).Milliseconds()
	if lookup, ok := strings.CutPrefix(text, "/"); ok {
		path, match, _ := strings.Cut(lookup, " ")
		return client.Query{Lookup: path, Text: match, Start: end - millis, End: end}, nil
	}
	span, ok := rangeAtStep[time.Duration(length)]
	if !ok {
		return client.Query{}, fmt.Errorf("the step must be 15s, 1m or 10m, not %s", length)
	}
	end -= end % millis
	return client.Query{Text: text, Start: end - span.Milliseconds(), End: end, Step: millis}, nil
}
