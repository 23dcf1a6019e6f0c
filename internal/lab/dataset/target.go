package dataset

import (
	"iter"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	restartsPer100Days     = 33
	replacedPer100Days     = 10
	agedReplacedPer100Days = 50

	// forever is a number of scrapes that no window reaches, before or after the epoch.
	forever = 1 << 31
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
	if o.per100Days == 0 {
		return -forever
	}
	for day := floorDiv(k, scrapesPerDay); ; day-- {
		if at, ok := o.on(day); ok && at <= k {
			return at
		}
	}
}

func (o occasion) after(k int64) int64 {
	if o.per100Days == 0 {
		return forever
	}
	for day := floorDiv(k, scrapesPerDay); ; day++ {
		if at, ok := o.on(day); ok && at > k {
			return at
		}
	}
}

var targetLabelNames = [...]string{"cluster", "instance", "job", "namespace", "pod", "region"}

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
	labels      []labels.Label // those of targetLabelNames that it has
	slotKey     uint64         // draws what a successor inherits, such as its share of traffic
	key         uint64
	born, ended int64 // scrapes; the one at ended leaves only stale markers
	restarts    occasion

	timing     timing
	offset     int64     // milliseconds into each Interval, or into a pusher's first
	pushPeriod int64     // milliseconds
	pushDelays [2]stream // their events are the milliseconds that pushes take
}

// TargetsIn yields, oldest first, the targets that hold one slot at some time
// in [mint, maxt].
func (f *Fleet) TargetsIn(slot int, mint, maxt int64) iter.Seq[*Target] {
	return func(yield func(*Target) bool) {
		first, last := scrapesAround(f.clamp(mint, maxt))
		if first > last {
			return
		}
		slotKey := hash(f.key^saltSlot, int64(slot))
		replacements := occasion{slotKey ^ saltReplacement, f.jobOfSlot[slot].replacedPer100Days}
		for born := replacements.atOrBefore(first - 1); born <= last; {
			t := f.newTarget(slot, slotKey, born, replacements.after(born))
			if !yield(t) {
				return
			}
			born = t.ended
		}
	}
}

func (f *Fleet) newTarget(slot int, slotKey uint64, born, ended int64) *Target {
	t := &Target{
		Slot: slot, Region: RegionOf(slot),
		fleet: f, job: f.jobOfSlot[slot],
		slotKey: slotKey, key: hash(slotKey, born),
		born: born, ended: ended,
	}
	t.restarts = occasion{t.key ^ saltRestart, restartsPer100Days}
	t.chooseTiming()
	instance, namespace, pod := t.identity()
	t.labels = make([]labels.Label, 0, len(targetLabelNames))
	for i, value := range [...]string{clusterNames[slot%Clusters], instance, t.job.Name, namespace, pod, regionNames[t.Region]} {
		if value != "" {
			t.labels = append(t.labels, labels.Label{Name: targetLabelNames[i], Value: value})
		}
	}
	return t
}

// RegionOf returns the number of the region of every target in a slot.
func RegionOf(slot int) int { return slot % Regions }

func (t *Target) birthday() int { return int(uint16(floorDiv(t.born, scrapesPerDay))) }

// runningSince returns the scrape at which the counters were last zero.
func (t *Target) runningSince(k int64) int64 { return max(t.born, t.restarts.atOrBefore(k)) }

// AliveAt reports whether the target holds its slot at a time.
func (t *Target) AliveAt(at int64) bool {
	k := floorDiv(at, Interval)
	return t.born <= k && k < t.ended
}

// Size returns how many series the target has, in all families.
func (t *Target) Size() (series int) {
	for _, family := range Families {
		if t.job.metrics == nil {
			series += t.seriesIn(family)
			continue
		}
		for range t.Series(family) {
			series++
		}
	}
	return series
}
