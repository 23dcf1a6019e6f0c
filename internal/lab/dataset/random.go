package dataset

import (
	"math"
	"math/rand/v2"
	"sync"
)

// Salts keep the draws made from one key independent of each other.
const (
	saltJob uint64 = (iota + 1) << 56
	saltSlot
	saltReplacement
	saltRestart
	saltScrape
	saltSeries
	saltNoise
	saltBucket
)

// hash is the n-th output of a SplitMix64 generator that starts at key.
func hash(key uint64, n int64) uint64 {
	x := key + uint64(n+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// below maps 32 random bits to [0, n).
func below(bits uint64, n int) int { return int(uint64(uint32(bits)) * uint64(n) >> 32) }

// unit maps 64 random bits to [0, 1), using the whole mantissa.
func unit(bits uint64) float64 { return float64(bits>>11) / (1 << 53) }

// A rateClass is a mean of slowestRate * 10^(class/10) events a scrape.
type rateClass int

const (
	slowestRate            = 0.02
	fastestClass rateClass = 40 // four orders of magnitude above the slowest
)

// A counter's value is a sum over its whole past, which a stateless generator
// cannot afford to redo. So the sums are drawn once: each rate class has a
// running total of Poisson events and one of bursty events, and a counter adds
// a stretch of each, taken from places of its own. The two totals repeat after
// different numbers of days, so no series repeats within 72 days, and two
// series share both stretches with a chance of about one in 10^8.
const (
	steadyDays = 8
	burstyDays = 9
	// phaseSpread is how far apart, in scrapes, the daily peaks of one region lie.
	phaseSpread = 3 * hour / Interval
)

// eventTables draws each class's running totals when they are first needed.
type eventTables struct {
	seed    uint64
	classes [fastestClass + 1]struct {
		once           sync.Once
		steady, bursty []uint32
	}
}

// A stream is one series' view of a running total.
type stream struct {
	totals []uint32 // totals[i] is the number of events in the first i scrapes
	shift  int64
}

// streams returns the two streams that add up to a counter of the given class.
func (e *eventTables) streams(class rateClass, region int, key uint64) (steady, bursty stream) {
	class = min(max(class, 0), fastestClass)
	c := &e.classes[class]
	c.once.Do(func() {
		r := rand.New(rand.NewPCG(e.seed, uint64(class)))
		rate := slowestRate * math.Pow(10, float64(class)/10)
		c.steady = runningTotal(r, steadyDays, rate*0.75, func() float64 { return 1 })
		c.bursty = runningTotal(r, burstyDays, rate*0.25, bursts(r))
	})
	zone := region * scrapesPerDay / Regions
	shift := func(bits uint64, days int) int64 {
		return int64(zone + below(bits, days)*scrapesPerDay + below(bits>>32, phaseSpread))
	}
	return stream{c.steady, shift(hash(key, 0), steadyDays)}, stream{c.bursty, shift(hash(key, 1), burstyDays)}
}

// bursts returns a load factor with mean 1 that jumps about every two minutes.
func bursts(r *rand.Rand) func() float64 {
	factor := 1.0
	return func() float64 {
		if r.IntN(8) == 0 {
			factor = r.ExpFloat64()
		}
		return factor
	}
}

func runningTotal(r *rand.Rand, days int, rate float64, factor func() float64) []uint32 {
	totals := make([]uint32, days*scrapesPerDay+1)
	for i := 1; i < len(totals); i++ {
		cycle := 1 + 0.5*math.Sin(2*math.Pi*float64(i)/scrapesPerDay)
		totals[i] = totals[i-1] + poisson(r, rate*cycle*factor())
	}
	return totals
}

func poisson(r *rand.Rand, mean float64) uint32 {
	if mean > 30 {
		return uint32(max(0, math.Round(mean+math.Sqrt(mean)*r.NormFloat64())))
	}
	var n uint32
	for t := r.ExpFloat64(); t < mean; t += r.ExpFloat64() {
		n++
	}
	return n
}

// locate returns scrape k's place in the table, and the events of earlier laps.
func (s stream) locate(k int64) (index, earlier int64) {
	period := int64(len(s.totals) - 1)
	lap := floorDiv(k+s.shift, period)
	return k + s.shift - lap*period, lap * int64(s.totals[period])
}

func (s stream) total(k int64) int64 {
	index, earlier := s.locate(k)
	return earlier + int64(s.totals[index])
}

// addTo adds to dst[i] the events between scrapes since and k+i, times weight.
func (s stream) addTo(dst []float64, k, since int64, weight float64) {
	base := s.total(since)
	for len(dst) > 0 {
		index, earlier := s.locate(k)
		lap := s.totals[index : len(s.totals)-1]
		lap = lap[:min(len(lap), len(dst))]
		for i, total := range lap {
			// The conversion forbids a fused multiply-add, which only some processors have.
			dst[i] += float64(weight * float64(earlier-base+int64(total)))
		}
		dst, k = dst[len(lap):], k+int64(len(lap))
	}
}

func floorDiv(a, b int64) int64 {
	q := a / b
	if a%b < 0 {
		q--
	}
	return q
}
