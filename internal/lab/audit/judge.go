package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sort"
	"strconv"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// The rules that the fleet adds to the witness's.
const (
	kept     witness.Rule = "kept"      // a series ends with its leader's samples, less the deleted, the expired and a takeover's gap
	thinned  witness.Rule = "thinned"   // only a sample that does not show is dropped, and only behind the seal
	panel    witness.Rule = "dashboard" // each point that no sample in doubt can change is Prometheus's
	recorded witness.Rule = "recorded"  // a rule misses no evaluation, and records what its query gives later
)

const (
	seenKept     = "samples of the fleet that were kept"
	seenThinned  = "samples of standbys that were thinned"
	seenPoints   = "points of the fleet's dashboards compared with Prometheus"
	seenCached   = "of the fleet's dashboards from a cache"
	seenRecorded = "recorded values compared with Prometheus"

	fresh = 30 * second
	// hindsight is how far back a live sender's sample can change the merged view, at newScrape.
	hindsight = 40 * second
)

// judge adds the fleet's story to a verdict.
func (st *story) judge(v *witness.Verdict) {
	for _, tenant := range tenants {
		st.learnShown(v, tenant)
		st.checkRules(v, tenant)
	}
	var mu sync.Mutex
	var judges errgroup.Group
	judges.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range st.readings {
		if r.Err() != nil {
			continue
		}
		judges.Go(func() error {
			points, err := st.checkReading(r)
			mu.Lock()
			defer mu.Unlock()
			if v.Seen[seenPoints] += points; err != nil {
				v.Violate(panel, "%v, for %s in %s", err, r.tenant, r.String())
			}
			if stats := r.Reply.Stats(); stats != nil && stats.CachedSteps > 0 {
				v.Seen[seenCached]++
			}
			return nil
		})
	}
	_ = judges.Wait()
	for what, least := range map[string]int{seenKept: 1e5, seenThinned: 1e4, seenPoints: 1e4, seenCached: 100, seenRecorded: 100} {
		if v.Seen[what] < least {
			v.Violate(witness.Exercised, "%d %s, not %d", v.Seen[what], what, least)
		}
	}
}

func byTime(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) }

func has(points []promql.FPoint, p promql.FPoint) bool {
	i, found := slices.BinarySearchFunc(points, p, byTime)
	return found && points[i].F == p.F
}

func bySeries(m promql.Matrix) map[string][]promql.FPoint {
	points := map[string][]promql.FPoint{}
	for _, s := range m {
		points[labels.NewBuilder(s.Metric).Del("__replica__").Labels().String()] = s.Floats
	}
	return points
}

// learnShown judges what each series has in the end, and takes that for the truth about the gaps of takeovers.
func (st *story) learnShown(v *witness.Verdict, tenant string) {
	final, standby := bySeries(st.outcomes[tenant].fleet), bySeries(st.outcomes[tenant].standby)
	if len(final) != len(st.outcomes[tenant].fleet) {
		v.Violate(kept, "%s has a series twice", tenant)
	}
	for _, j := range st.jobs {
		for _, s := range j.series {
			if j.tenant != tenant {
				break
			}
			key := s.labels.String()
			got := final[key]
			delete(final, key)
			s.shown = slices.DeleteFunc(st.ledWith(s), func(p promql.FPoint) bool { return st.inGap(j, p.T) && !has(got, p) })
			must, may := st.samples(s, st.ended, st.ended+10*minute, 0, never, true), st.samples(s, st.ended, st.ended+10*minute, 0, never, false)
			if i := slices.IndexFunc(must, func(p promql.FPoint) bool { return !has(got, p) }); i >= 0 {
				v.Violate(kept, "%s's %s has lost %v", tenant, key, must[i])
			}
			if i := slices.IndexFunc(got, func(p promql.FPoint) bool { return !has(may, p) }); i >= 0 {
				v.Violate(kept, "%s's %s should not have %v", tenant, key, got[i])
			}
			v.Seen[seenKept] += len(must)
			if j.paired() && len(got) > 0 && s.labels.Get("__name__") == "slo_total" {
				st.checkStandby(v, s, standby[key])
			}
		}
	}
	for key := range final {
		v.Violate(kept, "%s has %s, which nobody wrote", tenant, key)
	}
}

// inGap reports whether t is in the gap that a takeover may leave.
func (st *story) inGap(j *job, t int64) bool {
	_, since := j.leaderAt(t)
	return t < since-st.scrapeAt(t)+30*second+2*st.scrapeAt(t)
}

// ledWith returns the samples that each sender had of a series while it led.
func (st *story) ledWith(s *series) (points []promql.FPoint) {
	for sender := range s.sent {
		for _, p := range st.scraped(s, sender, 0, st.ended) {
			if leader, _ := s.leaderAt(p.T); leader == sender {
				points = append(points, p)
			}
		}
	}
	slices.SortFunc(points, byTime)
	return points
}

// checkStandby judges what a selector that names the second sender reads.
func (st *story) checkStandby(v *witness.Verdict, s *series, got []promql.FPoint) {
	sent := st.scraped(s, 1, 0, st.ended)
	for _, p := range sent {
		switch {
		case has(got, p):
		case has(s.shown, p) || p.T > st.ended-lateWindow.Milliseconds():
			v.Violate(thinned, "the standby's %v of %s's %s is lost", p, s.tenant, s.labels)
			return
		default:
			v.Seen[seenThinned]++
		}
	}
	if i := slices.IndexFunc(got, func(p promql.FPoint) bool { return !has(sent, p) && !has(s.shown, p) }); i >= 0 {
		v.Violate(thinned, "the standby of %s's %s has %v, which it neither sent nor stands by for", s.tenant, s.labels, got[i])
	}
}

// happened reports whether a read in [sent, done] must see a change, or else whether it may.
func happened(c change, sent, done int64, surely bool) bool {
	if surely {
		return c.From != 0 && c.To < sent
	}
	return c.From != 0 && c.From <= done
}

// samples returns those of a series in [from, to] that a read in [sent, done] must see, or else those that it may.
// That leaves freshness aside.
func (st *story) samples(s *series, sent, done, from, to int64, must bool) []promql.FPoint {
	for _, d := range st.deletions {
		if d.tenant == s.tenant && d.instance == s.labels.Get("instance") && happened(d.change, sent, done, !must) {
			return nil
		}
	}
	var retention int64
	switch {
	case s.labels.Get("__name__") == "slo_total" || !happened(st.shortened, sent, done, !must):
	case s.labels.Get("env") == "dev":
		retention = devRetention
	case s.tenant == "blue" && !happened(st.raised, sent, done, must):
		retention = blueRetention
	}
	if retention != 0 && must {
		from = max(from, done-retention)
	} else if retention != 0 {
		from = max(from, sent-retention-hour-minute)
	}
	between := func(points []promql.FPoint) []promql.FPoint {
		points = points[sort.Search(len(points), func(i int) bool { return points[i].T >= from }):]
		return points[:sort.Search(len(points), func(i int) bool { return points[i].T > to })]
	}
	points := between(s.shown)
	for _, b := range st.backfills {
		if s.tenant == "red" && s.labels.Get("env") == "prod" && happened(b.change, sent, done, must) {
			if more := between(st.backfilled(s, b.from)); len(more) > 0 {
				points = slices.SortedFunc(slices.Values(slices.Concat(points, more)), byTime)
			}
		}
	}
	return points
}

// expect returns Prometheus's answer over the samples that a read must see, or else over those that it may.
func (st *story) expect(tenant string, q client.Query, sent, done int64, must bool) (map[string][]promql.FPoint, error) {
	answer, err := oracle.Evaluate(context.Background(), func(from, to int64, matchers []*labels.Matcher) (found []storage.Series) {
		for _, j := range st.jobs {
			for _, s := range j.series {
				if j.tenant != tenant || slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(s.labels.Get(m.Name)) }) {
					continue
				}
				if points := st.samples(s, sent, done, from, to, must); len(points) > 0 {
					found = append(found, promql.NewStorageSeries(promql.Series{Metric: s.labels, Floats: points}))
				}
			}
		}
		return found
	}, q)
	if err != nil {
		return nil, err
	}
	return bySeries(answer.Series), nil
}

// due returns the time up to which a tenant's series are final for a read that sees all that was acknowledged before at.
func (st *story) due(tenant string, at int64) int64 {
	through := never
	for _, j := range st.jobs {
		if j.tenant == tenant && j.paired() {
			through = min(through, j.settled(at)-hindsight)
		} else if j.tenant == tenant {
			through = min(through, j.settled(at))
		}
	}
	return through
}

func valueAt(points []promql.FPoint, t int64) float64 {
	if i, found := slices.BinarySearchFunc(points, promql.FPoint{T: t}, byTime); found {
		return points[i].F
	}
	return math.Inf(-1) // which no panel gives
}

func near(a, b float64) bool { return a == b || math.Abs(a-b) <= 1e-9*math.Abs(b) && !math.IsInf(b, 0) }

func (st *story) checkReading(r reading) (points int, err error) {
	answer, err := r.Answer()
	if err != nil {
		return 0, err
	}
	through, _ := strconv.ParseInt(r.Header.Get("Fanout-Sealed-Through"), 10, 64)
	through = max(through, st.due(r.tenant, min(r.End, r.Sent)-fresh))
	if r.Strong {
		through = max(through, st.due(r.tenant, r.Sent))
	}
	least, err := st.expect(r.tenant, r.Query, r.Sent, r.Done, true)
	if err != nil {
		return 0, err
	}
	most, err := st.expect(r.tenant, r.Query, r.Sent, r.Done, false)
	if err != nil {
		return 0, err
	}
	got := bySeries(answer.Series)
	if len(got) != len(answer.Series) || len(answer.Warnings) > 0 {
		return 0, fmt.Errorf("the answer has a series twice, or a warning: %q", answer.Warnings)
	}
	keys := map[string]bool{}
	for _, m := range []map[string][]promql.FPoint{got, most} {
		for key := range m {
			keys[key] = true
		}
	}
	for t := r.Start; t <= min(r.End, through); t += r.Step {
		if st.unknownGap(r.tenant, t-r.Reach, t) {
			continue
		}
		for key := range keys {
			want, have := valueAt(most[key], t), valueAt(got[key], t)
			if want != valueAt(least[key], t) {
				continue
			}
			if !near(have, want) {
				return points, fmt.Errorf("%s is %v at %d, and not %v", key, have, t, want)
			}
			if !math.IsInf(want, 0) {
				points++
			}
		}
	}
	return points, nil
}

// unknownGap reports whether (from, to] has the gap of a past takeover. The end does not tell what a series that
// has been deleted or has expired by then showed there.
func (st *story) unknownGap(tenant string, from, to int64) bool {
	for _, j := range st.jobs {
		for _, s := range j.silences {
			if j.tenant == tenant && s.From < st.live && s.From <= to && from < s.From+30*second+pastScrape {
				return true
			}
		}
	}
	return false
}

// checkRules judges a tenant's recorded series, and its alert, which is always true.
func (st *story) checkRules(v *witness.Verdict, tenant string) {
	states := map[string][]promql.FPoint{}
	for _, s := range st.outcomes[tenant].rules {
		first, last := s.Floats[0].T, s.Floats[len(s.Floats)-1].T
		state := s.Metric.Get("alertstate")
		if states[state] = s.Floats; state == "pending" {
			continue
		}
		if last < st.ended-ruleOffset-10*second {
			v.Violate(recorded, "%s's %s ends %d ms before the run", tenant, s.Metric, st.ended-last)
		}
		q := client.Query{Text: ruleText, Start: first, End: last, Step: ruleInterval}
		expected, err := st.expect(tenant, q, st.ended, st.ended, true)
		if err != nil {
			v.Violate(recorded, "%v", err)
		}
		for t := first; t <= last; t += ruleInterval {
			want, have := 1.0, valueAt(s.Floats, t)
			if state == "" {
				want = valueAt(expected[labels.FromStrings("job", s.Metric.Get("job")).String()], t)
			}
			if v.Seen[seenRecorded]++; !near(have, want) {
				v.Violate(recorded, "%s's %s is %v at %d, and not %v", tenant, s.Metric, have, t, want)
			}
		}
	}
	if pending, firing := states["pending"], states["firing"]; len(firing) == 0 || len(pending) == 0 || pending[len(pending)-1].T > firing[0].T {
		v.Violate(recorded, "%s's alert was not pending and then firing, but pending at %v", tenant, pending)
	}
}
