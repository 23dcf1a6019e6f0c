package bucket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// An object is deleted only on proof that the cluster will never list it. The pruner lists the bucket, and then has each shard commit a
// fence and say what it lists. An upload that had begun by then cannot be listed past the fence. The answers must cover all hashes.
// Each replica also says which stubs it has, since it may have yet to swap them.
//
// A cluster that was restored from a backup uses the objects of the one that was backed up, which may still run. So each cluster, and each
// history of one, keeps a file of claims in the bucket. A pruner deletes only in its own cluster's folder, and nothing that another claims.

const (
	claimsPrefix, claimsSuffix = "claims/", ".json.gz"
	// The pruner looks four times within the delay, as far as these allow.
	shortestPrunePeriod, longestPrunePeriod = 2 * time.Second, time.Hour
	surveyWait                              = 10 * time.Second // for each store
	requestsAtOnce                          = 16
	// listBytes stands for the size of a list of all objects, which sets how long it may take.
	listBytes = 100 << 20
)

// claims is such a file.
type claims struct {
	Keys   []string             // that the cluster's shards list
	Unused map[string]time.Time // the objects that nobody has claimed since then
}

// encode packs the claims, which also gives them a checksum. It has only strings and times, and so cannot fail.
func (c claims) encode() []byte {
	var text bytes.Buffer
	packed := gzip.NewWriter(&text)
	e := json.NewEncoder(packed)
	e.SetIndent("", " ")
	_, _ = e.Encode(c), packed.Close()
	return text.Bytes()
}

func decodeClaims(packed io.Reader) (c claims, _ error) {
	unpacked, err := gzip.NewReader(packed)
	if err != nil {
		return c, err
	}
	text, err := io.ReadAll(unpacked)
	if err != nil {
		return c, err
	}
	err = json.Unmarshal(text, &c)
	return c, err
}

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
	ownKey := fmt.Sprintf("%s%s-%016x%s", claimsPrefix, p.clusterName(), r.Status().History, claimsSuffix)
	stored, err := p.list(ctx, p.clusterName()+"/")
	if err != nil {
		return err
	}
	used, err := p.survey(ctx, false)
	if err != nil {
		return err
	}
	if err := p.checkMarker(ctx, len(used) > 0); err != nil {
		return err
	}
	maps.DeleteFunc(stored, func(key string, _ int64) bool { return used[key] || !IsKey(key) && !leftoverKey.MatchString(key) })
	old, othersErr := p.readClaims(ctx, ownKey, stored)
	if old == nil {
		return othersErr
	}
	own, now := claims{Keys: slices.Sorted(maps.Keys(used)), Unused: map[string]time.Time{}}, p.Now()
	var ripe []string
	for key := range stored {
		since, known := old.Unused[key]
		if !known || since.After(now) {
			since = now
		}
		if own.Unused[key] = since; now.Sub(since) >= p.DeleteDelay {
			ripe = append(ripe, key)
		}
	}
	if !slices.Equal(own.Keys, old.Keys) || !maps.EqualFunc(own.Unused, old.Unused, time.Time.Equal) {
		text := own.encode()
		if err := request(ctx, int64(len(text)), func(ctx context.Context) error {
			return p.Place.Put(ctx, ownKey, bytes.NewReader(text), int64(len(text)))
		}); err != nil {
			return err
		}
	}
	if len(ripe) == 0 || othersErr != nil {
		return othersErr
	}
	if used, err = p.survey(ctx, true); err != nil {
		return err
	}
	return p.remove(ctx, slices.DeleteFunc(ripe, func(key string) bool { return used[key] }))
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

// readClaims returns the pruner's own, unless it cannot read them. It takes those of others out of some keys, and fails if it cannot read all.
func (p *pruner) readClaims(ctx context.Context, ownKey string, unused map[string]int64) (own *claims, othersErr error) {
	files, err := p.list(ctx, claimsPrefix)
	if err != nil {
		return nil, err
	}
	own = new(claims)
	var blamed []string
	for _, key := range slices.Sorted(maps.Keys(files)) {
		if !strings.HasSuffix(key, claimsSuffix) {
			continue
		}
		text := new(bytes.Buffer)
		err := request(ctx, files[key], func(ctx context.Context) error {
			text.Reset()
			return p.Place.Get(ctx, key, text)
		})
		if err != nil {
			return nil, err
		}
		switch c, err := decodeClaims(text); {
		case key == ownKey:
			own = &c // If it is damaged, the delays begin again.
		case err != nil:
			othersErr = fmt.Errorf("another cluster's claims cannot be read: %s: %w", key, err)
		default:
			before := len(unused)
			for _, claimed := range c.Keys {
				delete(unused, claimed)
			}
			if len(unused) < before {
				blamed = append(blamed, key)
			}
		}
	}
	if !slices.Equal(blamed, p.blamed) && len(blamed) > 0 {
		p.Logger.Warn("objects that this cluster no longer needs are kept for another, or for this one from before a restore or recovery; if that is gone for good, delete its claims from the bucket", "claims", blamed)
	}
	p.blamed = blamed
	return own, othersErr
}

// survey returns the keys that the cluster's shards and replicas need. A shard that has yet to split off does not answer, and need not.
func (p *pruner) survey(ctx context.Context, fence bool) (map[string]bool, error) {
	var mu sync.Mutex
	var answers []*shardpb.Survey
	var problem error
	var all errgroup.Group
	all.SetLimit(requestsAtOnce)
	for id, stores := range p.Topology().Shards {
		all.Go(func() error {
			answer, err := p.ask(ctx, id, stores, fence)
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
	used, next, whole := map[string]bool{}, uint64(0), false
	for _, s := range answers {
		if s.FirstHash <= next {
			next, whole = max(next, s.LastHash+1), whole || s.LastHash == math.MaxUint64
		}
		for _, key := range s.Keys {
			used[key] = true
		}
	}
	if !whole {
		return nil, errors.Join(errors.New("not all shards have said which objects they need"), problem)
	}
	return used, nil
}

// ask returns what a shard's stores say together. With fence all must answer, and the leader must be among them.
func (p *pruner) ask(ctx context.Context, id int, stores []string, fence bool) (all *shardpb.Survey, problem error) {
	call, keys := wire.Marshal(&shardpb.BucketCall{Shard: uint32(id), Fence: fence}), map[string]bool{}
	for _, store := range stores {
		answer, err := p.askStore(ctx, store, call)
		if err != nil {
			problem = fmt.Errorf("%s: %w", store, err)
			continue
		}
		for _, key := range answer.Keys {
			keys[key] = true
		}
		if answer.Fenced == fence {
			all = answer
		}
	}
	if all == nil || fence && problem != nil {
		return nil, cmp.Or(problem, errors.New("none of its stores leads it"))
	}
	all.Keys = slices.Collect(maps.Keys(keys))
	return all, nil
}

func (p *pruner) askStore(ctx context.Context, store string, call []byte) (_ *shardpb.Survey, err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	var reply []byte
	if store == p.Name {
		reply, err = p.Answer(ctx, call)
	} else {
		reply, err = p.Call(ctx, store, call)
	}
	answer := new(shardpb.Survey)
	return answer, cmp.Or(err, wire.Unmarshal(reply, answer))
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
