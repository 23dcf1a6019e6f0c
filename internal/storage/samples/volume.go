package samples

import (
	"math"

	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A Volume is how much some series have in a window.
type Volume struct {
	Samples    float64
	Bytes      float64 // of their chunks
	Histograms float64 // the series that have native histograms
	Tabled     float64 // the samples for which there are tables of cells
	// Lived is the sum, over the series that have histograms, of the share of the window between their first and last samples.
	Lived float64
	// Copied is the series that have several copies, and Merged the samples of those that are in no stretch for want of one leader.
	Copied, Merged float64
}

// Looks returns how many of some series are worth a look, to estimate their volume in a window: one
// for each day of all their windows together. For a rule, a look at each would cost as much as the scan.
func Looks(series float64, mint, maxt int64) int {
	const most = 16
	return 1 + int(min(series*max(float64(maxt)-float64(mint), 0)/dayMillis, most-1))
}

// QuickLooks is Looks for the price of every fragment. A look costs about what reading the series does, so beyond four, few series get one.
func QuickLooks(series float64, mint, maxt int64) int {
	const few, seriesPerLook = 4, 64
	return min(Looks(series, mint, maxt), few+int(series/seriesPerLook))
}

// Volume estimates that from the entries of a few of the series, and reads no chunk.
func (v *View) Volume(ids []ID, mint, maxt int64) Volume { return v.volume(ids, mint, maxt, Looks) }

// QuickVolume is Volume by QuickLooks.
func (v *View) QuickVolume(ids []ID, mint, maxt int64) Volume {
	return v.volume(ids, mint, maxt, QuickLooks)
}

func (v *View) volume(ids []ID, mint, maxt int64, looks func(float64, int64, int64) int) (all Volume) {
	mint = max(mint, v.floor)
	looked := min(len(ids), looks(float64(len(ids)), mint, maxt))
	chosen := make([]ID, 0, 16)
	for i := range looked {
		id, merging := v.estimateCopies(ids[(2*i+1)*len(ids)/(2*looked)], timeRange{mint, maxt})
		chosen = append(chosen, id)
		all.Add(merging, float64(len(ids))/float64(looked))
	}
	probes := v.probe(make([]probe, 0, 16), chosen, mint, maxt)
	for _, id := range chosen {
		var one Volume
		first, last, alive := v.spans.get(id)
		for ; len(probes) > 0 && probes[0].id[0] == id; probes = probes[1:] {
			if p := &probes[0]; p.place[0] >= 0 {
				own := *p.block
				own.estimate(&one, int(p.place[0]), mint, maxt, v.cellsOf(own.block) != nil)
			}
		}
		for _, h := range v.heads {
			h.estimate(&one, id, mint, maxt)
		}
		if alive && one.Histograms > 0 {
			one.Lived = share(mint, maxt, first, last)
		}
		all.Add(one, float64(len(ids))/float64(looked))
	}
	return all
}

// A probe is the search for one series in one block. Its lists of one item suit the functions for batches.
type probe struct {
	block *leasedBlock
	id    [1]ID
	place [1]int32 // of its page, then of its rank, and at last of its first entry; or -1
}

// probe finds some series in the blocks of their own times, in the stages of Reader.locate.
func (v *View) probe(probes []probe, ids []ID, mint, maxt int64) []probe {
	var ahead mapped.ReadAhead
	evictions := mapped.Evictions()
	for _, id := range ids {
		first, last, _ := v.spans.get(id)
		for b := range v.blocksIn(max(mint, first), min(maxt, last)) {
			p := probe{block: b, id: [1]ID{id}}
			if own := b.ranking; own.placeAll(p.id[:], p.place[:], new(finger)) {
				b.Doubt(evictions)
				prefetchItems(&ahead, &b.pages, p.place[:])
				probes = append(probes, p)
			}
		}
	}
	ahead.Wait()
	for i := range probes {
		p := &probes[i]
		own := p.block.ranking
		own.rankAll(p.id[:], p.place[:], new(finger))
		prefetchItems(&ahead, &p.block.firsts, p.place[:])
	}
	ahead.Wait()
	for i := range probes {
		if p := &probes[i]; p.place[0] >= 0 {
			own := p.block.firsts
			p.place[0] = int32(own.At(int(p.place[0])))
			prefetchItems(&ahead, &p.block.entries, p.place[:])
			prefetchItems(&ahead, &p.block.ids, p.place[:])
		}
	}
	ahead.Wait()
	return probes
}

// Add takes in another volume so many times.
func (v *Volume) Add(other Volume, times float64) {
	*v = Volume{
		v.Samples + times*other.Samples, v.Bytes + times*other.Bytes, v.Histograms + times*other.Histograms, v.Tabled + times*other.Tabled,
		v.Lived + times*other.Lived, v.Copied + times*other.Copied, v.Merged + times*other.Merged,
	}
}

// estimateCopies returns the copy of a series that lasts longest in a window, and so is about as large, and what it takes
// to merge them. It knows of takeovers, and of times without the leader's copy, but not of failed scrapes.
func (v *View) estimateCopies(id ID, window timeRange) (longest ID, merging Volume) {
	const usualInterval = 15_000
	at := v.kin.place(id, 0)
	if at < 0 {
		return id, merging
	}
	var copies, leads, led, most float64
	lived := timeRange{math.MaxInt64, math.MinInt64}
	for one := range v.relatives(at) {
		times := one.span.clip(window)
		if times.isEmpty() {
			continue
		}
		if copies++; times.millis() > most && !one.StandIn {
			id, most = one.id, times.millis()
		}
		if one.Sender == "" {
			continue
		}
		lived = lived.cover(times)
		for from, until := range v.leadsOf(&one, times) {
			leads, led = leads+1, led+times.clip(timeRange{from, until - 1}).millis()
		}
	}
	merged := max(lived.millis()-led, 0) + max(leads-1, 0)*(evenBefore+madeWithin+pairs.Hindsight) // which is what Reader.pick decodes
	merging.Copied = min(max(copies-1, 0), 1)
	merging.Merged = copies * merged / usualInterval
	return id, merging
}

// estimate takes a series' first entry.
func (b *leasedBlock) estimate(v *Volume, at int, mint, maxt int64, tabled bool) {
	for ; at >= 0; at = b.nextEntry(at) {
		entry, each := b.entries.At(at), floatBytes
		if entry.maxT&histogramRun != 0 {
			each, v.Histograms = native.RunBytes, 1
		}
		first, last := entry.times(b.day)
		whole := Volume{Samples: entry.estimatedBytes() / float64(each), Bytes: float64(len(b.unchecked(at, at)))}
		if tabled && v.Histograms == 0 {
			whole.Tabled = whole.Samples
		}
		v.Add(whole, share(first, last, mint, maxt))
	}
}

func (h *head) estimate(v *Volume, id ID, mint, maxt int64) {
	s := h.slot(id)
	if s == nil || !h.overlaps(mint, maxt) {
		return
	}
	var f slotFloats
	for s := range h.chain(s) {
		f.readFrom(h, s)
		lo, hi, _, _ := f.clip(mint, maxt)
		v.Samples += float64(hi - lo + 1)
	}
	if s.spilled() {
		h.mu.RLock()
		defer h.mu.RUnlock()
		spill := h.spills[id]
		if v.Add(Volume{Samples: float64(spill.floats.len + spill.inSequences + spill.histograms.len), Bytes: float64(spill.bytes)}, 1); spill.histograms.len > 0 {
			v.Histograms = 1
		}
	}
}

// share returns how much of [first, last] lies in [mint, maxt].
func share(first, last, mint, maxt int64) float64 {
	if from, to := max(first, mint), min(last, maxt); from <= to {
		return (float64(to) - float64(from) + 1) / (float64(last) - float64(first) + 1)
	}
	return 0
}
