package seed

import (
	"cmp"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/placement/planner"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

const minute = 60_000

// A placer takes the targets in the order of their arrival, and does with them what query nodes, shards and the planner would have
// done. It does so for all shards, whichever are built, so that machines which seed apart agree.
type placer struct {
	layout   *topology.Layout
	settings settings.Settings
	planner  *planner.Planner // nil if the plain hash places all series
	table    *placement.Table

	active     map[placement.ID][]float64 // by shard
	total      []float64
	ending     map[int64][]lot // by the minute in which they go idle
	minute     int64           // the first that ending may have
	reportedAt int64
	reviewedAt int64
}

// A newcomer is a series, with what decides its shard.
type newcomer struct {
	dataset.Series
	key   placement.ID // zero if it has no job
	hash  topology.Hash
	shard int
	begun bool
}

// A lot is the series of one target and one key.
type lot struct {
	key     placement.ID
	byShard map[int]float64
}

func newPlacer(t *topology.Topology, mode placement.Mode) *placer {
	p := plainPlacer(len(t.Shards))
	p.settings.ClusterVersion, p.settings.Placement = version.Newest, mode
	if planner.Narrows(t, p.settings.Mode()) {
		p.settings.HasRows, p.settings.BornWithRows = true, true
		p.planner, p.ending = planner.New(t, p.settings), map[int64][]lot{}
		p.active, p.total = map[placement.ID][]float64{}, make([]float64, len(t.Shards))
	}
	return p
}

func plainPlacer(shards int) *placer {
	return &placer{layout: topology.FirstLayout(shards), settings: settings.Defaults(), table: new(placement.Table)}
}

// place sets the shards of the series of a target that is written from one time to another. Each stands for so many of a live target.
func (p *placer) place(series []newcomer, weight float64, from, to int64) {
	if p.planner == nil {
		for i := range series {
			series[i].shard = p.layout.Owner(series[i].hash)
		}
		return
	}
	p.advance(from)
	var keys []placement.ID
	for _, s := range series {
		if !slices.Contains(keys, s.key) {
			keys = append(keys, s.key)
		}
	}
	for _, key := range keys {
		l := p.admit(series, key, weight, from)
		idle := (to + p.settings.SeriesIdleAfter.Milliseconds()*3/2) / minute
		p.ending[idle] = append(p.ending[idle], l)
	}
}

// admit places those of the series that have one key. As in a request, those that fit begin, and the others wait for the planner.
func (p *placer) admit(series []newcomer, key placement.ID, weight float64, now int64) lot {
	if p.active[key] == nil {
		p.active[key] = make([]float64, len(p.total))
	}
	var waiting []*newcomer
	for i := range series {
		if series[i].key == key {
			waiting = append(waiting, &series[i])
		}
	}
	l, counts := lot{key: key, byShard: map[int]float64{}}, make([]int, len(p.total))
	for len(waiting) > 0 {
		need := placement.Need{ID: key}
		if row, known := p.table.Row(key); known || key == (placement.ID{}) {
			clear(counts)
			waiting, need = p.offer(waiting, row, p.active[key], counts, weight)
			for shard, n := range counts {
				if n > 0 {
					l.byShard[shard] += float64(n) * weight
					p.count(key, shard, float64(n)*weight)
				}
			}
		}
		if len(waiting) > 0 {
			need.Waiting, need.Size = int64(float64(len(waiting))*weight), p.size(key)
			p.report(now)
			p.table = p.planner.Decide(p.table, []placement.Need{need}, planner.Day(now))
		}
	}
	return l
}

// offer counts by shard the series that a row's quota lets begin. It returns the others, and what the first one's shard says.
func (p *placer) offer(series []*newcomer, row *placement.Row, active []float64, counts []int, weight float64) (left []*newcomer, need placement.Need) {
	window, quotas := row.Newest(), make([]float64, len(counts))
	for _, s := range series {
		s.shard = p.layout.Owner(window.Place(s.hash))
		if quotas[s.shard] == 0 {
			quotas[s.shard] = float64(row.QuotaIn(p.layout.Range(s.shard)))
		}
		s.begun = active[s.shard]+float64(counts[s.shard])*weight < quotas[s.shard]
		if s.begun {
			counts[s.shard]++
		} else {
			left = append(left, s)
		}
	}
	if left == nil {
		return nil, need
	}
	shard, begun := left[0].shard, map[topology.Hash]bool{}
	for _, s := range series {
		begun[s.hash] = begun[s.hash] || s.begun
	}
	left = slices.DeleteFunc(left, func(s *newcomer) bool { // No quota holds kin back.
		if begun[s.hash] {
			counts[s.shard]++
		}
		return begun[s.hash]
	})
	return left, placement.Need{ID: row.ID, Row: row, Owned: p.layout.Range(shard), Active: int64(active[shard] + float64(counts[shard])*weight)}
}

func (p *placer) size(key placement.ID) int64 {
	var series float64
	for _, n := range p.active[key] {
		series += n
	}
	return int64(math.Round(series))
}

func (p *placer) count(key placement.ID, shard int, series float64) {
	p.active[key][shard] += series
	p.total[shard] += series
}

// advance has series go idle, and the planner review the windows.
func (p *placer) advance(now int64) {
	for p.minute = cmp.Or(p.minute, now/minute); p.minute < now/minute; p.minute++ {
		for _, l := range p.ending[p.minute] {
			for shard, series := range l.byShard {
				p.count(l.key, shard, -series)
			}
		}
		delete(p.ending, p.minute)
	}
	if p.reviewedAt = cmp.Or(p.reviewedAt, now); now-p.reviewedAt < planner.ReviewPeriod.Milliseconds() {
		return
	}
	sizes := map[placement.ID]planner.Size{}
	for key := range p.active {
		sizes[key] = planner.Size{Series: p.size(key)}
	}
	p.table, p.reviewedAt = p.planner.Review(p.table, sizes, planner.Day(now)), now
}

func (p *placer) report(now int64) {
	if now-p.reportedAt < planner.ReportPeriod.Milliseconds() {
		return
	}
	loads := make([]planner.Load, len(p.total))
	for shard, series := range p.total {
		loads[shard] = planner.Load{Owned: p.layout.Range(shard), Series: int64(series)}
	}
	p.planner.Report(loads)
	p.reportedAt = now
}
