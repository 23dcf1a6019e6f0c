package importer

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// An outline is what is known of the labels that a part's series will have. It keeps
// a small import from reading all that a large cluster has for the same time.
type outline struct {
	shared labels.Labels // all the series have these
	// values has, for some of the outlined labels, every value that the series have.
	values map[string][]string
}

var outlined = []string{model.MetricNameLabel, model.JobLabel, model.InstanceLabel}

// maxChoices bounds the bytes of a matcher that lists values.
const maxChoices = 16 << 10

func outlineOf(all []piece) outline {
	shared, values := labels.NewBuilder(all[0].name), map[string][]string{}
	all[0].name.Range(func(l labels.Label) {
		if slices.ContainsFunc(all, func(other piece) bool { return other.name.Get(l.Name) != l.Value }) {
			shared.Del(l.Name)
		}
	})
	for _, label := range outlined {
		seen := map[string]bool{}
		for _, p := range all {
			seen[p.name.Get(label)] = true
		}
		values[label] = slices.Collect(maps.Keys(seen))
	}
	return outline{shared.Labels(), values}
}

// storedSeries is what the cluster already has of a part, by the bytes of its labels.
type storedSeries map[string][]piece

func (s storedSeries) of(name labels.Labels) []piece { return s[string(name.Bytes(nil))] }

// take removes a series, and returns its pieces.
func (s storedSeries) take(name labels.Labels) []piece {
	key := string(name.Bytes(nil))
	defer delete(s, key)
	return s[key]
}

func storedOf(pieces []piece) storedSeries {
	stored := storedSeries{}
	for _, p := range pieces {
		key := string(p.Labels().Bytes(nil))
		stored[key] = append(stored[key], p)
	}
	return stored
}

// readStored fetches what the cluster has of a part. That may be another
// replica's scrapes of the same targets, from live writes or an earlier import.
func (r *run) readStored(ctx context.Context, p part, o outline) (storedSeries, error) {
	p.span = p.widened()
	pieces, err := r.readOutlined(ctx, p, o)
	return storedOf(pieces), err
}

// misleads reports whether a matcher selects other series in the source than in the cluster, as one for a server's external label does.
func (r *run) misleads(m *labels.Matcher) bool { return r.server != nil && r.server.IsUnfit(m.Name) }

func (r *run) readOutlined(ctx context.Context, p part, o outline) ([]piece, error) {
	p.selector = slices.DeleteFunc(slices.Clone(p.selector), func(m *labels.Matcher) bool { return o.shared.Has(m.Name) || r.misleads(m) })
	o.shared.Range(func(l labels.Label) {
		p.selector = append(p.selector, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	p.selector = append(p.selector, o.choices()...)
	series, err := r.read(ctx, r.Stored, p, o.shared)
	if err != nil {
		return nil, fmt.Errorf("read what the cluster already has: %w", err)
	}
	pieces := make([]piece, len(series))
	for i, s := range series {
		pieces[i] = piece{Series: s}
	}
	return pieces, nil
}

// choices returns a matcher for each label that has few enough values.
func (o outline) choices() (selector remoteread.Selector) {
	for label, values := range o.values {
		var choices strings.Builder // The first is empty, for series without the label.
		for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
			choices.WriteString("|" + regexp.QuoteMeta(value))
		}
		if choices.Len() > maxChoices || o.shared.Has(label) {
			continue
		}
		if m, err := labels.NewMatcher(labels.MatchRegexp, label, choices.String()); err == nil { // A value may not be UTF-8.
			selector = append(selector, m)
		}
	}
	return selector
}
