package replica

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// This file has the machines of a search in which shard 0 splits (search_split_test.go). There are only two hashes.

// The halves of the hashes. Each ends up with the shard of its number.
const lower, upper = 0, 1

// A write is an entry that a machine has taken for one half.
type write struct {
	shard       int
	index, lead uint64
}

// halves is a machine's state. It is never changed in place.
type halves struct {
	index  uint64
	owns   [2]bool
	writes [2][]write
}

var firstHalves = halves{index: FoundingIndex, owns: [2]bool{true, true}}

type halvesSnapshot struct {
	base  base
	state halves
}

func (s halvesSnapshot) key() uint64 {
	sum := xxhash.Sum64(s.base.bytes())
	for _, w := range slices.Concat(s.state.writes[:]...) {
		sum = digest(sum, w.index, w.lead)
	}
	return sum
}

// A family is the machines of one process, by shard.
type family struct {
	live, saved [2]halves
	offered     [mostStores][2]halvesSnapshot // by each peer, as of its last packet
	offeredKeys [mostStores]uint64            // for the fingerprint
	fetched     [2]halves
	cutsLogs    bool     // it saves its machines as early as it can, and then cuts the split out of the log
	salt        uint64   // of the random numbers, while a split is proposed
	midSplit    bool     // the job that is running has taken a step of a split
	paused      []func() // the ends of such jobs. Each waits for a round, so that a fault can strike first
}

// offers returns what the process would give as snapshots.
func (h *searchHost) offers() (snapshots [2]halvesSnapshot) {
	for _, g := range h.held() {
		if state := h.family.saved[g.shard]; g.sound() && g.log.base.index <= state.index && state.index <= g.appliedPrefix() {
			snapshots[g.shard] = halvesSnapshot{g.log.baseAt(state.index), state}
		}
	}
	return snapshots
}

func (f *family) fetch(shard int, from string, atLeast uint64) (base, error) {
	s := f.offered[storeNamed(from)][shard]
	if s.base.index < max(atLeast, FoundingIndex) {
		return base{}, errors.New("it has no snapshot to give yet")
	}
	f.fetched[shard] = s.state
	return s.base, nil
}

// beat does what a store would from time to time.
func (f *family) beat(g *Group) {
	f.salt = digest(g.log.term)
	_ = g.proposeSplit() // or else at a later beat
	f.salt = 0
	state := f.live[g.shard]
	if !f.cutsLogs || !g.sound() || state.index > g.log.commit {
		return
	}
	f.saved[g.shard] = state
	if !state.owns[upper] && len(g.log.base.configuration.births) == 0 {
		g.log.cut(g.log.baseAt(state.index))
	}
}

type halvesMachine struct {
	searchMachine
	*family
	shard int
}

// Apply takes each entry for a write to both halves, as from a writer that has not heard of the split.
func (m halvesMachine) Apply(e Entry) (any, error) {
	s := &m.live[m.shard]
	s.index = e.Index
	for half, owned := range s.owns {
		if owned {
			s.writes[half] = append(slices.Clip(s.writes[half]), write{m.shard, e.Index, e.Lead})
		}
	}
	return nil, nil
}

func (s halves) only(half int, index uint64) halves {
	s.index, s.owns[1-half], s.writes[1-half] = index, false, nil
	return s
}

func (m halvesMachine) Bear(s Split, child Machine) error {
	m.midSplit = true
	return child.(halvesMachine).replace(m.live[m.shard].only(upper, s.Index))
}

func (m halvesMachine) Shed(s Split) error {
	m.midSplit, m.live[m.shard] = true, m.live[m.shard].only(lower, s.Index)
	if m.cutsLogs {
		return m.Checkpoint()
	}
	return nil
}

func (m halvesMachine) replace(s halves) error {
	m.live[m.shard], m.saved[m.shard] = s, s
	return nil
}

func (m halvesMachine) Durable() uint64                 { return m.saved[m.shard].index }
func (m halvesMachine) Checkpoint() error               { return m.replace(m.live[m.shard]) }
func (m halvesMachine) Restore(string) error            { return m.replace(m.fetched[m.shard]) }
func (m halvesMachine) Snapshot(string) (uint64, error) { return m.Durable(), nil }
func (m halvesMachine) Reload() error                   { return ErrCorrupt }
func (m halvesMachine) Clear() error                    { return m.replace(halves{}) }
func (m halvesMachine) Wipe() error                     { return m.Clear() }
