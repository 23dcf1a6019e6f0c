package dataset

import (
	"iter"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	maxJitter = 500 // milliseconds, either way

	failuresPer100k     = 100
	restartsPer100Days  = 33
	replacedPer100Days  = 10
	farthestScrapeAhead = 366 * scrapesPerDay // past End; it makes an open-ended window finite
)

// Scrapes are numbered from the Unix epoch: scrape k of every target is due in
// the k-th Interval.

// An occasion is something that happens at most once a day, at a random scrape.
// Each day is drawn by itself, so the nearest occasion is a short walk away.
type occasion struct {
	key        uint64
	per100Days int
}

func (o occasion) on(day int64) (k int64, happens bool) {
	bits := hash(o.key, day)
	return day*scrapesPerDay + int64(below(bits, scrapesPerDay)), below(bits>>32, 100) < o.per100Days
}

func (o occasion) atOrBefore(k int64) int64 {
	for day := floorDiv(k, scrapesPerDay); ; day-- {
		if at, ok := o.on(day); ok && at <= k {
			return at
		}
	}
}

func (o occasion) after(k int64) int64 {
	for day := floorDiv(k, scrapesPerDay); ; day++ {
		if at, ok := o.on(day); ok && at > k {
			return at
		}
	}
}

// punctuality is how well a target's scrapes keep to their offset.
type punctuality uint8

const (
	exact         punctuality = iota
	sometimesLate             // one scrape in 25, by up to 50 ms
	neverExact                // every scrape, by up to maxJitter
)

var targetLabelNames = [...]string{"cluster", "instance", "job", "namespace", "region"}

var clusterNames = names(Clusters, func(i int) string {
	return regionNames[i%Regions] + "-" + strconv.Itoa(1+i/Regions)
})

// A Target is one instance of a job, from its first scrape to its replacement.
type Target struct {
	// Slot is the place in the fleet that the target holds and then hands on.
	Slot int
	// Region is the number of the target's region.
	Region int

	fleet       *Fleet
	job         *Job
	labels      [len(targetLabelNames)]labels.Label
	slotKey     uint64 // draws what a successor inherits, such as its share of traffic
	key         uint64
	born, ended int64 // scrapes; the one at ended leaves only stale markers
	offset      int64 // milliseconds into each Interval
	punctuality punctuality
	restarts    occasion
}

// TargetsIn yields, oldest first, the targets that hold one slot at some time
// in [mint, maxt].
func (f *Fleet) TargetsIn(slot int, mint, maxt int64) iter.Seq[*Target] {
	return func(yield func(*Target) bool) {
		first, last := f.scrapesAround(mint, maxt)
		if first > last {
			return
		}
		slotKey := hash(f.key^saltSlot, int64(slot))
		replacements := occasion{slotKey ^ saltReplacement, replacedPer100Days}
		for born := replacements.atOrBefore(first - 1); born <= last; {
			t := f.newTarget(slot, slotKey, born, replacements.after(born))
			if !yield(t) {
				return
			}
			born = t.ended
		}
	}
}

// scrapesAround returns a range that holds every scrape in [mint, maxt].
func (f *Fleet) scrapesAround(mint, maxt int64) (first, last int64) {
	mint = max(mint, f.spec.End-max(f.spec.History, f.spec.ShortHistory))
	maxt = min(maxt, f.spec.End+farthestScrapeAhead*Interval)
	if mint > maxt {
		return 0, -1
	}
	return floorDiv(mint-maxJitter, Interval), floorDiv(maxt+maxJitter, Interval)
}

func (f *Fleet) newTarget(slot int, slotKey uint64, born, ended int64) *Target {
	t := &Target{
		Slot: slot, Region: RegionOf(slot),
		fleet: f, job: f.jobOfSlot[slot],
		slotKey: slotKey, key: hash(slotKey, born),
		born: born, ended: ended,
	}
	t.offset = int64(below(t.key, Interval))
	t.restarts = occasion{t.key ^ saltRestart, restartsPer100Days}
	if percent := below(t.key>>32, 100); percent >= 95 {
		t.punctuality = neverExact
	} else if percent >= 80 {
		t.punctuality = sometimesLate
	}
	// A slot has at most one birth a day, so the day makes the address unique.
	instance := "10." + strconv.Itoa(slot/250) + "." + strconv.Itoa(slot%250) + ".1:" + strconv.Itoa(t.birthday())
	values := [...]string{clusterNames[slot%Clusters], instance, t.job.Name, t.job.Namespace, regionNames[t.Region]}
	for i, name := range targetLabelNames {
		t.labels[i] = labels.Label{Name: name, Value: values[i]}
	}
	return t
}

// RegionOf returns the number of the region of every target in a slot.
func RegionOf(slot int) int { return slot % Regions }

func (t *Target) birthday() int { return int(uint16(floorDiv(t.born, scrapesPerDay))) }

// Scraped reports whether the target has a scrape in [mint, maxt].
func (t *Target) Scraped(mint, maxt int64) bool {
	first, last := t.scrapesIn(mint, maxt)
	return first <= last
}

// scrapesIn returns exactly the target's scrapes in [mint, maxt].
func (t *Target) scrapesIn(mint, maxt int64) (first, last int64) {
	first, last = t.fleet.scrapesAround(mint, maxt)
	first, last = max(first, t.born), min(last, t.ended)
	for first <= last && t.timeOf(first) < mint {
		first++
	}
	for first <= last && t.timeOf(last) > maxt {
		last--
	}
	return first, last
}

func (t *Target) timeOf(k int64) int64 {
	return k*Interval + t.offset + t.punctuality.jitter(t.luck(k))
}

// luck decides whether scrape k fails, by its low half, and its jitter.
func (t *Target) luck(k int64) uint64 { return hash(t.key^saltScrape, k) }

func fails(luck uint64) bool { return below(luck, 100_000) < failuresPer100k }

func (p punctuality) jitter(luck uint64) int64 {
	switch p {
	case neverExact:
		return int64(below(luck>>32, 2*maxJitter+1) - maxJitter)
	case sometimesLate:
		if late := below(luck>>32, 25*50); late < 50 {
			return int64(late + 1)
		}
	}
	return 0
}

// runningSince returns the scrape at which the counters were last zero.
func (t *Target) runningSince(k int64) int64 { return max(t.born, t.restarts.atOrBefore(k)) }

// AliveAt reports whether the target holds its slot at a time.
func (t *Target) AliveAt(at int64) bool {
	k := floorDiv(at, Interval)
	return t.born <= k && k < t.ended
}
