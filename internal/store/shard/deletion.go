package shard

import (
	"cmp"
	"context"
	"maps"
	"math"
	"runtime/debug"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// The leader matches the selectors of a deletion, and its entry lists ids. Applying it checks only that each
// series still lies within the range, since samples may have come in between.

var _ replica.Eraser = (*Machine)(nil)

// mostDeletedWords keeps a deletion within one log entry.
const mostDeletedWords = replica.MaxEntryBytes / 16

// A Deletion says which series to delete: one tenant's that match any of some selectors, and have no sample outside [MinT, MaxT].
type Deletion struct {
	Tenant     tenant.Scope
	Selectors  [][]*labels.Matcher
	MinT, MaxT int64
}

// lastDeletion is the last entry that deleted series, or zero. A split raises its index too: see deletionPart.
type lastDeletion struct {
	index uint64
	stamp int64
}

func (m *Machine) ErasedAt() uint64 { return m.lastDeletion.Load().index }

// DeletedAt returns the stamp of the last entry that deleted series, or 0.
func (r *Replica) DeletedAt() int64 { return r.machine.lastDeletion.Load().stamp }

// Purging reports whether the replica's files, its log or its snapshots may still have anything of a deleted series.
func (r *Replica) Purging() bool {
	return r.machine.db.Purging() || r.group.Status().ErasedThrough != r.machine.ErasedAt() || r.group.HasUnpurgedCopies() || r.machine.purgingCold()
}

// Survey says what a deletion would do, after every write that was acknowledged before the call. Unless below is 0, it looks only at lower ids.
func (r *Replica) Survey(ctx context.Context, d Deletion, below samples.ID, account *budget.Account) (*deletion.Reply, error) {
	reply, _, err := r.survey(ctx, d, cmp.Or(below, math.MaxUint32), account)
	return reply, err
}

// Delete carries out a deletion among the series below some id. After an error it may still take effect.
func (r *Replica) Delete(ctx context.Context, hashes topology.Range, d Deletion, below samples.ID, account *budget.Account) (*deletion.Reply, error) {
	contents := r.machine.db.Contents()
	reply, body, err := r.survey(ctx, d, below, account)
	if err != nil || reply.Series == 0 {
		return reply, err
	}
	entry := r.machine.commandFor(hashes, kindDeletion, body)
	if r.machine.db.Contents() != contents { // The entry's numbering may not be that of its ids.
		return nil, failure.New(failure.Unavailable, "shard %d: %w", r.ID, errReplaced)
	}
	result, err := r.propose(ctx, entry)
	if err != nil {
		return nil, err
	}
	reply.Moved, reply.Index, reply.Series = result.receipt.Moved, result.receipt.Index, result.deleted.GetSeries()
	if reply.Straddler == nil {
		reply.Straddler = result.deleted.GetStraddler()
	}
	return reply, nil
}

func (r *Replica) survey(ctx context.Context, d Deletion, below samples.ID, account *budget.Account) (*deletion.Reply, *shardpb.Deletion, error) {
	applied, err := r.ReadIndex(ctx)
	if err != nil {
		return nil, nil, err
	}
	reply, body, err := r.machine.survey(d, below, account)
	if isCorrupt(err) || err == errReplaced {
		err = failure.New(failure.Unavailable, "shard %d: %w", r.ID, err)
	}
	if err != nil {
		return nil, nil, err
	}
	reply.Index = max(applied, r.Written()) // A copy of the call may have deleted the series since the read index.
	return reply, body, nil
}

// survey returns what a deletion would do among the series below some id, and the body of its entry.
func (m *Machine) survey(d Deletion, below samples.ID, account *budget.Account) (_ *deletion.Reply, _ *shardpb.Deletion, err error) {
	next := m.shownIDs.Load().next
	view := m.db.View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	if view.Generation().Next < next {
		return nil, nil, errReplaced
	}
	view.ShowTo(d.Tenant)
	const copies = 6 // of the set: two while it grows, the body's lists, and the entry
	if err := account.Reserve(copies * index.SetBytes(next)); err != nil {
		return nil, nil, err
	}
	selected := setOf(nil, 0)
	add := func(find func(*budget.Account) ([]samples.ID, error)) error {
		scope := account.Scope()
		defer scope.Close()
		ids, err := find(scope)
		selected = index.NewSet(min(below, next), func(yield func(samples.ID, uint64) bool) {
			for i, more := 0, selected.Words(yield); more && i < len(ids); i++ {
				more = yield(ids[i]-ids[i]%index.WordIDs, 1<<(ids[i]%index.WordIDs))
			}
		})
		return err
	}
	for _, matchers := range d.Selectors {
		if view.NamesSender(matchers) {
			return nil, nil, failure.New(failure.BadData, "a deletion takes all HA senders' copies of a series: leave the replica label out of match[]")
		}
		if err := add(func(scope *budget.Account) ([]samples.ID, error) {
			return view.SelectWithFamilies(matchers, d.MinT, d.MaxT, scope)
		}); err != nil {
			return nil, nil, err
		}
	}
	if err := add(func(scope *budget.Account) ([]samples.ID, error) { return d.members(view, scope) }); err != nil {
		return nil, nil, err
	}
	reply, body, err := whollyCovered(view, identifier(m.Version()), selected, d.MinT, d.MaxT, account)
	if err != nil {
		return nil, nil, err
	}
	if len(body.Words) > mostDeletedWords {
		return nil, nil, failure.New(failure.Execution, "the selectors match %d series of shard %d, which are too many to delete at once: narrow them", reply.Series, m.config.Shard)
	}
	reply.NextId = uint32(next)
	return reply, body, view.Verify()
}

// covered picks, out of some series, those that exist and have no sample outside [mint, maxt].
func covered(view *samples.View, ids *index.Set, mint, maxt int64) (*deletion.Reply, *shardpb.Deletion) {
	reply, body := new(deletion.Reply), &shardpb.Deletion{MinT: mint, MaxT: maxt}
	for id, more := ids.Next(0); more; id, more = ids.Next(id + 1) {
		switch first, last, exists := view.Span(id); {
		case !exists:
		case mint <= first && last <= maxt:
			if base := uint32(id - id%index.WordIDs); reply.Series == 0 || body.Bases[len(body.Bases)-1] != base {
				body.Bases, body.Words = append(body.Bases, base), append(body.Words, 0)
			}
			body.Words[len(body.Words)-1] |= 1 << (id % index.WordIDs)
			reply.Series++
		case max(first, mint) <= min(last, maxt) && reply.Straddler == nil:
			reply.Straddler = straddler(view, id, first, last)
		}
	}
	return reply, body
}

func straddler(view *samples.View, id samples.ID, first, last int64) *deletion.Straddler {
	shown := tenant.Scope{}.ShowShared(pairs.Shown(view.Labels(id)))
	return &deletion.Straddler{Labels: []byte(shown.String()), First: first, Last: last}
}

// whollyCovered is covered, but takes no HA sender's copy of a series while it leaves another. Queries see those as one, and a thinned copy is not whole by itself.
func whollyCovered(view *samples.View, identifier identifier, ids *index.Set, mint, maxt int64, account *budget.Account) (*deletion.Reply, *shardpb.Deletion, error) {
	reply, body := covered(view, ids, mint, maxt)
	if reply.Series == 0 || view.Turns() == nil {
		return reply, body, nil
	}
	var key []byte
	identify := func(id samples.ID) identity {
		key = view.AppendKey(key[:0], id)
		return identifier.of(key)
	}
	end := view.Generation().Next
	taken, left := setOf(body, end), map[identity]samples.ID{}
	for id, more := ids.Next(0); more; id, more = ids.Next(id + 1) {
		if _, _, exists := view.Span(id); exists && !taken.Has(id) {
			if err := account.Reserve(identityBytes); err != nil {
				return nil, nil, err
			}
			left[identify(id)] = id
		}
	}
	if maps.DeleteFunc(left, func(id identity, _ samples.ID) bool { return id.standsIn() }); len(left) == 0 {
		return reply, body, nil
	}
	found := reply.Straddler
	reply, body = covered(view, index.NewSet(end, func(yield func(samples.ID, uint64) bool) {
		for id, more := taken.Next(0); more; id, more = taken.Next(id + 1) {
			other, isPart := left[identify(id)]
			if !isPart && !yield(id-id%index.WordIDs, 1<<(id%index.WordIDs)) {
				return
			}
			if isPart && found == nil {
				first, last, _ := view.Span(id)
				from, to, _ := view.Span(other)
				found = straddler(view, id, min(first, from), max(last, to))
			}
		}
	}), mint, maxt)
	reply.Straddler = found
	return reply, body, nil
}

// setOf returns those ids of a deletion, which may be nil, that are below end.
func setOf(d *shardpb.Deletion, end samples.ID) *index.Set {
	return index.NewSet(end, func(yield func(samples.ID, uint64) bool) {
		for i, base := range d.GetBases() {
			if !yield(samples.ID(base), d.Words[i]) {
				return
			}
		}
	})
}

func (a *entryWriter) deleteSeries(body []byte) error {
	var proposed shardpb.Deletion
	if err := wire.Unmarshal(body, &proposed); err != nil {
		return err
	}
	if len(proposed.Bases) == 0 && a.version >= version.V3 {
		a.beginPurge()
		return nil
	}
	a.eraseSeries(&proposed)
	return nil
}

func (a *entryWriter) eraseSeries(proposed *shardpb.Deletion) {
	ids := a.noteDeleted(proposed)
	if ids.Len() == 0 {
		return
	}
	a.awaitFlush() // as for a split
	a.noteEnding()
	for _, p := range parts {
		p.erase(a, ids)
	}
	a.recount()
}

// noteDeleted returns the series that a deletion still covers, and notes all their time as changed.
func (a *entryWriter) noteDeleted(proposed *shardpb.Deletion) *index.Set {
	view := a.db.View()
	defer view.Close()
	end := view.Generation().Next
	reply, body, _ := whollyCovered(view, a.limiter.identifier, setOf(proposed, end), proposed.MinT, proposed.MaxT, nil) // Only an account refuses.
	ids, change := setOf(body, end), changes.Change{MinT: math.MaxInt64, MaxT: math.MinInt64, Backfill: true}
	names := a.db.Names()
	defer names.Close()
	kinds, kindOf := feed.Gathering{Detail: feed.Fine}, changes.KindReader(names)
	for id, more := ids.Next(0); more; id, more = ids.Next(id + 1) {
		first, last, _ := view.Span(id)
		change.MinT, change.MaxT = min(change.MinT, first), max(change.MaxT, last)
		kinds.Add(kindOf(id))
	}
	if change.MinT > change.MaxT { // They have no samples left, but a cache's files may have their labels.
		change.MinT = change.MaxT
	} else if a.groups.turns != nil { // Without one sender's copy, another's may show at any later time.
		change.MaxT = math.MaxInt64
	}
	if change.Kinds = kinds.Kinds(); ids.Len() > 0 {
		a.changes.NoteWhole(change)
	}
	a.deleted = reply
	return ids
}
