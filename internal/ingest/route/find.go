package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Series is one whose shard must be found.
type Series struct {
	Labels []byte // as samples.AppendKey writes them

	// Find sets the rest.
	Place      topology.Hash
	Permit     *Permit
	Absent     bool // all candidates have said that they have no kin
	hash       topology.Hash
	target     Target
	generation int  // of Place
	found      bool // a shard has said that it has kin

	Exists, vouched bool // see Vouch
}

// A sought key has the series of one key that a search is for.
type sought struct {
	key    placement.Key
	series []*Series
	waives bool // see Permit

	// These are of one attempt.
	absent int // the series that are asked about, and not yet found
	id     placement.ID
	row    *placement.Row
}

func byKey(series []Series) (keys []*sought) {
	found, placer := map[placement.Key]*sought{}, samples.KeyPlacer{}
	for i := range series {
		s, p := &series[i], placer.Of(series[i].Labels)
		s.hash, s.target = p.Hash, targetOf(p.Key, s.Labels)
		k := found[p.Key]
		if k == nil {
			k = &sought{key: p.Key}
			found[p.Key], keys = k, append(keys, k)
		}
		k.series = append(k.series, s)
	}
	return keys
}

// distinct counts the key's series. A message may name one many times, as OTLP does for each point.
func (k *sought) distinct() int64 {
	seen := map[uint64]struct{}{}
	for _, s := range k.series {
		seen[xxhash.Sum64(s.Labels)] = struct{}{}
	}
	return int64(len(seen))
}

// Findings are what a search has learned beside places.
type Findings struct {
	New       bool             // some series may be new
	Deletions map[int]Deletion // by shard, of those that were asked and have had one
	unsure    bool             // some shard's answer was provisional
}

var (
	errUnsure         = errors.New("series have been deleted or have expired, and new ones can begin only once every shard has a leader to hear of that")
	errLaterPlacement = errors.New("the shards go by a later placement than this node could get")
	errUnfitting      = errors.New("a leader's answer does not fit the question")
)

// Find gives each series a place and a permit. It opens their keys, has room made for those that a shard has turned
// back, and asks the candidates. Only for the first two does it call the deciding shard: see NeedsDecider.
// If thorough is set, it hears every candidate, and so of all their deletions.
func (r *Router) Find(ctx context.Context, series []Series, crowds Crowds, thorough bool) (Findings, error) {
	all := Findings{Deletions: map[int]Deletion{}}
	keys := byKey(series)
	if err := r.widen(ctx, keys, crowds); err != nil {
		return all, err
	}
	for len(keys) > 0 {
		if err := r.open(ctx, keys); err != nil {
			return all, err
		}
		table, layout := r.rows.Table(), r.leaders.Splits.Layout()
		var err error
		keys, err = r.locate(ctx, table, layout, keys, thorough, &all)
		if len(keys) > 0 && table == r.rows.Table() && layout == r.leaders.Splits.Layout() && !sleep.For(ctx, leader.RetryPause) {
			err = errLaterPlacement
		}
		if err != nil && all.unsure {
			err = errUnsure
		}
		if err != nil {
			return all, err
		}
	}
	return all, nil
}

// NeedsDecider reports whether the search for a series would call the deciding shard. Others should not wait for that.
func (r *Router) NeedsDecider(labels []byte, crowds Crowds) bool {
	id, _, known := rowOf(r.rows.Table(), samples.PlacementKeyOf(labels))
	return !known || crowds[id] != nil
}

func (r *Router) open(ctx context.Context, keys []*sought) error {
	if r.laterEpoch.Load() {
		if err := r.rows.Ask(ctx, nil); err != nil {
			return err
		}
		r.laterEpoch.Store(false)
	}
	var needs []placement.Need
	table := r.rows.Table()
	for _, k := range keys {
		if id, _, known := rowOf(table, k.key); !known {
			needs = append(needs, placement.Need{ID: id, Waiting: k.distinct()})
		}
	}
	if needs == nil {
		return nil
	}
	return r.rows.Ask(ctx, needs)
}

// Crowds are the keys for whose new series some shard has had no room. They are not modified once a search has them.
type Crowds map[placement.ID]*placement.Need

// With takes in a record that a shard has turned back, given its series' permit, which may be nil. So may c.
func (c Crowds) With(p *Permit, reason write.Reason, fence *write.Fence) Crowds {
	if reason == write.Elsewhere || p == nil || p.row == nil {
		return c
	}
	if c == nil {
		c = Crowds{}
	}
	need := c[p.id]
	if need == nil || p.row.Follows(need.Row) || reason == write.Full && !need.Full {
		need = &placement.Need{ID: p.id, Row: p.row, Owned: p.To.Hashes, Full: reason == write.Full}
		for _, count := range fence.GetCrowded() {
			if placement.IDOf(count.Id) == p.id {
				need.Active = count.Series
			}
		}
		c[p.id] = need
	}
	return c
}

// widenPatience outlasts an election. Once the deciding shard has been silent for that long, nobody waits for it for as long again.
const widenPatience = 2 * time.Second

var errNoWindow = errors.New("a job's shards have no room for its new series, and shard 0 did not give it others")

// widen asks for more room. A key that gets none waives its quota, which so only ever delays. A limit on series cannot be waived.
// The deciding shard always has another window for a key that meets one, so the series must wait for that.
func (r *Router) widen(ctx context.Context, keys []*sought, crowds Crowds) error {
	isStuck := func(k *sought) bool {
		id, row, _ := rowOf(r.rows.Table(), k.key)
		return crowds[id] != nil && !row.Follows(crowds[id].Row)
	}
	var needs []placement.Need
	for _, k := range keys {
		if isStuck(k) {
			need := *crowds[k.key.ID()]
			need.Waiting = k.distinct()
			needs = append(needs, need)
		}
	}
	if needs != nil {
		r.askPatiently(ctx, needs)
	}
	for _, k := range keys {
		if k.waives = isStuck(k); k.waives && crowds[k.key.ID()].Full {
			return errNoWindow
		}
	}
	return nil
}

func (r *Router) askPatiently(ctx context.Context, needs []placement.Need) {
	if until := r.muteUntil.Load(); until != nil && time.Now().Before(*until) {
		return
	}
	asking, cancel := context.WithTimeout(ctx, widenPatience)
	defer cancel()
	if r.rows.Ask(asking, needs) != nil && ctx.Err() == nil {
		r.muteUntil.Store(new(time.Now().Add(widenPatience)))
	}
}

// locate makes one attempt, by one table and one layout, and returns the keys that need another.
func (r *Router) locate(ctx context.Context, table *placement.Table, layout *topology.Layout, keys []*sought, thorough bool, all *Findings) (again []*sought, _ error) {
	questions, failed := map[int]*question{}, map[*sought]bool{}
	for _, k := range keys {
		var known bool
		k.id, k.row, known = rowOf(table, k.key)
		if failed[k] = !known; known {
			k.addTo(questions, table.Epoch, layout)
		}
	}
	ctx, withdraw := context.WithCancel(ctx)
	defer withdraw()
	done := make(chan *question, len(questions))
	for _, q := range questions {
		q.done = done
		r.inquiryOf(lane{shard: q.to.Shard}).submit(ctx, q)
	}
	unsure := map[*sought]bool{}
	// A shard that has kin settles the matter, so series that exist wait for no other candidate.
	isOpen := func(k *sought) bool { return k.absent > 0 && !failed[k] }
	for len(questions) > 0 && (thorough || slices.ContainsFunc(keys, isOpen)) {
		var q *question
		select {
		case q = <-done:
		case <-ctx.Done():
			shard := slices.Min(slices.Collect(maps.Keys(questions)))
			return nil, fmt.Errorf("shard %d did not say which series it has: %w", shard, cmp.Or(r.inquiryOf(lane{shard: shard}).lastProblem(), ctx.Err()))
		}
		delete(questions, q.to.Shard)
		if q.deletion.At != 0 {
			all.Deletions[q.to.Shard] = q.deletion
		}
		for _, about := range q.keys {
			failed[about.key] = failed[about.key] || about.present == nil
			unsure[about.key] = unsure[about.key] || q.provisional
			about.key.takeAnswer(about, q.to)
		}
	}
	for _, k := range keys {
		if failed[k] || unsure[k] && k.absent > 0 {
			all.unsure = all.unsure || !failed[k]
			again = append(again, k)
		} else {
			all.New = r.conclude(k, table.Epoch, layout) || all.New
		}
	}
	return again, nil
}

// addTo places the key's series in its newest window, and has all candidates asked about those that have several.
func (k *sought) addTo(questions map[int]*question, epoch uint64, layout *topology.Layout) {
	slices.SortFunc(k.series, func(a, b *Series) int {
		return cmp.Or(cmp.Compare(a.target.Hash, b.target.Hash), cmp.Compare(a.hash, b.hash))
	})
	k.absent = 0
	for i, s := range k.series {
		place, sole := solePlace(k.row, s.hash, layout)
		s.Place, s.generation, s.found, s.Absent = place, k.row.Generations()-1, false, !sole
		if !sole {
			k.absent++
		}
		if sole || i > 0 && k.series[i-1].hash == s.hash {
			continue
		}
		for _, w := range k.row.Windows {
			shard := layout.Owner(w.Place(s.hash))
			if questions[shard] == nil {
				questions[shard] = &question{to: leader.OwnerIn(layout, shard), epoch: epoch}
			}
			questions[shard].add(k, int32(i), s.hash)
		}
	}
}

// takeAnswer places the series of which a shard has kin. Of that shard's places it takes the oldest, as a split does.
func (k *sought) takeAnswer(about *aboutKey, from leader.Owner) {
	for n, present := range about.present {
		if !present {
			continue
		}
		hash := topology.Hash(about.hashes[n])
		generation := slices.IndexFunc(k.row.Windows, func(w placement.Window) bool { return from.Hashes.Has(w.Place(hash)) })
		for i := int(about.series[n]); i < len(k.series) && k.series[i].hash == hash; i++ {
			s := k.series[i]
			if s.Absent {
				k.absent--
			}
			s.Place, s.generation, s.found, s.Absent = k.row.Windows[generation].Place(hash), generation, true, false
		}
	}
}

// conclude gives out a key's permits, and reports whether any of its series was not found.
func (r *Router) conclude(k *sought, epoch uint64, layout *topology.Layout) bool {
	permits, found := map[int]*Permit{}, 0
	for _, s := range k.series {
		shard := layout.Owner(s.Place)
		if permits[shard] == nil {
			permits[shard] = &Permit{To: leader.OwnerIn(layout, shard), id: k.id, row: k.row, epoch: epoch, waives: k.waives}
		}
		if s.Permit = permits[shard]; s.found {
			found++
		}
	}
	if k.row.Generations() > 1 {
		r.sought.WithLabelValues("true").Add(float64(found))
		r.sought.WithLabelValues("false").Add(float64(len(k.series) - found))
		for hints, rest := r.hintsForWriting(), k.series; hints != nil && len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].target == rest[0].target {
				n++
			}
			hints.learn(k.row, rest[:n])
			rest = rest[n:]
		}
	}
	return found < len(k.series)
}
