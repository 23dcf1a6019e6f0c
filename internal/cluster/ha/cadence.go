package ha

import (
	"cmp"
	"slices"
)

const (
	// gap lies between two senders' turns. A scrape reads its counters up to Prometheus's default timeout after
	// its timestamp. With less, the new sender's first value could be older than the old one's last, and look like a reset.
	gap = 10 * second
	// A scrape is overdue half an interval after its time, but at least leastSlack and at most mostSlack.
	leastSlack, mostSlack = 5 * second, 10 * second
	// Lookback is for how long PromQL shows a sample.
	Lookback = 5 * minute
	// usualInterval is Prometheus's default.
	usualInterval = minute

	mostMembers, mostWitnesses, mostSteps = 16, 4, 4
)

// A cadence is what is known of a target's scrape interval.
type cadence struct {
	interval int64 // 0 if no sender has made a step
	// confirmed says that the step has been made twice. A single one may be an outage.
	confirmed bool
}

// reach is how long after a scrape its sender's next one is overdue.
func (c cadence) reach() int64 {
	return max(c.interval+min(max(c.interval/2, leastSlack), mostSlack), mostSlack)
}

// ahead is how far a turn may reach past its last scrape. That cannot be taken back, so it needs a confirmed interval.
func (c cadence) ahead() int64 {
	if !c.confirmed {
		return mostSlack
	}
	return c.reach()
}

// patience is how long it takes for every sender to deliver a scrape, by a guess if the interval is unknown.
func (c cadence) patience() int64 {
	return cadence{interval: cmp.Or(c.interval, usualInterval)}.reach() + gap
}

// near is how far from a holder's scrape its turn keeps other senders out.
func (c cadence) near() int64 { return c.reach() + gap }

// takeover is the longest that one may last.
func (c cadence) takeover() int64 { return 2*c.interval + 30*second }

// cadence infers the interval around t. The senders that are scraping at about that time speak first, since the interval may have changed.
func (tg *Target) cadence(t int64) cadence {
	steps := make([]int64, 0, 4*mostSteps)
	slow := 0 // members whose last two steps were longer than any usual interval
	for _, m := range tg.Members {
		if len(m.Steps) > 1 && slices.Min(m.Steps[len(m.Steps)-2:]) > Lookback+mostSlack {
			slow++
		}
		if len(m.Steps) > 0 && max(m.Heard.From-t, t-m.Heard.Through) <= max(3*slices.Min(m.Steps), minute) {
			steps = append(steps, m.Steps...)
		}
	}
	if len(steps) <= 1 { // A lone step may be an outage, and must not outweigh what other senders have shown.
		steps = tg.steps()
	}
	if slow == 1 && slices.Min(steps) > Lookback+mostSlack { // One sender's long steps may be equal outages.
		if shortest := slices.Min(tg.steps()); shortest < Lookback {
			return cadence{interval: shortest}
		}
	}
	if len(steps) == 0 {
		return cadence{}
	}
	slices.Sort(steps)
	for i, step := range steps[:len(steps)-1] {
		longest := step + step/10
		if !tg.HasUp { // Timestamps that a target sets are uneven. Only a double step is a missed scrape.
			longest = 2*step - step/10
		}
		// Beside a shorter step, these may be outages, so it takes more of them.
		if end, _ := slices.BinarySearch(steps, longest+1); end-i >= 2+2*i {
			return cadence{steps[end-1], true}
		}
	}
	return cadence{interval: steps[0]}
}

// steps returns the latest steps of all members.
func (tg *Target) steps() (all []int64) {
	for _, m := range tg.Members {
		all = append(all, m.Steps...)
	}
	return all
}

func distance(a, b int64) int64 { return max(a-b, b-a) }

func (tg *Target) member(sender uint64) *Member {
	for _, m := range tg.Members {
		if m.Sender == sender {
			return m
		}
	}
	return nil
}

// join returns a sender's member. A new one may take the place of the member that has been silent for longest.
func (tg *Target) join(sender uint64, stamp int64) *Member {
	m := tg.member(sender)
	if m == nil {
		m = &Member{Sender: sender, Joined: stamp, Heard: &Run{}, Alive: &Run{}}
		slices.SortStableFunc(tg.Members, func(a, b *Member) int { return cmp.Compare(a.Heard.Through, b.Heard.Through) })
		tg.Members = newest(append(tg.Members, m), mostMembers)
	}
	return m
}

// witness takes in a sample of the series with that hash, and returns its step from the sample before, or 0.
//
// Steps are measured within one series, since the series of a target may each have timestamps of their own. The series with
// the least hashes are followed, so the same ones come up again however a scrape is divided among requests.
func (m *Member) witness(hash uint64, t int64, tg *Target) (step int64) {
	for _, w := range m.Witnesses {
		if w.Hash == hash {
			end := max(t, w.Time)
			step, w.Time = t-w.Time, t
			if step != 0 && !m.hasMade(max(step, -step), end) {
				m.Steps = newest(append(m.Steps, max(step, -step)), mostSteps)
				m.StepEnds = newest(append(m.StepEnds, end), mostSteps)
			}
			return step
		}
	}
	if len(m.Witnesses) == mostWitnesses {
		patience := tg.cadence(t).patience()
		m.Witnesses = slices.DeleteFunc(m.Witnesses, func(w *Witness) bool { return t-w.Time > 4*patience })
	}
	at, _ := slices.BinarySearchFunc(m.Witnesses, hash, func(w *Witness, hash uint64) int { return cmp.Compare(hash, w.Hash) })
	m.Witnesses = newest(slices.Insert(m.Witnesses, at, &Witness{Hash: hash, Time: t}), mostWitnesses)
	return 0
}

// hasMade reports whether a member's latest steps include one that began where this one does, and was no longer. A resend must not confirm a step.
func (m *Member) hasMade(step, end int64) bool {
	for i, other := range m.StepEnds {
		if other-m.Steps[i] == end-step && other <= end {
			return true
		}
	}
	return false
}

// run returns the run that a scrape of some health belongs to.
func (m *Member) run(health Health) *Run {
	if health == Health_ALIVE {
		return m.Alive
	}
	return m.Heard
}

// add takes in a scrape. A scrape from long before the run is left out.
func (r *Run) add(t int64, c cadence) {
	longest := c.reach()
	if c.interval == 0 {
		longest = Lookback + mostSlack
	}
	switch {
	case r.Scrapes == 0 || t > r.Through+longest:
		r.From, r.Through, r.PromptFrom, r.Scrapes = t, t, t, 1
	case t > r.Through:
		r.Through = t
		r.Scrapes++
	case t < r.From && t >= r.From-longest:
		r.From = t
		r.Scrapes++
	}
}

// isYoung reports whether t is in a run that is too short to show that no other sender has the target.
func (r *Run) isYoung(t int64, c cadence) bool {
	return t >= r.From && (r.Scrapes <= 2 || c.interval == 0 || r.Through-r.From <= c.reach()+leastSlack)
}
