package write

import "time"

// These ask a shard's leader a CopyQuestion and a LeadQuestion, from cluster version 4 on.
const MethodKnown, MethodLeads = "known-copies", "leading-senders"

const secondMillis = int64(time.Second / time.Millisecond)

// SetTimes takes pulses as pairs.Pulse returns them. They take least room in ascending order.
func (p *Pulses) SetTimes(times []int64) {
	p.Steps = make([]int64, len(times))
	var last int64
	for i, t := range times {
		p.Steps[i], last = t/secondMillis-last, t/secondMillis
	}
}

// Times is the inverse of SetTimes.
func (p *Pulses) Times() []int64 {
	times := make([]int64, len(p.Steps))
	var last int64
	for i, step := range p.Steps {
		last += step
		times[i] = last * secondMillis
	}
	return times
}
