package shard

import (
	"context"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// To users, the copies of a series are one series: the limits that they set count it once.

// identityBytes is what an entry of identities takes, with the slack of a map.
const identityBytes = 24

// identities has the series that a tally has counted, as queries see them.
type identities struct {
	counted map[identity]struct{}
	repeats int64 // the members of the population that have added no series

	// A stand-in is no series to users, and the series that it stands for may have been refused in another shard. So stand-ins have the same limits again.
	standIns     tally
	standInCount int64
}

// An identity is a hash of a series' labels that its copies and rivals share, which is odd. A stand-in's is even.
type identity uint64

func (id identity) standsIn() bool { return id&1 == 0 }

// An identifier finds identities as a shard of some cluster version does.
// Before version 5 it knows only the rivals that differ by ".0", and all stand-ins have the identity 0, which never counts.
type identifier version.Cluster

func (v identifier) of(key []byte) identity { return v.in(index.SumOf(key, v.hashLabel)) }

// in takes the sum of hashLabel over a series' labels.
func (v identifier) in(sum index.Sum) identity {
	if sum.A&1 != 0 && version.Cluster(v) < version.V5 {
		return 0
	}
	return identity(sum.A ^ 1)
}

// hashLabel returns a label's part in an identity as A, which is odd only if it marks a stand-in. B tells a tenant, a job, a metric and stand-ins from others.
func (v identifier) hashLabel(name, value string) (part index.Sum) {
	switch {
	case name == pairs.StoredLabel && pairs.ParseSource(value).StandIn:
		return index.Sum{A: 1, B: 1}
	case name == pairs.StoredLabel:
		return part
	case name == model.BucketLabel && version.Cluster(v) < version.V5:
		value = strings.TrimSuffix(value, ".0")
	case name == model.BucketLabel:
		value = pairs.Bound(value)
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

// join takes in a member of the population, and returns the tally in which it counts, or nil.
func (t *tally) join(id identity) *tally {
	c := t.identities
	switch {
	case c == nil:
		return t
	case c.has(id):
		c.repeats++
		return nil
	}
	if c.counted[id] = struct{}{}; !id.standsIn() {
		return t
	}
	c.repeats++
	c.standInCount++
	return &c.standIns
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
		le := samples.KeyValue(key, model.BucketLabel)
		hasRival := func(other string) bool {
			return other != le && hasAny(samples.SetLabel(slices.Clone(key), model.BucketLabel, other))
		}
		known = append(known, hasAny(key) || slices.ContainsFunc(pairs.UsualSpellings(le), hasRival)) // To select the others would cost a flood of buckets too much.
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
