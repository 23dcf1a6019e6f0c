package decode

import (
	"cmp"
	"math"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/exemplars"
)

// An exemplar that is malformed is dropped. It never fails a request.

// The fields of an exemplar. Its labels are as those of a series.
const (
	v1Exemplar        = 3<<3 | AsBytes
	v2Exemplar        = 4<<3 | AsBytes
	exemplarValue     = 2<<3 | asFixed64
	exemplarTimestamp = 3<<3 | asVarint
)

const (
	MaxExemplarRunes = exemplar.ExemplarMaxLabelSetLength // of all its labels' names and values
	MaxExemplarBytes = 2 << 20                            // of all those in a request
)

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
	if l.bad = l.bad || name == "" || len(name)+len(value) > utf8.UTFMax*MaxExemplarRunes; l.bad || value == "" {
		return
	}
	l.runes += utf8.RuneCountInString(name) + utf8.RuneCountInString(value)
	l.bad = l.runes > MaxExemplarRunes || !utf8.ValidString(name) || !utf8.ValidString(value)
	l.builder.Add(name, value)
}

// exemplar reads one of the series whose labels have just been read.
func (d *Decoder) exemplar(message []byte, version2 bool) {
	var t int64
	var bits uint64
	own, f := &d.exemplarLabels, Fields{Message: message}
	own.reset()
	for f.Next() {
		switch {
		case f.Tag == exemplarValue:
			bits = f.Number
		case f.Tag == exemplarTimestamp:
			t = int64(f.Number)
		case f.Tag == v1Label && !version2:
			name, value, ok := parseLabel(f.Bytes())
			if !ok {
				return
			}
			own.add(view(name), view(value))
		case f.Tag == v2Refs:
			for refs := (Fields{Message: f.Bytes()}); refs.more(); {
				name, value := refs.varint(), refs.varint()
				if refs.Broken || max(name, value) >= uint64(len(d.symbols)) {
					return
				}
				own.add(d.symbols[name], d.symbols[value])
			}
		case f.Tag == v2Ref: // Every generated encoder packs them.
			return
		}
	}
	if !f.Broken {
		d.addExemplar(t, bits)
	}
}

// addExemplar adds one with the labels that have just been gathered.
func (d *Decoder) addExemplar(t int64, bits uint64) {
	own := &d.exemplarLabels
	if own.bad || d.series.Flaw != "" || !d.out.TakesExemplars() {
		return
	}
	own.builder.Sort()
	e := exemplars.Exemplar{Labels: own.builder.Labels(), T: t, Bits: bits}
	if _, twice := e.Labels.HasDuplicateLabelNames(); !twice {
		d.out.AddExemplar(e)
	}
}

// addTranslated adds the exemplars of the series that has just got a sample at some time.
func (d *Decoder) addTranslated(all []exemplar.Exemplar, at int64) {
	for _, e := range all {
		d.exemplarLabels.reset()
		e.Labels.Range(func(l labels.Label) { d.exemplarLabels.add(l.Name, l.Value) })
		d.addExemplar(cmp.Or(e.Ts, at), math.Float64bits(e.Value))
	}
}
