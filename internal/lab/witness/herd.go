package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

// The herd is extra traffic that tests what is reused between refreshes of a dashboard. It is many
// series whose samples each arrive in order, but with different lags. An out-of-order sample
// invalidates cached steps, which would hide mistakes in their reuse. So beside a herd, the other
// senders write out of order only in bursts.
const (
	burstCycle, burstLength = 15 * second, 2 * second

	herdHistory = 3 * minute
	// farBehind is the lag of the slowest series.
	farBehind = 90 * second
	// One sample in holeOdds is left out until the next burst.
	holeOdds = 400
)

// Of every ten groups in a herd, one has each of these habits, and the rest are on time.
const (
	lagsFar = iota
	lagsALittle
	stalls     // and then catches up at once
	startsLate // with a past
	habits     = 10
)

// lull reports whether senders must not insert at t.
func (w *Witness) lull(t int64) bool { return w.config.Herd > 0 && t%burstCycle >= burstLength }

// reached returns the time of the newest sample that a group of the herd has by t, if it has any.
func (w *Witness) reached(group int32, t int64) (_ int64, born bool) {
	switch nth := int64(group / habits); group % habits {
	case lagsFar:
		t -= min(farBehind, w.record.LateWindow/2)
	case lagsALittle:
		t -= (1 + nth) * second
	case stalls:
		if stalled := t % (28 * second); stalled < 7*second {
			t -= stalled
		}
	case startsLate:
		if t < w.record.Began+(1+nth)*7*second {
			return 0, false
		}
	}
	return floor(t, second), true
}

// herdSamples returns a group's samples in (from, to]: one a second.
func herdSamples(group int32, from, to int64) (samples []Sample) {
	for t := from + second; t <= to; t += second {
		for digit := range uint8(digits) {
			samples = append(samples, Cell{t, group, herd, digit}.sample())
		}
	}
	return samples
}

// backfillHerd writes the herd's past, and for each of its series one to join it with.
func (w *Witness) backfillHerd(ctx context.Context) error {
	if w.config.Herd == 0 {
		return nil
	}
	var past []Sample
	var batch client.Batch
	began := w.record.Began
	for group := range w.groups(herd) {
		if to, born := w.reached(group, began); born {
			past = append(past, herdSamples(group, floor(began, second)-herdHistory, to)...)
		}
		for digit := range digits {
			// With a sample in the future, the series needs no further writes.
			batch.Add([]labels.Label{
				{Name: "__name__", Value: "teams"}, {Name: "digit", Value: strconv.Itoa(digit)},
				{Name: "group", Value: strconv.Itoa(int(group))}, {Name: "team", Value: fmt.Sprint("t", (int(group)*7+digit)%23)},
			}, []int64{began - hour/2, began + mostAhead - minute}, []float64{1, 1})
		}
	}
	for samples := range slices.Chunk(past, 50_000) {
		if err := w.backfill(ctx, samples); err != nil {
			return err
		}
	}
	reply, err := w.clients[w.nodes[0]].Backfill(ctx, batch.Take())
	if err != nil {
		return err
	}
	return reply.Err()
}

// herdDue returns what the herd has to send at t. Every other burst fills the herd's holes by
// backfill.
func (s *sender) herdDue(ctx context.Context, t int64) (samples []Sample) {
	for group := range s.groups(herd) {
		to, born := s.reached(group, t)
		if !born {
			continue
		}
		from, known := s.sentTo[group]
		if !known {
			if from, born = s.reached(group, s.record.Began); !born {
				from = to - 22*second
			}
		}
		for _, sample := range herdSamples(group, from, to) {
			if s.random.IntN(holeOdds) == 0 {
				s.holes = append(s.holes, sample)
			} else {
				samples = append(samples, sample)
			}
		}
		s.sentTo[group] = to
	}
	if holes := s.holes; t%burstCycle == 0 && len(holes) > 0 {
		if s.holes = nil; t/burstCycle%2 == 0 || s.calm.Load() {
			return append(samples, holes...)
		}
		s.running.Go(func() { (&sender{Witness: s.Witness, kind: backfilled}).deliver(ctx, holes) })
	}
	return samples
}

var (
	// The first join has a constant build side. In the second, the build side changes where it matches
	// late series, and in the third where it matches series that get no writes.
	herdTexts = []string{
		`sum by (group) (sum_over_time(X[W]))`,
		`sum by (group) (2 * (max_over_time(X[W]) / on (digit, group) group_left (team) last_over_time(teams[1h]))) / 2`,
		`sum by (group) (last_over_time(X[W]) * on (group, digit) group_left () count_over_time(X[W]))`,
		`sum by (group) (last_over_time(teams[1h]) * on (group, digit) group_left (life) last_over_time(X[W]))`,
	}
	// These have too many rows for a long range.
	herdShortTexts = map[form][]string{
		decodable: append([]string{
			`sum by (group, team) (sum_over_time(X[W]) * on (group, digit) group_left (team) last_over_time(teams[1h]))`,
			`max by (group, digit, life, kind) (min_over_time(X[W]) > 0)`,
		}, herdTexts...),
		computed: {
			`sum by (digit) (rate(X[W]))`,
			`stdvar by (digit) (delta(X[W]))`,
			`count by (digit) (resets(X[W]) > 1)`,
			`quantile by (digit) (0.3, increase(X[W]))`,
		},
	}
)

// panel draws a range up to now. Those of every length share one step, and so one place in a cache.
func panel(random *rand.Rand) Question {
	q := Question{Kind: herd, Group: allGroups, Form: decodable, Reach: slot}
	q.Step, q.End = second, floor(Now(), second)
	q.Start = q.End - []int64{10, 45, 100, 150}[random.IntN(4)]*second
	return q.saying(herdTexts[random.IntN(len(herdTexts))])
}

// shortQuestion draws a query of a few steps whose samples are still arriving.
func (w *Witness) shortQuestion(random *rand.Rand) Question {
	q := Question{Kind: herd, Group: allGroups, Form: decodable, Reach: slot}
	if random.IntN(6) == 0 {
		q.Form, q.Reach = computed, 4*second
	}
	q.Step = second << random.IntN(2)
	front, _ := w.reached(random.Int32N(startsLate), Now())
	q.End = floor(front+random.Int64N(6*second), q.Step)
	q.Start = q.End - random.Int64N(8)*q.Step
	texts := herdShortTexts[q.Form]
	return q.saying(texts[random.IntN(len(texts))])
}

// repeatShortQuestions asks a few short questions again and again, each for many seconds, so that
// stores get the same fragments again.
func (w *Witness) repeatShortQuestions(ctx context.Context, random *rand.Rand, rate float64) {
	var kept [6]struct {
		Question
		until int64
	}
	for sleepMillis(ctx, int64(float64(second)/rate)) {
		k := &kept[random.IntN(len(kept))]
		if Now() > k.until {
			k.Question, k.until = w.shortQuestion(random), Now()+freshHealthy+random.Int64N(burstCycle)
		}
		q, node := k.Question, w.nodes[random.IntN(len(w.nodes))]
		q.NoStore, q.Strong, q.Stats = random.IntN(8) == 0, random.IntN(3) == 0, true
		w.running.Go(func() { w.read(node, q, false) })
	}
}
