package pairstest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

const (
	longestForgiven          = 61 * Second
	firstPauses, earlyPauses = 3, 8
)

// Turns takes all of each sender's pulses, in ascending order.
func Turns(pulses map[pairs.Sender][]int64) (turns pairs.Turns) {
	type life struct{ since, last, until int64 }
	lives, senders := map[pairs.Sender]life{}, slices.Sorted(maps.Keys(pulses))
	for _, t := range distinct(slices.Concat(slices.Collect(maps.Values(pulses))...)) {
		next, old := pairs.Turn{From: t, Found: t}, life{}
		if len(turns) > 0 {
			old = lives[turns[len(turns)-1].Order[0]]
		}
		for _, sender := range senders {
			l, known := lives[sender]
			if n, has := slices.BinarySearch(pulses[sender], t); has {
				if !known || t > l.until {
					l.since = t
				}
				l.last, l.until, known = t, max(endOfLife(pulses[sender], n), t+slowLife(pulses[sender], n)), true
				lives[sender] = l
			}
			if known && t <= l.until {
				next.Order = append(next.Order, sender)
			}
		}
		slices.SortStableFunc(next.Order, func(a, b pairs.Sender) int { return cmp.Compare(lives[a].since, lives[b].since) })
		if len(turns) > 0 {
			last := turns[len(turns)-1]
			if slices.Equal(next.Order, last.Order) {
				continue
			}
			if old.until < t { // The lead passes at the first pulse that is well clear of the old leader's last, and of any other silent sender's.
				own, clear := pulses[next.Order[0]], old.last+spacing+Second
				for _, l := range lives {
					if t-l.last > patience {
						clear = max(clear, l.last+spacing+Second)
					}
				}
				if n, _ := slices.BinarySearch(own, max(clear, t-turnBack, last.From+1, lives[next.Order[0]].since)); n < len(own) {
					next.From = min(t, own[n])
				}
			}
		}
		turns = append(turns, next)
	}
	return turns
}

// endOfLife returns until when pulses[n] keeps its sender alive.
// A sender that has not returned in time dies a little sooner, if it could still be forgiven until then.
func endOfLife(pulses []int64, n int) int64 {
	var pauses []int64
	for i := n; i > 0 && pulses[i-1] >= pulses[n]-memory; i-- {
		pauses = append(pauses, min(pulses[i]-pulses[i-1], lookback))
	}
	slices.Sort(pauses)
	var usual int64
	if len(pauses) >= 2 {
		usual = pauses[len(pauses)-2] // not the longest, so that one outage does not pass for an interval
	}
	allowed := patience + 2*usual
	if len(pauses) < firstPauses {
		allowed = max(allowed, longestForgiven)
	} else if len(pauses) < earlyPauses {
		allowed = max(allowed, min(longestForgiven, patience+2*slices.Max(pauses)))
	}
	if returns := n+1 < len(pulses) && pulses[n+1]-pulses[n] <= allowed; returns || allowed > longestForgiven {
		return pulses[n] + allowed
	}
	return pulses[n] + max(patience, usual+spacing)
}

// slowLife returns for how long pulses[n] keeps a sender alive whose usual pause is over a lookback, and otherwise 0.
// That goes by its last 32 pauses, as far as it has had at most 8 pulses within memory, and no pause of over 65 minutes.
func slowLife(pulses []int64, n int) int64 {
	isSlow := func(i int) bool { return i < 8 || pulses[i-8] < pulses[i]-memory }
	var pauses []int64
	for i := n; i > max(0, n-32) && isSlow(i) && isSlow(i-1) && pulses[i]-pulses[i-1] <= 65*Minute; i-- {
		pauses = append(pauses, pulses[i]-pulses[i-1])
	}
	if slices.Sort(pauses); len(pauses) < 2 || pauses[len(pauses)-2] <= lookback {
		return 0
	}
	return patience + 3*pauses[len(pauses)-2]/2
}

func distinct(times []int64) []int64 {
	slices.Sort(times)
	return slices.Compact(times)
}
