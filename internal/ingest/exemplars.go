package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/ingest/exemplars"
)

// An exemplar that finds no room is dropped. It never fails a request.

// sentExemplars are those of one request.
type sentExemplars struct {
	list  []sentExemplar
	bytes int64
	// leftOut has, by sentAs, the series of which a sample was not stored, and whether that was only for being a standby's.
	leftOut map[uint64]bool
	// needSerials says that each needs a receipt of its shard: see SweepExemplars.
	needSerials bool
}

type sentExemplar struct {
	exemplars.Exemplar
	series int32 // in request.series
}

func (r *request) TakesExemplars() bool {
	return r.phase != counting && r.exemplars.bytes < min(decode.MaxExemplarBytes, r.limit/16)
}

func (r *request) AddExemplar(e exemplars.Exemplar) {
	last := len(r.series) - 1
	size := e.Size() + int64(len(r.at(r.series[last].key))) // which Table.Add copies
	if r.account.Reserve(size) == nil {
		r.exemplars.list = append(r.exemplars.list, sentExemplar{e, int32(last)})
		r.exemplars.bytes += size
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

// openPartsForExemplars adds an empty part for each shard that gets exemplars and no samples.
func (r *request) openPartsForExemplars() {
	if !r.exemplars.needSerials {
		return
	}
	for _, e := range r.exemplars.list {
		series := &r.series[e.series]
		if _, leftOut := r.exemplars.leftOut[r.sentAs(series)]; !leftOut && r.lastPartFor(series) == nil {
			r.openPart(r.layout.Owner(series.hash))
		}
	}
}

func (r *request) lastPartFor(series *requestSeries) *part {
	if open := r.open[r.layout.Owner(series.hash)]; open != 0 {
		return &r.parts[open-1]
	}
	for i := range slices.Backward(r.parts) { // of an earlier cut
		if r.parts[i].Hashes.Has(series.hash) {
			return &r.parts[i]
		}
	}
	return nil
}

// keepExemplars keeps those of a finished request's series whose samples are all stored. It returns how many
// count as written, which a standby's do: see report.
func (r *Router) keepExemplars(samples *request) (written int) {
	for _, e := range samples.exemplars.list {
		series := &samples.series[e.series]
		switch standby, leftOut := samples.exemplars.leftOut[samples.sentAs(series)]; {
		case standby:
			written++
		case !leftOut && r.exemplars != nil && e.T <= time.Now().Add(write.MaxAhead).UnixMilli():
			receipt := &cmp.Or(samples.lastPartFor(series), &part{}).receipt
			r.exemplars.Add(samples.at(series.key), e.Exemplar, write.Date{Stamp: receipt.Stamp, Next: receipt.NextSerial})
			if receipt.Stamp <= r.exemplarSweeps.latest.Load() {
				r.exemplarSweeps.missed.Store(true)
			}
			written++
		}
	}
	if written > 0 && samples.exemplars.needSerials {
		r.exemplars.Save()
	}
	return written
}
