package shard

import (
	"context"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// To users, the copies of a series are one series: the limits that they set count it once, and a deletion takes all that stands for it.

// identityBytes is what an entry of identities takes, with the slack of a map.
const identityBytes = 24

// identities has the series that a tally has counted, as queries see them.
type identities struct {
	counted map[identity]struct{}
	repeats int64 // the members of the population that have added none
}

// An identity is a hash of a series' labels that all its copies share. It is 0 for a stand-in, which is no series to users.
type identity uint64

func identityOf(key []byte) identity { return identityIn(index.SumOf(key, hashLabel)) }

// identityIn takes the sum of hashLabel over a series' labels.
func identityIn(sum index.Sum) identity {
	if sum.A&1 != 0 {
		return 0
	}
	return identity(sum.A | 1)
}

// hashLabel returns a label's part in an identity as A, which is odd only if it marks a stand-in. B tells a tenant, a job and a metric from others.
func hashLabel(name, value string) (part index.Sum) {
	switch {
	case name == pairs.StoredLabel && pairs.ParseSource(value).StandIn:
		return index.Sum{A: 1}
	case name == pairs.StoredLabel:
		return part
	case name == model.BucketLabel:
		value = strings.TrimSuffix(value, ".0")
	}
	var hash xxhash.Digest
	hash.ResetWithSeed(xxhash.Sum64String(name))
	_, _ = hash.WriteString(value)
	if part.A = hash.Sum64() << 1; name == model.JobLabel || name == model.MetricNameLabel || name == tenant.StoredLabel {
		part.B = hash.Sum64()
	}
	return part
}

// has reports whether a series would add nothing to the count. c may be nil.
func (c *identities) has(id identity) bool {
	if c == nil {
		return false
	}
	_, counted := c.counted[id]
	return counted || id == 0
}

// add takes in a member of the population, and reports whether it counts. c may be nil.
func (c *identities) add(id identity) bool {
	switch {
	case c == nil:
	case c.has(id):
		c.repeats++
		return false
	default:
		c.counted[id] = struct{}{}
	}
	return true
}

// sendersAsked bounds the senders whose copies KnownCopies looks for. It takes the latest.
const sendersAsked = 8

// KnownCopies says of each of some copies whether the shard has its series already, from another sender or from none.
func (r *Replica) KnownCopies(ctx context.Context, keys [][]byte) (known []bool, err error) {
	if slices.ContainsFunc(keys, func(key []byte) bool { return !samples.ValidKey(key) }) {
		return nil, failure.New(failure.BadData, "shard %d: %w", r.ID, samples.ErrBadKey)
	}
	if _, err := r.ReadIndex(ctx); err != nil {
		return nil, err
	}
	view := r.machine.db.View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	sources := map[pairs.Group][]string{}
	for _, key := range keys {
		group := pairs.ParseSource(samples.KeyValue(key, pairs.StoredLabel)).Group
		if sources[group] == nil {
			sources[group] = latestSources(group, view.Turns().Of(group))
		}
		hasAny := func(key []byte) bool {
			return slices.ContainsFunc(sources[group], func(source string) bool {
				_, found := view.Lookup(new(samples.DigestOf(withSource(slices.Clone(key), source))))
				return found
			})
		}
		bound, respelled := pairs.OtherSpelling(samples.KeyValue(key, model.BucketLabel))
		known = append(known, hasAny(key) || respelled && hasAny(samples.SetLabel(slices.Clone(key), model.BucketLabel, bound)))
	}
	return known, view.Verify()
}

// latestSources returns the values of the copies' label that a group's series are likely to have.
func latestSources(group pairs.Group, turns pairs.Turns) []string {
	sources := []string{""}
	for _, turn := range slices.Backward(turns) {
		for _, sender := range turn.Order {
			if source := (pairs.Source{Group: group, Sender: sender}).Value(); !slices.Contains(sources, source) {
				sources = append(sources, source)
			}
			if len(sources) > sendersAsked {
				return sources
			}
		}
	}
	return sources
}

// withSource changes a key in place.
func withSource(key []byte, source string) []byte {
	if source == "" {
		return index.DeleteLabel(key, pairs.StoredLabel)
	}
	return index.SetLabel(key, pairs.StoredLabel, source)
}

// selectWithStandIns selects as a query does, in a view of the series as they are stored. It takes a stand-in just if the selector takes the series that it stands for.
func selectWithStandIns(view *samples.View, selector []*labels.Matcher, account *budget.Account) ([]samples.ID, error) {
	ofQuantile := func(m *labels.Matcher) bool { return m.Name == model.QuantileLabel }
	ids, err := view.For(selector).Select(selector, 0, account)
	if err != nil || view.Turns() == nil || !slices.ContainsFunc(selector, ofQuantile) {
		return ids, err
	}
	quantileOf := view.Label(model.QuantileLabel)
	standsFor := func(id samples.ID) (quantile string, ok bool) {
		quantile, ok = pairs.OtherSpelling(quantileOf(id))
		return quantile, ok && pairs.ParseSource(view.Labels(id).Get(pairs.StoredLabel)).StandIn
	}
	ids = slices.DeleteFunc(ids, func(id samples.ID) bool { _, ok := standsFor(id); return ok })
	anyQuantile := append(slices.DeleteFunc(slices.Clone(selector), ofQuantile), labels.MustNewMatcher(labels.MatchNotEqual, model.QuantileLabel, ""))
	others, err := view.For(selector).Select(anyQuantile, 0, account)
	return append(ids, slices.DeleteFunc(others, func(id samples.ID) bool {
		quantile, ok := standsFor(id)
		return !ok || slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
			return ofQuantile(m) && !(&pattern.Matcher{Matcher: m}).Matches(quantile)
		})
	})...), err
}
