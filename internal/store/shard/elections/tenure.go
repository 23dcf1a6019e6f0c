package elections

import "github.com/fanoutdb/fanout/internal/cluster/write"

const (
	// denseStep is the longest step, in milliseconds, in which no other sender's sample could be stored.
	denseStep = leastReach + tenureGap
	// stepJitter is how far, in milliseconds, one of a tenure's even steps may be from their mean. What
	// it allows may be missing from a tenureGap, so it is less than the shortest common interval.
	stepJitter = 800
)

// A tenure is a run of one sender's stored samples. Both of its ends are samples.
//
// It is dense, with no step over denseStep, or its steps are even. Even steps may be scrapes or outages, which
// only another sender can show. So the tenure remembers where its samples are, and can be cut between any two.
// When memory is short, tenures are merged into a loose one, which remembers only its longest step.
type tenure struct {
	sender        write.Sender
	from, through int64
	steps         int64 // how many even steps it has; 0 if it is dense, or one sample
	widest        int64 // the longest step of a loose one; otherwise 0
}

func (u tenure) dense() bool { return u.steps == 0 && u.from < u.through }

// step returns the mean of the even steps.
func (u tenure) step() int64 { return (u.through - u.from) / u.steps }

// canCut reports whether t lies between two of its samples that are far enough apart to be told from each other.
func (u tenure) canCut(t int64) bool { return u.steps > 0 && u.from <= t && t < u.through }

// cut returns the samples up to t, and those after it.
func (u tenure) cut(t int64) (before, after tenure) {
	length := u.through - u.from
	n := (t - u.from) * u.steps / length
	return tenure{u.sender, u.from, u.from + n*length/u.steps, n, 0},
		tenure{u.sender, u.from + (n+1)*length/u.steps, u.through, u.steps - n - 1, 0}
}

// has reports whether the tenure already stands for a sample of its own sender.
func (u tenure) has(t int64) bool {
	if !u.canCut(t) {
		return u.from <= t && t <= u.through
	}
	before, after := u.cut(t)
	return min(t-before.through, after.from-t) <= stepJitter
}

// join returns one tenure for u and the next, if there can be one.
func (u tenure) join(next tenure) (_ tenure, ok bool) {
	gap := next.from - u.through
	joined := tenure{u.sender, u.from, next.through, 0, max(u.widest, next.widest)}
	switch even := u.steps + next.steps; {
	case u.sender != next.sender:
		return joined, false
	case u.dense() || next.dense():
		return joined, even == 0 && gap <= denseStep
	case even > 0 || gap > denseStep-scrapeSlack/2: // A dense tenure leaves room for later steps to be a little longer.
		joined.steps = even + 1
	}
	fits := func(part tenure) bool { return part.steps == 0 || max(gap-part.step(), part.step()-gap) <= stepJitter }
	return joined, fits(u) && fits(next)
}

// merge returns a loose tenure for u and the next, which has the same sender.
func (u tenure) merge(next tenure) tenure {
	widest := max(next.from-u.through, u.widest, next.widest)
	for _, part := range []tenure{u, next} {
		if part.steps > 0 {
			widest = max(widest, part.step()+stepJitter)
		}
	}
	return tenure{u.sender, u.from, next.through, 0, widest}
}
