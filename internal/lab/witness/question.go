package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

const allGroups = -1

// A Question is a query, and the samples that it selects.
type Question struct {
	client.Query
	Kind  Kind
	Group int32
	Form  form
	Reach int64 // a step at t reads (t-Reach, t]
}

// A form says how an answer is judged.
type form uint8

const (
	raw       form = iota // the samples themselves
	decodable             // each step sees one sample of each series, so a sum can be decoded into its samples
	computed              // against Prometheus's engine, at steps whose samples are not in doubt
	listed                // series, or their labels' names or values
	ratio                 // of two equal sides, so it is 1
)

// In these, X stands for a selector, W for a window and S for a step.
var (
	decodableTexts = []string{
		`sum by (group) (sum_over_time(X[W]))`,
		`sum by (group) (last_over_time(X[W]))`,
		`sum without (digit, life) (max_over_time(X[W]) * 2) / 2`,
		`sum by (group) (min_over_time(X[W]) * on (group) group_left () group by (group) (count_over_time(X[W])))`,
		`last_over_time(X[W])`,
	}
	computedTexts = []string{
		`sum by (digit) (rate(X[W]))`,
		`avg by (digit) (increase(X[W]))`,
		`sum(count_over_time(X[W]))`,
		`quantile by (digit) (0.9, avg_over_time(X[W]))`,
		`max by (digit) (irate(X[W])) / on (digit) count by (digit) (present_over_time(X[W]))`,
		`sum by (digit) (changes(X[W]) / count_over_time(X[W]))`,
		`sum by (digit) (X)`,
	}
	nativeTexts = map[form][]string{
		raw:       {`X[W]`},
		decodable: {decodableTexts[0], decodableTexts[1], `sum by (group) (avg_over_time(X[W]) * 2) / 2`, `last_over_time(X[W])`},
		computed: {
			`sum by (digit) (rate(X[W]))`,
			`avg by (digit) (increase(X[W]))`,
			`histogram_quantile(0.9, sum by (group) (sum_over_time(X[W])))`,
			`sum(histogram_count(rate(X[W])))`,
			`sum by (digit) (X)`,
		},
	}
	lookups = []string{"series", "labels", "label/life/values", "label/digit/values"}
)

const (
	lookback = 5 * minute
	// longSteps is a length at which query nodes fill their caches from each other.
	longSteps = 64
)

func (q Question) selector() string {
	if q.Group == allGroups {
		return fmt.Sprintf(`probe{kind=%q}`, q.Kind)
	}
	return fmt.Sprintf(`probe{kind=%q,group="%d"}`, q.Kind, q.Group)
}

func (q Question) saying(text string) Question {
	if !strings.Contains(text, "W") {
		q.Reach = lookback
	}
	q.Text = strings.NewReplacer("X", q.selector(), "W", fmt.Sprint(q.Reach, "ms"), "S", fmt.Sprint(max(q.Step, slot), "ms")).Replace(text)
	return q
}

// apart makes a decodable sum of the question. A matcher that excludes nothing gives it a place of its
// own in the cache.
func (q Question) apart(place string) Question {
	q.Form, q.Reach = decodable, slot
	q = q.saying(decodableTexts[0])
	q.Text = strings.Replace(q.Text, "{", fmt.Sprintf(`{life!=%q,`, place), 1)
	return q
}

// everything asks for all samples of a kind, those in the future too.
func everything(k Kind, now int64) Question {
	q := Question{Query: client.Instant("", now+hour), Kind: k, Group: allGroups, Form: raw, Reach: 2 * historyLength}
	q.NoStore = true
	return q.saying("X[W]")
}

// question draws a query over one of the places where senders are at work.
func (w *Witness) question(random *rand.Rand) Question {
	q := Question{Kind: Kind(random.IntN(int(floatKinds))), Group: allGroups, Form: form(random.IntN(3))}
	now, steps, window := Now(), 1+random.Int64N(40), 5*second
	q.Step = slot << random.IntN(2)
	switch place := random.IntN(10); {
	case place < 1:
		q.End, q.Step, steps = now, second, 60 // back to what even a wounded cluster must show
	case place < 4:
		q.End = now
	case place < 6:
		q.End = now - random.Int64N(now-w.record.Began+1)
	case place < 7:
		q.End = now + random.Int64N(10*second)
	case place < 9:
		q.Kind, q.End = edge+Kind(random.IntN(2)), w.pastPlace(random)
	default:
		q.End, q.Step, steps, window = now, historyStep, historyLength/historyStep, 3*historyStep
	}
	q.End = floor(q.End, q.Step)
	if q.Kind == crowd && q.Form != raw && random.IntN(2) == 0 {
		steps = min(steps, 2)
	} else if q.Kind == crowd || random.IntN(3) == 0 {
		q.Group = random.Int32N(w.groups(q.Kind))
	}
	q.Start = q.End - (steps-1)*q.Step
	switch q.Form {
	case raw:
		q.Reach, q.Start, q.Step = steps*q.Step, q.End, 0
		return q.saying("X[W]")
	case decodable:
		q.Reach = slot
		return q.saying(decodableTexts[random.IntN(len(decodableTexts))])
	}
	if q.Reach = window; steps == 1 {
		q.Step = 0
	}
	texts := computedTexts
	if q.Kind == crowd && q.Group == allGroups {
		texts = texts[:3] // the others would cost the judge too much
	}
	return q.saying(texts[random.IntN(len(texts))])
}

// rareQuestion draws what question does not: metadata, histograms, and long ranges up to now.
func (w *Witness) rareQuestion(random *rand.Rand) Question {
	q, draw := w.question(random), random.IntN(3)
	switch {
	case draw == 0:
		if random.IntN(3) == 0 {
			q.Kind, q.Group = native, allGroups
		}
		// In a window of one slot, a series stands for a sample.
		q.Query = client.Query{Lookup: lookups[random.IntN(len(lookups))], Text: q.selector(), Start: q.End - random.Int64N(3)*random.Int64N(10)*slot, End: q.End}
		q.Form, q.Reach = listed, 1
		return q
	case draw == 1:
		q.Kind, q.Group = native, random.Int32N(w.groups(native)+1)+allGroups
		texts := nativeTexts[q.Form]
		if q.Form == computed && q.Reach == lookback {
			q.Reach = 5 * second
		}
		return q.saying(texts[random.IntN(len(texts))])
	}
	q = Question{Kind: Kind(random.IntN(int(herd))), Form: decodable, Reach: slot}
	q.Group, q.Step = random.Int32N(w.groups(q.Kind)), slot<<random.IntN(2)
	q.End = floor(Now(), q.Step)
	q.Start = q.End - (longSteps+random.Int64N(longSteps))*q.Step
	return q.saying(decodableTexts[random.IntN(2)])
}

// AskSealed adds questions about history that was sealed before the run began, until stop is called. A replica
// that has long been alone owes no other answers, and the usual questions seldom keep to that.
func (w *Witness) AskSealed(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	w.running.Go(func() {
		w.readAll(ctx, rand.New(rand.NewPCG(w.config.Seed, 4<<8)), w.config.Rate/4, func(random *rand.Rand) Question {
			q := Question{Kind: onTime, Group: allGroups, Form: decodable, Reach: slot}
			q.End, q.Step = floor(w.record.Began-w.record.LateWindow-hour-random.Int64N(historyLength/2), historyStep), historyStep
			q.Start = q.End - random.Int64N(40)*q.Step
			return q.saying(decodableTexts[random.IntN(len(decodableTexts))])
		})
	})
	return stop
}

// pastPlace draws a time in the middle of the late window, near its end, or near the seal that clients are told.
func (w *Witness) pastPlace(random *rand.Rand) int64 {
	switch random.IntN(3) {
	case 0:
		return w.record.Began - w.record.LateWindow/2 - random.Int64N(30*second)
	case 1:
		return Now() - w.record.LateWindow - 3*second + random.Int64N(5*second)
	}
	return w.seal.Load() - 2*second + random.Int64N(5*second)
}
