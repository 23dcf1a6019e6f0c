package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/progress"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

const (
	// A sample acknowledged this long before a query arrived must be in its answer: on a
	// healthy cluster with room to spare; there, if it was older than timely by then; and
	// on any cluster. The last is stricter than the promise, which counts from the
	// query's end if that is earlier: it would leave every last step in doubt.
	healthyFreshness = 5 * time.Second
	lateFreshness    = 25 * time.Second
	woundedFreshness = 30 * time.Second
	timely           = time.Minute

	// pointsPerCheck is about half a minute of the oracle's CPU time.
	pointsPerCheck = 25_000_000
	// A stale cache shows only in an answer's last steps, and only now and then.
	// So for each full check, this many more look at little but those steps.
	tailsPerCheck = 2
)

// checkPercent is each class's part of the answers that are checked. No mix has
// both new queries and an incident.
var checkPercent = [workload.Classes]int{
	workload.Cached: 45, workload.New: 15, workload.Incident: 15,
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
		case request.Due < r.WarmUp || !r.sends(i):
		case 100*r.Share.Of*chosen[request.Class] < r.Checks*checkPercent[request.Class]:
			r.outcomes[i].Check = pointsPerCheck
			chosen[request.Class]++
		case r.Share.Of*tails < r.Checks*tailsPerCheck && request.Class == workload.Cached && !request.FleetWide:
			r.outcomes[i].Check = 1
			tails++
		}
	}
}

// freshness returns how old a sample may be and still lack from the answer to a request that was open between two times.
func (r *run) freshness(sent, done time.Duration) time.Duration {
	into := done - r.WarmUp
	healthy := (r.Fault == "none" || r.injects() && into < r.FaultAt) && !(r.Restart && into >= r.Duration)
	pressed := r.Cold || r.Rate > workload.FullRate || r.Incident == "largest" && into >= r.IncidentAt() ||
		slices.ContainsFunc(r.Bursts, func(b workload.Burst) bool { return into >= b.At && sent-r.WarmUp < b.At+b.Length+recovery })
	if healthy && !pressed {
		return healthyFreshness
	}
	return woundedFreshness
}

// seen returns the samples that an answer had to show, and those that it could.
func (r *run) seen(o outcome) ledger.Progress {
	freshness := r.freshness(o.Sent, o.Done)
	allBy, timelyBy := r.began.Add(o.Sent-max(freshness, lateFreshness)), r.began.Add(o.Sent-freshness)
	must := r.writes.acknowledgedBy(allBy)
	// From there each lane goes on up to the first sample that may have been late.
	for _, s := range r.writes.snapshots[r.writes.firstAfter(allBy):r.writes.firstAfter(timelyBy)] {
		for lane := range must {
			if must[lane] >= s.at.Add(-timely).UnixMilli() {
				must[lane] = s.Acknowledged[lane]
			}
		}
	}
	return ledger.Progress{Acknowledged: must, Sent: r.writes.sentBy(r.began.Add(o.Done))}
}

func (r *run) check(ctx context.Context) error {
	reference := oracle.New(r.Fleet, io.Discard)
	bar := progress.New(r.Progress, "checking answers", int64(r.Checks*(1+tailsPerCheck)))
	defer bar.Close()
	checks := &r.report.Checks
	for i, o := range r.outcomes {
		if o.Reply == nil {
			continue
		}
		checks.Answers++
		answer, err := o.Reply.Answer()
		if err != nil {
			checks.Wrong = append(checks.Wrong, err.Error())
			continue
		}
		tally, err := reference.VerifyPart(ctx, r.query(r.requests[i]), answer, r.seen(o), o.Check)
		checks.Steps.Add(tally)
		if errors.Is(err, oracle.ErrWrong) {
			checks.Wrong = append(checks.Wrong, fmt.Sprintf("%s, asked at %d: %v", o.Reply.Server, r.began.Add(o.Sent).UnixMilli(), err))
		} else if err != nil {
			return err
		}
		bar.Add(1)
	}
	return nil
}
