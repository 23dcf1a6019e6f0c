package server

import (
	"context"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Holds answers a probe for an HA sender's series.
func (r Server) Holds(ctx context.Context, probe *ha.Probe, pool *budget.Pool) (_ *ha.Reply, err error) {
	if len(probe.Spans) != len(probe.Digests) || len(probe.Keys) > 0 && len(probe.Keys) != len(probe.Digests) ||
		slices.ContainsFunc(probe.Keys, func(key []byte) bool { return !samples.ValidKey(key) }) ||
		slices.ContainsFunc(probe.Digests, func(d []byte) bool { return len(d) != len(samples.Digest{}) }) {
		return nil, failure.New(failure.BadData, "shard %d: a probe for an HA sender's series is malformed", r.Shard)
	}
	if _, err := r.ReadIndex(ctx); err != nil {
		return nil, err
	}
	account := pool.Open().Until(ctx)
	defer account.Close()
	forNew, forIdle, idleAfter := r.FullScopes() // before the view, which must have the series that filled them
	view := r.Samples().View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	reply := &ha.Reply{}
	var it chunkenc.Iterator = samples.NewIterator(account)
	for i, digest := range probe.Digests {
		span := probe.Spans[i]
		id, known := view.Lookup((*samples.Digest)(digest))
		held := known && view.Overlaps(id, span.From, span.Through)
		if !probe.Exact {
			reply.Held = append(reply.Held, held)
			continue
		}
		stored, full := &ha.Stored{}, forNew
		if known {
			if _, last, exists := view.Span(id); exists {
				stored.Newest = last
			}
			if full = nil; stored.Newest < span.From-idleAfter.Milliseconds() {
				full = forIdle
			}
		}
		if full != nil {
			stored.Barred = len(probe.Keys) == 0 || full(probe.Keys[i])
		}
		if reply.Stored = append(reply.Stored, stored); !held {
			continue
		}
		it = view.Series(id, span.From, span.Through).Iterator(it)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			stored.Add(it.AtT()-span.From, isMarker(it, kind))
		}
		if err := it.Err(); err != nil {
			return nil, err
		}
	}
	return reply, view.Verify()
}
