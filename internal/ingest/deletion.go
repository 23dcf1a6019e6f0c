package ingest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
)

// A round is the replies of the shards' leaders to one step of a deletion.
type round struct {
	mu        sync.Mutex
	replies   map[owner]*deletion.Reply
	series    int64
	straddler *deletion.Straddler
}

// ask sends each shard the request that there is for it, if any, and gathers the replies.
func (r *Router) ask(ctx context.Context, method string, requestFor func(owner) (*deletion.Request, error)) (*round, error) {
	all := &round{replies: map[owner]*deletion.Reply{}}
	err := everyOwner(r.splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to owner) error {
		request, err := requestFor(to)
		if request == nil {
			return err
		}
		reply := new(deletion.Reply)
		ctx, cancel := context.WithTimeout(ctx, backfillTimeout)
		defer cancel()
		if err := r.askLeader(ctx, to, method, request, reply); err != nil {
			return err
		}
		all.mu.Lock()
		defer all.mu.Unlock()
		all.replies[to] = reply
		all.series += reply.Series
		if all.straddler == nil {
			all.straddler = reply.Straddler
		}
		return nil
	})
	return all, err
}

// of returns the reply of a shard, or of the ancestor that had its hashes. A child goes on with its parent's ids.
func (all *round) of(to owner) *deletion.Reply {
	if reply, ok := all.replies[to]; ok {
		return reply
	}
	for from, reply := range all.replies {
		if from.hashes.Covers(to.hashes) {
			return reply
		}
	}
	return nil
}

// among returns the requests for the shards that have series in this survey. They cover only the ids that bounds saw.
func (all *round) among(lookup []byte, bounds *round) func(owner) (*deletion.Request, error) {
	return func(to owner) (*deletion.Request, error) {
		switch found, bound := all.of(to), bounds.of(to); {
		case found == nil || bound == nil:
			return nil, fmt.Errorf("shard %d has been restored meanwhile", to.shard)
		case found.Series > 0:
			return &deletion.Request{Lookup: lookup, Below: bound.NextId}, nil
		}
		return nil, nil
	}
}

func lastEntriesOf(rounds ...*round) map[int]uint64 {
	entries := map[int]uint64{}
	for _, all := range rounds {
		for from, reply := range all.replies {
			entries[from.shard] = max(entries[from.shard], reply.Index)
		}
	}
	return entries
}

// DeleteSeries deletes the series of an encoded look-up, unless its range covers only a part of any, and says how many
// it has found. Like a backfill, it starts only if all replicas are in reach, and ends only when none shows those series.
// It waits for them for most of ctx's time. The steps of first are taken before anything goes, and may be repeated.
func (r *Router) DeleteSeries(ctx context.Context, lookup []byte, first ...func() error) (series int64, err error) {
	start := newHoldUp(ctx, r)
	rollCall := func() error { return r.rollCall("a deletion", slices.Collect(r.splits.Layout().All())) }
	atFirst, err := r.survey(ctx, lookup)
	for _, step := range append([]func() error{rollCall}, first...) {
		if err == nil && atFirst.straddler == nil {
			err = start.insist(step)
		}
	}
	if err == nil && atFirst.straddler == nil {
		err = start.vet(ctx, lookup, atFirst)
	}
	if failure.KindOf(err) == failure.Execution {
		return 0, failure.New(failure.Execution, "nothing was deleted: %v", err)
	} else if err != nil {
		return 0, failure.New(failure.Unavailable, "nothing was deleted: %v", err)
	}
	if s := atFirst.straddler; s != nil {
		return 0, onlyAPartOf(describeStraddler(s))
	}
	err = r.eraseSetAside(ctx, lookup, start.mayErase)
	if s, straddles := errors.AsType[setAsideStraddler](err); straddles {
		return 0, onlyAPartOf(s.Error())
	} else if err == nil {
		err = start.insist(rollCall)
	}
	var surveyed *round
	if err == nil {
		surveyed, err = r.survey(ctx, lookup) // Samples that were set aside may have been stored since the first.
	}
	if err != nil {
		return 0, failure.New(failure.Unavailable, "no stored series was deleted, so send the request again: %v", err)
	}
	bounds := surveyed
	if start.isLong() {
		bounds = atFirst
	}
	deleted, err := r.ask(ctx, deletion.MethodDelete, surveyed.among(lookup, bounds))
	if err == nil {
		end, _ := ctx.Deadline()
		err = r.insist(insistence{ctx: ctx, until: end}, func() error { return r.awaitShown("a deletion", lastEntriesOf(surveyed, deleted)) })
	}
	if err == nil && bounds == atFirst && deleted.series < surveyed.series && deleted.straddler == nil {
		err = errBegunSince
	}
	if err != nil {
		return deleted.series, failure.New(failure.Unavailable, "some series may have been deleted, and sending the request again will finish the job: %v", err)
	}
	if s := deleted.straddler; s != nil {
		return deleted.series, failure.New(failure.Execution, "a sample outside start and end has just been written to %s. Such series were kept, and the others deleted", describeStraddler(s))
	}
	return deleted.series, nil
}

func (r *Router) survey(ctx context.Context, lookup []byte) (*round, error) {
	return r.ask(ctx, deletion.MethodSurvey, func(owner) (*deletion.Request, error) { return &deletion.Request{Lookup: lookup}, nil })
}

func onlyAPartOf(series string) error {
	return failure.New(failure.BadData, "only whole series can be deleted, and start and end cover just a part of %s. Nothing was deleted: leave out start and end, or narrow match[]", series)
}

func describeStraddler(s *deletion.Straddler) string {
	at := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339Nano) }
	return fmt.Sprintf("%.2000s, which has had samples from %s to %s", s.Labels, at(s.First), at(s.Last))
}

// AwaitPurge returns once no replica's files have anything of the series that were deleted before the call,
// or from cluster version 3 on, of those that had expired or been refused.
func (r *Router) AwaitPurge(ctx context.Context) error {
	for begun := r.version() < version.V3; ; {
		var err error
		if !begun {
			err = r.beginPurge(ctx)
		}
		if begun = err == nil; begun {
			err = r.purged()
		}
		if err == nil {
			return nil
		}
		if sleep(ctx, probeInterval); ctx.Err() != nil {
			return failure.New(failure.Unavailable, "the purge goes on in the background: %v", err)
		}
	}
}

func (r *Router) purged() error {
	return r.everyReplica("a purge", slices.Collect(r.splits.Layout().All()), backfillTimeout, deletion.Purged)
}

// purgeLull is the time between two purges, in which all who wait for the first see its end.
const purgeLull = probeInterval + 200*time.Millisecond

// beginPurge fails while one is running, since each prolongs the last.
func (r *Router) beginPurge(ctx context.Context) error {
	if err := r.rollCall("a purge", slices.Collect(r.splits.Layout().All())); err != nil {
		return err
	}
	if err := r.purged(); err != nil {
		return err
	}
	sleep(ctx, purgeLull)
	begun, err := r.ask(ctx, deletion.MethodPurge, func(owner) (*deletion.Request, error) { return &deletion.Request{}, nil })
	if err != nil {
		return err
	}
	return r.awaitShown("a purge", lastEntriesOf(begun))
}
