package tenancy

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/query"
)

// A tenant's series are spread over all shards, often a handful on each, so no shard can judge its limit. A query node
// that is sent new series has the stores count the tenant's, and grants them out of the room that is left.
const (
	// Other nodes grant too. So all nodes together use only this part of the room that a count has left, and then count again.
	countShare = 8
	// A count also lasts only countLife, and longer by lifePerSeries, so that counting takes the stores well under a hundredth of a core.
	countLife, lifePerSeries, longestCountLife = time.Second, 10 * time.Microsecond, time.Minute
	// keptCounts bounds those that outlast their request.
	keptCounts = 4
)

// A seriesRoom is what a node knows of one tenant's series.
type seriesRoom struct {
	turn chan struct{} // holds a token while a request uses the other fields

	counts []*seriesCount
	// unsettled has the grants whose series may be on their way, so that a count could neither rely on having them, nor on lacking them.
	unsettled sync.WaitGroup
}

type seriesCount struct {
	series   int64
	from, to int64     // they have a sample between these times
	at       time.Time // when they were counted
	granted  int64     // since then, with such a sample
	refuses  reach     // once it is full
}

// A reach says which new series a count can refuse.
type reach uint8

const (
	noSeries       reach = iota // it adds up series that may never have been active together
	seriesWithin                // its series were active together
	everyNewSeries              // its series are active now
)

func (c *seriesCount) room(limit int64) int64 { return limit - c.series - c.granted }

func (c *seriesCount) wouldHave(life ingest.Life) bool {
	return life.First <= c.to && life.Last >= c.from
}

// serves reports whether another request, for some series, may go by the count.
func (c *seriesCount) serves(limit, wanted int64, nodes int) bool {
	if time.Since(c.at) > min(countLife+time.Duration(c.series)*lifePerSeries, longestCountLife) {
		return false
	}
	return c.series >= limit && c.refuses != noSeries || c.granted+wanted <= (limit-c.series)/int64(countShare*nodes)
}

// prune keeps the last few counts that serve.
func (r *seriesRoom) prune(limit, wanted int64, nodes int) {
	counts := slices.DeleteFunc(r.counts, func(c *seriesCount) bool { return !c.serves(limit, wanted, nodes) })
	r.counts = append([]*seriesCount(nil), counts[max(len(counts)-keptCounts, 0):]...)
}

// LimitsSeries reports whether a tenant's new series need a grant.
func (d *Directory) LimitsSeries(sender tenant.Scope) bool {
	return d.Limits().Of(sender.String())[settings.ActiveSeries] > 0
}

// ActiveFrom returns the time from which a sample makes a series active now.
func (d *Directory) ActiveFrom() int64 {
	return d.now().Add(-d.cluster.Settings().SeriesIdleAfter).UnixMilli()
}

// GrantSeries says which of some new series a tenant may begin.
// A late one needs room at the times of all its samples. It may well go on, so like any other it needs room now too.
func (d *Directory) GrantSeries(ctx context.Context, sender tenant.Scope, lives []ingest.Life) (ingest.Grant, error) {
	name := sender.String()
	m, limit := d.meters.of(name), d.Limits().Of(name)[settings.ActiveSeries]
	grant := ingest.Grant{Denied: make([]bool, len(lives)), Settle: func() {}}
	if limit == 0 {
		return grant, nil
	}
	room := &m.series
	select {
	case room.turn <- struct{}{}:
		defer func() { <-room.turn }()
	case <-ctx.Done():
		return ingest.Grant{}, ctx.Err()
	}
	nodes := 1 + len(d.cluster.OtherQueryNodes())
	room.prune(limit, int64(len(lives)), nodes)
	defer room.prune(limit, 1, nodes)
	search := roomSearch{
		seriesRoom: room, limit: limit, lives: lives,
		now: d.now().UnixMilli(), seal: d.cluster.Seal(), idle: d.cluster.Settings().SeriesIdleAfter.Milliseconds(),
		countStored: func(from, to int64) (int64, error) {
			return d.cluster.CountSeries(ctx, query.Options{Tenants: sender, Strong: true, Rule: true}, from, to) // as a rule's, it is never refused
		},
	}
	if err := search.decide(grant.Denied); err != nil {
		return ingest.Grant{}, err
	}
	if slices.Contains(grant.Denied, false) {
		room.unsettled.Add(1)
		grant.Settle = room.unsettled.Done
	}
	if slices.Contains(grant.Denied, true) {
		grant.Refusal = overLimit(name, settings.ActiveSeries, limit, "drop a label that has many values")
		m.mu.Lock()
		m.usage.Refusals[settings.ActiveSeries]++
		m.mu.Unlock()
	}
	return grant, nil
}
