package route

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/placement/placementpb"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// That a shard lacks a digest proves nothing: its leader may have been deposed, and the node's row may lack the window that has the
// series. That is harmless as long as the labels follow, since the shard then checks both. Whoever drops a series instead needs Vouch.

// Vouch sets Exists for each of some series, as of some time during the call. It finds those that have no permit, or whose permit proves old.
func (r *Router) Vouch(ctx context.Context, series []Series) error {
	for tries := 0; ; tries++ {
		if err := r.findUnpermitted(ctx, series); err != nil {
			return err
		}
		byShard := map[leader.Owner][]*Series{}
		for i := range series {
			if s := &series[i]; !s.vouched {
				byShard[s.Permit.To] = append(byShard[s.Permit.To], s)
			}
		}
		if len(byShard) == 0 {
			return nil
		}
		if tries > 1 && !sleep.For(ctx, leader.RetryPause) {
			return errLaterPlacement
		}
		var calls errgroup.Group
		for to, some := range byShard {
			calls.Go(func() error { return r.vouchIn(ctx, to, some) })
		}
		if err := calls.Wait(); err != nil {
			return err
		}
	}
}

func (r *Router) findUnpermitted(ctx context.Context, series []Series) error {
	var sought []Series
	for _, s := range series {
		if s.Permit == nil {
			sought = append(sought, s)
		}
	}
	if len(sought) == 0 {
		return nil
	}
	if _, err := r.Find(ctx, sought, nil, false); err != nil {
		return err
	}
	for i := range series {
		if series[i].Permit == nil {
			series[i], sought = sought[0], sought[1:]
		}
	}
	return nil
}

// vouchIn asks one shard about its series. It takes their permits away if the shard has split, or knows more of their keys.
func (r *Router) vouchIn(ctx context.Context, to leader.Owner, series []*Series) error {
	question, named := &write.LocateQuestion{Vouch: true, Epoch: series[0].Permit.epoch}, map[Permit]bool{}
	for _, s := range series {
		digest := samples.DigestOf(s.Labels)
		question.Digests = append(question.Digests, digest[:]...)
		if p := s.Permit; !named[*p] {
			row := &placementpb.Row{Id: p.id.Proto()}
			if p.row != nil {
				row = p.row.Proto()
			}
			named[*p], question.Epoch, question.Keys = true, min(question.Epoch, p.epoch), append(question.Keys, &write.Sought{Row: row})
		}
	}
	r.questions.Inc()
	var answer write.LocateAnswer
	err := r.leaders.Ask(ctx, to, write.MethodLocate, question, &answer)
	switch _, hasSplit := errors.AsType[leader.SplitError](err); {
	case hasSplit:
	case err != nil:
		return fmt.Errorf("shard %d did not say which series it has: %w", to.Shard, err)
	case answer.Fence != nil:
		r.Learn(answer.Fence)
	case len(answer.Present) != len(series):
		return errUnfitting
	default:
		for i, s := range series {
			s.Exists, s.vouched = answer.Present[i], true
		}
		return nil
	}
	for _, s := range series {
		s.Permit = nil
	}
	return nil
}
