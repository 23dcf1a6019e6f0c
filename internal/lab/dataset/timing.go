package dataset

import "sort"

const (
	maxJitter       = 500 // milliseconds, either way
	failuresPer100k = 100
	// farthestScrapeAhead, in scrapes past Spec.End, makes an open-ended window finite.
	farthestScrapeAhead = 366 * scrapesPerDay
)

// A timing says when a target's samples are taken.
type timing uint8

const (
	anyTiming     timing = iota // of a job: its targets have the others, in the fleet's shares
	onTime                      // every scrape keeps to the target's offset
	sometimesLate               // one scrape in 25 is late, by up to 50 ms
	jittered                    // every scrape is off, by up to maxJitter
	pushed                      // the target pushes, and is not scraped
)

// pushPeriods are the times, in milliseconds, for which pushers sleep between two pushes.
var pushPeriods = [...]int64{LeastGap, 30_000, 60_000}

// chooseTiming gives the target its job's timing, or draws one.
func (t *Target) chooseTiming() {
	t.offset, t.timing = int64(below(t.key, Interval)), t.job.timing
	// 37 and 100 share no factor, so any hundred slots in a row have each rank once.
	rank := (37*t.Slot + below(t.fleet.key, 100)) % 100
	if t.timing == anyTiming {
		switch percent := below(t.key>>32, 100); {
		case rank < len(pushPeriods):
			t.timing = pushed
		case percent >= 95:
			t.timing = jittered
		case percent >= 80:
			t.timing = sometimesLate
		default:
			t.timing = onTime
		}
	}
	if t.timing == pushed {
		const about40Milliseconds rateClass = 33
		t.pushPeriod = pushPeriods[rank%len(pushPeriods)]
		t.pushDelays[0], t.pushDelays[1] = t.fleet.tables.streams(about40Milliseconds, t.Region, t.key^saltScrape)
	}
}

// Pushes reports whether the target pushes its samples. Then they keep to no
// grid, and nobody writes stale markers for it.
func (t *Target) Pushes() bool { return t.timing == pushed }

// Span returns the times of the target's first and last sample in [mint, maxt], if it has any.
func (t *Target) Span(mint, maxt int64) (first, last int64, ok bool) {
	from, to := t.samplesIn(mint, maxt)
	if from > to {
		return 0, 0, false
	}
	return t.timeOf(from), t.timeOf(to), true
}

// Sampled reports whether the target has a sample in [mint, maxt].
func (t *Target) Sampled(mint, maxt int64) bool {
	first, last := t.samplesIn(mint, maxt)
	return first <= last
}

// samplesIn returns the numbers of the target's samples in [mint, maxt]. A
// scraped sample has its scrape's number, and pushes count from the target's birth.
func (t *Target) samplesIn(mint, maxt int64) (first, last int64) {
	mint, maxt = t.fleet.clamp(mint, maxt)
	if t.Pushes() {
		return t.pushesBefore(mint), t.pushesBefore(min(maxt+1, t.ended*Interval)) - 1
	}
	first, last = scrapesAround(mint, maxt)
	first, last = max(first, t.born), min(last, t.ended)
	for first <= last && t.timeOf(first) < mint {
		first++
	}
	for first <= last && t.timeOf(last) > maxt {
		last--
	}
	return first, last
}

// clamp cuts a window down to the time in which the fleet has samples.
func (f *Fleet) clamp(mint, maxt int64) (int64, int64) {
	first, last := f.spec.End-f.spec.History, f.spec.End+farthestScrapeAhead*Interval
	return min(max(mint, first), last+1), max(min(maxt, last), first-1)
}

// scrapesAround returns a range that holds every scrape in [mint, maxt].
func scrapesAround(mint, maxt int64) (first, last int64) {
	if mint > maxt {
		return 0, -1
	}
	return floorDiv(mint-maxJitter, Interval), floorDiv(maxt+maxJitter, Interval)
}

func (t *Target) pushesBefore(at int64) int64 {
	atMost := max(0, at-t.born*Interval)/t.pushPeriod + 1
	return int64(sort.Search(int(atMost), func(n int) bool { return t.timeOf(int64(n)) >= at }))
}

// timeOf returns the time of sample number n. A pusher sleeps for its period
// after each push, so the random time that each push takes adds up.
func (t *Target) timeOf(n int64) int64 {
	if !t.Pushes() {
		return n*Interval + t.offset + t.timing.jitter(t.luck(n))
	}
	at := t.born*Interval + t.offset + n*t.pushPeriod
	for _, delays := range t.pushDelays {
		at += delays.total(n) - delays.total(0)
	}
	return at
}

// luck decides whether scrape k fails, by its low half, and its jitter.
func (t *Target) luck(k int64) uint64 { return hash(t.key^saltScrape, k) }

func fails(luck uint64) bool { return below(luck, 100_000) < failuresPer100k }

func (t timing) jitter(luck uint64) int64 {
	switch t {
	case jittered:
		return int64(below(luck>>32, 2*maxJitter+1) - maxJitter)
	case sometimesLate:
		if late := below(luck>>32, 25*50); late < 50 {
			return int64(late + 1)
		}
	}
	return 0
}
