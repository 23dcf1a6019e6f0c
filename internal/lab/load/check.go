package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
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
	// instantPercent is the part of the checks that is added for dashboards' instant queries.
	instantPercent = 20

	// By default, a cluster hides the samples that are older than retention, an hour at a time.
	retention, expiryStep = 30 * 24 * time.Hour, time.Hour
)

// checkPercent is each class's part of the answers that are checked. No mix has all classes.
var checkPercent = [workload.Classes]int{
	workload.Cached: 45, workload.New: 15, workload.Incident: 15,
	workload.Unaligned: 10, workload.FleetNew: 3, workload.Rule: 12, workload.Probe: 15,
	workload.NewPage: 10, workload.NewRange: 15, workload.NewVariable: 10, workload.NewMonth: 10, workload.Typed: 5, workload.Lookup: 15,
}

// Checks is the result of comparing a sample of the answers with the oracle's.
type Checks struct {
	Answers int          `json:"answers"`
	Steps   oracle.Tally `json:"steps"`
	// Instants has the steps that are instant queries, and Lookups the answers that have no steps.
	Instants oracle.Tally `json:"instants"`
	Lookups  int          `json:"lookups"`
	Wrong    []string     `json:"wrong"`
}

// chooseChecks marks the requests whose replies are kept. The server cannot tell which they are.
func (r *run) chooseChecks() {
	var chosen [workload.Classes]int
	tails, instants := 0, 0
	reference := oracle.New(r.Fleet, io.Discard)
	// People ask for tables of a week over the whole fleet, of which the engine would need an hour for the one step.
	affordable := func(request workload.Request) bool {
		return !workload.FollowsPeople(r.Mix) || reference.Affordable(request.At(time.Now()))
	}
	wanted := func(has, percent int) bool { return 100*r.Share.Of*has < r.Checks*percent }
	for _, i := range rand.Perm(len(r.requests)) {
		switch request := r.requests[i]; {
		case request.Due < r.WarmUp || !r.sends(i):
		case wanted(chosen[request.Class], checkPercent[request.Class]) && affordable(request):
			r.outcomes[i].Check = pointsPerCheck
			chosen[request.Class]++
		case wanted(instants, instantPercent) && request.Class.Dashboard() && request.Step == 0 && affordable(request):
			r.outcomes[i].Check = pointsPerCheck
			instants++
		case wanted(tails, 100*tailsPerCheck) && request.Class == workload.Cached && !request.FleetWide && affordable(request):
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
	if workload.FollowsPeople(r.Mix) {
		// Whether people leave a cluster room to spare shows only in how it answers them.
		pressed = pressed || !r.summary(sent-woundedFreshness, done, dashboards).within(dashboardLimit)
	}
	if healthy && !pressed {
		return healthyFreshness
	}
	return woundedFreshness
}

// allDueBy returns the moment by which a sample of any age had to be acknowledged, to be due in an answer.
func (r *run) allDueBy(o outcome) time.Time {
	return r.began.Add(o.Sent - max(r.freshness(o.Sent, o.Done), lateFreshness))
}

// seen returns the samples that an answer had to show, and those that it could.
func (r *run) seen(o outcome) ledger.Progress {
	allBy, timelyBy := r.allDueBy(o), r.began.Add(o.Sent-r.freshness(o.Sent, o.Done))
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

// verify judges one reply by what the senders had been told when it was asked for.
func (r *run) verify(ctx context.Context, q client.Query, o outcome) (oracle.Tally, error) {
	allBy := r.allDueBy(o)
	reference := oracle.New(r.Fleet, io.Discard).Knowing(oracle.Knowledge{
		Acknowledged: func(s dataset.Series) int64 { return r.writes.receipts.Through(s, allBy) },
		RetainedFrom: r.began.Add(o.Done - retention).Truncate(expiryStep).UnixMilli(),
	})
	decode := o.Reply.Answer
	if q.Lookup != "" {
		decode = o.Reply.Found
	}
	answer, err := decode()
	if err != nil {
		return oracle.Tally{}, fmt.Errorf("%w: %w", oracle.ErrWrong, err)
	}
	if q.Lookup != "" {
		return oracle.Tally{}, reference.VerifyLookup(q, answer, r.seen(o))
	}
	return reference.VerifyPart(ctx, q, answer, r.seen(o), o.Check)
}

func (r *run) check(ctx context.Context) error {
	var kept int64
	for _, o := range r.outcomes {
		if o.Reply != nil {
			kept++
		}
	}
	bar := progress.New(r.Progress, "checking answers", kept)
	defer bar.Close()
	checks := &r.report.Checks
	for i, o := range r.outcomes {
		if o.Reply == nil {
			continue
		}
		checks.Answers++
		q := r.query(r.requests[i])
		tally, err := r.verify(ctx, q, o)
		if q.Lookup != "" {
			checks.Lookups++
		} else if q.Step == 0 {
			checks.Instants.Add(tally)
		}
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
