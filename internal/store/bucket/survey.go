package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// surveyWait is for each store.
const surveyWait = 10 * time.Second

// findings are what the stores of all shards say.
type findings struct {
	used   map[string]bool // the keys that the shards and their replicas need
	marked bool            // some store has seen the marker
}

// survey asks every shard. A shard that has yet to split off does not answer, and need not.
func (k *Worker) survey(ctx context.Context, fence bool) (findings, error) {
	var mu sync.Mutex
	var answers []*shardpb.Survey
	var problem error
	var all errgroup.Group
	all.SetLimit(requestsAtOnce)
	for id, stores := range k.Topology().Shards {
		all.Go(func() error {
			answer, err := k.ask(ctx, id, stores, fence)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				problem = fmt.Errorf("shard %d: %w", id, err)
			} else {
				answers = append(answers, answer)
			}
			return nil
		})
	}
	_ = all.Wait()
	slices.SortFunc(answers, func(a, b *shardpb.Survey) int { return cmp.Compare(a.FirstHash, b.FirstHash) })
	found, next, whole := findings{used: map[string]bool{}}, uint64(0), false
	for _, s := range answers {
		if s.FirstHash <= next {
			next, whole = max(next, s.LastHash+1), whole || s.LastHash == math.MaxUint64
		}
		for _, key := range s.Keys {
			found.used[key] = true
		}
		found.marked = found.marked || s.Marked
	}
	if !whole {
		return findings{}, errors.Join(errors.New("not all shards have said which objects they need"), problem)
	}
	return found, nil
}

// ask returns what a shard's stores say together. With fence all must answer, and the leader must be among them.
func (k *Worker) ask(ctx context.Context, id int, stores []string, fence bool) (all *shardpb.Survey, problem error) {
	call, keys := wire.Marshal(&shardpb.BucketCall{Shard: uint32(id), Fence: fence}), map[string]bool{}
	marked := false
	for _, store := range stores {
		answer, err := k.askStore(ctx, store, call)
		if err != nil {
			problem = fmt.Errorf("%s: %w", store, err)
			continue
		}
		for _, key := range answer.Keys {
			keys[key] = true
		}
		marked = marked || answer.Marked
		if answer.Fenced == fence {
			all = answer
		}
	}
	if all == nil || fence && problem != nil {
		return nil, cmp.Or(problem, errors.New("none of its stores leads it"))
	}
	all.Keys, all.Marked = slices.Collect(maps.Keys(keys)), marked
	return all, nil
}

func (k *Worker) askStore(ctx context.Context, store string, call []byte) (_ *shardpb.Survey, err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	var reply []byte
	if store == k.Name {
		reply, err = k.Answer(ctx, call)
	} else {
		reply, err = k.Call(ctx, store, call)
	}
	answer := new(shardpb.Survey)
	return answer, cmp.Or(err, wire.Unmarshal(reply, answer))
}
