package shard

import (
	"math"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A jobMetric is the job and the metric of a series. Its strings point into memory that it does not
// own.
type jobMetric struct {
	job, metric string
	hashes      [write.ShardScope]uint64
	tenant      uint64   // a hash, or 0 for none
	identity    identity // set only for a tally that has identities
}

func newOwner(job, metric string) jobMetric {
	j, m := xxhash.Sum64String(job), xxhash.Sum64String(metric)
	return jobMetric{job, metric, [...]uint64{write.JobMetricScope: combine(j, m), write.JobScope: j, write.MetricScope: m}, 0, 0}
}

// of returns o as a job and a metric of one tenant, which no other tenant's of the same names count against.
func (o jobMetric) of(owner string) jobMetric {
	if owner != "" {
		o.tenant = xxhash.Sum64String(owner) | 1<<63
		for scope := range o.hashes {
			o.hashes[scope] = combine(o.tenant, o.hashes[scope])
		}
	}
	return o
}

func combine(a, hash uint64) uint64 { return a*0x9e3779b97f4a7c15 + hash }

func jobMetricOfKey(key []byte) jobMetric {
	job, metric := samples.KeyValue(key, model.JobLabel), samples.KeyValue(key, model.MetricNameLabel)
	if job == "" && metric == samples.RuleState {
		job = samples.KeyValue(key, rulestate.JobLabel)
	}
	return newOwner(job, metric).of(samples.KeyValue(key, tenant.StoredLabel))
}

func jobMetricsIn(names *samples.Names) func(samples.ID) jobMetric {
	job, metric, owner := names.Label(model.JobLabel), names.Label(model.MetricNameLabel), names.Label(tenant.StoredLabel)
	rule := names.Label(rulestate.JobLabel)
	return func(id samples.ID) jobMetric {
		j, m := job(id), metric(id)
		if j == "" && m == samples.RuleState {
			j = rule(id)
		}
		return newOwner(j, m).of(owner(id))
	}
}

// A tally counts series by job, by metric, by both and by tenant, in at most 1,152 KiB however many
// names there are. Its counts do not depend on the order in which series are added.
type tally struct {
	sketches [write.ShardScope]sketch
	tenants  sketch
	grouped  [2]sketch               // see byGroup
	largest  [write.ShardScope]Usage // for people; no decision reads it

	largestHash [write.ShardScope]uint64
	identities  *identities // nil unless series may have several copies
}

func (t *tally) count(scope write.Scope, o jobMetric) int64 {
	return t.sketches[scope].count(o.hashes[scope])
}

// groups is how many groups a job's metrics, or a metric's jobs, are hashed into. A sketch cannot find
// a job's largest metric, so the largest group stands in for it.
const groups = 16

// largestGroup returns the most series that o's job has in one group of metrics,
// or that o's metric has in one group of jobs.
func (t *tally) largestGroup(scope write.Scope, o jobMetric) (most int64) {
	for group := range uint64(groups) {
		most = max(most, t.byGroup(scope).count(combine(group, o.hashes[scope])))
	}
	return most
}

func (t *tally) byGroup(scope write.Scope) *sketch { return &t.grouped[scope-write.JobScope] }

// add counts so many more series of a job and a metric, or fewer if that is negative.
func (t *tally) add(o jobMetric, series int32) {
	if o.tenant != 0 {
		t.tenants.add(o.tenant, series)
	}
	job, metric := o.hashes[write.JobScope], o.hashes[write.MetricScope]
	t.byGroup(write.JobScope).add(combine(metric%groups, job), series)
	t.byGroup(write.MetricScope).add(combine(job%groups, metric), series)
	for scope := range write.ShardScope {
		n, largest := t.sketches[scope].add(o.hashes[scope], series), &t.largest[scope]
		if n <= largest.Series && o.hashes[scope] != t.largestHash[scope] {
			continue
		}
		largest.Scope, largest.Series, t.largestHash[scope] = scope, n, o.hashes[scope]
		if scope != write.MetricScope {
			keepName(&largest.Job, o.job)
		}
		if scope != write.JobScope {
			keepName(&largest.Metric, o.metric)
		}
	}
}

// keepName copies as much of a borrowed name as is worth showing.
func keepName(kept *string, name string) {
	const mostBytes = 200
	if name = strings.ToValidUTF8(name[:min(len(name), mostBytes)], ""); name != *kept {
		*kept = strings.Clone(name)
	}
}

const (
	sketchRows = 3
	sketchBits = 14
)

// A sketch is a count-min sketch. A count is never too low. It is too high only if its
// name shares a cell with others in every row: hardly ever among hundreds of names, and
// among millions by about 1/16,000 of all series.
type sketch struct {
	// A store may have hundreds of shards with few names in each, so the cells start in a map.
	few map[uint32]uint32
	all *[sketchRows << sketchBits]uint32
}

// fewCells is about where the map takes half the memory of the array.
const fewCells = 6000

func cellOf(row int, hash uint64) uint32 {
	return uint32(row<<sketchBits) + uint32(hash>>(row*sketchBits)%(1<<sketchBits))
}

func (s *sketch) count(hash uint64) int64 {
	least := uint32(math.MaxUint32)
	for row := range sketchRows {
		if s.all != nil {
			least = min(least, s.all[cellOf(row, hash)])
		} else {
			least = min(least, s.few[cellOf(row, hash)])
		}
	}
	return int64(least)
}

// add returns the new count.
func (s *sketch) add(hash uint64, series int32) int64 {
	switch {
	case s.all == nil && s.few == nil:
		s.few = map[uint32]uint32{}
	case len(s.few) > fewCells:
		s.all = new([sketchRows << sketchBits]uint32)
		for cell, n := range s.few {
			s.all[cell] = n
		}
		s.few = nil
	}
	for row := range sketchRows {
		if s.all != nil {
			s.all[cellOf(row, hash)] += uint32(series)
		} else {
			s.few[cellOf(row, hash)] += uint32(series)
		}
	}
	return s.count(hash)
}
