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
	name    labels.Labels // in the cluster
	replica string        // empty outside HA groups; the one that sorts first is preferred, as it is among live senders
}

// newPiece names a series of the source. external and replica are those of its block.
func (r *run) newPiece(s storage.Series, external labels.Labels, replica string) piece {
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
	for _, name := range r.replicaLabels {
		if value := b.Get(name); value != "" && (slices.Contains(r.ReplicaLabels, name) || slices.ContainsFunc(r.HAGroups[name], has)) {
			replica += value + "\x00"
			b.Del(name)
		}
	}
	return piece{s, b.Labels(), replica}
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

// addPieces sends the samples that some series have in a span. It must be given all pieces of each.
func (w *writer) addPieces(ctx context.Context, pieces []piece, within span, stored storedSeries) error {
	slices.SortStableFunc(pieces, func(a, b piece) int { return cmp.Or(labels.Compare(a.name, b.name), cmp.Compare(a.replica, b.replica)) })
	for series := range runs(pieces, func(a, b piece) bool { return labels.Equal(a.name, b.name) }) {
		var merged []sample
		offered := 0
		w.decoded = w.decoded[:0]
		for replica := range runs(series, func(a, b piece) bool { return a.replica == b.replica }) {
			samples, err := w.decode(replica, false)
			if err != nil {
				return err
			}
			offered += len(within.of(samples))
			merged = fill(merged, samples)
		}
		name, needed := series[0].name, within.of(merged)
		w.count(Tally{Duplicates: int64(offered - len(needed))})
		if has := stored[string(name.Bytes(nil))]; has != nil {
			samples, err := w.decode(has, true)
			if err != nil {
				return err
			}
			ofReplica := series[len(series)-1].replica != ""
			if needed, err = w.reconcile(name, merged, samples, within, ofReplica); err != nil {
				return err
			}
		}
		w.add(ctx, name, needed)
		if err := cmp.Or(w.err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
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
	return w.decoded[first:], nil
}
