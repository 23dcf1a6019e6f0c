package pairstest

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
)

// This file draws stories of HA groups whose senders behave as Prometheus does. Times are milliseconds after a story's start.

// A reading is a sample or a stale marker that a sender has scraped.
type reading struct {
	target, series string
	sender         string
	t, readAt      int64 // every series counts milliseconds, so readAt is its value
	marker         bool
	queue          int
	sentAt         int64
}

// A story is a group of senders, the targets that they scrape, and a fault of one sender.
type story struct {
	random           *rand.Rand
	interval, length int64
	senders          []string
	flushes          map[string][]int // for each sender's queues, their offsets in each 5 s
	fault, victim    string
	from, to         int64 // of the fault
	readings         []reading

	excusesFailedScrapes bool // A gap may be a scrape longer, and a state may count twice for one.
}

var senderFaults = []string{
	"none", "failed scrapes", "slow scrape", "stuck queue", "cut off", "restart", "dies", "lags and dies", "lags near a reach", "lags for good",
}

func newStory(seed uint64, interval int64, senders int, fault string) *story {
	random, unit := rand.New(rand.NewPCG(seed, xxhash.Sum64String(fmt.Sprint(interval, fault)))), max(interval, 15*Second)
	s := &story{random: random, interval: interval, length: 60 * unit, senders: strings.Split("abcdefghij"[:senders], ""), fault: fault, flushes: map[string][]int{}}
	s.victim, s.from = s.senders[random.IntN(2)], 20*unit+random.Int64N(unit)
	s.to = s.from + unit + random.Int64N(10*unit)
	for _, sender := range s.senders {
		s.flushes[sender] = random.Perm(5000)[:4]
	}
	return s
}

func (s *story) unit() int64 { return max(s.interval, 15*Second) }

// takeover is the longest that one may last.
func (s *story) takeover() int64 { return 30*Second + 2*s.interval }

func (s *story) faultLasts() bool {
	return strings.HasSuffix(s.fault, "dies") || s.fault == "lags for good"
}

// A target's name is its kind, a slash, and its instance. The kind is also its job.
const (
	exporter = "exporter" // it has an up
	bare     = "bare"     // its up is not sent
	rule     = "rule"     // it is a recording rule, which all senders evaluate at the same times
	stamped  = "stamped"  // it has an up, and its other series have timestamps of their own, as cAdvisor's do
	federate = "federate" // it is stamped, and has no up
	site     = "site"     // it has an up, and shares its job and instance with another target
	colons   = "colons"   // it has an up, and the names of its other series have colons
)

func kindOf(target string) string { return target[:strings.IndexByte(target, '/')] }

// states returns what a target exposes that has steady series, some that start later, pods whose series are replaced, and states that flap.
// The versions of one pod or state differ only after "_v".
func (s *story) states() func(int64) []string {
	born, changes := s.random.Int64N(s.length), make([][]int64, 8)
	for i := range changes {
		for at := int64(0); at < s.length; changes[i] = append(changes[i], at) {
			mean := []int64{12 * s.unit(), s.interval, s.interval}[len(changes[i])%3]
			at += 1 + int64(s.random.ExpFloat64()*float64(mean))
		}
	}
	return func(t int64) (names []string) {
		for i := range 5 {
			if names = append(names, fmt.Sprint("steady", i)); t >= born {
				names = append(names, fmt.Sprint("later", i))
			}
		}
		for i := range changes {
			n, _ := slices.BinarySearch(changes[i], t)
			names = append(names, fmt.Sprintf("state%d_v%d", i, n%(3+1000*(i%2))))
		}
		return names
	}
}

// addFleet adds targets of every kind, and jobs whose one pod keeps being replaced.
func (s *story) addFleet() *story {
	for _, target := range []string{exporter + "/0", exporter + "/1", bare + "/0", rule + "/0", site + "/east", site + "/west"} {
		s.add(target, s.states())
	}
	for _, target := range []string{stamped + "/0", federate + "/0"} {
		s.add(target, func(int64) []string {
			return []string{"steady0", "steady1", "steady2", "steady3", "steady4", "steady5"}
		})
	}
	life := 13 * s.unit()
	for pod := range 3 {
		for from := 5*s.unit() + s.random.Int64N(life); from < s.length; from += life {
			s.add(fmt.Sprint(exporter, "/pod", pod, "-", from), func(t int64) []string {
				if t < from || t >= from+life {
					return nil
				}
				return []string{"info", fmt.Sprint("phase_v", 2*(t-from)/life)}
			})
		}
	}
	return s
}

// add has every sender scrape a target, which does not exist while it exposes nothing.
func (s *story) add(target string, exposed func(int64) []string) {
	offset := s.random.Int64N(s.interval)
	for _, sender := range s.senders {
		if kindOf(target) != rule {
			offset = s.random.Int64N(s.interval)
		}
		s.scrape(sender, target, offset, exposed)
	}
}

func (s *story) scrape(sender, target string, offset int64, exposed func(int64) []string) {
	var before []string
	kind, sent, stamps := kindOf(target), make([]int64, len(s.flushes[sender])), map[string]int64{}
	for t := offset; t < s.length; t += s.interval {
		fault, readAt := "", t
		if sender == s.victim && t >= s.from && (t < s.to || s.faultLasts()) {
			fault = s.fault
		}
		if fault == "restart" || fault == "dies" {
			before = nil
			continue
		}
		if fault == "slow scrape" && s.random.IntN(2) == 0 {
			readAt += s.random.Int64N(min(s.interval, 10*Second))
		}
		now := exposed(readAt)
		hasUp := now != nil && (kind == exporter || kind == stamped || kind == site || kind == colons)
		if fault == "failed scrapes" && s.random.IntN(3) > 0 {
			now = nil
		}
		if hasUp {
			now = append(now, "up")
		}
		for queue, flush := range s.flushes[sender] {
			sent[queue] = max(sent[queue], s.delayed(readAt+(int64(flush)+5000-readAt%5000)%5000, fault, queue))
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(now, before)))) {
			r := reading{target: target, series: name, sender: sender, t: t, readAt: readAt, marker: !slices.Contains(now, name)}
			switch {
			case name == "up":
				r.readAt = min(int64(len(now)-1), 1)
			case hasOwnTimestamps(target):
				r.t = ownTimestamp(r.name(), readAt)
				r.readAt = r.t
				if r.marker || r.t == stamps[name] { // Prometheus sends neither for such a series.
					continue
				}
				stamps[name] = r.t
			}
			r.queue = int(xxhash.Sum64String(r.name()+sender) % uint64(len(sent)))
			if r.sentAt = sent[r.queue]; fault != "lags and dies" || r.sentAt < s.to {
				s.readings = append(s.readings, r)
			}
		}
		before = now
	}
}

// delayed returns when a queue sends what it would have sent at some time without the fault.
func (s *story) delayed(at int64, fault string, queue int) int64 {
	switch {
	case fault == "cut off", fault == "stuck queue" && queue == 0:
		return max(at, s.to)
	case fault == "lags and dies":
		return 2*at - s.from
	case fault == "lags for good":
		return at + 2*s.unit() + 10*Second
	case fault == "lags near a reach":
		return at + s.random.Int64N(s.unit()+10*Second)
	}
	return at
}

func hasOwnTimestamps(target string) bool {
	return kindOf(target) == stamped || kindOf(target) == federate
}

const longestRefresh = 13 * Second

// ownTimestamp returns when a series was last refreshed, which happens every 7 s to longestRefresh.
func ownTimestamp(name string, now int64) int64 {
	phase := int64(xxhash.Sum64String(name) % 10_000)
	for n := now / (10 * Second); ; n-- {
		if at := n*10*Second + phase + int64(xxhash.Sum64String(fmt.Sprint(name, n))%3000); at <= now {
			return at
		}
	}
}

func (r reading) name() string { return r.series + "@" + r.target }

// value has the sender in its fraction, but for up.
func (r reading) value() float64 {
	switch {
	case r.marker:
		return math.Float64frombits(value.StaleNaN)
	case r.series == "up":
		return float64(r.readAt)
	}
	return float64(r.readAt+Minute) + float64(r.sender[0]-'a')/16
}

func (r reading) sent() Sent {
	kind, instance, _ := strings.Cut(r.target, "/")
	b := labels.NewBuilder(labels.FromStrings("__name__", "m", "series", r.series, "job", kind, "instance", instance, "cluster", "c", "__replica__", r.sender))
	switch kind {
	case rule:
		b.Del("instance").Set("__name__", "rule:"+instance)
	case colons:
		b.Set("__name__", "vllm:m")
	case site:
		b.Set("instance", "localhost").Set("site", instance)
	}
	if r.series == "up" {
		b.Del("series").Set("__name__", "up")
	}
	return Sent{Sample: Sample{T: r.t, V: r.value()}, Labels: b.Labels()}
}

// nameOf is the inverse of sent for a stored series.
func nameOf(series labels.Labels) string {
	instance := cmp.Or(series.Get("site"), series.Get("instance"), strings.TrimPrefix(series.Get("__name__"), "rule:"))
	return cmp.Or(series.Get("series"), "up") + "@" + series.Get("job") + "/" + instance
}

// cluster returns one that has what was delivered by a time.
func (s *story) cluster(by int64) *Cluster {
	c := &Cluster{}
	for _, r := range s.readings {
		if r.sentAt <= by {
			c.Write(r.sent())
		}
	}
	return c
}

// byStoryName returns some views of a cluster by nameOf.
func byStoryName(c *Cluster, views map[string]History) map[string]History {
	named := map[string]History{}
	for name, view := range views {
		named[nameOf(c.series[name].labels)] = view
	}
	return named
}
