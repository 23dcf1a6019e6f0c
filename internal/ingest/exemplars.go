package ingest

import (
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/exemplars/exemplarspb"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Exemplars go to their series' shard, in the batch that has the series' samples. See also followStrays.

// sentExemplars are those of one request.
type sentExemplars struct {
	list  []sentExemplar
	bytes int64
	// leftOut has, by sentAs, the series of which a sample was not stored, and whether that was only for being a standby's.
	leftOut map[uint64]bool
	// forNode says that the cluster is at version 3, so the shards get none of them: see heldExemplars.
	forNode bool
	// crowdedOut says that other requests held the memory for some, so all must be sent again.
	crowdedOut bool
}

type sentExemplar struct {
	exemplars.Exemplar
	series int32 // in request.series
	orphan bool  // no shard has that series
}

func (r *request) TakesExemplars() bool {
	return r.phase != counting && r.exemplars.bytes < min(decode.MaxExemplarBytes, r.limit/16)
}

func (r *request) AddExemplar(e exemplars.Exemplar) {
	last := len(r.series) - 1
	size := e.Size() + int64(len(r.at(r.series[last].key))) // which a ring copies
	switch err := decode.Reserve(r.account, size); {
	case err == nil:
		r.exemplars.list = append(r.exemplars.list, sentExemplar{Exemplar: e, series: int32(last)})
		r.exemplars.bytes += size
	case err != decode.ErrTooLarge: // which would cost the samples too
		r.exemplars.crowdedOut = true
	}
}

func (r *request) dropExemplars() {
	r.account.Release(r.exemplars.bytes)
	r.exemplars = sentExemplars{}
}

// sentAs returns a hash of a series and its HA sender. A relay's request may have one series from both senders of a pair.
func (r *request) sentAs(series *requestSeries) uint64 {
	return xxhash.Sum64(r.at(series.key)) + uint64(series.sender)
}

// noteLeftOut is told of each sample that is not stored.
func (s *sentExemplars) noteLeftOut(sentAs uint64, reason write.Reason) {
	if len(s.list) == 0 {
		return
	}
	if s.leftOut == nil {
		s.leftOut = map[uint64]bool{}
	}
	s.leftOut[sentAs] = reason == write.Standby
}

// dealExemplar adds an exemplar to the last part for its shard, so that it follows its series' samples. Like them, it must
// be dealt again after a split.
func (r *request) dealExemplar(i int32) {
	e := &r.exemplars.list[i]
	series := &r.series[e.series]
	if _, leftOut := r.exemplars.leftOut[r.sentAs(series)]; !leftOut {
		p := r.partOf(series)
		p.exemplars, p.bytes = append(p.exemplars, i), p.bytes+int(e.Size())
	}
}

// exemplarsOf returns those that go into the batch of some parts, or nil.
func exemplarsOf(parts []*part) *exemplarspb.List {
	if !slices.ContainsFunc(parts, func(p *part) bool { return len(p.exemplars) > 0 }) {
		return nil
	}
	return exemplars.ListOf(func(yield func(exemplars.Item) bool) {
		for _, p := range parts {
			for item := range p.exemplarItems() {
				digest := samples.DigestOf(item.Series)
				if !p.request.exemplars.forNode && !yield(exemplars.Item{Series: digest[:], Exemplar: item.Exemplar}) {
					return
				}
			}
		}
	})
}

func (p *part) exemplarItems() iter.Seq[exemplars.Item] {
	return func(yield func(exemplars.Item) bool) {
		for _, i := range p.exemplars {
			e := p.request.exemplars.list[i]
			if !yield(exemplars.Item{Series: p.request.at(p.request.series[e.series].key), Exemplar: e.Exemplar}) {
				return
			}
		}
	}
}

// writtenExemplars counts those of a finished request's series whose samples are all stored, or are a standby's: see report.
func (r *request) writtenExemplars() (written int) {
	for _, e := range r.exemplars.list {
		if standby, leftOut := r.exemplars.leftOut[r.sentAs(&r.series[e.series])]; standby || !leftOut && !e.orphan && !isTooNew(e.T) {
			written++
		}
	}
	return written
}

func isTooNew(t int64) bool { return t > time.Now().Add(write.MaxAhead).UnixMilli() }
