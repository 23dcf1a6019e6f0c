package ingest

import (
	"cmp"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/exemplars"
)

// An exemplar that is malformed, or that finds no room, is dropped. It never fails a request.

// The fields of an exemplar. Its labels are as those of a series.
const (
	v1Exemplar        = 3<<3 | asBytes
	v2Exemplar        = 4<<3 | asBytes
	exemplarValue     = 2<<3 | asFixed64
	exemplarTimestamp = 3<<3 | asVarint
)

const (
	maxExemplarRunes = exemplar.ExemplarMaxLabelSetLength // of all its labels' names and values
	maxExemplarBytes = 2 << 20                            // of all those in a request
)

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

// exemplarLabels gathers and checks the labels of one exemplar.
type exemplarLabels struct {
	builder labels.ScratchBuilder
	runes   int
	bad     bool
}

func (l *exemplarLabels) reset() {
	l.builder.Reset()
	l.runes, l.bad = 0, false
}

func (l *exemplarLabels) add(name, value string) {
	if l.bad = l.bad || name == "" || len(name)+len(value) > utf8.UTFMax*maxExemplarRunes; l.bad || value == "" {
		return
	}
	l.runes += utf8.RuneCountInString(name) + utf8.RuneCountInString(value)
	l.bad = l.runes > maxExemplarRunes || !utf8.ValidString(name) || !utf8.ValidString(value)
	l.builder.Add(name, value)
}

// exemplar reads one of the series whose labels have just been read.
func (d *decoder) exemplar(message []byte, version2 bool) {
	var t int64
	var bits uint64
	own, f := &d.exemplarLabels, fields{message: message}
	own.reset()
	for f.next() {
		switch {
		case f.tag == exemplarValue:
			bits = f.number
		case f.tag == exemplarTimestamp:
			t = int64(f.number)
		case f.tag == v1Label && !version2:
			name, value, ok := parseLabel(f.bytes())
			if !ok {
				return
			}
			own.add(view(name), view(value))
		case f.tag == v2Refs:
			for refs := (fields{message: f.bytes()}); refs.more(); {
				name, value := refs.varint(), refs.varint()
				if refs.broken || max(name, value) >= uint64(len(d.symbols)) {
					return
				}
				own.add(d.symbols[name], d.symbols[value])
			}
		case f.tag == v2Ref: // Every generated encoder packs them.
			return
		}
	}
	if !f.broken {
		d.addExemplar(t, bits)
	}
}

// addExemplar adds one with the labels that have just been gathered.
func (d *decoder) addExemplar(t int64, bits uint64) {
	own, r := &d.exemplarLabels, d.out
	if own.bad || d.series.flaw != "" || r.phase == counting || r.exemplars.bytes >= min(maxExemplarBytes, r.limit/16) {
		return
	}
	own.builder.Sort()
	e := exemplars.Exemplar{Labels: own.builder.Labels(), T: t, Bits: bits}
	size := e.Size() + int64(len(d.series.key)) // which Table.Add copies
	if _, twice := e.Labels.HasDuplicateLabelNames(); twice || r.account.Reserve(size) != nil {
		return
	}
	r.exemplars.list = append(r.exemplars.list, sentExemplar{e, int32(len(r.series) - 1)})
	r.exemplars.bytes += size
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

// pruneExemplars removes what the translator would fail a whole metric for, or take much memory to leave out.
func (p *pruner) pruneExemplars(all pmetric.ExemplarSlice) {
	const translatedBytes = 256
	all.RemoveIf(func(e pmetric.Exemplar) bool {
		if e.ValueType() == pmetric.ExemplarValueTypeEmpty || p.exemplars*translatedBytes >= maxExemplarBytes {
			return true
		}
		length := 0
		for key, value := range e.FilteredAttributes().All() {
			length += len(key) + leastLength(value)
		}
		if length > utf8.UTFMax*maxExemplarRunes {
			e.FilteredAttributes().Clear()
		}
		p.exemplars++
		p.retained += translatedBytes
		return false
	})
}

// addTranslated adds the exemplars of the series that has just got a sample at some time.
func (d *decoder) addTranslated(all []exemplar.Exemplar, at int64) {
	for _, e := range all {
		d.exemplarLabels.reset()
		e.Labels.Range(func(l labels.Label) { d.exemplarLabels.add(l.Name, l.Value) })
		d.addExemplar(cmp.Or(e.Ts, at), math.Float64bits(e.Value))
	}
}
