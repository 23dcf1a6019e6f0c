package client

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Only whole series can be deleted, and a series' shard does not know of its samples that are set aside.

// A Straddler is the labels of a series of which a deletion's range covers only a part, if those samples count.
type Straddler string

func (s Straddler) Error() string {
	return fmt.Sprintf("%.2000s, of which an HA sender's samples are set aside", string(s))
}

// sides has a bit for each of the times before, within and after a deletion's range.
type sides uint8

func (s sides) several() bool { return s&(s-1) != 0 }

// A straddleCheck goes through the parcels of one deciding shard, which has all those of its series.
type straddleCheck struct {
	*Client
	deletion *plan.Fragment
	spans    []*ha.Span // one for each bit of sides
	seen     map[samples.Digest]sides
}

// checkSetAside returns a Straddler, if a deletion has one.
func (r *Client) checkSetAside(ctx context.Context, f *plan.Fragment) error {
	spans := []*ha.Span{{From: f.Lookup.MinT, Through: f.Lookup.MaxT}}
	if f.Lookup.MinT > math.MinInt64 {
		spans = append(spans, &ha.Span{From: math.MinInt64, Through: f.Lookup.MinT - 1})
	}
	if f.Lookup.MaxT < math.MaxInt64 {
		spans = append(spans, &ha.Span{From: f.Lookup.MaxT + 1, Through: math.MaxInt64})
	}
	if len(spans) == 1 {
		return nil
	}
	return leader.EveryOwner(r.leaders.Splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to leader.Owner) error {
		const seenBytes = 64
		account := r.pool.Open()
		defer account.Close()
		c := straddleCheck{r, f, spans, map[samples.Digest]sides{}}
		ask := func(request *ha.Request) (*ha.Reply, error) { return r.callLeader(ctx, to, ha.MethodRule, request) }
		_, err := listParcels(ask, func(reply *ha.Reply) error {
			before := len(c.seen)
			fresh, err := c.takeIn(reply.Orders)
			if err = cmp.Or(err, account.Reserve(seenBytes*int64(len(c.seen)-before))); err != nil {
				return err
			}
			hash := func(s selectedSeries) topology.Hash { return s.hash }
			return leader.ByOwner(r.leaders.Splits.Layout(), fresh, hash, func(to leader.Owner, own []selectedSeries) error { return c.probe(ctx, to, own) })
		})
		return err
	})
}

type selectedSeries struct {
	name   Straddler
	digest samples.Digest
	hash   topology.Hash
}

// takeIn notes the sides of the selected samples in some parcels, and returns the series that are new to it.
func (c straddleCheck) takeIn(orders []*ha.Order) (fresh []selectedSeries, err error) {
	selects := keysOf(c.deletion)
	one := func(order *ha.Order) error {
		account := c.pool.Open()
		defer account.Close()
		all, err := c.unpack(order, account)
		if err != nil {
			return err
		}
		for _, s := range all.Samples {
			key := all.Series[s.Series].Key
			if !selects(key) {
				continue
			}
			digest, name := samples.DigestOf(key), Straddler(c.deletion.Tenants.Show(samples.KeyLabels(key)).String())
			if c.seen[digest] == 0 {
				fresh = append(fresh, selectedSeries{name, digest, all.Series[s.Series].Hash})
			}
			for bit, span := range c.spans {
				if span.Has(s.T) {
					c.seen[digest] |= 1 << bit
				}
			}
			if c.seen[digest].several() {
				return name
			}
		}
		return nil
	}
	for _, order := range orders {
		if err == nil && c.deletion.Tenants.Sees(ownerOf(order)) {
			err = one(order)
		}
	}
	return fresh, err
}

// probe asks a shard whether it has any of some series on another side than their parcels do.
func (c straddleCheck) probe(ctx context.Context, to leader.Owner, series []selectedSeries) error {
	var probe ha.Probe
	for i := range series {
		for _, span := range c.spans {
			probe.Digests, probe.Spans = append(probe.Digests, series[i].digest[:]), append(probe.Spans, span)
		}
	}
	reply, err := c.callLeader(ctx, to, ha.MethodProbe, &probe)
	if err != nil || len(reply.Held) != len(probe.Spans) {
		return cmp.Or(err, errRulingsDoNotFit)
	}
	for i, held := range reply.Held {
		if s := series[i/len(c.spans)]; held && (c.seen[s.digest] | 1<<(i%len(c.spans))).several() {
			return s.name
		}
	}
	return nil
}
