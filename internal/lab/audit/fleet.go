package audit

import (
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// Times are Unix milliseconds.
const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
	never  = int64(1) << 60

	history               = 6 * day
	pastScrape, newScrape = minute, 5 * second

	// standbyLag is how much later the second sender of a pair scrapes, and standbyMark what it adds to each value.
	standbyLag, standbyMark = 2100, 0.5
	// Backfilled samples lie this long after a scrape.
	backfillLag = 7 * second
)

// The tenants have series with the same labels and other values.
var tenants = [...]string{"red", "blue"}

// A fleet is the series that are written beside the witness's.
type fleet struct {
	live int64 // when pastScrape gives way to newScrape. That is well before the run, so that it is by then the senders' usual pause
	jobs []*job
}

// A job has one sender, or an HA pair.
type job struct {
	tenant, name string
	series       []*series
	// The pair's leader falls silent in each of these. The first sender leads at first, and nothing is handed back.
	silences []witness.Span
	sent     [][]delivery // by each sender, in order
}

// A delivery is the fate of a sender's samples from the previous delivery's up to a time.
type delivery struct{ through, acked int64 }

type series struct {
	*job
	labels      labels.Labels
	born, ended int64
	salt        uint64
	// shown is its samples when all is over. Those that a backfill wrote are apart.
	shown []promql.FPoint
}

// newFleet plans a fleet for a run whose faults begin at about now.
func newFleet(now int64) *fleet {
	f := &fleet{live: now - now%minute - 20*minute}
	for _, tenant := range tenants {
		for i, name := range []string{"pair-0", "pair-1", "lone-0", "lone-1"} {
			j := &job{tenant: tenant, name: name, sent: make([][]delivery, 2-i/2)}
			if j.paired() {
				for _, ago := range []int64{127 * hour, 86 * hour, 36 * hour} {
					from := f.live - ago - int64(i)*5*hour
					j.silences = append(j.silences, witness.Span{From: from, To: from + 20*minute})
				}
				for _, after := range []int64{20 * second, 95 * second} {
					from := now + after + int64(i)*20*second
					j.silences = append(j.silences, witness.Span{From: from, To: from + 45*second})
				}
			}
			for n := range 4 {
				j.addTarget(fmt.Sprint("host-", n), []string{"prod", "dev"}[n%2], f.live-history, never)
			}
			for n := range 2 {
				j.addTarget(fmt.Sprint("doomed-", n), "prod", f.live-history, now)
			}
			for n := range int64(60) {
				j.addTarget(fmt.Sprint("pod-", n), "prod", now+n*7*second, now+n*7*second+40*second)
			}
			if i%2 == 0 { // so that the job outgrows its window
				for n := range 250 {
					j.addTarget(fmt.Sprint("surge-", n), "test", now+30*second, now+70*second)
				}
			}
			f.jobs = append(f.jobs, j)
		}
	}
	return f
}

func (j *job) paired() bool { return len(j.sent) > 1 }

func (j *job) addTarget(instance, env string, born, ended int64) {
	for _, name := range []string{"work_total", "slo_total"} {
		b := labels.NewBuilder(labels.FromStrings("__name__", name, "env", env, "instance", instance, "job", j.name))
		if j.paired() {
			b.Set("cluster", j.name)
		}
		h := fnv.New64a()
		fmt.Fprint(h, j.tenant, j.name, instance, name)
		j.series = append(j.series, &series{job: j, labels: b.Labels(), born: born, ended: ended, salt: h.Sum64()})
	}
}

// leaderAt returns the sender that leads at t, and since when.
func (j *job) leaderAt(t int64) (sender int, since int64) {
	for _, s := range j.silences {
		if t >= s.From {
			sender, since = 1-sender, s.From
		}
	}
	return sender, since
}

func (j *job) silent(sender int, t int64) bool {
	for i, s := range j.silences {
		if i%2 == sender && s.From <= t && t < s.To {
			return true
		}
	}
	return false
}

// settled returns the time up to which all of the job's samples had been acknowledged before at.
func (j *job) settled(at int64) int64 {
	least := never
	for _, deliveries := range j.sent {
		var through int64
		for _, d := range deliveries {
			if d.acked < at {
				through = d.through
			}
		}
		least = min(least, through)
	}
	return least
}

// scraped returns what a sender has of a series in (from, to].
func (f *fleet) scraped(s *series, sender int, from, to int64) (points []promql.FPoint) {
	lag := int64(s.salt%2000) + int64(sender)*standbyLag
	from, to = max(from, s.born), min(to, s.ended)
	for slot := from - from%minute; slot <= to; {
		if t := slot + lag; from < t && t <= to && !s.silent(sender, t) {
			points = append(points, promql.FPoint{T: t, F: f.value(s, t) + float64(sender)*standbyMark})
		}
		slot += f.scrapeAt(slot)
	}
	return points
}

func (f *fleet) scrapeAt(t int64) int64 {
	if t < f.live {
		return pastScrape
	}
	return newScrape
}

// value is that of a counter which rises unevenly, so that any other set of samples gives another answer.
func (f *fleet) value(s *series, t int64) float64 {
	return float64(s.salt%1e6 + uint64(t-f.live+history)/10 + (uint64(t)^s.salt)*0x9e3779b97f4a7c15>>57)
}

// backfilled returns the samples that a backfill adds to a series in the hour from a time.
func (f *fleet) backfilled(s *series, from int64) []promql.FPoint {
	if s.paired() || s.ended != never {
		return nil
	}
	points := f.scraped(s, 0, from, from+hour)
	for i := range points {
		points[i].T += backfillLag
		points[i].F = f.value(s, points[i].T)
	}
	return points
}

func (s *series) sentBy(sender int) (pairs []labels.Label) {
	s.labels.Range(func(l labels.Label) { pairs = append(pairs, l) })
	if s.paired() {
		pairs = slices.Insert(pairs, 1, labels.Label{Name: "__replica__", Value: string(rune('a' + sender))})
	}
	return pairs
}
