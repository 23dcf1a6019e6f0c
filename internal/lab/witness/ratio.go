package witness

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// The two sides of each of these are equal over any set of samples. So their ratio is 1 at every step, even
// one whose samples are still arriving, unless the sides were read from different states of some shard.
var (
	equalSides = [][2]string{
		{`sum(count_over_time(X[W]))`, `sum(count_over_time(X[W]) * 2) / 2`}, // The first side is a question by itself too.
		{`sum(count_over_time(X[W]))`, `last_over_time(sum(abs(count_over_time(X[W])))[S:S])`},
		{`count(last_over_time(X[W]))`, `sum(present_over_time(X[W]))`},
		{`count(sum(count_over_time(X[W])))`, `sum(count_over_time(X[W]) / on () group_left () sum(count_over_time(X[W])))`},
	}
	equalNativeSides = [2]string{`histogram_count(sum(sum_over_time(X[W])))`, `sum(histogram_count(sum_over_time(X[W])))`}
)

// ratioOf also has a value at the steps where only one side has.
func ratioOf(sides [2]string) string {
	return fmt.Sprintf(`(1 + (%s or vector(0))) / (1 + (%s or vector(0)))`, sides[0], sides[1])
}

// ratioQuestion draws such a ratio, over the places that other questions ask about.
func (w *Witness) ratioQuestion(random *rand.Rand) Question {
	q, sides := w.question(random), equalSides[random.IntN(len(equalSides))]
	switch random.IntN(6) {
	case 0:
		q.Kind, q.Group, sides = native, allGroups, equalNativeSides
	case 1, 2, 3: // These share one side, which the cache has from an earlier pin. The other side is new.
		q = Question{Kind: onTime, Group: allGroups}
		q.End, q.Step = floor(Now(), 20*second)+20*second, slot
		q.Start = q.End - 20*second
		sides = [2]string{equalSides[0][0], fmt.Sprintf(`sum(count_over_time(X[W]) * %d) / %[1]d`, 2+random.IntN(1000))}
	}
	q.Form, q.Reach = ratio, 5*second
	return q.saying(ratioOf(sides))
}

// askRatioBesideWrite asks for a ratio around a time whose samples are being sent just now. Where writes
// take a few milliseconds, a question that comes at random seldom meets one.
func (w *Witness) askRatioBesideWrite(t int64) {
	q := Question{Kind: onTime, Group: allGroups, Form: ratio, Reach: 5 * second}
	q.Start, q.End, q.Step, q.Stats = t-2*second, t+2*second, slot, true
	node := w.nodes[t/(2*second)%int64(len(w.nodes))]
	w.running.Go(func() { w.read(node, q.saying(ratioOf(equalSides[0])), false) })
}

// checkRatio holds every step to 1, under any fault. doubts has the times of the samples that were not yet due.
func (j *judge) checkRatio(r *Read, doubts []int64) {
	series, steps := j.decode(r), 1+(r.End-r.Start)/max(r.Step, 1)
	if len(series) != 1 || int64(len(series[0].Floats)) != steps {
		j.Violate(Exact, "a ratio does not have one value at each step, in %s", r)
		return
	}
	for _, p := range series[0].Floats {
		if i, _ := slices.BinarySearch(doubts, p.T-r.Reach+1); i < len(doubts) && doubts[i] <= p.T {
			j.Seen[seenRatios]++
		}
		if !(math.Abs(p.F-1) <= 1e-9) {
			j.Violate(OneState, "the ratio is %v at %d, in %s", p.F, p.T, r)
			return
		}
	}
}
