package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/rules/record"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// Each second a node offers its files to the record, and loads what that has in force. Before a group is evaluated for some
// time, its node has asked for the record since that time. So all nodes change over to an epoch at the same evaluation.
//
// Under cluster version 3 the stores keep no record. Nor can a node ask for it that starts without a quorum. Then it keeps one
// of its own files. In the second case that only serves to keep their alerts firing.

const (
	// mostRecordBytes bounds the record, since each checkpoint of one shard has it all.
	mostRecordBytes = 64 << 20
	// leastPause is between two loads, and bounds the random wait after a commit has met another.
	leastPause = 50 * time.Millisecond
	// longestRollout is for how long a node's files may differ from the record without a warning.
	longestRollout = 2 * deadAfter
)

var errUnconfirmed = errors.New("the rule waits for its node to learn from the first shard whether it is still in force")

// A replicated is what the first shard has of rules, as of one answer.
type replicated struct {
	groups *rulestore.State // those loaded by the API; no older than the record
	record *record.Record
}

// An asking is a node's last request for that.
type asking struct {
	began      time.Time
	superseded chan struct{} // is closed once a later one has succeeded
}

// A follower is a node's hold on the record. While the stores cannot be asked, it stays as it is.
type follower struct {
	updating, editing semaphore // The first keeps an answer from replacing a later one.
	wanted, changed   signal    // for ask and for reload
	asked             atomic.Pointer[asking]
	latest            atomic.Pointer[replicated] // nil before the first answer
	loaded            atomic.Pointer[replicated] // the last that has reached the set of rules
	inForce           atomic.Pointer[record.Record]
	agreed            atomic.Bool               // inForce is the cluster's record, and has had this node's offers
	sureAt            atomic.Pointer[time.Time] // when the node last was up to date, or could not be
	problems          atomic.Pointer[[]error]   // each a *rulefile.Refusal, if it is one tenant's
	retired           sync.Map                  // the record.Endings that this node has finished, until the record lacks them

	// Only reload uses these.
	began     time.Time
	saved     *record.Record   // see saveOwnRecord
	given     *rulestore.State // to the loader
	givenHeir string
	waitsFor  time.Time // since then some of its files have been waiting
}

// A signal wakes one goroutine, once for any number of sends.
type signal chan struct{}

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns after a send or some time, and reports false if ctx has ended.
func (s signal) wait(ctx context.Context, d time.Duration) bool {
	select {
	case <-s:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func newFollower() *follower {
	f := &follower{updating: make(semaphore, 1), editing: make(semaphore, 1), wanted: make(signal, 1), changed: make(signal, 1), began: time.Now()}
	f.asked.Store(&asking{superseded: make(chan struct{})})
	f.inForce.Store(noRecord)
	f.sureAt.Store(new(time.Now()))
	f.problems.Store(new([]error))
	return f
}

// sharesRecord reports whether the stores keep the record.
func (r *Ruler) sharesRecord() bool { return r.cluster.Settings().ClusterVersion >= version.V4 }

// historyOf returns what the record says of a group, or nil.
func (r *Ruler) historyOf(s *rulefile.Group) *record.Group {
	return r.follower.inForce.Load().Groups[s.RecordID()]
}

// timeOfStamp converts one of the record's to the time that rules go by. It is zero for none,
// and for one from the future, as after a restore with the clocks set back.
func (r *Ruler) timeOfStamp(stamp int64) time.Time {
	now, lead := r.present()
	if t := timeOf(stamp).Add(-lead); stamp != 0 && t.Sub(now) < clockTolerance {
		return t
	}
	return time.Time{}
}

// mustAsk reports whether the stores may have any rules for this node. A cluster without rules is asked only once.
func (r *Ruler) mustAsk() bool {
	latest := r.follower.latest.Load()
	if latest == nil {
		return r.cluster.Settings().StoresRules || r.sharesRecord()
	}
	return r.cluster.Settings().StoresRules || latest.groups.GetHash() != 0 || !latest.record.IsEmpty()
}

// keepAsking keeps the node's copy up to date.
func (r *Ruler) keepAsking(ctx context.Context) {
	for failed := false; ctx.Err() == nil; r.follower.wanted.wait(ctx, helloPeriod/2) {
		if !r.mustAsk() {
			continue
		}
		_, err := r.ask(ctx)
		if err != nil && !failed && ctx.Err() == nil {
			r.config.Logger.Warn("cannot ask the stores which rules are in force, and goes on with any that it had", "err", err)
		}
		if failed = err != nil; failed {
			sleep.For(ctx, holdPeriod)
		}
	}
}

// ask returns a copy that has every change so far.
func (r *Ruler) ask(ctx context.Context) (now *replicated, _ error) {
	f := r.follower
	err := f.updating.do(ctx, func() (err error) {
		began, last := time.Now(), f.latest.Load()
		if now, err = r.fetch(ctx, cmp.Or(last, &replicated{record: new(record.Record)})); err != nil {
			return err
		}
		if f.latest.Store(now); now != last {
			f.changed.send()
		}
		close(f.asked.Swap(&asking{began, make(chan struct{})}).superseded)
		return nil
	})
	return now, err
}

func (r *Ruler) fetch(ctx context.Context, last *replicated) (*replicated, error) {
	var recordHash uint64
	update := func(s *rulestore.State, ofRecord bool) (*rulestore.State, error) {
		return s.Update(func(request *rulestore.Request) (*rulestore.Reply, error) {
			request.OfRecord = ofRecord
			reply, err := r.cluster.callRuleStore(ctx, request)
			recordHash = reply.GetRecordHash()
			return reply, err
		})
	}
	groups, err := update(last.groups, false)
	entries := last.record.Entries()
	if err == nil && recordHash != entries.GetHash() {
		if entries, err = update(entries, true); err == nil {
			groups, err = update(groups, false) // Or the node might propose to undo an edit that the record has.
		}
	}
	if err != nil {
		return nil, err
	}
	next, err := last.record.Next(entries)
	if groups == last.groups && next == last.record {
		return last, nil
	}
	return &replicated{groups, next}, err
}

// askSince waits a little for an answer to a request that has begun since some time.
func (r *Ruler) askSince(ctx context.Context, since time.Time) {
	ctx, cancel := context.WithTimeout(ctx, helloPeriod)
	defer cancel()
	for a := r.follower.asked.Load(); a.began.Before(since) && ctx.Err() == nil; a = r.follower.asked.Load() {
		r.follower.wanted.send()
		select {
		case <-a.superseded:
		case <-ctx.Done():
		}
	}
}

// isUpToDate reports whether the node has lately been told what is in force, and has loaded that.
func (r *Ruler) isUpToDate() bool {
	f := r.follower
	heard := !r.mustAsk() || time.Since(f.asked.Load().began) < deadAfter/2
	return heard && f.loaded.Load() == f.latest.Load() && (f.agreed.Load() || !r.sharesRecord())
}

// isUnconfirmed reports whether the node's requests for the record keep failing, though the cluster takes writes.
func (r *Ruler) isUnconfirmed() bool {
	f := r.follower
	return r.mustAsk() && time.Since(f.asked.Load().began) > deadAfter && time.Since(*f.sureAt.Load()) > deadAfter
}

// confirms reports whether a group's evaluations wait for news of the record. A node that goes on failing to get that must make them in the end.
func (r *Ruler) confirms(s *rulefile.Group) bool {
	return (s.Stored || r.sharesRecord()) && time.Since(*r.follower.sureAt.Load()) < slack
}

// mayBeOutdated reports whether a group may have been changed by the time of an evaluation, which was so long ago.
func (r *Ruler) mayBeOutdated(s *rulefile.Group, age time.Duration) bool {
	f := r.follower
	if !r.confirms(s) {
		return false
	}
	// These are read in the order in which a change passes through them.
	asked, latest, loaded := f.asked.Load().began, f.latest.Load(), f.loaded.Load()
	switch {
	case latest == nil, time.Since(asked) > age && age >= 0, r.sharesRecord() && !f.agreed.Load(), r.ruleSet().Groups[s.ID] != s:
		return true
	case latest == loaded:
		return false
	case s.Stored && !latest.groups.Has(s.StoredHash):
		return true
	}
	h := latest.record.Groups[s.RecordID()]
	return r.sharesRecord() && (h.GetRevision() != s.Revision || h.GetEnded() != 0)
}

// follow reloads apart from run. A large file takes seconds to parse, and groups must go on moving meanwhile.
func (r *Ruler) follow(ctx context.Context) {
	for wait := helloPeriod * 9 / 10; r.follower.changed.wait(ctx, wait); wait = helloPeriod - leastPause {
		r.reload(ctx)
		sleep.For(ctx, leastPause)
	}
}

// reload makes the node's offers, and loads what is then in force.
func (r *Ruler) reload(ctx context.Context) {
	f := r.follower
	known, inForce, agreed := f.latest.Load(), f.inForce.Load(), f.agreed.Load()
	if heir := r.heir(); known != nil && (known.groups != f.given || heir != f.givenHeir) {
		r.files.SetStored(r.groupsOf(known.groups, heir))
		f.given, f.givenHeir = known.groups, heir
	}
	var problem error
	set := r.files.LoadIfChanged(func(offers []record.Offer) []*record.File {
		if known != nil && r.sharesRecord() {
			var done bool
			if known, done, problem = r.propose(ctx, known, offers); done || agreed {
				inForce, agreed = known.record, true
			}
		}
		if !agreed {
			if inForce == noRecord {
				inForce = r.ownRecordAtStart(offers)
			}
			by := r.proposer(func(string) bool { return false })
			inForce = inForce.With(inForce.Propose(by, offers))
		}
		return inForce.Followed(r.config.Name)
	})
	f.inForce.Store(inForce)
	r.saveOwnRecord(inForce)
	if set != nil {
		if r.lacksAlertmanager(set) {
			r.config.Logger.Warn(noAlertmanager)
		}
		r.mu.Lock()
		r.loaded.Store(set)
		r.mu.Unlock()
		r.reassign.send()
	}
	f.agreed.Store(agreed)
	f.loaded.Store(known)
	r.noteWaiting(inForce, problem)
}

func (r *Ruler) proposer(live func(string) bool) record.Proposer {
	now, lead := r.present()
	cluster, topology := r.cluster.topology()
	others := r.cluster.others()
	by := record.Proposer{
		Name: r.config.Name, Stamp: now.Add(lead).UnixMilli(), Cluster: cluster, Topology: topology, Live: live, Covers: r.files.Covers,
		Listed: func(node string) bool { return slices.Contains(others, node) },
	}
	for e := range r.follower.retired.Range {
		by.Retired = append(by.Retired, e.(record.Ending))
	}
	return by
}

// propose commits what follows from the node's offers. It returns the copy to go by, and whether that has had them.
func (r *Ruler) propose(ctx context.Context, known *replicated, offers []record.Offer) (_ *replicated, done bool, problem error) {
	if errors.Is(r.cluster.Readiness(), query.ErrRemoved) {
		return known, true, nil
	}
	var doubts bool
	live := func(node string) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		m := r.members[node]
		doubts = doubts || !m.alive() && (time.Since(r.follower.began) < deadAfter || !r.awake()) // It has had no time to hear that node.
		return m.alive() && m.Ready
	}
	commit := known.record.Propose(r.proposer(live), offers)
	if wait := r.untilQuiet(); commit != nil && wait > 0 && sleep.For(ctx, wait) {
		commit = known.record.Propose(r.proposer(live), offers)
	}
	if commit == nil || doubts {
		return known, !doubts, nil
	}
	next := known.record.With(commit)
	if next.Bytes() > max(known.record.Bytes(), mostRecordBytes) {
		return known, true, fmt.Errorf("its changes of the rules are not in force, since all rules may take %s when they are compressed: remove some", humanize.IBytes(mostRecordBytes))
	}
	if r.mustAsk() && time.Since(r.follower.asked.Load().began) > deadAfter/2 { // A commit would only wait for the stores.
		return known, false, nil
	}
	done, err := commit.Send(func(request *rulestore.Request) (*rulestore.Reply, error) {
		return r.cluster.callRuleStore(ctx, request)
	})
	if err == nil && !done {
		sleep.For(ctx, rand.N(leastPause))
	}
	if latest, err := r.ask(ctx); done && err == nil && latest.groups == known.groups {
		return latest, true, nil
	}
	if done {
		return &replicated{known.groups, next}, true, nil
	}
	return known, false, nil
}

// untilQuiet returns how long a commit waits. Groups are due at whole seconds, and none should be between its stamp and its arrival.
func (r *Ruler) untilQuiet() time.Duration {
	const after, before = 100 * time.Millisecond, 200 * time.Millisecond
	now, _ := r.present()
	return max(now.Add(before).Truncate(time.Second).Add(after).Sub(now), 0)
}

// noteWaiting keeps the warnings about the node's files that are good, and not in force. problem may be nil.
func (r *Ruler) noteWaiting(inForce *record.Record, problem error) {
	f := r.follower
	var problems []error
	if problem != nil {
		problems = append(problems, problem)
	}
	waiting := inForce.Waiting(r.config.Name)
	if len(waiting) == 0 || f.waitsFor.IsZero() {
		f.waitsFor = time.Now()
	}
	for _, h := range waiting {
		why := "is not in force, since other query nodes have another text or name for it or for a file whose results it reads, or a rule may have moved between it and a refused file: give them all the same, good files"
		if h.Gone {
			why = "is gone, but stays in force until a file that came with its removal is in force too"
		}
		if time.Since(f.waitsFor) > longestRollout {
			problems = append(problems, r.files.Refusal(string(h.Path), why))
		}
	}
	if len(problems) > 0 && fmt.Sprint(problems) != fmt.Sprint(*f.problems.Load()) {
		r.config.Logger.Warn("the node's rule files are not those in force", "err", errors.Join(problems...))
	}
	f.problems.Store(&problems)
	r.metrics.filesRefused.Set(float64(len(r.ruleSet().Refused) + len(problems)))
}
