package load

import (
	"time"

	"github.com/fanoutdb/fanout/internal/lab/workload"
)

const (
	goodputLimit = Latency(10 * time.Second) // a later 200 is no goodput
	refusalLimit = Latency(2 * time.Second)
	// recovery is how long after a burst the cluster must be itself again.
	recovery = 10 * time.Second
	// aside is the most that is measured before a burst, and after its recovery.
	aside = 30 * time.Second
)

// A Burst says what became of a burst's own requests, and of all else around it.
type Burst struct {
	Name   string  `json:"name"`
	Rate   float64 `json:"rate"`
	At     Latency `json:"at"` // from the run's start
	Length Latency `json:"length"`

	// Asked is the number of its requests, Good of those that got a 200 within goodputLimit,
	// and Prompt of those that got a 429 within refusalLimit.
	Asked    int            `json:"asked"`
	Good     int            `json:"good"`
	Prompt   int            `json:"prompt"`
	Failures map[string]int `json:"failures"`
	Refusals Summary        `json:"refusals"` // the times to a 429
	// Goodput counts the good answers by the second in which they came.
	Goodput []int `json:"goodput"`

	Before Period `json:"before"`
	During Period `json:"during"`
	After  Period `json:"after"`
}

// A Period describes the mix's own requests that were due in some time, and the writes.
type Period struct {
	Dashboards Summary `json:"dashboards"`
	Cached     Summary `json:"cached"`
	Rules      Summary `json:"rules"`
	WriteLag   Latency `json:"writeLag"`
}

func (r *run) period(from, to time.Duration) Period {
	return Period{
		r.summary(from, to, dashboards), r.summary(from, to, ofClass(workload.Cached)),
		r.summary(from, to, ofClass(workload.Rule)), r.writeLag(from, to),
	}
}

func (r *run) burst(drawn workload.Burst) Burst {
	from := r.WarmUp + drawn.At
	to := from + drawn.Length
	// The periods before and after leave out the other bursts, and the recovery from them.
	before, after := max(r.WarmUp, from-aside), min(r.WarmUp+r.Duration, to+recovery+aside)
	for _, other := range r.Bursts {
		if other.At < drawn.At {
			before = max(before, r.WarmUp+other.At+other.Length+recovery)
		} else if other.At > drawn.At {
			after = min(after, r.WarmUp+other.At)
		}
	}
	b := Burst{
		Name: drawn.Class.String(), Rate: drawn.Rate, At: Latency(from), Length: Latency(drawn.Length),
		Failures: map[string]int{}, Goodput: make([]int, (drawn.Length+time.Duration(goodputLimit))/time.Second+1),
		Before: r.period(before, from), During: r.period(from, to), After: r.period(to+recovery, after),
	}
	var refusals []Latency
	r.each(from, to, ofClass(drawn.Class), func(request workload.Request, o *outcome) {
		b.Asked++
		took := Latency(o.Done - request.Due)
		switch {
		case o.Failure != "":
			b.Failures[o.Failure]++
		case took > goodputLimit:
			b.Failures["late"]++
		default:
			b.Good++
			b.Goodput[(o.Done-from)/time.Second]++
		}
		if o.Failure == refused {
			refusals = append(refusals, took)
			if took <= refusalLimit {
				b.Prompt++
			}
		}
	})
	b.Refusals = summarize(refusals)
	return b
}
