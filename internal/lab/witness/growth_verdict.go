package witness

import (
	"net/http"
	"slices"
	"strconv"
)

const (
	seenExemplars = "exemplars acknowledged"
	seenOverLimit = "samples refused for a limit"
)

// A birth says when a series can have begun: after its first stored sample was sent, and before that was acknowledged.
type birth struct{ offered, acked int64 }

// Judge checks the record of a run. Every sample must be stored unless its request got a 400, and the record itself must justify that.
// The shards must have had room for all exemplars.
func (g *Growth) Judge() *Verdict {
	v := &Verdict{Violations: map[Rule]int{}, Seen: map[string]int{}}
	births := g.births()
	for _, r := range g.requests {
		switch {
		case r.asksForResend():
		case r.exemplars && r.ok():
			g.checkExemplars(v, r, births)
		case r.ok() || !r.exemplars && r.Status == http.StatusBadRequest:
			g.checkSamples(v, r, births)
		default:
			v.Violate(Writable, "a sender would not try again after a write %s", &r.Exchange)
		}
	}
	due, offered := []string{seenAcked, seenExemplars}, 0
	for _, job := range g.Jobs {
		offered += job.Pods * job.Metrics
	}
	if offered/3 > g.TenantLimit/2 { // Several query nodes may pass the limit by a little.
		due = append(due, seenOverLimit)
	}
	for _, what := range due {
		if v.Seen[what] == 0 {
			v.Violate(Exercised, "no %s", what)
		}
	}
	return v
}

func (g *Growth) births() map[grown]birth {
	births := map[grown]birth{}
	for _, r := range g.requests {
		for _, s := range r.items {
			if r.exemplars || !g.samples[s] {
				continue
			}
			b, known := births[s.series()]
			if !known {
				b = birth{never, never}
			}
			if b.offered = min(b.offered, r.Sent); !r.asksForResend() {
				b.acked = min(b.acked, r.Done)
			}
			births[s.series()] = b
		}
	}
	return births
}

// checkExemplars relies on each following the answer to its own sample.
func (g *Growth) checkExemplars(v *Verdict, r *growthRequest, births map[grown]birth) {
	for _, s := range r.items {
		if b, exists := births[s.series()]; exists && b.acked <= r.Sent {
			if v.Seen[seenExemplars]++; !g.exemplars[s] {
				v.Violate(Durable, "the exemplar of %s is lost, from a write %s", s, &r.Exchange)
			}
		}
	}
}

func (g *Growth) checkSamples(v *Verdict, r *growthRequest, births map[grown]birth) {
	missing := slices.DeleteFunc(slices.Clone(r.items), func(s grown) bool { return g.samples[s] })
	v.Seen[seenAcked] += len(r.items) - len(missing)
	if r.ok() {
		if len(missing) > 0 {
			v.Violate(Durable, "%s is lost, and %d more of a write %s", missing[0], len(missing)-1, &r.Exchange)
		}
		return
	}
	if count := refusedCount.FindStringSubmatch(r.text()); count == nil || count[1] != strconv.Itoa(len(missing)) {
		v.Violate(Refusals, "%d samples are missing of a write %s", len(missing), &r.Exchange)
	}
	ofTenant, ofJob := 0, map[string]int{} // the most that can have begun by then
	for series, b := range births {
		if b.offered <= r.Done {
			ofTenant++
			ofJob[series.job]++
		}
	}
	for _, s := range missing {
		switch b, exists := births[s.series()]; {
		case exists && b.acked <= r.Sent:
			v.Violate(Refusals, "%s is of an active series, and was refused in a write %s", s, &r.Exchange)
		case ofTenant < g.TenantLimit && 2*ofJob[s.job] < g.JobLimit: // By chance one shard may be full well before the mean is.
			v.Violate(Refusals, "%s was refused while its job had at most %d series and its tenant %d, in a write %s", s, ofJob[s.job], ofTenant, &r.Exchange)
		default:
			v.Seen[seenOverLimit]++
		}
	}
}
