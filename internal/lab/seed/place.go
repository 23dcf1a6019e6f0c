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
		p.count(l, 1)
		idle := (to + p.settings.SeriesIdleAfter.Milliseconds()*3/2) / minute
		p.ending[idle] = append(p.ending[idle], l)
	}
}

// admit places those of the series that have one key, once the planner has made room for them all.
func (p *placer) admit(series []newcomer, key placement.ID, weight float64, now int64) lot {
	if p.active[key] == nil {
		p.active[key] = make([]float64, len(p.total))
	}
	counts := make([]int, len(p.total))
	for {
		row, known := p.table.Row(key)
		window, all := row.Newest(), 0
		clear(counts)
		for i := range series {
			if s := &series[i]; s.key == key {
				s.shard = p.layout.Owner(window.Place(s.hash))
				counts[s.shard]++
				all++
			}
		}
		need, l := placement.Need{ID: key, Waiting: int64(float64(all) * weight)}, lot{key: key, byShard: map[int]float64{}}
		for shard, n := range counts {
			if n == 0 {
				continue
			}
			l.byShard[shard] = float64(n) * weight
			owned, active := p.layout.Range(shard), p.active[key][shard]
			if active+l.byShard[shard] > float64(row.QuotaIn(owned)) && int64(active) >= need.Active {
				need.Row, need.Owned, need.Active = row, owned, int64(active)
			}
		}
		if need.Row == nil && (known || key == placement.ID{}) {
			return l
		}
		p.report(now)
		p.table = p.planner.Decide(p.table, []placement.Need{need}, planner.Day(now))
	}
}

func (p *placer) count(l lot, sign float64) {
	for shard, series := range l.byShard {
		p.active[l.key][shard] += sign * series
		p.total[shard] += sign * series
	}
}

// advance has series go idle, and the planner review the windows.
func (p *placer) advance(now int64) {
	for p.minute = cmp.Or(p.minute, now/minute); p.minute < now/minute; p.minute++ {
		for _, l := range p.ending[p.minute] {
			p.count(l, -1)
		}
		delete(p.ending, p.minute)
	}
	if p.reviewedAt = cmp.Or(p.reviewedAt, now); now-p.reviewedAt < planner.ReviewPeriod.Milliseconds() {
		return
	}
	sizes := map[placement.ID]planner.Size{}
	for key := range p.active {
		var series float64
		for _, n := range p.active[key] {
			series += n
		}
		sizes[key] = planner.Size{Series: int64(math.Round(series))}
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
