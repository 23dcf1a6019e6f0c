package partial

import (
	"encoding/binary"
	"strings"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A sortedSet is the answer to a look-up: distinct strings, or distinct series. It travels in
// order, so that the stores share the sorting and a merge needs no hash table.
//
// It is a stack of sorted runs, each less than half as long as the one before. So a reply that repeats
// the others is merged at once, and an item of any other is merged a logarithmic number of times.
type sortedSet struct {
	runs [][]byte // of ascending items, each behind its length
	open []byte   // a run that is not on the stack yet
	last int      // where its last item begins
	len  int      // its items
}

// AddString adds a copy of a label's name or value to a partial of Strings. It is quickest while they ascend.
func (p *Partial) AddString(item string) error {
	s := &p.sorted
	if last, _, ok := cutField(alias(s.open[s.last:])); ok && p.compareItems(last, item) >= 0 {
		p.closeRun()
	}
	if p.meter.err != nil || s.len == p.spec.Limit && s.len > 0 {
		return p.meter.err
	}
	if need := len(s.open) + binary.MaxVarintLen32 + len(item); need > cap(s.open) {
		if !p.meter.take(int64(2*need - cap(s.open))) {
			return p.meter.err
		}
		s.open = append(make([]byte, 0, 2*need), s.open...)
	}
	s.last, s.len = len(s.open), s.len+1
	s.open = append(binary.AppendUvarint(s.open, uint64(len(item))), item...)
	return nil
}

// AddLabelSet adds a copy of a key to a partial of LabelSets. A key is each label's name and value,
// in the order of the names, and each behind its length as a uvarint.
func (p *Partial) AddLabelSet(key []byte) error { return p.AddString(alias(key)) }

// Strings returns the strings in order, up to Spec.Limit.
func (p *Partial) Strings() (all []string, err error) {
	for run := alias(p.oneRun()); run != "" && p.meter.take(16); {
		var item string
		item, run, _ = cutField(run)
		all = append(all, item)
	}
	return all, p.meter.err
}

// LabelSets returns the series in order, up to Spec.Limit.
func (p *Partial) LabelSets() ([]labels.Labels, error) {
	keys, err := p.Strings()
	if err != nil || !p.meter.take(int64(16*len(keys)+len(p.oneRun()))) {
		return nil, p.meter.err
	}
	all, b := make([]labels.Labels, len(keys)), labels.NewScratchBuilder(16)
	for i, key := range keys {
		const longest = 1<<24 - 1 // labels.Labels panics on a longer string
		for b.Reset(); key != ""; {
			name, rest, _ := cutField(key)
			value, rest, ok := cutField(rest)
			if !ok || max(len(name), len(value)) > longest {
				return nil, wire.ErrMalformed
			}
			b.Add(name, value)
			key = rest
		}
		all[i] = b.Labels()
	}
	return all, nil
}

// oneRun merges all that p has.
func (p *Partial) oneRun() []byte {
	s := &p.sorted
	for p.closeRun(); len(s.runs) > 1; {
		p.mergeLastRuns()
	}
	if len(s.runs) == 0 {
		return nil
	}
	return s.runs[0]
}

func (p *Partial) closeRun() {
	if s := &p.sorted; s.len > 0 {
		p.pushRun(s.open)
		s.open, s.last, s.len = nil, 0, 0
	}
}

// pushRun keeps a run whose capacity the meter counts.
func (p *Partial) pushRun(run []byte) {
	s := &p.sorted
	for s.runs = append(s.runs, run); len(s.runs) > 1 && len(s.runs[len(s.runs)-2]) <= 2*len(s.runs[len(s.runs)-1]); {
		p.mergeLastRuns()
	}
}

// addRun adds a copy of a run from another node.
func (p *Partial) addRun(d *decoder, run []byte) {
	for rest, ok := alias(run), true; rest != ""; {
		if _, rest, ok = cutField(rest); !ok {
			d.Fail(wire.ErrMalformed)
			return
		}
	}
	if len(run) > 0 && p.meter.take(int64(len(run))) {
		p.pushRun(append(make([]byte, 0, len(run)), run...))
	}
}

// mergeLastRuns cannot fail, because Encode cannot. So for a moment it holds two runs twice without reserving that.
func (p *Partial) mergeLastRuns() {
	s := &p.sorted
	n := len(s.runs) - 2
	a, b := alias(s.runs[n]), alias(s.runs[n+1])
	merged := make([]byte, 0, len(a)+len(b))
	for items := 0; (a != "" || b != "") && (items < p.spec.Limit || p.spec.Limit == 0); items++ {
		x, afterX, _ := cutField(a)
		y, afterY, _ := cutField(b)
		order := len(b) - len(a) // which is right if either has ended
		if a != "" && b != "" {
			order = p.compareItems(x, y)
		}
		if order > 0 {
			merged, b = append(merged, b[:len(b)-len(afterY)]...), afterY
			continue
		}
		if merged, a = append(merged, a[:len(a)-len(afterX)]...), afterX; order == 0 {
			b = afterY
		}
	}
	if len(merged) < cap(merged)*3/4 {
		merged = append(make([]byte, 0, len(merged)), merged...)
	}
	p.meter.used -= int64(cap(s.runs[n]) + cap(s.runs[n+1]) - cap(merged))
	s.runs[n+1] = nil
	s.runs = append(s.runs[:n], merged)
}

func (p *Partial) compareItems(a, b string) int {
	if p.spec.Op == LabelSets {
		return compareKeys(a, b)
	}
	return strings.Compare(a, b)
}

// compareKeys orders keys as labels.Compare does their labels.
func compareKeys(a, b string) int {
	same, x, y := 0, readOnlyBytes(a), readOnlyBytes(b)
	for same+8 <= min(len(x), len(y)) && binary.LittleEndian.Uint64(x[same:]) == binary.LittleEndian.Uint64(y[same:]) {
		same += 8
	}
	at := 0 // the start of a field
	for at < same && a[at] < 0x80 && at+1+int(a[at]) <= same {
		at += 1 + int(a[at])
	}
	for a, b = a[at:], b[at:]; a != "" && b != ""; {
		var ofA, ofB string
		ofA, a, _ = cutField(a)
		if ofB, b, _ = cutField(b); ofA != ofB {
			return strings.Compare(ofA, ofB)
		}
	}
	return len(a) - len(b)
}

// cutField splits off a string that lies behind its length. If there is none, rest is empty.
func cutField(s string) (field, rest string, ok bool) {
	if s != "" && s[0] < 0x80 && int(s[0]) < len(s) {
		return s[1 : 1+s[0]], s[1+s[0]:], true
	}
	size, n := binary.Uvarint(readOnlyBytes(s))
	if n <= 0 || size > uint64(len(s)-n) {
		return "", "", false
	}
	return s[n:][:size], s[n:][size:], true
}

// alias views bytes that will not change as a string.
func alias(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// readOnlyBytes is the inverse of alias.
func readOnlyBytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
