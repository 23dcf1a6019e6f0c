package retention

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A Demand is what one read goes by, on every shard: the present horizon, and then the cuts, each for just the read's tenants.
// It is empty in a cluster that has one retention.
type Demand EncodedHorizons

// A Present is what a query node's reads go by for an hour or so. nil stands for a cluster that has one retention.
type Present struct {
	horizons Horizons // as in a Demand, but for all tenants
	demands  *lru.Cache[tenant.Scope, Demand]
}

// keptBytes bounds each of the caches in this file.
const keptBytes = 4 << 20

// NewPresent takes the present horizon, the cuts, and the time before which reads hide all series.
func NewPresent(now Horizon, cuts Horizons, hiddenBefore int64) *Present {
	horizons := append(Horizons{now}, cuts.After(hiddenBefore)...)
	if horizons.Latest() == None {
		return nil
	}
	return &Present{horizons, lru.New[tenant.Scope, Demand](keptBytes)}
}

// For returns the demand of a read.
func (p *Present) For(tenants tenant.Scope) Demand {
	if p == nil {
		return ""
	}
	d, kept := p.demands.Get(tenants)
	if !kept {
		var stored []string
		for one := range tenants.Each() {
			stored = append(stored, one.Stored())
		}
		d = Demand(p.horizons.only(stored).Encode())
		p.demands.Put(tenants, d, int64(len(d)+len(tenants.Key()))+128)
	}
	return d
}

// An Interval has the sample times from From up to, but not including, To.
type Interval struct{ From, To int64 }

// Differences returns, in order and apart, the times in which two demands of the same tenants may show different samples.
func Differences(a, b Demand) (apart []Interval) {
	if a == b {
		return nil
	}
	as, aErr := EncodedHorizons(a).Decode()
	bs, bErr := EncodedHorizons(b).Decode()
	if aErr != nil || bErr != nil {
		return []Interval{{None, -(None + 1)}}
	}
	var all []Interval
	for len(as) > 0 && len(bs) > 0 && as[0].IsLike(bs[0]) {
		for x, y := range as[0].beside(bs[0]) {
			all = append(all, Interval{min(x, y), max(x, y)})
		}
		as, bs = as[1:], bs[1:]
	}
	all = append(all, Interval{None, max(as.Latest(), bs.Latest())})
	slices.SortFunc(all, func(x, y Interval) int { return cmp.Compare(x.From, y.From) })
	for _, in := range all {
		switch last := len(apart) - 1; {
		case in.From == in.To:
		case last >= 0 && in.From <= apart[last].To:
			apart[last].To = max(apart[last].To, in.To)
		default:
			apart = append(apart, in)
		}
	}
	return apart
}

// From returns what a demand means to a read of the samples from some time on: nothing, if it hides none of those.
func (d Demand) From(mint int64) Demand {
	if hs, err := EncodedHorizons(d).Decode(); err == nil && hs.Latest() <= mint {
		return ""
	}
	return d
}

// ErrDeleted says that a shard lacks samples which a read would show on other shards.
var ErrDeleted = errors.New("it has deleted samples that the query node takes to be inside retention")

// A Resolver works out what reads hide on a store's shards, and keeps that for the reads that follow.
type Resolver struct{ kept *lru.Cache[question, *Floors] }

type question struct {
	demand       Demand
	obeyed       EncodedHorizons
	hiddenBefore int64
}

func NewResolver() *Resolver { return &Resolver{lru.New[question, *Floors](keptBytes)} }

// Hidden returns what a read must hide on a shard that has obeyed some cuts, beside the samples that those have deleted. That is the
// present horizon, and the cuts that the shard has yet to hear of. The read hides all series before some time in any case.
func (r *Resolver) Hidden(d Demand, obeyed EncodedHorizons, hiddenBefore int64) (*Floors, error) {
	if d == "" && obeyed == "" {
		return nil, nil
	}
	q := question{d, obeyed, hiddenBefore}
	floors, kept := r.kept.Get(q)
	if kept {
		return floors, nil
	}
	hidden, err := q.answer()
	if err == nil {
		floors, err = hidden.Compile()
	}
	if err == nil {
		const compiledBytes = 16 // for each byte of a demand
		r.kept.Put(q, floors, int64(compiledBytes*len(d))+256)
	}
	return floors, err
}

func (q question) answer() (Horizons, error) {
	asked, askedErr := EncodedHorizons(q.demand).Decode()
	obeyed, err := q.obeyed.Decode()
	if err = cmp.Or(askedErr, err); err != nil {
		return nil, err
	}
	if len(asked) > 0 {
		obeyed = obeyed.only(slices.Collect(maps.Keys(asked[0].Tenants)))
	}
	switch {
	case obeyed.Beyond(Horizons{}.With(asked...)).Latest() > q.hiddenBefore:
		return nil, ErrDeleted
	case len(asked) == 0:
		return nil, nil
	}
	return asked[1:].Beyond(obeyed).With(asked[0]), nil
}
