package rules

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/rules/rulespb"
)

// Each query node asks the others whether they are ready, which groups they have, and how far they have got
// with those that they evaluate. A group's owner is found by rendezvous hashing among the ready nodes that
// have it. Nodes need not agree: one that cannot hear another evaluates that one's groups too.
const (
	methodHello = "rules/hello"
	helloPeriod = time.Second
	// deadAfter is the silence after which a node's groups move.
	deadAfter = 5 * time.Second
)

// A member is another query node, as it was last heard.
type member struct {
	*rulespb.Hello // nil until it has been heard
	heard          time.Time
}

func (m member) alive() bool { return time.Since(m.heard) < deadAfter }

// has reports whether it has loaded a group.
func (m member) has(id uint64) bool {
	_, has := slices.BinarySearch(m.GetIds(), id)
	return has
}

// takes reports whether it could evaluate a group.
func (m member) takes(id uint64) bool { return m.has(id) && m.Ready }

// An assignment is the ruler's hold on a group that runs on this node.
type assignment struct {
	group *group
	stop  context.CancelFunc
	spec  *rulefile.Group // the last that the group was given
}

func (r *Ruler) serveHello(_ context.Context, request []byte) ([]byte, error) {
	var known rulespb.Hello
	if len(request) > longestRequest || wire.Unmarshal(request, &known) != nil {
		return nil, errMalformed
	}
	if len(known.Ids) > 0 {
		return wire.Marshal(r.progressOf(known.Ids)), nil
	}
	ready := r.cluster.Readiness() == nil
	lacks := r.awaitsRecord(true) || r.ruleSet().LacksAny()
	reply := &rulespb.Hello{
		Ready: ready, Lacks: lacks, Unconfirmed: r.isUnconfirmed(), Backlog: r.backlog.news(), Sightings: r.sightings.news(),
		Progress: map[uint64]*rulespb.Progress{}, Holes: map[uint64]*rulespb.Hole{},
	}
	for _, problem := range r.ownProblems() {
		reply.Problems = append(reply.Problems, strings.ToValidUTF8(problem, "\uFFFD"))
	}
	r.mu.Lock()
	reply.Version = r.ruleSet().Version
	for id, h := range r.holes {
		reply.Holes[id] = &rulespb.Hole{From: h.From, To: h.To, Recipe: h.Recipe, Bridged: h.Bridged}
	}
	if known.Version != reply.Version {
		reply.Ids = r.ruleSet().IDs
	}
	for id, a := range r.groups {
		reply.Progress[id] = a.group.shown.Load().progress
	}
	reply.Relayed = r.progressOn(known.Unheard)
	r.mu.Unlock()
	return wire.Marshal(reply), nil
}

// progressOn returns how far some other nodes have got. A node that cannot hear a group's owner leaves the group
// to the best node that it does hear, and its readers must still wait for it. The caller holds mu.
func (r *Ruler) progressOn(nodes []string) map[uint64]*rulespb.Progress {
	furthest := map[uint64]*rulespb.Progress{}
	for name, m := range r.members {
		if m.alive() && slices.Contains(nodes, name) {
			for id, p := range m.Progress {
				if !p.GetGuess() && p.GetDue() > furthest[id].GetDue() {
					furthest[id] = p
				}
			}
		}
	}
	return furthest
}

const longestRequest = 64 << 10

var errMalformed = failure.New(failure.BadData, "a request about rules is malformed, or over %d bytes", longestRequest)

func decodeRequest(request []byte, into any) error {
	if len(request) > longestRequest || json.Unmarshal(request, into) != nil {
		return errMalformed
	}
	return nil
}

// greet hears from the other query nodes.
func (r *Ruler) greet(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, helloPeriod)
	defer cancel()
	names, v := r.cluster.others(), r.cluster.View()
	if r.backlog.watch(v, names, r.cluster.LastTurnedAway()) {
		r.cluster.SetQuiet(v.Uptime.Through)
	}
	unheard := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return time.Since(r.members[name].heard) < deadAfter/2 })
	heard := make([]member, len(names))
	var calls sync.WaitGroup
	for i, name := range names {
		m := &heard[i]
		*m = r.members[name]     // Only this goroutine changes the map.
		if v.Uptime.Ended != 0 { // The stores may hear a node that this one does not.
			r.backlog.noteQuiet(name, min(r.cluster.QuietAt(name), v.Uptime.Through))
		}
		calls.Go(func() {
			request, reply := wire.Marshal(&rulespb.Hello{Version: m.GetVersion(), Unheard: unheard}), new(rulespb.Hello)
			if b, err := r.cluster.call(ctx, name, methodHello, request); err != nil || wire.Unmarshal(b, reply) != nil {
				return
			}
			if reply.Version == m.GetVersion() {
				reply.Ids = m.GetIds()
			}
			*m = member{reply, time.Now()}
			r.backlog.follow(r.cluster.View(), name, reply.Backlog, v.Uptime.Through)
		})
	}
	calls.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.members = map[string]member{}
	for i, name := range names {
		r.members[name] = heard[i]
	}
}

// live returns the other query nodes that have been heard lately. The caller holds mu.
func (r *Ruler) live() map[string]member {
	live := maps.Clone(r.members)
	maps.DeleteFunc(live, func(_ string, m member) bool { return !m.alive() })
	return live
}

// assign starts, changes and stops groups, so that this node runs those that it owns.
func (r *Ruler) assign(ctx context.Context) {
	ready, unconfirmed := r.cluster.Readiness() == nil, r.isUnconfirmed()
	now, _ := r.cluster.Clocks()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unconfirmed = unconfirmed
	live, oldest := r.live(), now
	superseded := r.isSuperseded(live)
	r.noteProgress(live)
	for id, a := range r.groups {
		s := r.ruleSet().Groups[id]
		if a.give(s); s == nil {
			delete(r.groups, id)
			continue
		}
		own := a.group.shown.Load().progress
		oldest = earliest(oldest, timeOf(own.Due))
		owner := r.owner(id, live, ready)
		r.compare(a.group, id, live)
		relieved := live[owner].GetProgress()[id].GetResumed() // That may never be.
		if former := r.formerOwner(s, live); former != "" {
			relieved = live[former].GetProgress()[s.FormerID].GetResumed()
		}
		if relieved || owner == "" && superseded {
			a.stop()
			delete(r.groups, id)
		}
	}
	if ready {
		r.startedAt = time.Time{}
	}
	// A node that starts while a shard is lost does not get ready. If no other is, it must still keep the alerts firing that it knew of.
	stranded := !superseded && !r.startedAt.IsZero() && time.Since(r.startedAt) > deadAfter
	for id, s := range r.ruleSet().Groups {
		if r.groups[id] != nil || r.formerOwner(s, live) != "" {
			continue
		}
		owner := r.owner(id, live, ready)
		if owner == "" && stranded {
			for _, c := range r.copies.Of(id) {
				owner, r.reached[id] = r.config.Name, standing{due: latest(r.reached[id].due, c.At)}
			}
		}
		if owner == r.config.Name {
			r.groups[id] = r.startGroup(ctx, s, live)
		}
	}
	for name, m := range live {
		for id, p := range m.Progress {
			has := r.ruleSet().Groups[id] != nil
			if p.GetResumed() && (!has || r.isThird(id, live)) && r.owner(id, live, false) == name && !r.getsOffers(id, live) {
				r.copies.Outdate(id, p.Due)
			}
		}
	}
	r.metrics.groups.Set(float64(len(r.groups)))
	r.metrics.behind.Set(now.Sub(oldest).Seconds())
}

// isSuperseded reports whether this node has been removed from the topology, and the listed ones have loaded
// all of their groups. Any other group has then been removed too, and nobody will relieve this node of it.
func (r *Ruler) isSuperseded(live map[string]member) (ready bool) {
	for _, m := range live {
		if ready = ready || m.Ready; m.Lacks {
			return false
		}
	}
	return ready && errors.Is(r.cluster.Readiness(), query.ErrRemoved)
}

// compare tells a group how it stands to the other nodes that evaluate it. One that ranks below this node will
// give the group up, and speaks for it until then. But one that has the alerts goes before one that has not.
func (r *Ruler) compare(g *group, id uint64, live map[string]member) {
	resumed := g.shown.Load().progress.Resumed
	var standby bool
	for name, m := range live {
		standby = standby || m.GetProgress()[id].GetResumed() && (r.bid(id).beats(m.bid(id, name)) || !resumed)
	}
	g.standby.Store(standby)
	if deputy := r.owner(id, live, false); deputy != "" {
		g.holders.Store(&holders{methodKeepCopy, []string{deputy}})
	} else {
		g.holders.Store(lackingAmong(live))
	}
}

// A bid is a node's for a group. One that cannot ask for the record would hold the group up, so it comes after all that can.
type bid struct {
	unconfirmed bool
	rank        uint64
}

func (c bid) beats(other bid) bool {
	if c.unconfirmed != other.unconfirmed {
		return other.unconfirmed
	}
	return c.rank > other.rank
}

func (r *Ruler) bid(id uint64) bid { return bid{r.unconfirmed, rank(id, r.config.Name)} }

func (m member) bid(id uint64, name string) bid { return bid{m.GetUnconfirmed(), rank(id, name)} }

// rank orders the nodes for a group.
func rank(id uint64, name string) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(id)
	_, _ = d.WriteString(name) // It never fails.
	return d.Sum64()
}

// noteProgress brings reached and holes up to date. What a node said outlasts it, for whoever takes its place.
func (r *Ruler) noteProgress(live map[string]member) {
	heard := map[uint64]standing{}
	note := func(id uint64, p *rulespb.Progress) {
		if !p.Guess {
			heard[id] = heard[id].with(p)
		}
	}
	for id, a := range r.groups {
		note(id, a.group.shown.Load().progress)
	}
	for _, m := range live {
		for id, p := range m.Progress {
			note(id, p)
		}
		for id, p := range m.Relayed {
			note(id, p)
		}
		for id, h := range m.Holes {
			r.noteHole(id, hole{h.From, h.To, h.Recipe, h.Bridged})
		}
	}
	for id, s := range r.ruleSet().Groups {
		if former, has := heard[s.FormerID]; has {
			heard[id] = former
		}
	}
	seal := r.cluster.View().Seal
	maps.DeleteFunc(r.holes, func(_ uint64, h hole) bool { return h.To <= seal })
	maps.Copy(r.reached, heard)
	maps.DeleteFunc(r.reached, func(id uint64, _ standing) bool { return r.ruleSet().Groups[id] == nil })
}

// owner returns the node that should evaluate a group, or "" if none can. It counts this node if self is set.
func (r *Ruler) owner(id uint64, live map[string]member, self bool) (owner string) {
	var best bid
	if self {
		owner, best = r.config.Name, r.bid(id)
	}
	for name, m := range live {
		if c := m.bid(id, name); m.takes(id) && (owner == "" || c.beats(best)) {
			owner, best = name, c
		}
	}
	return owner
}

// formerOwner returns the node without --tenants that evaluates a group under another id, or "". Such nodes keep it until the last has gone.
func (r *Ruler) formerOwner(s *rulefile.Group, live map[string]member) string {
	if s.FormerID == 0 {
		return ""
	}
	return r.owner(s.FormerID, live, false)
}

// isThird reports whether this node is neither a group's owner nor its deputy.
func (r *Ruler) isThird(id uint64, live map[string]member) bool {
	var above int
	for name, m := range live {
		if m.takes(id) && m.bid(id, name).beats(r.bid(id)) {
			above++
		}
	}
	return above >= 2
}

// startGroup begins to evaluate a group. The caller holds mu.
func (r *Ruler) startGroup(ctx context.Context, s *rulefile.Group, live map[string]member) *assignment {
	g := newGroup(r, s, r.reached[s.ID].due)
	g.work = r.reached[s.ID].work
	g.show()
	r.compare(g, s.ID, live)
	owned, stop := context.WithCancel(ctx)
	r.running.Go(func() {
		defer stop()
		g.run(ctx, owned)
	})
	return &assignment{group: g, stop: stop, spec: s}
}

// give hands the group a new spec. nil says that the node no longer has the group.
func (a *assignment) give(s *rulefile.Group) {
	if s == a.spec {
		return
	}
	a.spec = s
	select {
	case <-a.group.changes:
	default:
	}
	a.group.changes <- s
}
