package shard

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Every shard gets the pulses of every HA sender, in the entry that has that sender's samples or in an earlier one.
// So all shards derive the same turns, whichever of a group's series they have, and none needs to ask another.

const (
	// A tenant's further groups have no turns, so their senders rank by name.
	mostGroupsOfTenant = 10_000
	// A group's further senders are refused.
	mostSendersOfGroup = 256
	// tidyMillis is how far the seal moves between two passes over all groups.
	tidyMillis = 60_000
)

// haGroups has the pulses and the turns of the HA groups.
type haGroups struct {
	byID     map[pairs.Group]*haGroup
	ofTenant map[uint64]int
	bytes    int64
	tidiedAt int64 // the seal at the last pass
	horizon  int64 // see samples.Turns

	turns *samples.Turns // as the DB has them; nil until the shard's first pulse
}

type haGroup struct {
	pairs.Ledger
	tenant uint64
	// heardAt is the seal at the last pass that found pulses. Once they are forgotten, the group has no later sample.
	heardAt int64
	bytes   int64
}

// Leads says which senders lead some groups now.
func (r *Replica) Leads(groups []uint64) (senders []string) {
	view := r.machine.db.View()
	defer view.Close()
	now := r.group.Now()
	for _, group := range groups {
		sender, _, _ := view.Turns().Of(pairs.Group(group)).Leader(now)
		senders = append(senders, string(sender))
	}
	return senders
}

// ReplicaLabels returns the names by which any HA senders have named themselves, in order.
func (r *Replica) ReplicaLabels() []string {
	view := r.machine.db.View()
	defer view.Close()
	if turns := view.Turns(); turns != nil {
		return turns.ReplicaLabels
	}
	return nil
}

// Census counts the targets that the senders of some groups have had lately.
func (r *Replica) Census(groups []uint64) (pairs.Censuses, error) {
	const lately, mostCopies = 5 * 60_000, 20_000
	view := r.machine.db.View()
	defer view.Close()
	now, leaders := r.group.Now(), map[pairs.Group]pairs.Sender{}
	names := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")}
	for _, group := range groups {
		if leader, _, _ := view.Turns().Of(pairs.Group(group)).Leader(now); leader != "" {
			// The operator's shards have different targets, but all record the same rules.
			if leaders[pairs.Group(group)] = leader; leader.IsOperatorShard() {
				names = append(names[:1], labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+:.+"))
			}
		}
	}
	censuses := pairs.Censuses{}
	for _, name := range names {
		series, err := view.RecentCopies(name, now-lately, mostCopies)
		if err != nil {
			return nil, err
		}
		for shown, sources := range series {
			censuses.Count(shown, sources, leaders)
		}
	}
	return censuses, view.Verify()
}

// takePulses applies those of an entry.
func (a *entryWriter) takePulses() {
	g := &a.groups
	if len(a.Pulses) == 0 {
		return
	}
	if g.turns == nil {
		a.beginCopies()
	}
	var changed []pairs.Group
	replicaLabels := g.turns.ReplicaLabels
	for _, p := range a.Pulses {
		id, sender := pairs.Group(p.Group), pairs.Sender(p.Sender)
		times := slices.DeleteFunc(p.Times(), func(t int64) bool {
			early := t > a.stamp+a.maxAhead
			a.receipt.LacksPulses = a.receipt.LacksPulses || early
			return early || t < pairs.Pulse(a.seal.Through+1)
		})
		if len(times) == 0 {
			continue
		}
		group := g.byID[id]
		if group == nil || !group.Has(sender) {
			named, _ := sender.Promotes()
			replicaLabels = withNames(replicaLabels, named.Labels())
			if group = a.admitSender(p); group == nil {
				continue
			}
		}
		group.InVersion4 = a.reached < version.V5
		if from, differ := group.Add(sender, times...); differ {
			changed = append(changed, id)
			// A turn may be dated back, as reach allows for.
			a.changes.NoteWhole(changes.Change{MinT: max(from, slices.Min(times)), MaxT: math.MaxInt64, Kinds: feed.KindsOfTenant(p.Tenant)})
		}
		g.weigh(group)
	}
	if len(changed) > 0 || len(replicaLabels) > len(g.turns.ReplicaLabels) {
		a.showTurns(replicaLabels, changed)
	}
}

// admitSender returns the group of a sender that is new to it, or nil if its pulses are not to be kept.
func (a *entryWriter) admitSender(p *write.Pulses) *haGroup {
	g, id := &a.groups, pairs.Group(p.Group)
	_, isPromotion := pairs.Sender(p.Sender).Promotes()
	group, hasRoom := g.byID[id], g.bytes+a.ruling.Book.Bytes() < a.header.room.bytes
	switch {
	case group != nil && (group.Senders() < mostSendersOfGroup && hasRoom || isPromotion):
		a.lapsed = a.limitedAt // It may have been refused before: see entryWriter.
		return group
	case group != nil:
		a.barred = append(a.barred, pairs.Source{Group: id, Sender: pairs.Sender(p.Sender)})
		a.receipt.LacksPulses, a.limitedAt = true, a.stamp
		return nil
	case isPromotion:
		return nil
	case g.ofTenant[p.Tenant] >= mostGroupsOfTenant || !hasRoom:
		a.config.Metrics.pulsesWithoutGroup.Inc()
		return nil
	}
	group = &haGroup{tenant: p.Tenant}
	g.add(id, group)
	return group
}

// isBarred reports whether the current record is from a sender whose pulses this entry has refused.
func (a *entryWriter) isBarred() bool {
	source := pairs.ParseSource(samples.KeyValue(a.currentKey(), pairs.StoredLabel))
	source.StandIn = false
	return slices.Contains(a.barred, source)
}

// withNames returns a sorted list of names with those of some labels. It leaves the list as it is.
func withNames(names []string, of labels.Labels) []string {
	of.Range(func(l labels.Label) {
		if place, found := slices.BinarySearch(names, l.Name); !found {
			names = slices.Insert(slices.Clone(names), place, l.Name)
		}
	})
	return names
}

// beginCopies comes before the shard's first pulse and its first copy.
func (a *entryWriter) beginCopies() {
	a.reachBack.Store(&changes.Reach{Floor: a.seal.Through})
	a.groups.horizon, a.groups.tidiedAt = pairs.Horizon(a.seal.Through), a.seal.Through
	a.groups.turns = &samples.Turns{Horizon: a.groups.horizon}
	a.db.SetTurns(a.groups.turns)
	a.limiter.hasCopies = true
	a.makeRoom()
}

// showTurns gives reads the turns of some groups, which may be gone.
func (m *Machine) showTurns(replicaLabels []string, changed []pairs.Group) {
	g := &m.groups
	next := &samples.Turns{Groups: make(map[pairs.Group]pairs.Turns, len(g.byID)), ReplicaLabels: replicaLabels, Horizon: g.horizon}
	maps.Copy(next.Groups, g.turns.Groups)
	for _, id := range changed {
		if group := g.byID[id]; group != nil {
			next.Groups[id] = group.Turns()
		} else {
			delete(next.Groups, id)
		}
	}
	g.turns = next
	m.db.SetTurns(next)
}

// tidyGroups drops sealed pulses, expired turns, and the groups that have nothing left, and moves the horizon. No merged read can tell.
func (m *Machine) tidyGroups() {
	g := &m.groups
	if g.turns == nil || m.seal.Through < g.tidiedAt+tidyMillis {
		return
	}
	g.tidiedAt = m.seal.Through
	deleted := m.deletedBefore() // A raise of retention can bring back any later sample.
	var changed []pairs.Group
	for id, group := range g.byID {
		before, wasHeard := len(group.Turns()), group.Senders() > 0
		if wasHeard {
			group.heardAt = m.seal.Through
		}
		group.InVersion4 = m.reached < version.V5
		group.Forget(m.seal.Through)
		group.Expire(deleted)
		g.weigh(group)
		if group.Senders() == 0 && (group.heardAt < deleted || wasHeard && !m.db.HasCopies(id, nil)) {
			g.remove(id)
		}
		if g.byID[id] == nil || len(group.Turns()) != before {
			changed = append(changed, id)
		}
	}
	if m.settings.HAHistory != settings.KeepAll {
		g.horizon = max(g.horizon, pairs.Horizon(m.seal.Through))
	}
	if len(changed) > 0 || g.horizon != g.turns.Horizon {
		m.showTurns(g.turns.ReplicaLabels, changed)
	}
}

// mayBeThinned reports whether some replicas may have dropped what the current record's series has at a time. None may then ask its DB about that.
func (a *entryWriter) mayBeThinned(t int64) bool {
	return a.groups.turns != nil && t <= a.groups.horizon && a.groups.turns.MayThin(pairs.ParseSource(samples.KeyValue(a.currentKey(), pairs.StoredLabel)), t)
}

func (g *haGroups) add(id pairs.Group, group *haGroup) {
	g.byID[id] = group
	g.ofTenant[group.tenant]++
	g.weigh(group)
}

func (g *haGroups) remove(id pairs.Group) {
	group := g.byID[id]
	g.bytes -= group.bytes
	delete(g.byID, id)
	if g.ofTenant[group.tenant]--; g.ofTenant[group.tenant] == 0 {
		delete(g.ofTenant, group.tenant)
	}
}

// weigh follows a change to a group.
func (g *haGroups) weigh(group *haGroup) {
	const entryBytes = 200 // in the maps, and beside the ledger
	bytes := group.Bytes() + entryBytes
	g.bytes, group.bytes = g.bytes+bytes-group.bytes, bytes
}

// turnsPart goes whole to both halves of a split, since either may get any group's series.
type turnsPart struct {
	sameInBothHalves
	outlivesBackups
}

func (turnsPart) reset(m *Machine) {
	m.groups = haGroups{byID: map[pairs.Group]*haGroup{}, ofTenant: map[uint64]int{}}
	m.reachBack.Store(nil)
	m.limiter.hasCopies = false
}

func (turnsPart) save(m *Machine, s *shardpb.State) {
	g := &m.groups
	if g.turns == nil {
		return
	}
	s.Copies = &shardpb.Copies{Floor: m.reachBack.Load().Floor, TidiedAt: g.tidiedAt, ReplicaLabels: g.turns.ReplicaLabels, Horizon: g.horizon}
	for _, id := range slices.Sorted(maps.Keys(g.byID)) {
		group := g.byID[id]
		s.Copies.Groups = append(s.Copies.Groups, &shardpb.HAGroup{Id: uint64(id), Tenant: group.tenant, HeardAt: group.heardAt, Ledger: group.State()})
	}
}

func (p turnsPart) load(m *Machine, s *shardpb.State) error {
	p.reset(m)
	if s.Copies == nil {
		return nil
	}
	g := &m.groups
	for _, saved := range s.Copies.Groups {
		ledger, err := pairs.LoadLedger(saved.Ledger)
		if err != nil {
			return fmt.Errorf("HA group %016x: %w", saved.Id, err)
		}
		g.add(pairs.Group(saved.Id), &haGroup{Ledger: *ledger, tenant: saved.Tenant, heardAt: saved.HeardAt})
	}
	m.reachBack.Store(&changes.Reach{Floor: s.Copies.Floor})
	m.limiter.hasCopies = true
	g.turns, g.tidiedAt, g.horizon = &samples.Turns{}, s.Copies.TidiedAt, s.Copies.Horizon
	m.showTurns(s.Copies.ReplicaLabels, slices.Collect(maps.Keys(g.byID)))
	return nil
}

// erase drops the sealed turns of each group whose last series in this shard go. Other shards may still have some, and all
// must agree on who leads. So the rest stays until the group's pulses are sealed too. It has no label of any series.
func (turnsPart) erase(a *entryWriter, ids *index.Set) {
	g := &a.groups
	if len(g.byID) == 0 {
		return
	}
	names := a.db.Names()
	defer names.Close()
	sourceOf, emptied := names.Label(pairs.StoredLabel), map[pairs.Group]bool{}
	for id, more := ids.Next(0); more; id, more = ids.Next(id + 1) {
		if group := pairs.ParseSource(sourceOf(id)).Group; g.byID[group] != nil {
			emptied[group] = true
		}
	}
	maps.DeleteFunc(emptied, func(group pairs.Group, _ bool) bool { return a.db.HasCopies(group, ids) })
	for id := range emptied {
		group := g.byID[id]
		group.Expire(a.seal.Through)
		if g.weigh(group); group.Senders() == 0 {
			g.remove(id)
		}
	}
	if len(emptied) > 0 {
		a.showTurns(g.turns.ReplicaLabels, slices.Collect(maps.Keys(emptied)))
	}
}
