package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/progress"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

const (
	// A sample acknowledged this long before a query arrived must be in its
	// answer. The second is stricter than the promise, which counts from the
	// query's end if that is earlier: it would leave every last step in doubt.
	healthyFreshness = 5 * time.Second
	woundedFreshness = 30 * time.Second

	// pointsPerCheck is about half a minute of the oracle's CPU time.
	pointsPerCheck = 25_000_000
	// A stale cache shows only in an answer's last steps, and only now and then.
	// So for each full check, this many more look at little but those steps.
	tailsPerCheck = 2
)

// checkPercent is each class's part of the answers that are checked. No mix has
// both new queries and an incident.
var checkPercent = [workload.Classes]int{
	workload.Cached: 45, workload.New: 15, workload.Incident: 15, workload.Greedy: 2,
	workload.Unaligned: 10, workload.FleetNew: 3, workload.Rule: 12, workload.Probe: 15,
}

// Checks is the result of comparing a sample of the answers with the oracle's.
type Checks struct {
	Answers int          `json:"answers"`
	Steps   oracle.Tally `json:"steps"`
	Wrong   []string     `json:"wrong"`
}

// chooseChecks marks the requests whose replies are kept. The server cannot tell which they are.
func (r *run) chooseChecks() {
	var chosen [workload.Classes]int
	tails := 0
	for _, i := range rand.Perm(len(r.requests)) {
		switch request := r.requests[i]; {
		case request.Due < r.WarmUp:
		case 100*chosen[request.Class] < r.Checks*checkPercent[request.Class]:
			r.outcomes[i].check = pointsPerCheck
			chosen[request.Class]++
		case tails < r.Checks*tailsPerCheck && request.Class == workload.Cached && !request.FleetWide:
			r.outcomes[i].check = 1
			tails++
		}
	}
}

// freshness returns how old a sample may be and still lack from an answer that came at some time.
func (r *run) freshness(done time.Duration) time.Duration {
	if r.Fault == "none" || r.injects() && done < r.WarmUp+r.FaultAt {
		return healthyFreshness
	}
	return woundedFreshness
}

func (r *run) check(ctx context.Context) error {
	reference := oracle.New(r.Fleet, io.Discard)
	bar := progress.New(r.Progress, "checking answers", int64(r.Checks*(1+tailsPerCheck)))
	defer bar.Close()
	checks := &r.report.Checks
	for i, o := range r.outcomes {
		if o.reply == nil {
			continue
		}
		checks.Answers++
		answer, err := o.reply.Answer()
		if err != nil {
			checks.Wrong = append(checks.Wrong, err.Error())
			continue
		}
		seen := r.writes.between(r.began.Add(o.sent-r.freshness(o.done)), r.began.Add(o.done))
		tally, err := reference.VerifyPart(ctx, r.query(r.requests[i]), answer, seen, o.check)
		checks.Steps.Add(tally)
		if errors.Is(err, oracle.ErrWrong) {
			checks.Wrong = append(checks.Wrong, fmt.Sprintf("%s, asked at %d: %v", o.reply.Server, r.began.Add(o.sent).UnixMilli(), err))
		} else if err != nil {
			return err
		}
		bar.Add(1)
	}
	return nil
}
