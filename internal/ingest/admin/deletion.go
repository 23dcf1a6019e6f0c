package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/ha/client"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
)

// A round is the replies of the shards' leaders to one step of a deletion.
type round struct {
	mu        sync.Mutex
	replies   map[leader.Owner]*deletion.Reply
	series    int64
	straddler *deletion.Straddler
}

// ask sends each shard the request that there is for it, if any, and gathers the replies.
func (c *Client) ask(ctx context.Context, method string, requestFor func(leader.Owner) (*deletion.Request, error)) (*round, error) {
	all := &round{replies: map[leader.Owner]*deletion.Reply{}}
	err := leader.EveryOwner(c.leaders.Splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to leader.Owner) error {
		request, err := requestFor(to)
		if request == nil {
			return err
		}
		reply := new(deletion.Reply)
		ctx, cancel := context.WithTimeout(ctx, leader.ReplicasTimeout)
		defer cancel()
		if err := c.leaders.Ask(ctx, to, method, request, reply); err != nil {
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
func (all *round) of(to leader.Owner) *deletion.Reply {
	if reply, ok := all.replies[to]; ok {
		return reply
	}
	for from, reply := range all.replies {
		if from.Hashes.Covers(to.Hashes) {
			return reply
		}
	}
	return nil
}

// among returns the requests for the shards that have series in this survey. They cover only the ids that bounds saw.
func (all *round) among(lookup []byte, bounds *round) func(leader.Owner) (*deletion.Request, error) {
	return func(to leader.Owner) (*deletion.Request, error) {
		switch found, bound := all.of(to), bounds.of(to); {
		case found == nil || bound == nil:
			return nil, fmt.Errorf("shard %d has been restored meanwhile", to.Shard)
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
			entries[from.Shard] = max(entries[from.Shard], reply.Index)
		}
	}
	return entries
}

// DeleteSeries deletes the series of an encoded look-up, unless its range covers only a part of any, and says how many
// it has found. Like a backfill, it starts only if all replicas are in reach, and ends only when none shows those series.
// It waits for them for most of ctx's time.
func (c *Client) DeleteSeries(ctx context.Context, lookup []byte) (series int64, err error) {
	start := newHoldUp(ctx, c)
	rollCall := func() error { return c.leaders.RollCall("a deletion", slices.Collect(c.leaders.Splits.Layout().All())) }
	atFirst, err := c.survey(ctx, lookup)
	if err == nil && atFirst.straddler == nil {
		err = start.insist(rollCall)
	}
	if err == nil && atFirst.straddler == nil {
		err = start.vet(ctx, lookup, atFirst)
	}
	if kind := failure.KindOf(err); kind == failure.Execution || kind == failure.BadData {
		return 0, failure.New(kind, "nothing was deleted: %v", err)
	} else if err != nil {
		return 0, failure.New(failure.Unavailable, "nothing was deleted: %v", err)
	}
	if s := atFirst.straddler; s != nil {
		return 0, onlyAPartOf(describeStraddler(s))
	}
	err = c.setAside.Erase(ctx, lookup, start.mayErase)
	if s, straddles := errors.AsType[client.Straddler](err); straddles {
		return 0, onlyAPartOf(s.Error())
	} else if err == nil {
		err = start.insist(rollCall)
	}
	var surveyed *round
	if err == nil {
		surveyed, err = c.survey(ctx, lookup) // Samples that were set aside may have been stored since the first.
	}
	if err != nil {
		return 0, failure.New(failure.Unavailable, "no stored series was deleted, so send the request again: %v", err)
	}
	bounds := surveyed
	if start.isLong() {
		bounds = atFirst
	}
	deleted, err := c.ask(ctx, deletion.MethodDelete, surveyed.among(lookup, bounds))
	if err == nil {
		end, _ := ctx.Deadline()
		err = c.leaders.Insist(leader.Insistence{Ctx: ctx, Until: end}, func() error { return c.leaders.AwaitShown("a deletion", lastEntriesOf(surveyed, deleted)) })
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

func (c *Client) survey(ctx context.Context, lookup []byte) (*round, error) {
	return c.ask(ctx, deletion.MethodSurvey, func(leader.Owner) (*deletion.Request, error) { return &deletion.Request{Lookup: lookup}, nil })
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
func (c *Client) AwaitPurge(ctx context.Context) error {
	for begun := c.version() < version.V3; ; {
		var err error
		if !begun {
			err = c.beginPurge(ctx)
		}
		if begun = err == nil; begun {
			err = c.purged()
		}
		if err == nil {
			return nil
		}
		if sleep.For(ctx, leader.ProbeInterval); ctx.Err() != nil {
			return failure.New(failure.Unavailable, "the purge goes on in the background: %v", err)
		}
	}
}

func (c *Client) purged() error {
	return c.leaders.EveryReplica("a purge", slices.Collect(c.leaders.Splits.Layout().All()), leader.ReplicasTimeout, deletion.Purged)
}

// purgeLull is the time between two purges, in which all who wait for the first see its end.
const purgeLull = leader.ProbeInterval + 200*time.Millisecond

// beginPurge fails while one is running, since each prolongs the last.
func (c *Client) beginPurge(ctx context.Context) error {
	if err := c.leaders.RollCall("a purge", slices.Collect(c.leaders.Splits.Layout().All())); err != nil {
		return err
	}
	if err := c.purged(); err != nil {
		return err
	}
	sleep.For(ctx, purgeLull)
	begun, err := c.ask(ctx, deletion.MethodPurge, func(leader.Owner) (*deletion.Request, error) { return &deletion.Request{}, nil })
	if err != nil {
		return err
	}
	return c.leaders.AwaitShown("a purge", lastEntriesOf(begun))
}
