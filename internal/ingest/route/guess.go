package route

import (
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A target's series mostly begin together, and so in one generation. So a node keeps a hint for each target of a key that has
// several, and one for each kin that are elsewhere. Series without an instance count as one target.

// A Target has the shares in a series' hash of its job and namespace, and of those and its instance. Only guesses go by them.
type Target struct {
	Job  topology.Hash // 0 without a job
	Hash topology.Hash
}

// A knownID spares the reading of a key's labels.
type knownID struct {
	job uint64 // the sum of Target.Job and the ID's tenant
	id  placement.ID
}

// TargetOf reads a series' labels.
func TargetOf(labels []byte) Target { return targetOf(samples.PlacementKeyOf(labels), labels) }

var jobName, namespaceName, instanceName = topology.HashName(model.JobLabel), topology.HashName(placement.NamespaceLabel), topology.HashName(model.InstanceLabel)

func targetOf(key placement.Key, labels []byte) (t Target) {
	if key.Job != "" {
		t.Job = jobName.With(key.Job) + namespaceName.With(key.Namespace)
		t.Hash = t.Job + instanceName.With(samples.KeyValue(labels, model.InstanceLabel))
	}
	return t
}

// rowOf returns no row, and a zero ID, for a series without a job.
func rowOf(t *placement.Table, key placement.Key) (id placement.ID, row *placement.Row, known bool) {
	if key.Job == "" {
		return id, nil, true
	}
	id = key.ID()
	row, known = t.Row(id)
	return id, row, known
}

// A Guesser places the series of one request, a target at a time. The hints are far larger than the processor's caches,
// so it reads many before it uses the first.
type Guesser struct {
	router *Router
	table  *placement.Table
	layout *topology.Layout
	hints  hints  // may be nil
	tenant uint64 // as in a placement.ID; it has no share in a hash

	job    topology.Hash
	row    *placement.Row
	known  bool
	rulers [placement.MostGenerations]ruler
	ruled  uint32 // a bit for each of those that is of the row
	marks  []mark

	state      targetState
	generation int // the target's

	probed    map[Target]*probedTarget
	questions map[int]*question // by shard
}

type targetState uint8

const (
	together  targetState = iota // all its series are guessed to be in one generation
	scattered                    // it has exceptions
	unseen                       // its key has several generations, and there is no hint
	unopened                     // its key's row is not known
)

// Reset readies a guesser, given the value of a tenant's stored label. It returns false if each series' place is its hash.
func (g *Guesser) Reset(r *Router, owner string, layout *topology.Layout) (needed bool) {
	table := r.rows.Table()
	if table.Len() == 0 && table.Closed {
		return false
	}
	*g = Guesser{router: r, table: table, layout: layout, tenant: placement.Key{Tenant: owner}.ID().Tenant, known: true, marks: g.marks[:0]}
	if made := r.hints.Load(); made != nil {
		g.hints = *made
	}
	return true
}

// Distrust has the guesser go by no hint.
func (g *Guesser) Distrust() { g.hints = nil }

// Foresee is told of each target some time before it begins.
func (g *Guesser) Foresee(t Target) {
	if g.hints != nil {
		g.hints.touch(targetHash(g.tenant, t))
	}
}

// Begin turns to a target, given the labels of one of its series. It returns false if each one's place is its hash.
func (g *Guesser) Begin(t Target, labels []byte) (needed bool) {
	if t.Job != g.job {
		g.job, g.row, g.known, g.ruled, g.marks = t.Job, nil, true, 0, g.marks[:0]
		if t.Job != 0 {
			g.row, g.known = g.table.Row(g.router.recallID(uint64(t.Job)+g.tenant, labels))
		}
	}
	g.state, g.generation = together, 0
	switch {
	case !g.known:
		g.state = unopened
	case g.row.Generations() > 1:
		h, found := g.hints.forTarget(g.row, t)
		if g.generation = h.generation(); !found {
			g.state = unseen
		} else if h&mixed != 0 {
			g.state = scattered
		}
	}
	return g.state != together || g.row != nil && len(g.row.Windows[g.generation]) > 0
}

// PlacedAtOnce is the most hashes that Place takes.
const PlacedAtOnce = 64

// Place replaces the hashes of some of the target's series by guesses at their places on the ring. It sets a bit for
// each at which it has none, and which the caller must Find.
func (g *Guesser) Place(hashes []topology.Hash) (lost uint64) {
	switch g.state {
	case together:
		ruler := g.ruler(g.generation)
		for i, hash := range hashes {
			hashes[i] = ruler.place(hash)
		}
	case scattered:
		for _, hash := range hashes {
			g.hints.touch(kinHash(g.tenant, hash))
		}
		for i, hash := range hashes {
			generation := g.generation
			if h, found := g.hints.get(kinHash(g.tenant, hash)); found && h.generation() < len(g.row.Windows) {
				generation = h.generation()
			}
			hashes[i] = g.ruler(generation).place(hash)
		}
	case unseen:
		for i, hash := range hashes {
			var sole bool
			if hashes[i], sole = solePlace(g.row, hash, g.layout); !sole {
				lost |= 1 << i
			}
		}
	case unopened:
		lost = 1<<len(hashes) - 1
	}
	return lost
}

func (g *Guesser) ruler(generation int) *ruler {
	if g.ruled&(1<<generation) == 0 {
		g.ruled |= 1 << generation
		g.rulers[generation], g.marks = rulerOf(g.row.Windows[generation], g.marks)
	}
	return &g.rulers[generation]
}

// solePlace returns a hash's place in the newest generation, and whether all its candidates are one shard.
func solePlace(row *placement.Row, hash topology.Hash, layout *topology.Layout) (place topology.Hash, sole bool) {
	place = row.Newest().Place(hash)
	return place, hasOlder(layout.Range(layout.Owner(place)), row, hash)
}

// hasOlder reports whether a range has a hash's place in all generations before the newest.
func hasOlder(owned topology.Range, row *placement.Row, hash topology.Hash) bool {
	for older := range row.Generations() - 1 {
		if !owned.Has(row.Windows[older].Place(hash)) {
			return false
		}
	}
	return true
}

func (r *Router) recallID(job uint64, labels []byte) placement.ID {
	size := uint64(len(r.ids))
	one, other := &r.ids[job%size], &r.ids[job>>32%size]
	if k := one.Load(); k != nil && k.job == job {
		return k.id
	}
	if k := other.Load(); k != nil && k.job == job {
		return k.id
	}
	id := samples.PlacementKeyOf(labels).ID()
	if one.CompareAndSwap(nil, &knownID{job, id}); one.Load().job != job {
		other.Store(&knownID{job, id})
	}
	return id
}

// A series with no other hashed label has its target's hash, so the two kinds of hint need different keys.
func kinHash(tenant uint64, hash topology.Hash) uint64 { return uint64(hash) + tenant }
func targetHash(tenant uint64, t Target) uint64        { return ^kinHash(tenant, t.Hash) }

func (h hints) forTarget(row *placement.Row, t Target) (_ hint, found bool) {
	if h == nil {
		return 0, false
	}
	own, found := h.get(targetHash(row.ID.Tenant, t))
	if own.generation() >= len(row.Windows) { // It is another target's, or the row has been restored.
		return 0, false
	}
	return own, found
}

// learn takes in where some series of one target are to be written.
//
// A target gets its hint only from series that a shard has. While all are new, each request must ask anyway, and a target that
// is scraped once takes no room.
func (h hints) learn(row *placement.Row, series []*Series) {
	target := series[0].target
	own, seen := h.forTarget(row, target)
	if !seen {
		var votes [placement.MostGenerations]int
		for _, s := range series {
			for generation, w := range row.Windows[:min(len(row.Windows), len(votes))] {
				if s.found && s.Permit.To.Hashes.Has(w.Place(s.hash)) {
					if votes[generation]++; votes[generation] >= votes[own] {
						own = hint(generation)
					}
				}
			}
		}
		if votes[own] == 0 {
			return
		}
	}
	for _, s := range series {
		right, isException := own&^mixed, false
		if !s.Permit.To.Hashes.Has(row.Windows[right].Place(s.hash)) {
			right, isException, own = hint(s.generation%placement.MostGenerations), true, own|mixed
		}
		if _, had := h.get(kinHash(row.ID.Tenant, s.hash)); isException || had {
			h.put(kinHash(row.ID.Tenant, s.hash), right)
		}
	}
	h.put(targetHash(row.ID.Tenant, target), own)
}
