package importer

import (
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/labels"
)

// An Overlap says what becomes of a series that the cluster has from another sender, for the same time.
type Overlap string

const (
	// Refuse stops the import, unless a label says that the series is an HA replica's. Samples alone
	// cannot tell another replica from another server, and neither mistake can be undone.
	Refuse Overlap = "refuse"
	// Fill takes the source for another replica, which only fills the cluster's holes.
	Fill Overlap = "fill"
	// Merge stores the samples of both.
	Merge Overlap = "merge"
)

const overlapAdvice = "If the source is another server or tenant, import it with a --label of its own. " +
	"If it is the other replica of an HA pair, or ran the same rules, give --overlap=fill"

// reconcile returns the samples of a series outside HA groups that are to be sent, and counts the others. stored is what
// the cluster has. Both lists may reach beyond the span.
func (r *run) reconcile(name labels.Labels, offered, stored []sample, within span) ([]sample, error) {
	inSpan := within.of(offered)
	if len(stored) == 0 {
		return inSpan, nil
	}
	lacking, conflicting := compare(inSpan, stored)
	if err := r.checkSender(name, offered, stored, lacking, conflicting); err != nil {
		return nil, err
	}
	r.count(Tally{Duplicates: int64(len(inSpan) - len(lacking) - len(conflicting)), Conflicts: int64(len(conflicting))})
	return lacking, nil
}

// checkSender refuses a series that the cluster has from another sender. lacking and conflicting are those of compare.
func (r *run) checkSender(name labels.Labels, offered, stored, lacking, conflicting []sample) error {
	switch at, alternate := takeTurns(span{r.Since, r.Until}.of(offered), stored); {
	case len(conflicting) > 0 && !r.SkipRefused:
		return fmt.Errorf("%s at %s is in conflict with a stored sample. %s. To leave out only the samples in conflict, give --skip-refused",
			name, formatTime(conflicting[0].time), overlapAdvice)
	case alternate && len(lacking) > 0 && r.Overlap != Merge:
		return fmt.Errorf("the cluster has %s from another sender around %s, and the two would be mixed. %s. To store both in one series, give --overlap=merge",
			name, formatTime(at), overlapAdvice)
	}
	return nil
}

// compare returns the offered samples at whose times nothing is stored, and those at whose times another value is.
func compare(offered, stored []sample) (lacking, conflicting []sample) {
	if n := len(offered); n > 0 && len(span{offered[0].time, offered[n-1].time + 1}.of(stored)) == 0 { // as when it has only the day before
		return offered, nil
	}
	for _, s := range offered {
		for len(stored) > 0 && stored[0].time < s.time {
			stored = stored[1:]
		}
		switch {
		case len(stored) == 0 || stored[0].time != s.time:
			lacking = append(lacking, s)
		case !sameValue(stored[0], s):
			conflicting = append(conflicting, s)
		}
	}
	return lacking, conflicting
}

// sameValue takes -0 for 0, as which Prometheus sends a block's.
func sameValue(a, b sample) bool {
	return a.value == b.value || math.Float64bits(a.value) == math.Float64bits(b.value)
}

// takeTurns finds a time at which two lists alternate, as the scrapes of two senders do: they change places three
// times within two scrapes, with no time in common. One list that continues the other, or fills its holes, does not.
func takeTurns(a, b []sample) (at int64, found bool) {
	interval := max(lookback, min(usualStep(a), usualStep(b)))
	var changes []int64
	var last *[]sample // the list that had the previous sample to itself
	for len(a) > 0 || len(b) > 0 {
		next := &a
		switch {
		case len(a) == 0 || len(b) > 0 && b[0].time < a[0].time:
			next = &b
		case len(b) > 0 && b[0].time == a[0].time:
			a, b = a[1:], b[1:]
			changes, last = changes[:0], nil
			continue
		}
		at = (*next)[0].time
		if last != nil && last != next {
			changes = append(changes, at)
			if n := len(changes); n >= 3 && at-changes[n-3] < 2*interval {
				return at, true
			}
		}
		if len(a) == 0 || len(b) == 0 { // There is no further change.
			break
		}
		*next, last = (*next)[1:], next
	}
	return 0, false
}
