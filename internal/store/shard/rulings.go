package shard

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/ha/server"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Before cluster version 4, one shard rules on which sender's samples of an HA group are stored. This file joins package ha to the shard.

const (
	minuteMillis = 60_000
	// rulingsOutlast is for how long after its last sender the book is kept at cluster version 4. A query node may be the last to hear of the upgrade.
	rulingsOutlast = 10 * minuteMillis
	// unknownSweeps is Machine.sweepsUntil after a checkpoint that may be from just after the upgrade.
	unknownSweeps = -1
)

// Rulings returns what answers the calls of package ha.
func (r *Replica) Rulings() server.Server {
	return server.Server{State: &r.machine.ruling, Replica: rulingReplica{r}, Shard: r.ID}
}

// DeletedTargets returns orders to erase the HA targets of a deletion, as many as fit into an entry.
func (r *Replica) DeletedTargets(d Deletion) (orders []*ha.Order) {
	for _, selector := range d.Selectors {
		orders = append(orders, r.machine.ruling.Book.Deleted(d.Tenant.Select(selector), &ha.Span{From: d.MinT, Through: d.MaxT})...)
		orders = orders[:min(len(orders), mostDeletedWords/4)]
	}
	return orders
}

// HAPending reports whether any sweep or parcel waits. It never waits for an entry that is being applied.
func (r *Replica) HAPending() bool { return r.machine.ruling.Book.Pending() }

// CountPairs adds this replica's series to its store's.
func (r *Replica) CountPairs(p *upgrade.Pairs) error {
	return r.Rulings().CountPairs(p, r.machine.shown.Load().stamp, r.machine.storedRoom())
}

// A rulingReplica is a server.Replica.
type rulingReplica struct{ *Replica }

func (r rulingReplica) CommitRulings(ctx context.Context, groups *topology.Range, request *ha.Request) (*ha.Reply, error) {
	if groups == nil {
		groups = &r.machine.shown.Load().owned.Range
	}
	out, err := r.propose(ctx, r.machine.commandFor(*groups, kindRulings, request))
	if out.receipt.Moved {
		return &ha.Reply{Moved: true}, nil
	}
	return out.rulings, err
}

func (r rulingReplica) WriteMarkers(ctx context.Context, hashes topology.Range, batch []byte) (write.Receipt, error) {
	return r.Write(ctx, batch, write.Origin{After: r.group.Now(), Range: hashes})
}

func (r rulingReplica) FullScopes() (forNew, forIdle server.Bar, idleAfter time.Duration) {
	barOf := func(full []fullScope) server.Bar {
		if len(full) == 0 {
			return nil
		}
		return func(key []byte) bool { return jobMetricOfKey(key).isBarredBy(full) }
	}
	limiter := &r.machine.limiter
	return barOf(limiter.fullNow()), barOf(limiter.full[samples.ActiveSeries].list()), r.Settings().SeriesIdleAfter
}

// advanceHA moves the state of HA groups to an entry, before its body is applied.
func (a *entryWriter) advanceHA() error {
	if a.reached < version.V4 || a.sweepsUntil == unknownSweeps {
		a.sweepsUntil = a.stamp + 2*rulingsOutlast
	}
	if a.version >= version.V4 && a.stamp/minuteMillis > a.Machine.stamp/minuteMillis && a.ruling.Book.IdleSince(a.stamp-rulingsOutlast) {
		a.ruling.Book.Load(nil)
	}
	if a.version >= version.V2 {
		elected, _ := a.elections.Memory()
		a.ruling.Book.Advance(ha.Now{
			Version: a.version, Stamp: a.stamp, Writable: a.header.sealNews.Writable, Room: a.header.room.bytes - elected,
			Oldest: a.expiry.oldest(a.settings), Seal: a.seal.Through, Newest: a.stamp + a.maxAhead,
		})
	}
	return a.openElections()
}

func (a *entryWriter) applyRulings(body []byte) error {
	var request ha.Request
	if err := wire.Unmarshal(body, &request); err != nil {
		return err
	}
	if len(a.owned.Births) > 0 { // The news may have waited since before a split.
		request.News = slices.DeleteFunc(request.News, func(r *ha.Report) bool { return !a.owned.Range.Has(topology.Hash(r.Group)) })
	}
	reply, tally := a.ruling.Book.Apply(&request)
	if len(request.Erased) > 0 && a.version >= version.V3 { // The log has those samples, and must be purged.
		a.lastDeletion.Store(&lastDeletion{a.index, a.lastDeletion.Load().stamp})
	}
	a.rulings, a.takeovers = reply, tally.Handovers
	return nil
}

// rulingsPart has the HA groups that the shard decides for.
type rulingsPart struct{ outlivesBackups }

func (rulingsPart) reset(m *Machine)                  { m.ruling.Book.Load(nil) }
func (rulingsPart) save(m *Machine, s *shardpb.State) { s.Rulings = m.ruling.Book.State() }

func (rulingsPart) load(m *Machine, s *shardpb.State) error {
	m.ruling.Book.Load(s.Rulings)
	return nil
}

func (rulingsPart) bequeath(_ *Machine, s *shardpb.State, b topology.Birth) {
	s.Rulings = s.Rulings.Within(b.Range)
}

func (rulingsPart) shed(m *Machine, _ topology.Birth) {
	m.ruling.Book.Load(m.ruling.Book.State().Within(m.owned.Range))
}

func (rulingsPart) erase(*entryWriter, *index.Set) {} // A group's series are in all shards, so one shard's ids say nothing of it.

type ungroupedPart struct {
	sameInBothHalves
	hasNoLabels
	outlivesBackups
}

func (ungroupedPart) reset(m *Machine) { m.ruling.Ungrouped.Load(nil) }
func (ungroupedPart) save(m *Machine, s *shardpb.State) {
	s.Ungrouped = m.ruling.Ungrouped.Save(m.seal.Through)
}

func (ungroupedPart) load(m *Machine, s *shardpb.State) error {
	if m.ruling.Ungrouped.Load(s.Ungrouped); len(s.Ungrouped) > 0 {
		m.sweepsUntil = unknownSweeps
	}
	return nil
}
