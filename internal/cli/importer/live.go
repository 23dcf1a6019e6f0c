package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/fanoutdb/fanout/internal/cli/blocks"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// Every target has the metric witness, and no two servers have one of its values at one time. So a few
// of its series are enough to recognise a server's own live writes, whatever labels those have.
const (
	witness       = "scrape_duration_seconds"
	witnesses     = 16
	witnessWindow = time.Hour
)

// checkLiveLabels refuses Prometheus's own blocks if the cluster has their last scrapes under other labels than the
// import would give them. Such blocks lack the server's external labels, which are easily forgotten.
func (s *stream) checkLiveLabels(ctx context.Context) error {
	if s.blocks[0].Thanos.Source != "" || s.Overlap == Merge {
		return nil
	}
	last := s.whole()
	last.start = max(last.start, last.end-witnessWindow.Milliseconds())
	for _, b := range s.overlapping(last) {
		if err := s.checkWitnesses(ctx, b, last); err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) checkWitnesses(ctx context.Context, b *blocks.Block, within span) error {
	o, err := s.opened(ctx, b)
	if err != nil {
		return err
	}
	q, err := tsdb.NewBlockQuerier(o, within.start, within.end-1)
	if err != nil {
		return err
	}
	defer q.Close()
	set := q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, witness))
	for i := 0; i < witnesses && set.Next(); i++ {
		if err := s.checkWitness(ctx, s.newPiece(set.At(), s.external, ""), within); err != nil {
			return err
		}
	}
	return set.Err()
}

func (r *run) checkWitness(ctx context.Context, own piece, within span) error {
	var selector remoteread.Selector
	own.Labels().Range(func(l labels.Label) {
		selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, l.Name, own.name.Get(l.Name)))
	})
	stored, err := r.read(ctx, r.Stored, part{span: within, selector: selector}, labels.EmptyLabels())
	if err != nil {
		return fmt.Errorf("read what the cluster already has: %w", err)
	}
	var refusal error
	for _, live := range stored {
		var w writer
		offered, ownErr := w.decode([]piece{own}, false)
		has, liveErr := w.decode([]piece{{Series: live}}, true)
		if err := errors.Join(ownErr, liveErr); err != nil {
			return err
		}
		offered = slices.DeleteFunc(offered, sample.stale)
		if lacking, conflicting := compare(offered, has); len(conflicting) > 0 || len(lacking) == len(offered) {
			continue
		}
		if labels.Equal(live.Labels(), own.name) {
			return nil
		}
		external := labels.NewBuilder(live.Labels())
		own.Labels().Range(func(l labels.Label) { external.Del(l.Name) })
		refusal = fmt.Errorf("the cluster has this server's scrapes with the external labels %s, so with other labels they would count twice: "+
			"give exactly those in --label, with the server's replica label if it has one. To store both all the same, give --overlap=merge", external.Labels())
	}
	return refusal
}
