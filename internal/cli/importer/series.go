package importer

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// A piece has samples of one series, from one replica.
type piece struct {
	storage.Series
	name labels.Labels // in the cluster
	origin
}

// An origin has the values of a piece's replica labels. All are empty outside HA groups.
type origin struct {
	replica  string // who scraped it; the one that sorts first is preferred, as it is among live senders
	relay    string // the replica whose block has it, if the series names a replica itself
	received bool   // the block is that of one of several receivers, each of which has a part of what was sent
}

// newPiece names a series of the source. external and from are those of its block.
func (r *run) newPiece(s storage.Series, external labels.Labels, from origin) piece {
	b := labels.NewBuilder(s.Labels())
	// A block's label wins, as in Thanos. The series' own is renamed, as in a scrape, so that no two series become one.
	external.Range(func(l labels.Label) {
		if own := b.Get(l.Name); own != "" && own != l.Value {
			exported := model.ExportedLabelPrefix + l.Name
			for b.Get(exported) != "" || external.Has(exported) {
				exported = model.ExportedLabelPrefix + exported
			}
			b.Set(exported, own)
		}
		b.Set(l.Name, l.Value)
	})
	for name, value := range r.Labels {
		b.Set(name, cmp.Or(b.Get(name), value))
	}
	has := func(name string) bool { return b.Get(name) != "" }
	var own string
	for _, name := range r.replicaLabels {
		if value := b.Get(name); value != "" && (slices.Contains(r.ReplicaLabels, name) || slices.ContainsFunc(r.HAGroups[name], has)) {
			if s.Labels().Has(name) {
				own += value + "\x00"
			} else {
				from.replica += value + "\x00"
			}
			b.Del(name)
		}
	}
	if own != "" {
		from.replica, from.relay = own, from.replica
	}
	return piece{s, b.Labels(), from}
}

// runs yields the stretches of equal neighbours in a list.
func runs[T any](list []T, equal func(a, b T) bool) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for start, end := 0, 1; end <= len(list); end++ {
			if end < len(list) && equal(list[start], list[end]) {
				continue
			}
			if !yield(list[start:end]) {
				return
			}
			start = end
		}
	}
}

// bySeries sorts pieces, and yields those of each series.
func bySeries(pieces []piece) iter.Seq[[]piece] {
	slices.SortStableFunc(pieces, func(a, b piece) int {
		return cmp.Or(labels.Compare(a.name, b.name), cmp.Compare(a.replica, b.replica), cmp.Compare(a.relay, b.relay))
	})
	return runs(pieces, func(a, b piece) bool { return labels.Equal(a.name, b.name) })
}

// An offer is what one replica has of a series.
type offer struct {
	replica string
	samples []sample
}

// offersOf decodes the pieces of a series, the preferred replica's first.
func (w *writer) offersOf(series []piece) (offers []offer, _ error) {
	for pieces := range runs(series, func(a, b piece) bool { return a.replica == b.replica }) {
		o := offer{replica: pieces[0].replica}
		for relayed := range runs(pieces, func(a, b piece) bool { return a.relay == b.relay }) {
			samples, err := w.decode(relayed, false)
			if err != nil {
				return nil, err
			}
			o.samples = fill(o.samples, samples)
		}
		offers = append(offers, o)
	}
	return offers, nil
}

// united returns the first offer, with the others in its holes.
func united(offers []offer) (samples []sample) {
	for _, o := range offers {
		samples = fill(samples, o.samples)
	}
	return samples
}

// isOfReplica reports whether a series may only fill the cluster's holes.
func (r *run) isOfReplica(series []piece) bool {
	return r.Overlap == Fill || slices.ContainsFunc(series, func(p piece) bool { return p.origin != origin{} })
}

// addPieces sends the samples that some series have in a part, at the latest in finish. It must be given all pieces of each,
// and takes those series out of stored.
func (w *writer) addPieces(ctx context.Context, pieces []piece, p part, stored storedSeries) (err error) {
	for series := range bySeries(pieces) {
		if live, changes := w.Relabelling.apply(series[0].name); changes {
			err = w.addChanged(ctx, changed{series, live}, p, stored)
		} else {
			err = w.addSeries(ctx, series, p, stored, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addSeries takes the pieces of one series, and what the cluster has of it under the labels of live writes, if those differ.
func (w *writer) addSeries(ctx context.Context, series []piece, p part, stored storedSeries, form *liveForm) error {
	w.decoded = w.decoded[:0]
	name := series[0].name
	offers, offersErr := w.offersOf(series)
	has, err := w.decode(stored.take(name), true)
	if err := cmp.Or(offersErr, err); err != nil {
		return err
	}
	var needed, end []sample
	for i := 0; form != nil && i < len(offers); i++ {
		var beyond []sample
		if offers[i].samples, beyond = w.yieldTo(form, offers[i].samples, has, p.span); end == nil {
			end = beyond
		}
	}
	if w.isOfReplica(series) {
		needed = p.targets.choose(name, offers, has, p.span)
	} else if needed, err = w.reconcile(name, offers[0].samples, has, p.span); err != nil {
		return err
	}
	w.add(ctx, name, append(slices.Clip(needed), end...))
	return cmp.Or(w.err, ctx.Err())
}

// finish follows the last series of a part.
func (w *writer) finish(ctx context.Context, p part, stored storedSeries) error {
	if err := w.sendChanged(ctx, p, stored); err != nil {
		return err
	}
	if slices.ContainsFunc(p.selector, w.misleads) { // The others may be in another part.
		return nil
	}
	return w.endOthers(ctx, p, stored)
}

// endOthers sends the stale markers of those series that only the cluster has, where a replica that lacks them takes over.
func (w *writer) endOthers(ctx context.Context, p part, stored storedSeries) error {
	for _, pieces := range stored {
		name := pieces[0].Labels()
		t := p.targets.of(name)
		if t == nil || !t.replicated || len(t.turns) < 2 {
			continue
		}
		w.decoded = w.decoded[:0]
		has, err := w.decode(pieces, true)
		if err != nil {
			return err
		}
		w.add(ctx, name, unstored(p.of(t.endAtHandovers(has))))
	}
	return nil
}

func unstored(samples []sample) []sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.stored })
}

// of returns those of some samples that lie in the span.
func (s span) of(samples []sample) []sample {
	index := func(t int64) int {
		return sort.Search(len(samples), func(i int) bool { return samples[i].time >= t })
	}
	return samples[index(s.start):index(s.end)]
}

// decode returns the samples of one replica in order, with each time once. They are valid until w.decoded is cut.
func (w *writer) decode(pieces []piece, stored bool) ([]sample, error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	series := pieces[0].Series
	if len(pieces) > 1 {
		all := make([]storage.Series, len(pieces))
		for i, p := range pieces {
			all[i] = p.Series
		}
		series = storage.ChainedSeriesMerge(all...)
	}
	first, it := len(w.decoded), series.Iterator(nil)
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		s := sample{stored: stored}
		if kind == chunkenc.ValFloat {
			s.time, s.value = it.At()
		} else {
			s.time, s.histogram = it.AtFloatHistogram(nil)
			s.value = s.histogram.Sum
			// This hint is about the sample before it in its chunk, which need not come before it in the cluster.
			if s.histogram.CounterResetHint == histogram.NotCounterReset {
				s.histogram.CounterResetHint = histogram.UnknownCounterReset
			}
		}
		w.decoded = append(w.decoded, s)
	}
	if err := it.Err(); err != nil {
		return nil, fmt.Errorf("read %s: %w", series.Labels(), err)
	}
	return slices.Clip(w.decoded[first:]), nil
}
