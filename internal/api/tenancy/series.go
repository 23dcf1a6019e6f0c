package tenancy

import (
	"context"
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
	// windowSlack is how much older a request's samples may be than those that a count was made for.
	windowSlack = time.Minute
)

// A seriesCount is what a node knows of one tenant's series.
type seriesCount struct {
	turn chan struct{} // holds a token while a request uses the other fields

	series  int64
	from    int64     // they have a sample from this time on
	at      time.Time // when they were counted
	granted int64     // since then
	// unsettled has the grants whose series may be on their way, so that a count could neither rely on having them, nor on lacking them.
	unsettled sync.WaitGroup
}

// serves reports whether a request for some series may go by the count.
func (c *seriesCount) serves(limit, wanted, from int64, nodes int) bool {
	if time.Since(c.at) > min(countLife+time.Duration(c.series)*lifePerSeries, longestCountLife) || from < c.from-windowSlack.Milliseconds() {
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
	s, now := d.cluster.Settings(), d.now()
	return min(max(begins, now.Add(-s.LateWindow).UnixMilli()), now.UnixMilli()) - s.SeriesIdleAfter.Milliseconds()
}

// GrantSeries says how many of some new series a tenant may begin. oldest is the time of their first sample.
func (d *Directory) GrantSeries(ctx context.Context, sender tenant.Scope, wanted int, oldest int64) (ingest.Grant, error) {
	name := sender.String()
	m, limit, from := d.meters.of(name), d.Limits().Of(name)[settings.ActiveSeries], d.ActiveFrom(oldest)
	if limit == 0 {
		return ingest.Grant{Series: wanted, Settle: func() {}}, nil
	}
	c := &m.series
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return ingest.Grant{}, ctx.Err()
	}
	if !c.serves(limit, int64(wanted), from, 1+len(d.cluster.OtherQueryNodes())) {
		c.unsettled.Wait()
		series, err := d.cluster.CountSeries(ctx, query.Options{Tenants: sender, Strong: true, Rule: true}, from) // as a rule's, it is never refused
		if err != nil {
			return ingest.Grant{}, err
		}
		c.series, c.from, c.at, c.granted = series, from, time.Now(), 0
	}

	grant := ingest.Grant{Series: int(min(int64(wanted), max(limit-c.series-c.granted, 0))), Settle: func() {}}
	if grant.Series > 0 {
		c.granted += int64(grant.Series)
		c.unsettled.Add(1)
		grant.Settle = c.unsettled.Done
	}
	if grant.Series < wanted {
		grant.Refusal = overLimit(name, settings.ActiveSeries, limit, "drop a label that has many values")
		m.mu.Lock()
		m.usage.Refusals[settings.ActiveSeries]++
		m.mu.Unlock()
	}
	return grant, nil
}
