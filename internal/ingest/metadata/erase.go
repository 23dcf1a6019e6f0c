package metadata

import (
	"math/rand/v2"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A mark keeps other nodes from bringing an erased entry back. It goes by the entry's hash, and outlasts every old copy of it.
type mark struct {
	Turns int64 // how often the entry has been erased or reported anew. The higher number wins
	Day   int64 // of the last turn
}

const markBytes = 64

func (m mark) erased() bool { return m.Turns%2 == 1 }

func (e Entry) hash() uint64 {
	return xxhash.Sum64String(strings.Join([]string{e.Owner, e.Name, e.Type, e.Unit, e.Help}, "\xff"))
}

var suffixes = []string{"_bucket", "_sum", "_count", "_total", "_created", "_info", "_gsum", "_gcount"}

// Metrics returns the names of the metrics that a family's entries may describe.
func Metrics(family string) []string {
	metrics := []string{family}
	for _, suffix := range suffixes {
		metrics = append(metrics, family+suffix)
	}
	return metrics
}

// Families is the inverse of Metrics.
func Families(metric string) []string {
	for _, suffix := range suffixes {
		if family, cut := strings.CutSuffix(metric, suffix); cut {
			return []string{metric, family}
		}
	}
	return []string{metric}
}

// Erase has all nodes forget an owner's entries with some names, until a sender reports them again.
func (t *Table) Erase(owner string, names map[string]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(func(e *heldEntry) bool {
		erased := e.Owner == owner && names[e.Name]
		if erased {
			t.turn(e.hash())
		}
		return erased
	})
}

func (t *Table) turn(hash uint64) {
	t.marks[hash], t.version = mark{t.marks[hash].Turns + 1, t.today()}, rand.Uint64()
}

func (t *Table) mergeMarks(marks map[uint64]mark) {
	if len(marks) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(func(e *heldEntry) bool {
		hash := e.hash()
		erased := marks[hash].erased() && marks[hash].Turns > t.marks[hash].Turns
		if erased {
			t.marks[hash], t.version = marks[hash], rand.Uint64() // in the entry's room
		}
		return erased
	})
	for hash, m := range marks {
		if own, known := t.marks[hash]; m.Turns > own.Turns && m.Day >= t.today()-keptDays && (known || t.room() >= markBytes) {
			t.marks[hash], t.version = mark{m.Turns, min(m.Day, t.today())}, rand.Uint64()
		}
	}
}
