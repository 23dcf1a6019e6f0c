package ingest

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/route"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// An HA sender's series are stored as copies: ordinary series with one hidden label. See package pairs, and pulses.go.

// completeCopies follows decoding. It gathers the senders' pulses, and adds the stand-ins.
func (r *request) completeCopies() error {
	if !r.hasCopies() {
		return nil
	}
	current, standIn := int32(-1), int32(0)
	for i := range len(r.samples) {
		s := r.samples[i]
		if r.series[s.series].sender == 0 {
			continue
		}
		c := &r.senders[r.series[s.series].sender-1]
		if pulse := pairs.Pulse(max(s.t, 0)); len(c.pulses) == 0 || c.pulses[len(c.pulses)-1] != pulse {
			c.pulses = append(c.pulses, pulse)
		}
		var err error
		if s.series != current {
			current = s.series
			standIn, err = r.addStandIn(current, c.Source)
		}
		if err == nil && standIn != 0 {
			err = r.reserve(sampleBytes)
			sign := sample{t: s.t, f: 1, series: standIn}
			if value.IsStaleNaN(s.f) {
				sign.f = s.f
			}
			r.samples = append(r.samples, sign)
			r.standInSamples++
		}
		if err != nil {
			return err
		}
	}
	return r.sortPulses()
}

// addStandIn returns the index of a new series that stands in for a copy, or 0 if that needs none.
//
// Senders may differ in how they spell a whole quantile, or in an alert's state. Those labels are hashed, so the two
// forms of one series are in different shards. A stand-in tells the other shard when this sender has had a sample.
func (r *request) addStandIn(of int32, source pairs.Source) (int32, error) {
	if !r.series[of].mayHaveCounterpart {
		return 0, nil
	}
	original := r.series[of]
	label := func(name string) string { return samples.KeyValue(r.at(original.key), name) }
	name, other, ok := pairs.Counterpart(label)
	if !ok {
		return 0, nil
	}
	source.StandIn = true
	key := samples.SetLabel(slices.Clone(r.at(original.key)), name, other)
	key = samples.SetLabel(key, pairs.StoredLabel, source.Value())
	if err := r.reserve(seriesBytes + int64(len(key)) + r.beginRun(route.TargetOf(key), len(r.series))); err != nil {
		return 0, err
	}
	hash := original.hash - topology.HashName(name).With(label(name)) + topology.HashName(name).With(other)
	r.series, r.standsFor = append(r.series, requestSeries{key: r.keep(key), hash: hash, place: hash, standIn: true}), append(r.standsFor, of)
	if hash := r.sentHash(of); hash != 0 {
		r.noteSentAs(hash)
	}
	return int32(len(r.series) - 1), nil
}

// sentSamples returns how many samples the sender has sent.
func (r *request) sentSamples() int { return len(r.samples) - r.standInSamples }

// asSent returns a series' labels as its sender has them.
func (r *request) asSent(series *requestSeries) labels.Labels {
	stored := samples.KeyLabels(r.at(series.key))
	b := labels.NewBuilder(r.tenant.Show(pairs.Shown(stored)))
	pairs.ParseSource(stored.Get(pairs.StoredLabel)).Sender.Labels().Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
	return b.Labels()
}

// countedAs returns a digest that all copies of a series share. The series has been dealt into a part.
func (r *request) countedAs(series *requestSeries) samples.Digest {
	if series.sender == 0 || !r.hasCopies() {
		return series.digest
	}
	return samples.DigestOf(index.DeleteLabel(slices.Clone(r.at(series.key)), pairs.StoredLabel))
}

// grantKnownCopies grants those copies in some state whose series the tenant has already, since they add none.
func (r *Router) grantKnownCopies(ctx context.Context, req *request, state grantState) error {
	const keysAtOnce = 512 << 10 // bytes
	if !req.hasCopies() {
		return nil
	}
	var asked []*requestSeries
	for i := range req.series {
		if series := &req.series[i]; series.sender != 0 && series.grant == state {
			asked = append(asked, series)
		}
	}
	place := func(s *requestSeries) topology.Hash { return s.place }
	return leader.ByOwner(r.leaders.Splits.Layout(), asked, place, func(to leader.Owner, rest []*requestSeries) error {
		for len(rest) > 0 {
			var question write.CopyQuestion
			for size := 0; len(question.Keys) < len(rest) && size < keysAtOnce; size += len(question.Keys[len(question.Keys)-1]) {
				question.Keys = append(question.Keys, req.at(rest[len(question.Keys)].key))
			}
			var answer write.CopyAnswer
			if err := r.leaders.Ask(ctx, to, write.MethodKnown, &question, &answer); err != nil {
				return err
			}
			for i, known := range answer.Known[:min(len(answer.Known), len(question.Keys))] {
				if known {
					rest[i].grant, rest[i].unknown = granted, true
				}
			}
			rest = rest[len(question.Keys):]
		}
		return nil
	})
}

// grantStandIns follows the grants of a request's other series.
func (r *request) grantStandIns() {
	standIns := r.series[len(r.series)-len(r.standsFor):]
	for i, of := range r.standsFor {
		switch series := &standIns[i]; {
		case series.grant != wanted:
		case r.series[of].grant == denied:
			series.grant = denied
		default:
			series.grant, series.unknown = granted, true
		}
	}
}
