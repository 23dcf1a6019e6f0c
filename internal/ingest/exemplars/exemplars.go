// Package exemplars keeps the latest exemplars that one query node has been sent.
//
// They are best effort: a table has a fixed size and a copy on its node's disk, and is not replicated. A read asks every query node.
// When a table is full, the tenant that has most loses those that it sent longest ago.
package exemplars

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// An Exemplar is one observation of a series, with labels of its own such as a trace's id.
type Exemplar struct {
	Labels labels.Labels
	T      int64
	Bits   uint64 // of its value, which may be NaN
}

// These are what a table takes beside the text of labels, with the slack of its maps and lists.
const exemplarBytes, digestBytes, seriesBytes, metricBytes, shelfBytes = 96, 48, 160, 352, 1024

// Size returns the memory that an exemplar takes in a list.
func (e Exemplar) Size() int64 { return exemplarBytes + int64(e.Labels.ByteSize()) }

// A Series has exemplars. In a table they are in the order of their arrival, and the labels are as stored.
type Series struct {
	Labels    labels.Labels
	Exemplars []Exemplar
}

// size leaves out the exemplars.
func (s *Series) size() int64 { return seriesBytes + int64(s.Labels.ByteSize())*9/8 }

func metricOf(series labels.Labels) string { return series.Get(model.MetricNameLabel) }

var digestSeed = maphash.MakeSeed()

// digest tells an exemplar of a table's series from all others.
func (s *Series) digest(e Exemplar) uint64 {
	return maphash.Comparable(digestSeed, struct {
		of *Series
		Exemplar
	}{s, e})
}

// A Table is safe for concurrent use.
type Table struct {
	limit  int64
	folder *folder // may be nil

	mu      sync.Mutex
	shelves map[string]*shelf // by the value of tenant.StoredLabel
	bytes   int64
}

// A shelf is one tenant's part of a table.
type shelf struct {
	owner    string
	metrics  map[string]map[labels.Labels]*Series
	arrivals []*Series             // one for each exemplar, oldest first
	came     map[uint64]write.Date // by each exemplar's digest: see Add
	bytes    int64
}

// NewTable returns one that takes up to limit bytes.
func NewTable(limit int64) *Table { return &Table{limit: limit, shelves: map[string]*shelf{}} }

// Add keeps an exemplar of the series with some key, unless that has the same one. came is from a
// receipt of its shard. Without a serial it is not saved, since nothing could tell later whether it was deleted.
func (t *Table) Add(key []byte, e Exemplar, came write.Date) {
	series := samples.KeyLabels(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.add(series, e, came) && came.Next != 0 && t.folder != nil {
		t.folder.note(record{0, series, came, e})
	}
}

// IsEmpty reports whether the table has no exemplar.
func (t *Table) IsEmpty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.shelves) == 0
}

func (t *Table) add(series labels.Labels, e Exemplar, came write.Date) (changed bool) {
	owner := series.Get(tenant.StoredLabel)
	own := t.shelves[owner]
	if own == nil {
		own = &shelf{owner: strings.Clone(owner), metrics: map[string]map[labels.Labels]*Series{}, came: map[uint64]write.Date{}}
		t.shelves[own.owner] = own
		t.charge(own, shelfBytes)
	}
	s := t.seriesOn(own, series)
	digest := s.digest(e)
	before, has := own.came[digest]
	later := cmp.Or(cmp.Compare(came.Stamp, before.Stamp), cmp.Compare(came.Next, before.Next)) > 0
	if !has || later && came.Next != 0 {
		own.came[digest] = came
	}
	if has {
		return later
	}
	s.Exemplars, own.arrivals = append(s.Exemplars, e), append(own.arrivals, s)
	t.charge(own, e.Size()+digestBytes)
	for t.bytes > t.limit {
		t.evict()
	}
	return true
}

func (t *Table) charge(own *shelf, bytes int64) {
	own.bytes += bytes
	t.bytes += bytes
}

func (t *Table) seriesOn(own *shelf, series labels.Labels) *Series {
	metric := metricOf(series)
	if own.metrics[metric] == nil {
		own.metrics[strings.Clone(metric)] = map[labels.Labels]*Series{}
		t.charge(own, metricBytes+int64(len(metric)))
	}
	s := own.metrics[metric][series]
	if s == nil {
		s = &Series{Labels: series}
		own.metrics[metric][series] = s
		t.charge(own, s.size())
	}
	return s
}

// evict takes the oldest sixteenth off the largest shelf.
func (t *Table) evict() {
	own := slices.MaxFunc(slices.Collect(maps.Values(t.shelves)), func(a, b *shelf) int { return cmp.Compare(a.bytes, b.bytes) })
	n, losses := len(own.arrivals)/16+1, map[*Series]int{}
	for _, s := range own.arrivals[:n] {
		losses[s]++
	}
	own.arrivals = slices.Clone(own.arrivals[n:])
	t.shorten(own, losses)
}

// shorten takes so many of their first exemplars from some series, whose arrivals the caller has removed.
// It copies what is left of lists and maps. So readers may keep the old lists, and no memory stays behind uncounted.
func (t *Table) shorten(own *shelf, losses map[*Series]int) {
	shrunk := map[string]bool{}
	for s, n := range losses {
		for _, e := range s.Exemplars[:n] {
			delete(own.came, s.digest(e))
			t.charge(own, -e.Size()-digestBytes)
		}
		if s.Exemplars = slices.Clone(s.Exemplars[n:]); len(s.Exemplars) == 0 {
			delete(own.metrics[metricOf(s.Labels)], s.Labels)
			shrunk[metricOf(s.Labels)] = true
			t.charge(own, -s.size())
		}
	}
	own.came = maps.Collect(maps.All(own.came))
	if len(shrunk) > 0 {
		metrics := map[string]map[labels.Labels]*Series{}
		for metric, series := range own.metrics {
			if shrunk[metric] {
				series = maps.Collect(maps.All(series))
			}
			if len(series) > 0 {
				metrics[metric] = series
			} else {
				t.charge(own, -metricBytes-int64(len(metric)))
			}
		}
		own.metrics = metrics
	}
	if len(own.arrivals) == 0 {
		delete(t.shelves, own.owner)
		t.charge(own, -shelfBytes)
	}
}
