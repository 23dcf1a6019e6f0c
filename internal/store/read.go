package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
	"github.com/fanoutdb/fanout/internal/cluster/summary/summarypb"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/internal/store/sched"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

func (n *Node) serveReads() {
	quarter := int64(math.MaxInt64)
	if pool := n.config.Pool; pool != nil {
		quarter = pool.Size() / 4
		mapped.LimitCopies(pool.Size() / 12)
	}
	n.selections, n.retentions = scan.NewSelections(quarter), retention.NewResolver()
	n.queue = sched.New(sched.Config[*scan.Scan]{
		Name: n.config.Name, Cores: runtime.GOMAXPROCS(0), Run: scan.Morsel,
		Delay: mapped.Watched(sched.KernelDelay()), ProcessorTime: monotonic.ProcessorTime, Registerer: n.config.Registerer,
	})
	n.feed = feed.NewPublisher(feedSource{n}, n.config.Now)
	n.feed.SetAside = func() []string { return n.lookAtDisk().setAside }
	n.feed.KeepPins = func(age time.Duration) {
		for _, r := range n.Shards() {
			r.Samples().KeepPins(age)
		}
	}
	n.gossipRefusals()
	n.config.Server.HandleNamed(feed.Method, n.feed.Serve)
	n.config.Server.InTurn(feed.Method)
	n.config.Server.Share(feed.Method)
	n.config.Server.Handle(summary.Method, n.serveSummary)
	n.config.Server.Share(summary.Method)
	reads := scatter.New(n.config.Peers, n.config.Registerer)
	reads.CheckFragment = func(fragment []byte) error { return plan.CheckEvaluator(fragment, n.hasCopies) }
	reads.Serve(n.config.Server, n.config.Pool, n.scan)
	scatter.ServePutOff(n.config.Server, n.queue.PutOff)
}

var errHoldsUpWrites = failure.New(failure.Busy, "the query took so long that it kept memory from new samples: try again, select less, or raise the stores' --memory-limit")

// usualDelay is the age of nearly all samples when they are written, with the width of the cells in which their changes are gathered.
const usualDelay = 30_000

var errSplit = errors.New("a shard split during the scan")

// scan runs a fragment on those of the shards that this store can vouch for. All replicas of a
// shard split at about the same time, so a scan that this spoils is not left to another.
func (n *Node) scan(ctx context.Context, job scatter.Job, asked []scatter.Shard, account *budget.Account) (result scatter.Scan, err error) {
	for {
		err = n.cache.Read(ctx, func() (err error) {
			result, err = n.scanOnce(ctx, job, asked, account)
			return err
		})
		if err != errSplit {
			return result, err
		}
		if result.Partial != nil {
			result.Partial.Release()
		}
	}
}

func (n *Node) scanOnce(ctx context.Context, job scatter.Job, asked []scatter.Shard, account *budget.Account) (scatter.Scan, error) {
	result := scatter.Scan{AsOf: math.MaxInt64}
	var noQuorum map[int]error
	if job.GetReadIndexes {
		result.ReadIndexes, result.Summaries, noQuorum = n.readIndexes(ctx, asked)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	yield := func() { stop(errHoldsUpWrites) }
	replicas := make([]vouched, 0, len(asked))
	for _, s := range asked {
		miss, err := scatter.NoMiss, noQuorum[s.ID]
		if err == nil {
			replicas, miss, err = n.vouchFor(job, s, replicas)
		}
		if err != nil && n.isCatchingUp(s.ID) { // It may hand series over, and the query node then waits as for a split.
			miss = scatter.OtherRange
		}
		if err != nil {
			result.Problem, result.Miss = err.Error(), max(result.Miss, miss)
		}
	}
	if len(replicas) == 0 {
		return result, nil
	}
	shards := make([]scan.Shard, len(replicas))
	for i, v := range replicas {
		shards[i] = scan.Shard{ID: v.id, Samples: v.db, Selections: n.selections, Yield: yield, HiddenBefore: &job.Demand.HiddenBefore, Hidden: v.hidden, Pin: v.pin, Open: v.safeTime - usualDelay}
		result.AsOf = min(result.AsOf, v.safeTime)
	}
	if err := account.Reserve(plan.DecodedBytes(job.Fragment)); err != nil {
		return result, err
	}
	fragment, err := plan.DecodeFragment(job.Fragment)
	if err != nil {
		return result, err
	}
	var ranAt time.Time
	result.Answer, err = scan.Answer(ctx, fragment, shards, account, func(prepare func() (scan.Work, error)) error {
		ran, err := n.queue.DoOrStop(ctx, stop, job.Ticket, prepare)
		result.Size, result.Worked = max(result.Size, ran.Size), result.Worked+ran.Worked
		result.CPU += ran.CPU
		result.Crowding, ranAt = n.queue.Crowding(), time.Now()
		return err
	})
	result.CPU += n.queue.OnCore(time.Since(ranAt)) // to merge its partials
	if err != nil && context.Cause(ctx) == errHoldsUpWrites {
		err = errHoldsUpWrites
	}
	pinLost := scatter.Forgotten
	for _, v := range replicas {
		// What was read from a replica that has since been found damaged, or
		// replaced, or split, is void, and so is any error that it led to.
		r, lost := n.serving(v.id)
		if v.heir {
			result.Unlist(v.id)
			pinLost = scatter.OtherRange
		} else if lost == nil {
			result.Ends = append(result.Ends, feed.End{Shard: v.id, Era: r.Reached()}) // first: a replacement sets it back
		}
		switch {
		case lost == nil && r.Samples().Contents() == v.contents:
		case lost == nil && v.hasSplit(r.Status()), lost != nil && n.isCatchingUp(v.id):
			return result, errSplit
		default:
			return result, failure.New(failure.Unavailable, "%s stopped serving shard %d during the query", n.config.Name, v.id)
		}
	}
	if errors.Is(err, samples.ErrPinLost) {
		problem := fmt.Sprintf("%s: %v: select less, or raise the stores' --memory-limit", n.config.Name, err)
		return scatter.Scan{Problem: problem, Miss: pinLost, Size: result.Size, Worked: result.Worked, CPU: result.CPU}, nil
	}
	return result, err
}

// readIndexes returns the read index of each shard and the version of its summary, or why it has no index.
// All wait at once, since each that has no leader takes seconds to give up.
func (n *Node) readIndexes(ctx context.Context, asked []scatter.Shard) (indexes, summaries scatter.ByShard, failed map[int]error) {
	indexes, summaries, failed = scatter.ByShard{}, scatter.ByShard{}, map[int]error{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, s := range asked {
		id := s.ID
		all.Go(func() {
			index, version, err := n.readIndex(ctx, id)
			mu.Lock()
			defer mu.Unlock()
			if failed[id] = err; err == nil {
				indexes[id], summaries[id] = index, version
			}
		})
	}
	all.Wait()
	return indexes, summaries, failed
}

func (n *Node) readIndex(ctx context.Context, id int) (index, summaryVersion uint64, err error) {
	r, err := n.serving(id)
	if err != nil {
		return 0, 0, err
	}
	contents := r.Samples().Contents()
	if index, err = r.ReadIndex(ctx); err != nil {
		return 0, 0, err
	}
	if summaryVersion = r.Summary().VersionAt(index); r.Samples().Contents() != contents { // A repair installs an earlier state.
		summaryVersion = 0
	}
	return index, summaryVersion, nil
}

func (n *Node) serveSummary(_ context.Context, request []byte) ([]byte, error) {
	var asked summarypb.Request
	if err := wire.Unmarshal(request, &asked); err != nil {
		return nil, err
	}
	r, err := n.serving(int(asked.Shard))
	if err != nil {
		return nil, err
	}
	s := r.Summary()
	if s == nil {
		return nil, failure.New(failure.Unavailable, "%s has no summary of shard %d", n.config.Name, r.ID)
	}
	return s.Encode(), nil
}

func (n *Node) progress(s shard.Status) feed.Progress {
	return feed.Progress{
		Serving:  s.Serving && !s.Unconfirmed && s.Settled != math.MinInt64, // a new shard has no seal to vouch for until its first entry
		SafeTime: s.SafeTime, Seal: s.Seal, Hindsight: s.Hindsight, Settled: s.Settled, HiddenBefore: s.HiddenBefore, LacksBefore: s.LacksBefore, Past: s.Past,
		Lag: max(0, s.Now-s.SafeTime), Ahead: max(0, s.Now-n.config.Now().UnixMilli()),
	}
}

// feedSource is the store as its feed sees it.
type feedSource struct{ node *Node }

func (f feedSource) HearWrites(w feed.Writes) {
	f.node.raft.Reached() // every poll comes by here
	for _, r := range f.node.Shards() {
		r.HearWrites(w)
		r.AdvanceClock()
	}
}

func (f feedSource) HearClocks(from string, c feed.Clocks) {
	f.node.raft.HearClocks(from, c.Wall, c.Shards)
}

func (f feedSource) LearnSettings(s settings.Settings) { f.node.hearOfSettings(s) }

func (f feedSource) Settings() (settings.Settings, []string) {
	s := f.node.settingsInForce()
	return s, f.node.ignoredFlags(s)
}

func (f feedSource) Report(since map[int]int64) []feed.Replica {
	var all []feed.Replica
	diskProblem, stuck := f.node.lookAtDisk().problem, mapped.LongestWait() > stuckAfter
	for _, r := range f.node.Shards() {
		contents := r.Samples().Contents()
		status := r.Status() // first, so that the changes reach its safe time
		report := feed.Replica{Shard: r.ID, History: status.History, Root: status.Root, Leader: status.Leader, Problem: f.node.problem(r, status, diskProblem), Progress: f.node.progress(status)}
		report.SettingsVersion, report.Gap, report.GapEnd = status.SettingsVersion, status.Gap.Millis, status.Gap.End
		report.Uptime, report.Timeline, report.Ancestors, report.Risk = r.Uptime(), r.Timeline(), status.Ancestors, status.Risk
		report.SyncTime, report.Stalls, report.Stuck = status.SyncTime, status.Leader && status.SlowDisk, stuck
		report.Applied, report.Written, report.Summary = status.Applied, r.Written(), r.Summary().VersionAt(status.Applied)
		report.Births, report.Children = status.Births, len(childrenOf(r.ID, status.Births))
		report.ClockTrusted, report.DeletedAt, report.HAPending = r.ClockTrusted(), r.DeletedAt(), r.HAPending()
		report.HasRows, report.GoneBack, report.Unconfirmed = r.Settings().HasRows, status.GoneBack, status.Serving && status.Unconfirmed
		report.ReplicaLabels = r.ReplicaLabels()
		stamp, asked := since[r.ID]
		if report.Serving = report.Serving && asked; report.Serving {
			for _, c := range r.ChangesSince(stamp) {
				report.Changes = append(report.Changes, feed.Change(c))
			}
			if r.Samples().Contents() != contents { // the changes may be those of a snapshot, which end before that safe time
				report.Serving, report.Changes = false, nil
			}
		}
		all = append(all, report)
	}
	return all
}
