package shard

import (
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Writes cost by their samples, and some jobs are scraped far more often than others. Nothing counts samples by key,
// so the planner of windows goes by those of some series that are drawn at random.

const (
	paceSpan = 5 * time.Minute
	// The draw ends once it has found paceSeries that are written, or has tried paceTries ids.
	paceSeries, paceTries = 2048, 1 << 20
)

// SamplesByKey estimates how many samples the series of each key have had in the last few minutes, given ActiveByKey.
func (r *Replica) SamplesByKey(series map[placement.ID]int64) (_ map[placement.ID]int64, err error) {
	view := r.machine.indexView()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	type mean struct{ samples, series float64 }
	var all mean
	means, keyOf := map[placement.ID]mean{}, view.PlacementKeys()
	now, next := r.Status().Now, view.Generation().Next
	from := now - paceSpan.Milliseconds()
	for tries := min(paceTries, int(next)); tries > 0 && all.series < paceSeries; tries-- {
		id := rand.N(next)
		if first, last, exists := view.Span(id); !exists || first > from || last < from {
			continue
		}
		var key placement.ID
		if k := keyOf(id); k.Job != "" {
			key = k.ID()
		}
		n := view.Volume([]samples.ID{id}, from, now).Samples
		means[key], all = mean{means[key].samples + n, means[key].series + 1}, mean{all.samples + n, all.series + 1}
	}
	estimates := make(map[placement.ID]int64, len(series))
	for key, n := range series {
		m, drawn := means[key]
		if !drawn {
			m = all
		}
		estimates[key] = int64(float64(n) * m.samples / max(m.series, 1))
	}
	return estimates, view.Verify()
}
