package witness

import (
	"cmp"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	never = math.MaxInt64
	// clockSlack is how far the cluster's sound clocks may be from the witness's.
	clockSlack = second / 4
	mostAhead  = 10 * minute
)

// A fact is the story of the sample that a cell holds in the end.
type fact struct {
	Sample
	offered, acked int64 // the first time that it was, or never
	backfilled     bool
	shown          *Read // the first answer that had it
}

func byTime(a, b *fact) int { return cmp.Compare(a.T, b.T) }

// learnFacts takes what is stored from the last strong reads, and when it got there from the writes.
func (j *judge) learnFacts() bool {
	var learnt Kind
	for _, r := range j.Reads {
		if r.Last && r.Strong && r.ok() {
			learnt++
			for c, mark := range j.decodeSums(r) {
				j.facts[c] = &fact{Sample: Sample{c, mark}, offered: never, acked: never}
				j.byTime[c.Kind] = append(j.byTime[c.Kind], j.facts[c])
			}
		}
	}
	if learnt != kinds {
		j.Violate(Exercised, "the run did not end with a read of everything")
		return false
	}
	for _, facts := range j.byTime {
		slices.SortFunc(facts, byTime)
	}
	for _, w := range j.Writes {
		for _, s := range w.Samples {
			if f := j.stored(s); f != nil {
				f.offered, f.backfilled = min(f.offered, w.Sent), w.Backfill
				if w.ok() || w.Status == http.StatusBadRequest {
					f.acked = min(f.acked, w.Done)
				}
			}
		}
	}
	return true
}

func (j *judge) stored(s Sample) *fact {
	if f := j.facts[s.Cell]; f != nil && f.Mark == s.Mark {
		return f
	}
	return nil
}

func (j *judge) checkWrites() {
	for _, w := range j.Writes {
		missing := slices.DeleteFunc(slices.Clone(w.Samples), func(s Sample) bool { return j.stored(s) != nil })
		switch {
		case w.ok() && len(missing) > 0:
			j.Violate(Durable, "%s is lost, and %d more of a write %s", missing[0].Cell, len(missing)-1, &w.Exchange)
		case w.ok() && j.stored(w.Samples[0]).acked <= w.Sent && w.Sent < w.Done:
			j.Seen[seenResend]++
		case w.Status == http.StatusBadRequest:
			j.checkRefusal(w, missing)
		case !w.ok() && w.Status != http.StatusServiceUnavailable && w.Status != 0:
			j.Violate(Writable, "a sender would not try again after a write %s", &w.Exchange)
		}
	}
	for _, f := range j.facts {
		if f.acked != never {
			j.Seen[seenAcked]++
		}
		switch {
		case f.offered == never:
			j.Violate(Exact, "%s has the mark %d, which nobody wrote", f.Cell, f.Mark)
		case !f.backfilled && f.T <= j.told.before(f.offered):
			j.Violate(Repeatable, "%s is stored, though it was first sent at %s, behind the seal %d", f.Cell, clock(f.offered), j.told.before(f.offered))
		case j.wounded(f.offered, f.acked, func(w *Wound) bool { return w.ClockShift > 0 && f.T <= w.Healed+w.ClockShift+mostAhead }):
			// It was not too new by the wall clocks, and the cluster cannot know that they were wrong.
		case j.wounded(j.Began, f.offered, func(w *Wound) bool { return w.ShiftStays && f.T <= f.offered+w.ClockShift+mostAhead }):
		case f.T > j.Ended+mostAhead || f.acked != never && f.T > f.acked+mostAhead+clockSlack:
			j.Violate(Refusals, "%s is stored, though it was over 10 minutes ahead", f.Cell)
		}
	}
}

var refusedCount = regexp.MustCompile(`refused (\d+) of`)

// checkRefusal judges a 400, given those of its samples that never surfaced.
func (j *judge) checkRefusal(w *Write, missing []Sample) {
	text := w.text()
	count := refusedCount.FindStringSubmatch(text)
	if count == nil || count[1] != strconv.Itoa(len(missing)) {
		j.Violate(Refusals, "%d samples are missing of a write %s", len(missing), &w.Exchange)
	}
	named := false
	for _, s := range missing {
		named = named || strings.Contains(text, strconv.FormatInt(s.T, 10))
		switch {
		case j.facts[s.Cell] != nil:
			j.Seen[seenConflict]++
		case s.T > w.Sent+mostAhead-clockSlack:
			j.Seen[seenTooNew]++
		case w.Backfill || s.T > w.Done-j.LateWindow+clockSlack:
			j.Violate(Refusals, "%s had no cause to be refused, in a write %s", s.Cell, &w.Exchange)
		case s.Kind.steady():
			j.Violate(Seal, "it did not wait for %s, from a sender that never stopped trying: %s", s.Cell, &w.Exchange)
		default:
			j.Seen[seenSealed]++
		}
	}
	if !named {
		j.Violate(Refusals, "no refused sample is named by a write %s", &w.Exchange)
	}
}
