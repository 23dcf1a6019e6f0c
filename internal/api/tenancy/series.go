package tenancy

import (
	"context"
	"math"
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
	// windowSlack is how far the time of a request's samples may be from that which a count was made for.
	// So a series is late if its first sample is older than that.
	windowSlack = time.Minute
	// mostWindows bounds the counts for one request's late series.
	mostWindows = 32
)

// A seriesRoom is what a node knows of one tenant's series.
type seriesRoom struct {
	turn chan struct{} // holds a token while a request uses the other fields

	// present has the series that are active. late has the most that were active at once while the last late series lived.
	present, late seriesCount
	// unsettled has the grants whose series may be on their way, so that a count could neither rely on having them, nor on lacking them.
	unsettled sync.WaitGroup
}

type seriesCount struct {
	series   int64
	from, to int64     // they have a sample between these times
	at       time.Time // when they were counted
	granted  int64     // since then
}

func (c *seriesCount) isFull(limit int64) bool { return c.series+c.granted >= limit }

// serves reports whether a request for some series may go by the count.
func (c *seriesCount) serves(limit, wanted, from, to int64, nodes int) bool {
	apart := max(from-c.from, c.from-from, to-c.to, c.to-to)
	if time.Since(c.at) > min(countLife+time.Duration(c.series)*lifePerSeries, longestCountLife) || apart > windowSlack.Milliseconds() {
		return false
	}
	return c.series >= limit || c.granted+wanted <= (limit-c.series)/int64(countShare*nodes)
}

// LimitsSeries reports whether a tenant's new series need a grant.
func (d *Directory) LimitsSeries(sender tenant.Scope) bool {
	return d.Limits().Of(sender.String())[settings.ActiveSeries] > 0
}

// ActiveFrom returns the time from which a sample makes a series count against one that begins at some time. A late sender
// thus meets its own late series. Samples behind the seal make no series, and must not make every old one count.
func (d *Directory) ActiveFrom(begins int64) int64 {
	return min(max(begins, d.cluster.Seal(), 0), d.now().UnixMilli()) - d.cluster.Settings().SeriesIdleAfter.Milliseconds()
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
	timelyFrom := d.now().Add(-windowSlack).UnixMilli()
	if err := d.recount(ctx, sender, room, limit, lives, timelyFrom); err != nil {
		return ingest.Grant{}, err
	}

	for _, late := range []bool{false, true} { // The timely ones go first.
		for i, life := range lives {
			if late != (life.First < timelyFrom) {
				continue
			}
			if grant.Denied[i] = room.present.isFull(limit) || late && room.late.isFull(limit); grant.Denied[i] {
				continue
			}
			room.present.granted++
			if late || life.First <= room.late.to {
				room.late.granted++
			}
		}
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

// recount renews the counts by which some new series are judged, unless they still serve.
func (d *Directory) recount(ctx context.Context, sender tenant.Scope, room *seriesRoom, limit int64, lives []ingest.Life, timelyFrom int64) error {
	firstTimely, firstLate, lastLate := int64(math.MaxInt64), int64(math.MaxInt64), int64(math.MinInt64)
	for _, life := range lives {
		if life.First >= timelyFrom {
			firstTimely = min(firstTimely, life.First)
		} else {
			firstLate, lastLate = min(firstLate, life.First), max(lastLate, life.Last)
		}
	}
	wanted, nodes := int64(len(lives)), 1+len(d.cluster.OtherQueryNodes())
	renew := func(c *seriesCount, from, to int64) error {
		if c.serves(limit, wanted, from, to, nodes) {
			return nil
		}
		room.unsettled.Wait()
		series, err := d.countWithin(ctx, sender, from, to)
		if err == nil && c == &room.late && series+wanted > limit { // That has added up series which may never have lived together.
			series, err = d.mostActive(ctx, sender, from, to)
		}
		if err == nil {
			*c = seriesCount{series: series, from: from, to: to, at: time.Now()}
		}
		return err
	}
	err := renew(&room.present, d.ActiveFrom(firstTimely), math.MaxInt64)
	if err != nil || firstLate > lastLate || room.present.isFull(limit) {
		return err
	}
	// A sample keeps its series active for as long after it as others count before it.
	return renew(&room.late, d.ActiveFrom(firstLate), d.ActiveFrom(lastLate)+2*d.cluster.Settings().SeriesIdleAfter.Milliseconds())
}

// mostActive returns the most series that were active at once between two times. Its windows overlap by half, unless they would be too many.
func (d *Directory) mostActive(ctx context.Context, sender tenant.Scope, from, to int64) (most int64, _ error) {
	idle := d.cluster.Settings().SeriesIdleAfter.Milliseconds()
	span := max(to-idle-from, 0)
	strides := min(max(2*span/idle, 1), mostWindows-1)
	for i := range strides + 1 {
		start := from + span*i/strides
		series, err := d.countWithin(ctx, sender, start, start+max(idle, span/strides))
		if err != nil {
			return 0, err
		}
		most = max(most, series)
	}
	return most, nil
}

func (d *Directory) countWithin(ctx context.Context, sender tenant.Scope, from, to int64) (int64, error) {
	return d.cluster.CountSeries(ctx, query.Options{Tenants: sender, Strong: true, Rule: true}, from, to) // as a rule's, it is never refused
}
