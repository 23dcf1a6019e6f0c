package pairstest

import (
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/value"
)

// A Sample is a value or a stale marker. For a native histogram, V is its count.
type Sample struct {
	T int64
	V float64
	// Elsewhere marks what a stand-in has, or a series with another spelling of le. It ranks as any other, and shows as a marker if that ends something.
	Elsewhere bool
}

// Marker returns a stale marker.
func Marker(t int64) Sample { return Sample{T: t, V: math.Float64frombits(value.StaleNaN)} }

// nothing stands before a history's first sample.
var nothing = Marker(never)

// Ends reports whether s is a stale marker.
func (s Sample) Ends() bool { return value.IsStaleNaN(s.V) }

// Shows reports whether an instant query at t sees s, if that is the last sample by then.
func (s Sample) Shows(t int64) bool { return !s.Ends() && t-s.T < lookback }

// Equal compares the bits of the values.
func (s Sample) Equal(o Sample) bool {
	return s.T == o.T && math.Float64bits(s.V) == math.Float64bits(o.V)
}

// A History is one series' samples and stale markers, in order.
type History []Sample

// Last returns the last sample or marker up to t, or else a marker of long ago.
func (h History) Last(t int64) Sample {
	if n := sort.Search(len(h), func(i int) bool { return h[i].T > t }); n > 0 {
		return h[n-1]
	}
	return nothing
}

// At returns what an instant query sees, or the zero value.
func (h History) At(t int64) Sample {
	if s := h.Last(t); s.Shows(t) {
		return s
	}
	return Sample{}
}

// Shows reports whether an instant query sees the series.
func (h History) Shows(t int64) bool { return h.Last(t).Shows(t) }

// Within returns the samples and markers in [from, through].
func (h History) Within(from, through int64) History {
	return slices.DeleteFunc(slices.Clone(h), func(s Sample) bool { return s.T < from || s.T > through })
}

// Between returns what a range selector sees of [from, through].
func (h History) Between(from, through int64) History {
	return slices.DeleteFunc(h.Within(from, through), Sample.Ends)
}

// Equal compares the bits of all values.
func (h History) Equal(o History) bool { return slices.EqualFunc(h, o, Sample.Equal) }
