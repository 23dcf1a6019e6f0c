package samples

import (
	"iter"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// Each HA sender's samples of a series are stored as a series of their own, a copy (see package pairs). A query reads
// through the view that For gives it, so nothing above a view need know of copies, except that selections must be Joined.

// A showing is how a view shows copies.
type showing uint8

const (
	asStored showing = iota // each is a series, with pairs.StoredLabel
	merged                  // all copies of a series have its labels, and any of them stands for it
	asSent                  // each is a series, with its sender's replica labels
)

// For returns the view through which a query reads a selector's series. It is v in a shard that has had no copy.
// Otherwise it shares v's samples and pin, and ends with v.
//
// Copies are merged, unless the selector asks for a replica label that some sender has had: it has a matcher of
// that label which rejects the empty value. The matcher Senderless also turns merging off.
func (v *View) For(ms []*labels.Matcher) *View {
	if v.turns == nil || slices.ContainsFunc(ms, v.picksSender) {
		return v.AsSent()
	}
	return &View{viewState: v.viewState, showing: merged}
}

// AsSent is For for a selector that asks for a replica label.
func (v *View) AsSent() *View {
	if v.turns == nil {
		return v
	}
	return &View{viewState: v.viewState, showing: asSent}
}

// Senderless matches only the series that are not copies.
var Senderless = labels.MustNewMatcher(labels.MatchEqual, pairs.StoredLabel, "")

func isSenderless(m *labels.Matcher) bool {
	return m.Name == Senderless.Name && m.Type == Senderless.Type && m.Value == ""
}

func (v *View) picksSender(m *labels.Matcher) bool {
	matcher := pattern.Matcher{Matcher: m}
	return isSenderless(m) || v.isReplicaLabel(m.Name) && !matcher.Matches("")
}

// NamesSender reports whether a selector has any matcher of a replica label. One that the empty value satisfies selects all senders' copies.
func (v *View) NamesSender(ms []*labels.Matcher) bool {
	return v.turns != nil && slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return isSenderless(m) || v.isReplicaLabel(m.Name) })
}

// isReplicaLabel reports whether any sender of the shard's copies has named itself by a label.
func (v *View) isReplicaLabel(name string) bool {
	return slices.Contains(v.turns.ReplicaLabels, name)
}

// ForEach is For for several selectors. It yields each view with its own. No selectors means every series.
func (v *View) ForEach(selectors [][]*labels.Matcher) iter.Seq2[*View, [][]*labels.Matcher] {
	return func(yield func(*View, [][]*labels.Matcher) bool) {
		if v.turns == nil {
			yield(v, selectors)
			return
		}
		var sent, rest [][]*labels.Matcher
		for _, ms := range selectors {
			if slices.ContainsFunc(ms, v.picksSender) {
				sent = append(sent, ms)
			} else {
				rest = append(rest, ms)
			}
		}
		if len(sent) > 0 && (!yield(v.AsSent(), sent) || len(rest) == 0) {
			return
		}
		yield(v.For(nil), rest)
	}
}

// Merges reports whether the view shows the copies of a series as one.
func (v *View) Merges() bool { return v.showing == merged }

// Around returns the times of the samples that decide what the view shows in [mint, maxt].
func (v *View) Around(mint, maxt int64) (from, to int64) {
	if !v.Merges() {
		return mint, maxt
	}
	around := timeRange{mint, maxt}.widened(pairs.Foresight, pairs.Hindsight)
	return around.from, around.to
}

// Rivals returns a selector of the series with another spelling of le that some matchers may leave out, or nil if they leave out none.
func Rivals(ms []*labels.Matcher) []*labels.Matcher {
	ofBucket := func(m *labels.Matcher) bool { return m.Name == labels.BucketLabel }
	if !slices.ContainsFunc(ms, ofBucket) {
		return nil
	}
	rivals := []*labels.Matcher{{Type: labels.MatchNotEqual, Name: labels.BucketLabel}}
	if i := slices.IndexFunc(ms, func(m *labels.Matcher) bool { return ofBucket(m) && m.Type == labels.MatchEqual }); i >= 0 {
		if rivals = pairs.Rivals(ms[i].Value); rivals == nil {
			return nil
		}
	}
	return append(slices.DeleteFunc(slices.Clone(ms), ofBucket), rivals...)
}

// familySelector returns one that takes a stored series' family, and any series that has further labels or another le.
func familySelector(stored labels.Labels) (ms []*labels.Matcher) {
	stored.Range(func(l labels.Label) {
		if l.Name != pairs.StoredLabel && l.Name != labels.BucketLabel {
			ms = append(ms, &labels.Matcher{Type: labels.MatchEqual, Name: l.Name, Value: l.Value})
		}
	})
	return ms
}

// derives reports whether the view shows other values of a label than the index has.
func (v *View) derives(name string) bool {
	return v.showing != asStored && name == pairs.StoredLabel || v.showing == asSent && v.isReplicaLabel(name)
}

// isDerived reports whether the index cannot test a matcher.
func (v *View) isDerived(m *labels.Matcher) bool { return v.derives(m.Name) && !isSenderless(m) }

// forIndex returns the matchers that the index takes for those of a request. They may match more series.
func (v *View) forIndex(ms []*labels.Matcher) []*labels.Matcher {
	if slices.ContainsFunc(ms, v.isDerived) {
		ms = slices.DeleteFunc(slices.Clone(ms), v.isDerived)
	}
	return v.tenants.Select(ms)
}

// selectIn is index.Index.Select for the matchers of a request.
func (v *View) selectIn(x index.Index, ms []*labels.Matcher, in index.Bounds, account *budget.Account) ([]ID, error) {
	ids, err := x.Select(v.forIndex(ms), in, account)
	for _, m := range ms {
		if !v.isDerived(m) {
			continue
		}
		matcher, valueOf := pattern.Matcher{Matcher: m}, v.Label(m.Name)
		ids = slices.DeleteFunc(ids, func(id ID) bool {
			matches := false
			if err == nil {
				matches, err = matcher.Match(account, valueOf(id))
			}
			return !matches
		})
	}
	if v.showing == asSent {
		sourceOf := v.sources()
		ids = slices.DeleteFunc(ids, func(id ID) bool { return sourceOf(id).StandIn })
	}
	return ids, err
}

// sources returns a function, for one goroutine, that says whose copy a series is.
func (v *View) sources() func(ID) pairs.Source {
	value := v.index().Label(pairs.StoredLabel)
	return func(id ID) pairs.Source { return pairs.ParseSource(value(id)) }
}

// derivedLabel is Label for a name that the view derives.
func (v *View) derivedLabel(name string) func(ID) string {
	if name == pairs.StoredLabel {
		return func(ID) string { return "" }
	}
	own, sourceOf := v.index().Label(name), v.sources()
	var last pairs.Sender
	var value string
	return func(id ID) string {
		sender := sourceOf(id).Sender
		if sender != last {
			last, value = pairs.Sender(strings.Clone(string(sender))), sender.Labels().Get(name)
		}
		if value == "" {
			return own(id)
		}
		return value
	}
}

// showKey changes a stored key, in place if it has room, to have the labels that the view shows in place of pairs.StoredLabel.
func (v *View) showKey(key []byte) []byte {
	shown := v.shownFor(index.KeyValue(key, pairs.StoredLabel))
	key = index.DeleteLabel(key, pairs.StoredLabel)
	shown.Range(func(l labels.Label) { key = index.SetLabel(key, l.Name, l.Value) })
	return key
}

// shownFor returns the labels that the view shows in place of a value of pairs.StoredLabel.
func (v *View) shownFor(source string) labels.Labels {
	if v.showing != asSent || source == "" {
		return labels.EmptyLabels()
	}
	return pairs.ParseSource(source).Sender.Labels()
}
