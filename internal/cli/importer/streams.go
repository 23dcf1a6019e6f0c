package importer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/blocks"
	"github.com/fanoutdb/fanout/internal/storage/place"
)

// Run imports the blocks of folders and buckets, as blocks.Survey finds them.
func Run(ctx context.Context, cfg Config, places []string) (Tally, error) {
	scratch, err := os.MkdirTemp("", "fanout-import")
	if err != nil {
		return Tally{}, err
	}
	defer os.RemoveAll(scratch)
	return with(cfg, func(r *run) error {
		found, err := r.survey(ctx, places, scratch)
		if err != nil || len(found) == 0 {
			return err
		}
		streams, err := r.sortIntoStreams(found, scratch)
		if err != nil {
			return err
		}
		for _, b := range found {
			if err := r.checkTenant(r.ownerOf(b)); err != nil {
				return err
			}
		}
		return r.resumably(digest(r.Target, places, r.Since), func(began time.Time) error {
			if err := r.checkRetention(max(r.Since, found[0].MinTime), began); err != nil {
				return err
			}
			for _, s := range streams {
				defer s.closeBefore(math.MaxInt64)
				if err := s.checkLiveLabels(ctx); err != nil {
					return err
				}
				if err := r.claim(ctx, s.tenant()); err != nil {
					return err
				}
			}
			total := weigh(found, span{r.Since, r.Until})
			return r.rehearsed(func() error {
				for _, s := range streams {
					if err := s.copyAll(ctx, began, total); err != nil {
						return err
					}
				}
				return nil
			})
		})
	})
}

func (r *run) survey(ctx context.Context, places []string, scratch string) ([]*blocks.Block, error) {
	survey := blocks.Survey{Scratch: scratch, Logger: r.Logger}
	for _, text := range places {
		at, err := typed.Place(text)
		if err != nil {
			return nil, err
		}
		in, err := place.Open(ctx, at)
		if err != nil {
			return nil, err
		}
		if err := survey.Add(ctx, in); err != nil {
			return nil, err
		}
	}
	found, err := survey.Blocks(r.Since, r.Until)
	r.tally.Gaps = survey.Gaps
	return found, err
}

// A stream is the blocks that have the same external labels, but for those of replicas. Only they can share a series.
type stream struct {
	*run
	external labels.Labels
	blocks   []*blocks.Block // oldest first
	replicas map[*blocks.Block]origin
	scratch  string

	opening sync.Mutex
	open    map[*blocks.Block]blocks.Open
}

// usualReplicaLabel matches the external labels that Thanos's manual, Mimir's and the operators give to replicas.
var usualReplicaLabel = regexp.MustCompile(`^(__replica__|(thanos_)?((prometheus|rule|ruler|receive|receiver)_)?replica)$`)

// externalLabels returns the labels that a block's series get, their origin, and the values of all the block's replica labels.
func (r *run) externalLabels(b *blocks.Block) (_ labels.Labels, from origin, replica string) {
	external := labels.NewBuilder(labels.EmptyLabels())
	labels.FromMap(b.Thanos.Labels).Range(func(l labels.Label) {
		switch {
		case usualReplicaLabel.MatchString(l.Name) || slices.Contains(r.replicaLabels, l.Name):
			replica += l.Value + "\x00"
			if strings.Contains(l.Name, "receive") {
				from.received = true
			} else {
				from.replica += l.Value + "\x00"
			}
		case !strings.HasPrefix(l.Name, "__"): // Those name a tenant, an ingester or a compactor's shard.
			external.Set(l.Name, l.Value)
		}
	})
	if r.TenantLabel != "" {
		external.Set(r.TenantLabel, cmp.Or(external.Get(r.TenantLabel), b.Tenant))
	}
	return external.Labels(), from, replica
}

// sortIntoStreams refuses blocks of different tenants or servers that no label would tell apart.
func (r *run) sortIntoStreams(found []*blocks.Block, scratch string) (streams []*stream, err error) {
	byLabels, firstOfReplica := map[string]*stream{}, map[[2]string]*blocks.Block{}
	for _, b := range found {
		external, from, replica := r.externalLabels(b)
		name := external.String()
		s := byLabels[name]
		if s == nil {
			s = &stream{run: r, external: external, scratch: scratch, replicas: map[*blocks.Block]origin{}, open: map[*blocks.Block]blocks.Open{}}
			byLabels[name] = s
			streams = append(streams, s)
		}
		s.blocks = append(s.blocks, b)
		s.replicas[b] = from

		first := cmp.Or(firstOfReplica[[2]string{name, replica}], b)
		firstOfReplica[[2]string{name, replica}] = first
		if first.Folder != b.Folder || first.Tenant != b.Tenant {
			return nil, fmt.Errorf("the series of %q (in %s) and %q (in %s) would be mixed: %s", first.Tenant, first.Folder, b.Tenant, b.Folder, keepApart)
		}
	}
	for name, value := range r.Labels {
		if !slices.ContainsFunc(streams, func(s *stream) bool { return cmp.Or(s.external.Get(name), value) == value }) {
			return nil, fmt.Errorf("no series would get --label %s=%q, since every block has its own, such as %q: choose another name", name, value, streams[0].external.Get(name))
		}
	}
	return streams, nil
}

const keepApart = "give --tenant-label NAME to put each folder's name in a label, or import one at a time, each with its own --label"

func (s *stream) id() string { return digest(s.Target, s.external, labels.FromMap(s.Labels)) }

// tenant is empty unless the blocks are as Cortex and Mimir upload them, with no label that says whose they are.
func (s *stream) tenant() string {
	if b := s.blocks[0]; isOfTenant(b, s.external, s.replicas[b]) {
		return b.Tenant
	}
	return ""
}

// weigh estimates how many samples some blocks have in a span. Their statistics may be missing.
func weigh(all []*blocks.Block, within span) (samples float64) {
	for _, b := range all {
		if overlap := min(b.MaxTime, within.end) - max(b.MinTime, within.start); overlap > 0 {
			samples += float64(b.Stats.NumSamples+1) * float64(overlap) / float64(b.MaxTime-b.MinTime)
		}
	}
	return samples
}

func (s *stream) overlapping(within span) []*blocks.Block {
	return slices.DeleteFunc(slices.Clone(s.blocks), func(b *blocks.Block) bool { return !b.Overlaps(within.start, within.end) })
}

// whole is the time that is imported of the stream.
func (s *stream) whole() span {
	newest := slices.MaxFunc(s.blocks, func(a, b *blocks.Block) int { return cmp.Compare(a.MaxTime, b.MaxTime) })
	return span{max(s.Since, s.blocks[0].MinTime), min(s.Until, newest.MaxTime)}
}

// copyAll copies the stream day by day. total is the weight of all streams.
func (s *stream) copyAll(ctx context.Context, began time.Time, total float64) error {
	defer s.closeBefore(math.MaxInt64)
	if !s.rehearsing {
		s.Logger.Info("importing", "externalLabels", s.external.String(), "blocks", len(s.blocks))
	}
	for _, d := range s.whole().days() {
		var ids []string
		for _, b := range s.overlapping(d) {
			ids = append(ids, b.ID)
		}
		if len(ids) == 0 {
			continue
		}
		from := source{id: s.id(), version: digest(s.attempt(began), ids, s.replicaLabels, s.Overlap == Merge), copy: s.copyBlocks, read: s.readBlocks, checkDay: s.checkDay}
		if err := s.copyDay(ctx, from, part{span: d, share: weigh(s.blocks, d) / total}); err != nil {
			return fmt.Errorf("copy the samples of %s from %s on: %w", s.blocks[0].Folder, formatTime(d.start), err)
		}
		s.closeBefore(d.end - dayMargin)
	}
	return nil
}

func (s *stream) readBlocks(ctx context.Context, p part) (pieces []piece, done func(), _ error) {
	var queriers []storage.Querier
	done = func() {
		for _, q := range queriers {
			q.Close()
		}
	}
	for _, b := range s.overlapping(p.span) {
		q, err := s.querier(ctx, b, p.span)
		if err != nil {
			return nil, done, err
		}
		queriers = append(queriers, q)
		set := q.Select(ctx, false, nil, slices.Clone(p.selector)...)
		for set.Next() {
			pieces = append(pieces, s.newPiece(set.At(), s.external, s.replicas[b]))
		}
		if err := set.Err(); err != nil {
			return nil, done, err
		}
	}
	return pieces, done, nil
}

// opened returns a block, which stays open for later days.
func (s *stream) opened(ctx context.Context, b *blocks.Block) (o blocks.Open, err error) {
	s.opening.Lock()
	defer s.opening.Unlock()
	if o, ok := s.open[b]; ok {
		return o, nil
	}
	if o, err = b.Open(ctx, s.scratch); err == nil {
		s.open[b] = o
	}
	return o, err
}

func (s *stream) closeBefore(t int64) {
	for b, o := range s.open {
		if b.MaxTime <= t {
			_ = o.Close() // It was only read, and the scratch folder goes in the end.
			delete(s.open, b)
		}
	}
}
