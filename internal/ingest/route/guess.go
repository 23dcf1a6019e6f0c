package route

import (
	"github.com/cespare/xxhash/v2"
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
	job uint64 // see Guesser.salt
	id  placement.ID
}

// TargetOf reads a series' labels.
func TargetOf(labels []byte) Target { return targetOf(samples.PlacedOf(labels).Key, labels) }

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

// A Guesser places the series of one request, a target at a time.
type Guesser struct {
	router *Router
	table  *placement.Table
	layout *topology.Layout
	hints  hints  // may be nil
	salt   uint64 // stands for the tenant, which has no share in a hash

	job   topology.Hash
	row   *placement.Row
	known bool

	state  targetState
	window placement.Window // of the target's generation
}

type targetState uint8

const (
	together  targetState = iota // all its series are guessed to be in one window
	scattered                    // it has exceptions
	unseen                       // its key has several generations, and there is no hint
	unopened                     // its key's row is not known
)

// Guesser takes the value of a tenant's stored label. None is needed while each series' place is its hash.
func (r *Router) Guesser(owner string, layout *topology.Layout) (_ Guesser, needed bool) {
	g := Guesser{router: r, table: r.rows.Table(), layout: layout, salt: xxhash.Sum64String(owner), known: true}
	if made := r.hints.Load(); made != nil {
		g.hints = *made
	}
	return g, g.table.Len() > 0 || !g.table.Closed
}

// Distrust has the guesser go by no hint.
func (g *Guesser) Distrust() { g.hints = nil }

// Begin turns to a target, given the labels of one of its series.
func (g *Guesser) Begin(t Target, labels []byte) {
	if t.Job != g.job {
		g.job, g.row, g.known = t.Job, nil, true
		if t.Job != 0 {
			g.row, g.known = g.table.Row(g.router.recallID(uint64(t.Job)+g.salt, labels))
		}
	}
	switch {
	case !g.known:
		g.state = unopened
	case g.row.Generations() <= 1:
		g.state, g.window = together, g.row.Newest()
	default:
		g.state = unseen
		if h, found := g.hints.forTarget(g.row, t); found {
			g.state, g.window = together, g.row.Windows[h.generation()]
			if h&mixed != 0 {
				g.state = scattered
			}
		}
	}
}

// Place guesses where on the ring a series of the target is. Without a guess, the caller must Find it.
func (g *Guesser) Place(hash topology.Hash) (_ topology.Hash, guessed bool) {
	switch g.state {
	case scattered:
		if h, found := g.hints.get(kinHash(g.row, hash)); found && h.generation() < len(g.row.Windows) {
			return g.row.Windows[h.generation()].Place(hash), true
		}
	case unseen:
		return solePlace(g.row, hash, g.layout)
	case unopened:
		return hash, false
	}
	return g.window.Place(hash), true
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
	id := samples.PlacedOf(labels).Key.ID()
	if one.CompareAndSwap(nil, &knownID{job, id}); one.Load().job != job {
		other.Store(&knownID{job, id})
	}
	return id
}

// A series with no other hashed label has its target's hash, so the two kinds of hint need different keys.
func kinHash(row *placement.Row, hash topology.Hash) uint64 { return uint64(hash) + row.ID.Tenant }
func targetHash(row *placement.Row, t Target) uint64        { return ^kinHash(row, t.Hash) }

func (h hints) forTarget(row *placement.Row, t Target) (_ hint, found bool) {
	if h == nil {
		return 0, false
	}
	own, found := h.get(targetHash(row, t))
	return own, found && own.generation() < len(row.Windows)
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
		if _, had := h.get(kinHash(row, s.hash)); isException || had {
			h.put(kinHash(row, s.hash), right)
		}
	}
	h.put(targetHash(row, target), own)
}
