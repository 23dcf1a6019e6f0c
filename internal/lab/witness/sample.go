package witness

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
)

const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute

	// slot is the time between a series' samples; every sample is on its grid.
	slot = second / 2
	// The history that a run starts with has a sample every historyStep.
	historyStep, historyLength = 10 * minute, 72 * hour

	// A group has this many series. Ten digits of five bits add exactly in a float.
	digits, digitBits = 10, 5
	// rivalMark is the value of a conflicting sample: no multiple of any other mark.
	rivalMark = 9
)

// A Kind of series has a sender of its own.
type Kind uint8

const (
	onTime     Kind = iota // sent until acknowledged, and sometimes again after that
	crowd                  // the same, but thousands of them: the load
	churn                  // the same, but replaced by new series every few seconds
	late                   // up to 20 s late, and out of order
	once                   // sent once, often by a client that does not wait
	rival                  // two values for each time
	edge                   // just before or after the seal, deep in the late window, or too new
	backfilled             // at any time, by backfill
	native                 // native histograms, as late as late, and as short-lived as churn
	herd                   // in order, but some far behind others; see herd.go
	overdue                // in order, but minutes behind; see fresh.go
	straggler              // on time, but for one digit that is minutes behind; see fresh.go
	kinds
	floatKinds = native
)

func (k Kind) String() string {
	return [...]string{"on_time", "crowd", "churn", "late", "once", "rival", "edge", "backfilled", "native", "herd", "overdue", "straggler"}[k]
}

// steady reports whether the kind's sender behaves as Prometheus does.
func (k Kind) steady() bool { return k <= churn }

// A Cell is where one sample can be.
type Cell struct {
	T     int64
	Group int32
	Kind  Kind
	Digit uint8
}

// A Sample has a mark, a small number. Its value is that mark, shifted to the five bits that its
// series owns.
type Sample struct {
	Cell
	Mark uint8
}

// sample gives the cell a mark from 4 to 7, so that three of them still fit a
// digit, and a value in the wrong place is likely to be the wrong value.
func (c Cell) sample() Sample {
	h := (uint64(c.T/slot)<<20 ^ uint64(c.Group)<<4 ^ uint64(c.Digit)) * 0x9e3779b97f4a7c15
	return Sample{c, 4 + uint8(h>>62)}
}

func (s Sample) value() float64 { return float64(uint64(s.Mark) << (digitBits * s.Digit)) }

// histogram is a native sample: its sum is its value, and its mark fills a bucket that moves over time.
func (s Sample) histogram() *histogram.Histogram {
	return &histogram.Histogram{
		Count: uint64(s.Mark), Sum: s.value(), PositiveBuckets: []int64{int64(s.Mark)},
		PositiveSpans: []histogram.Span{{Offset: int32(s.Digit) + int32(s.T/(3*second)%3), Length: 1}},
	}
}

// life tells a churning series from its successors.
func (c Cell) life() int64 {
	if c.Kind == churn || c.Kind == native && c.T%historyStep != 0 {
		return c.T / (8 * second)
	}
	return 0
}

// Jobs are those of the witness's series, if they have any.
var Jobs = [...]string{"even", "odd"}

func jobOf(group int32) string { return Jobs[int(group)%len(Jobs)] }

func (c Cell) pairs(withJob bool) []labels.Label {
	pairs := []labels.Label{
		{Name: "__name__", Value: "probe"},
		{Name: "digit", Value: strconv.Itoa(int(c.Digit))},
		{Name: "group", Value: strconv.Itoa(int(c.Group))},
		{Name: "kind", Value: c.Kind.String()},
		{Name: "life", Value: strconv.FormatInt(c.life(), 10)},
	}
	if withJob {
		pairs = slices.Insert(pairs, 3, labels.Label{Name: "job", Value: jobOf(c.Group)})
	}
	if c.Kind == native { // so that the names of labels come and go too
		pairs = append(pairs, labels.Label{Name: fmt.Sprint("of_", c.life(), "_", c.Digit), Value: "yes"})
	}
	return pairs
}

func (c Cell) String() string { return fmt.Sprintf("%s at %d", labels.New(c.pairs(false)...), c.T) }

func floor(t, step int64) int64 { return t - t%step }
