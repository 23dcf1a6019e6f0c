package route

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// This file is the protocol of placement with nothing around it, and uses none of the real code. Query nodes have old rows and
// old layouts. Any message may be lost, repeated, or delivered at any later time, which also stands for a pause.

var modelSeeds = flag.Uint64("route.model-seeds", 300, "how many runs of the protocol's model are searched")

// A rule is one that the protocol is claimed to need.
type rule string

const (
	askAll          rule = "a node asks all candidates, unless they are one shard"
	fenceOnLocate   rule = "a shard adopts the row before it says absent"
	shortestRow     rule = "a batch carries the shortest row of its series"
	askAfterSplit   rule = "a node asks again after a split"
	splitToOwnPlace rule = "a split goes by a candidate in the parent's range"
	askForNoRow     rule = "only the table says that a key has no row"
	ringFirst       rule = "once a key has gone without a row, rows begin with the ring"
	digGraves       rule = "a deleted series counts as kin until its tombstone ends"
	divideGraves    rule = "a split gives a grave to one half"
	raiseEpoch      rule = "going back voids what nodes have been told"
	ringAfterLoss   rule = "a table that has gone back begins rows with the ring"
	mergeGraves     rule = "a shard that has gone back gives up the graves of kin that are elsewhere"
	mergeDoubles    rule = "a shard that has gone back merges doubles"
)

func TestTheModelKeepsKinTogether(t *testing.T) {
	stored := 0
	for seed := range *modelSeeds {
		m := newModel(seed, "")
		m.hasty = seed%2 == 1
		require.NoError(t, m.run(), "seed %d", seed)
		stored += m.births
	}
	require.Greater(t, stored, 10*int(*modelSeeds))
}

func TestTheModelNeedsEachRule(t *testing.T) {
	firstToFail := map[rule]uint64{
		askAll: 0, fenceOnLocate: 0, shortestRow: 3010, askAfterSplit: 39, splitToOwnPlace: 14, askForNoRow: 136, ringFirst: 0,
		digGraves: 45, divideGraves: 190, raiseEpoch: 89, ringAfterLoss: 105, mergeGraves: 54769, mergeDoubles: 457,
	}
	for without, seed := range firstToFail {
		require.NoError(t, newModel(seed, "").run(), without)
		require.Error(t, newModel(seed, without).run(), without)
	}
}

const places, modelKeys = 12, 2

type (
	window   struct{ first, width int }
	modelKin struct{ key, hash int }
	modelRow struct {
		windows []window
		epoch   int
	}
	modelSeries struct {
		modelKin
		name int
	}
	stretch struct{ first, end int } // of places
)

var ring = window{0, places}

func (w window) place(hash int) int  { return (w.first + hash%w.width) % places }
func (s stretch) has(place int) bool { return s.first <= place && place < s.end }

// candidates returns a hash's place in each generation.
func (r modelRow) candidates(hash int) (all []int) {
	for _, w := range r.windows {
		all = append(all, w.place(hash))
	}
	if all == nil {
		return []int{ring.place(hash)}
	}
	return all
}

func (r modelRow) newest(hash int) int { return r.candidates(hash)[max(len(r.windows)-1, 0)] }

type modelTable struct {
	rows         map[int][]window
	hashed, full bool // the setting, and the tenant's cap on keys
	plain        bool // a key has gone without a row
}

type modelShard struct {
	stretch
	rows       map[int][]window
	epoch      int
	samples    map[modelSeries][]int // their times
	tombstones map[modelSeries]int
	graves     map[modelKin]bool
}

func (s *modelShard) clone() *modelShard {
	return &modelShard{s.stretch, maps.Clone(s.rows), s.epoch, maps.Clone(s.samples), maps.Clone(s.tombstones), maps.Clone(s.graves)}
}

func (s *modelShard) hasKin(k modelKin) bool {
	_, one := s.samples[modelSeries{k, 0}]
	_, other := s.samples[modelSeries{k, 1}]
	return one || other || s.graves[k]
}

// adopt takes a longer row, and reports whether the shard now goes by just that one.
func (s *modelShard) adopt(key int, r modelRow) bool {
	if r.epoch < s.epoch && len(r.windows) > 0 || len(r.windows) < len(s.rows[key]) {
		return false
	}
	if len(r.windows) > len(s.rows[key]) {
		s.rows[key] = r.windows
	}
	return true
}

type modelNode struct {
	rows   map[int]modelRow
	layout []stretch
	ready  []modelWrite // located, and waiting for a batch
}

type modelWrite struct {
	modelSeries
	t     int
	row   modelRow
	place int
	to    stretch
}

type protocol struct {
	*rand.Rand
	without rule
	hasty   bool // nodes go on once one candidate has kin
	table   modelTable
	epoch   int
	shards  []*modelShard
	nodes   [3]modelNode
	flying  []func() // messages

	oldTable  modelTable
	oldShards []*modelShard
	closed    *modelShard // it has gone back, and is catching up
	tableLost bool        // likewise
	catchUp   []func()

	acknowledged map[modelSeries][]int
	deleted      map[modelSeries]int // through that time
	births       int
}

func newModel(seed uint64, without rule) *protocol {
	m := &protocol{Rand: rand.New(rand.NewPCG(seed, 830)), without: without, acknowledged: map[modelSeries][]int{}, deleted: map[modelSeries]int{}}
	m.table.rows = map[int][]window{}
	for first := 0; first < places; first += 4 {
		m.shards = append(m.shards, &modelShard{stretch{first, first + 4}, map[int][]window{}, 0, map[modelSeries][]int{}, map[modelSeries]int{}, map[modelKin]bool{}})
	}
	upgraded := m.IntN(3) == 0 // Its nodes know that no key has a row.
	m.table.hashed, m.table.plain, m.table.full = upgraded, upgraded, m.IntN(4) == 0
	for i := range m.nodes {
		m.nodes[i] = modelNode{rows: map[int]modelRow{}, layout: m.layout()}
		for key := range modelKeys {
			if upgraded {
				m.nodes[i].rows[key] = modelRow{}
			}
		}
	}
	m.backUp()
	return m
}

func (m *protocol) follows(r rule) bool { return m.without != r }

func (m *protocol) run() error {
	often := []func(){m.write, m.write, m.flush, m.deliver, m.deliver, m.deliver, m.deliver, m.deliver, m.hear}
	seldom := []func(){m.widen, m.widen, m.widen, m.split, m.erase, m.erase, m.erase, m.seal, m.seal, m.changeSetting, m.backUp, m.goBack}
	seldom = slices.DeleteFunc(seldom, func(func()) bool { return m.IntN(4) == 0 })
	rarity := 4 + m.IntN(30)
	for step := range 1000 {
		switch {
		case len(m.catchUp) > 0 && m.IntN(2) == 0:
			m.catchUp[0]()
			m.catchUp = m.catchUp[1:]
		case len(seldom) > 0 && len(m.catchUp) == 0 && m.IntN(rarity) == 0:
			seldom[m.IntN(len(seldom))]()
		default:
			often[m.IntN(len(often))]()
		}
		if err := m.check(); err != nil {
			return fmt.Errorf("step %d: %w", step, err)
		}
	}
	return nil
}

func (m *protocol) check() error {
	if len(m.catchUp) > 0 { // Queries fail.
		return nil
	}
	homes := map[modelKin]*modelShard{}
	for _, s := range m.shards {
		for series, times := range s.samples {
			switch home := homes[series.modelKin]; {
			case home != nil && home != s:
				return fmt.Errorf("%v is on two shards", series.modelKin)
			case !slices.ContainsFunc(modelRow{windows: m.table.rows[series.key]}.candidates(series.hash), s.has):
				return fmt.Errorf("%v is on no candidate", series)
			case slices.Min(times) <= m.deleted[series]:
				return fmt.Errorf("a deleted sample of %v is back", series)
			}
			homes[series.modelKin] = s
		}
	}
	for series, times := range m.acknowledged {
		if home := homes[series.modelKin]; home == nil || slices.ContainsFunc(times, func(t int) bool { return !slices.Contains(home.samples[series], t) }) {
			return fmt.Errorf("a sample of %v is lost", series)
		}
	}
	return nil
}

func (m *protocol) layout() (all []stretch) {
	for _, s := range m.shards {
		all = append(all, s.stretch)
	}
	return all
}

func (m *protocol) anyNode() *modelNode { return &m.nodes[m.IntN(len(m.nodes))] }

func (n *modelNode) owner(place int) stretch {
	return n.layout[slices.IndexFunc(n.layout, func(s stretch) bool { return s.has(place) })]
}

// send has a message handled at some later time, unless its shard has split.
func (m *protocol) send(to stretch, handle func(*modelShard)) {
	m.flying = append(m.flying, func() {
		if i := slices.Index(m.layout(), to); i >= 0 && m.shards[i] != m.closed {
			handle(m.shards[i])
		}
	})
}

func (m *protocol) deliver() {
	if len(m.flying) == 0 {
		return
	}
	i := len(m.flying) - 1 - m.IntN(1+m.IntN(len(m.flying)))
	message, fate := m.flying[i], m.IntN(10)
	if fate > 2 {
		m.flying = slices.Delete(m.flying, i, i+1)
	}
	if fate < 9 {
		message()
	}
}

// hear has a node learn the layout, a row from the table or a row from a shard.
func (m *protocol) hear() {
	n, key, s := m.anyNode(), m.IntN(modelKeys), m.shards[m.IntN(len(m.shards))]
	switch choice := m.IntN(3); {
	case choice == 0:
		n.layout = m.layout()
	case choice == 1 && s != m.closed && len(s.rows[key]) > 0:
		n.rows[key] = modelRow{s.rows[key], s.epoch}
	case !m.tableLost:
		n.rows[key] = modelRow{m.open(key), m.epoch}
	}
}

func (m *protocol) open(key int) []window {
	switch t := &m.table; {
	case t.rows[key] != nil:
	case t.hashed || t.full:
		t.plain = true
	case t.plain && m.follows(ringFirst):
		t.rows[key] = []window{ring, m.anyWindow()}
	default:
		t.rows[key] = []window{m.anyWindow()}
	}
	return m.table.rows[key]
}

func (m *protocol) anyWindow() window { return window{m.IntN(places), 1 + m.IntN(places)} }

func (m *protocol) widen() {
	if key := m.IntN(modelKeys); m.table.rows[key] != nil && !m.table.hashed {
		m.table.rows[key] = append(slices.Clip(m.table.rows[key]), m.anyWindow())
	}
}

func (m *protocol) changeSetting() {
	t := &m.table
	if t.hashed, t.full = m.IntN(3) == 0, m.IntN(3) == 0; t.hashed {
		for key, windows := range t.rows {
			t.rows[key] = append(slices.Clip(windows), ring)
		}
	}
}

// write locates a series. A sample that goes by its digest cannot create one, so the model leaves those out.
func (m *protocol) write() {
	n := m.anyNode()
	w := modelWrite{modelSeries: modelSeries{modelKin{m.IntN(modelKeys), 5 * m.IntN(3)}, m.IntN(2)}}
	w.t = max(1, m.deleted[w.modelSeries]+m.IntN(3))
	row, known := n.rows[w.key]
	if !known && (m.follows(askForNoRow) || !m.table.hashed) {
		return
	}
	w.row, w.place = row, row.newest(w.hash)
	w.to = n.owner(w.place)
	awaited, asked := map[stretch]int{}, map[stretch]int{}
	for _, place := range row.candidates(w.hash) {
		awaited[n.owner(place)], asked[n.owner(place)] = place, place
	}
	if len(asked) == 1 || !m.follows(askAll) {
		n.ready = append(n.ready, w)
		return
	}
	for _, to := range n.layout {
		if place, isAsked := asked[to]; isAsked {
			m.send(to, func(s *modelShard) {
				if !m.follows(fenceOnLocate) {
					s = s.clone()
				}
				if _, waits := awaited[to]; !s.adopt(w.key, row) || !waits {
					return
				}
				if s.hasKin(w.modelKin) {
					if w.place, w.to = place, to; m.hasty {
						clear(awaited)
					}
				}
				if delete(awaited, to); len(awaited) == 0 {
					n.ready = append(n.ready, w)
				}
			})
		}
	}
}

// flush sends a node's located series of one key to one shard.
func (m *protocol) flush() {
	n := m.anyNode()
	if len(n.ready) == 0 || m.IntN(2) == 0 {
		return
	}
	for i := range n.ready {
		if w := &n.ready[i]; !m.follows(askAfterSplit) {
			w.to = n.owner(w.place)
		}
	}
	first := n.ready[m.IntN(len(n.ready))]
	var batch []modelWrite
	row := first.row
	n.ready = slices.DeleteFunc(n.ready, func(w modelWrite) bool {
		if w.to != first.to || w.key != first.key || w.row.epoch != first.row.epoch {
			return false
		}
		if batch = append(batch, w); len(w.row.windows) < len(row.windows) == m.follows(shortestRow) {
			row = w.row
		}
		return true
	})
	m.send(first.to, func(s *modelShard) {
		current := s.adopt(first.key, row)
		for _, w := range batch {
			mayBegin := current && (s.hasKin(w.modelKin) || s.has(row.newest(w.hash)))
			if s.samples[w.modelSeries] == nil && !mayBegin || w.t <= s.tombstones[w.modelSeries] {
				continue
			}
			if s.samples[w.modelSeries] == nil {
				m.births++
			}
			s.samples[w.modelSeries] = append(slices.Clip(s.samples[w.modelSeries]), w.t)
			m.acknowledged[w.modelSeries] = append(m.acknowledged[w.modelSeries], w.t)
		}
	})
}

func (m *protocol) split() {
	parent := m.shards[m.IntN(len(m.shards))]
	if parent.end-parent.first < 2 {
		return
	}
	whole, child := parent.stretch, parent.clone()
	parent.end = (whole.first + whole.end) / 2
	child.first = parent.end
	goesToChild := func(k modelKin) bool {
		all := modelRow{windows: parent.rows[k.key]}.candidates(k.hash)
		if m.follows(splitToOwnPlace) {
			all = all[max(slices.IndexFunc(all, whole.has), 0):]
		}
		return all[0] >= child.first
	}
	for _, half := range []*modelShard{parent, child} {
		maps.DeleteFunc(half.samples, func(s modelSeries, _ []int) bool { return goesToChild(s.modelKin) != (half == child) })
		maps.DeleteFunc(half.graves, func(k modelKin, _ bool) bool { return goesToChild(k) != (half == child) && m.follows(divideGraves) })
	}
	m.shards = append(m.shards, child)
	m.backUp()
}

// erase deletes some series, or has them expire, which leaves no tombstone.
func (m *protocol) erase() {
	key, name, expires := m.IntN(modelKeys), m.IntN(4), m.IntN(2) == 0
	for _, s := range m.shards {
		for series, times := range s.samples {
			if series.key != key || name < 2 && series.name != name {
				continue
			}
			delete(s.samples, series)
			delete(m.acknowledged, series)
			if !expires {
				s.tombstones[series], m.deleted[series] = slices.Max(times), slices.Max(times)
				s.graves[series.modelKin] = m.follows(digGraves)
			}
		}
	}
}

// seal passes all deleted samples. The model has no use for their times after that.
func (m *protocol) seal() {
	for _, s := range m.shards {
		clear(s.tombstones)
		clear(s.graves)
	}
	clear(m.deleted)
}

func (m *protocol) backUp() {
	m.oldTable, m.oldShards = m.table, nil
	m.oldTable.rows = maps.Clone(m.table.rows)
	for _, s := range m.shards {
		m.oldShards = append(m.oldShards, s.clone())
	}
}

// goBack restores one shard, and with shard 0 the table. It catches up in steps, between which all else goes on.
func (m *protocol) goBack() {
	lost := m.IntN(len(m.shards))
	m.closed = m.oldShards[lost].clone()
	m.shards[lost] = m.closed
	if m.tableLost = lost == 0; m.tableLost {
		m.table = m.oldTable
		m.table.rows, m.table.plain = maps.Clone(m.table.rows), m.table.plain || m.follows(ringAfterLoss)
	}
	if m.follows(raiseEpoch) {
		m.epoch++
	}
	for _, s := range m.shards {
		m.catchUp = append(m.catchUp, func() {
			s.epoch = m.epoch
			for key, windows := range s.rows {
				if len(windows) > len(m.table.rows[key]) {
					m.table.rows[key] = windows
				}
			}
		})
	}
	m.catchUp = append(m.catchUp, m.reopen)
}

// reopen ends the catching up. The operator has given up what the shard had since its backup, deletions included.
func (m *protocol) reopen() {
	back := m.closed
	back.rows = maps.Clone(m.table.rows)
	for _, s := range m.shards {
		maps.DeleteFunc(back.graves, func(k modelKin, _ bool) bool { return s != back && s.hasKin(k) && m.follows(mergeGraves) })
		for series, times := range back.samples {
			if s != back && s.hasKin(series.modelKin) && m.follows(mergeDoubles) {
				s.samples[series] = slices.Concat(s.samples[series], times)
				delete(back.samples, series)
			}
		}
	}
	clear(m.acknowledged)
	clear(m.deleted)
	m.closed, m.tableLost = nil, false
	m.backUp()
}
