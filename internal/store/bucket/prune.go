package bucket

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// An object is deleted only on proof that the cluster will never list it. The pruner lists the bucket, and then has each shard commit a
// fence and say what it lists. An upload that had begun by then cannot be listed past the fence. The answers must cover all hashes.
// Each replica also says which stubs it has, since it may have yet to swap them.

const (
	// The pruner looks four times within the delay, as far as these allow.
	shortestPrunePeriod, longestPrunePeriod = 2 * time.Second, time.Hour
	requestsAtOnce                          = 16
	// listBytes stands for the size of a list of all objects, which sets how long it may take.
	listBytes = 100 << 20
)

// A pruner works while the store leads the deciding shard. Two at once do no harm, since each has its own proof.
type pruner struct {
	*Worker
	next   time.Time
	retry  pause
	blamed []string // the others' claims that it has last logged
}

func (p *pruner) look() {
	r, err := p.Serving(settings.DecidingShard)
	if err != nil || r.Cold() == nil || !leads(&r) || time.Now().Before(p.next) || !p.retry.isOver() {
		return
	}
	period := min(max(p.DeleteDelay/4, shortestPrunePeriod), longestPrunePeriod)
	if err := p.prune(p.ctx, &r); err != nil {
		p.retry = p.retry.longer(period)
		p.fail("prune", "unused objects stay in the bucket for now", err)
		return
	}
	p.next, p.retry = time.Now().Add(period), pause{}
}

func (p *pruner) prune(ctx context.Context, r *shard.Replica) error {
	if err := p.checkOrMark(ctx); err != nil {
		return err
	}
	stored, err := p.list(ctx, p.clusterName()+"/")
	if err != nil {
		return err
	}
	ownKey := p.claimsKey(r.Status().History)
	old, others, err := p.readClaims(ctx, ownKey)
	if err != nil {
		return err
	}
	found, err := p.survey(ctx, false)
	if err != nil {
		return err
	}
	own := claims{Keys: slices.Sorted(maps.Keys(found.used)), Made: old.made(found.used, stored, len(others.twins) > 0 || others.err != nil), Unused: map[string]time.Time{}}
	maps.DeleteFunc(stored, func(key string, _ int64) bool { return found.used[key] || !IsKey(key) && !leftoverKey.MatchString(key) })
	p.blame(others.spare(stored, own.Made))

	status := r.Status()
	now := time.UnixMilli(status.Now) // which no one wall clock can move
	var ripe []string
	for key := range stored {
		since, known := old.Unused[key]
		if !known || since.After(now) {
			since = now
		}
		if own.Unused[key] = since; now.Sub(since) >= p.DeleteDelay+time.Duration(status.Gap.Millis)*time.Millisecond {
			ripe = append(ripe, key)
		}
	}
	if !own.equal(old) {
		if err := p.writeClaims(ctx, ownKey, own); err != nil {
			return err
		}
	}
	if len(ripe) == 0 || others.err != nil {
		return others.err
	}
	if found, err = p.survey(ctx, true); err != nil {
		return err
	}
	return p.remove(ctx, slices.DeleteFunc(ripe, func(key string) bool { return found.used[key] }))
}

// blame logs whose claims keep objects, unless it has last logged the same.
func (p *pruner) blame(files []string) {
	if !slices.Equal(files, p.blamed) && len(files) > 0 {
		p.Logger.Warn("objects that this cluster does not need are kept for another, or for this one from before a restore or recovery; if that is gone for good, delete its claims from the bucket", "claims", files)
	}
	p.blamed = files
}

func (p *pruner) list(ctx context.Context, prefix string) (map[string]int64, error) {
	found := make(chan map[string]int64, 1)
	err := request(ctx, listBytes, func(ctx context.Context) error {
		sizes, err := p.Place.List(ctx, prefix)
		if err == nil {
			found <- sizes
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return <-found, nil
}

func (p *pruner) remove(ctx context.Context, keys []string) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(requestsAtOnce)
	for _, key := range keys {
		all.Go(func() error {
			err := request(ctx, 0, func(ctx context.Context) error { return p.Place.Remove(ctx, key) })
			if err == nil {
				p.deleted.Inc()
			}
			return err
		})
	}
	return all.Wait()
}
