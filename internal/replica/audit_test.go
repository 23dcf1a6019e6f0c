package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A book is the truth about one shard, as clients and machines have seen it.
type book struct {
	states map[uint64]simState // by index
	acks   []ack               // each for a later index than the one before
	acked  int
	writes []string // the data of all that were acknowledged, in any history
	filled uint64   // the last index at which a backfill could have been acknowledged
}

type ack struct {
	index uint64
	at    time.Duration
}

func (b *book) lastAcked() uint64 { return b.ackedBefore(1 << 62) }

func (b *book) ackedBefore(t time.Duration) uint64 {
	if n := sort.Search(len(b.acks), func(i int) bool { return b.acks[i].at >= t }); n > 0 {
		return b.acks[n-1].index
	}
	return 0
}

// forgetAfter writes off what an operator has agreed to lose.
func (b *book) forgetAfter(index uint64) {
	maps.DeleteFunc(b.states, func(i uint64, _ simState) bool { return i > index })
	b.acks = slices.DeleteFunc(b.acks, func(a ack) bool { return a.index > index })
	b.filled = min(b.filled, index)
}

// A simState sums up all the entries that led to it.
type simState struct {
	index, hash uint64
	stamp       int64
}

// A step is the entry that led to a simState.
type step struct {
	after       uint64 // the hash of the state before
	data        string
	lead, index uint64
}

// writesOn returns the data of every write that a disk has of a shard, in its machine or in its log.
func (w *world) writesOn(d disk, shard int) map[string]bool {
	return w.writesUpTo(w.logOn(d, shard), math.MaxUint64-1, d.machines[shard])
}

// committedOn is writesOn without those that the disk does not know to be committed, and without a backup's.
func (w *world) committedOn(d disk, shard int) map[string]bool {
	l := w.logOn(d, shard)
	if l.machineCorrupt {
		return w.writesUpTo(l, l.commit, simState{})
	}
	return w.writesUpTo(l, l.commit, d.machines[shard])
}

func (w *world) logOn(d disk, shard int) *log {
	_, logs, err := openLogs(d.log.Clone(), simLogBytes)
	require.NoError(w, err)
	return cmp.Or(logs[shard], &log{})
}

func (w *world) writesUpTo(l *log, index uint64, machine simState) map[string]bool {
	writes := w.writesIn(machine)
	if len(l.slots) > 0 {
		entries, _ := l.Entries(l.first, min(index, l.last().index)+1, math.MaxUint64)
		for _, e := range entries {
			if p, ok := proposalIn(e); ok && len(p.data) > 0 {
				writes[string(p.data)] = true
			}
		}
	}
	return writes
}

func (w *world) writesIn(state simState) map[string]bool {
	writes := map[string]bool{}
	for s, ok := w.steps[state.hash]; ok; s, ok = w.steps[s.after] {
		if s.data != "" {
			writes[s.data] = true
		}
	}
	return writes
}

// A simMachine checks that all replicas go through the same states.
type simMachine struct {
	simState
	process *process
	shard   int
}

func (m *simMachine) Apply(e Entry) (any, error) {
	s := m.process.store
	if stuck := m.process.stuckAt; stuck > 0 && e.Index >= stuck || s.disk.log.Full && s.chance(0.1) {
		return nil, syscall.ENOSPC
	}
	s.check(m.index > 0 && e.Index > m.index, "%s/%d applies %d after %d", s.name, m.shard, e.Index, m.index)
	if e.Previous != 0 && e.Previous != m.stamp {
		s.check(s.manyHistories, "%s/%d: entry %d does not follow its state", s.name, m.shard, e.Index)
		return nil, ErrDiverged
	}
	s.check(e.Stamp >= m.stamp, "%s/%d: stamps go back at %d", s.name, m.shard, e.Index)
	next := simState{e.Index, xxhash.Sum64(fmt.Append(nil, m.hash, e.Stamp, e.Lead, string(e.Data))), e.Stamp}
	s.steps[next.hash] = step{m.hash, string(e.Data), e.Lead, e.Index}
	if s.manyHistories {
		m.simState = next
		return string(e.Data), nil
	}
	s.check(e.Stamp <= epoch+(s.time+s.timeMoved+MaxSkew).Milliseconds(), "%s/%d: entry %d is stamped in the future", s.name, m.shard, e.Index)
	b := s.books[m.shard]
	for i := m.index + 1; i < e.Index; i++ {
		_, applied := b.states[i]
		s.check(!applied, "%s/%d has lost entry %d", s.name, m.shard, i)
	}
	m.simState = next
	if want, ok := b.states[e.Index]; ok {
		s.check(m.simState == want, "%s/%d differs from its peers at %d", s.name, m.shard, e.Index)
	}
	b.states[e.Index] = m.simState
	return string(e.Data), nil
}

func (m *simMachine) save(state simState) error {
	d := m.process.store.disk
	if d.log.Full {
		return syscall.ENOSPC
	}
	m.auditLoss(state)
	m.simState, d.machines[m.shard] = state, state
	delete(m.process.store.unloaded, m.shard)
	return nil
}

func (m *simMachine) Snapshot(dir string) (uint64, error) {
	m.process.transit[dir] = m.process.store.disk.machines[m.shard]
	return m.Durable(), nil
}

func (m *simMachine) Reload() error {
	if s := m.process.store; s.spoilt || m.Durable() == 0 {
		return ErrCorrupt
	}
	m.simState = m.process.store.disk.machines[m.shard]
	return nil
}

func (m *simMachine) Restore(dir string) error {
	w, next := m.process.store.world, m.process.transit[dir]
	if w.manyHistories && !w.leadsTo(m.simState, next) && !w.leadsTo(next, m.simState) {
		return ErrDiverged
	}
	return m.save(next)
}

// leadsTo reports whether a state comes before another, or has applied nothing.
func (w *world) leadsTo(from, to simState) bool {
	hash := to.hash
	for ; hash != from.hash && hash != 0; hash = w.steps[hash].after {
	}
	return hash == from.hash || from.index <= FoundingIndex
}

func (m *simMachine) Trace() []byte { return binary.LittleEndian.AppendUint64(nil, m.hash) }

func (m *simMachine) LeadsTo(trace []byte) bool {
	return len(trace) > 0 && m.process.store.leadsTo(m.simState, simState{hash: binary.LittleEndian.Uint64(trace)})
}

func (m *simMachine) TraceOf(dir string) []byte {
	return binary.LittleEndian.AppendUint64(nil, m.process.transit[dir].hash)
}

func (m *simMachine) Shows(trace []byte, lead, index uint64) bool {
	if len(trace) == 0 {
		return false
	}
	steps := m.process.store.steps
	for s, ok := steps[binary.LittleEndian.Uint64(trace)]; ok; s, ok = steps[s.after] {
		if s.lead == lead {
			return s.index >= index
		}
	}
	return false
}

func (m *simMachine) Keep(entries []Entry, _ bool) error {
	s := m.process.store
	if s.disk.log.Full || s.cannotKeep {
		return syscall.ENOSPC
	}
	for _, e := range entries {
		s.kept = append(s.kept, string(e.Data))
	}
	return nil
}

func (m *simMachine) Unloaded() bool { return m.Durable() == 0 && m.process.store.unloaded[m.shard] }

func (m *simMachine) Wipe() error {
	m.auditLoss(simState{})
	delete(m.process.store.unloaded, m.shard)
	delete(m.process.store.disk.machines, m.shard)
	return nil
}

func (m *simMachine) Durable() uint64           { return m.process.store.disk.machines[m.shard].index }
func (m *simMachine) Checkpoint() error         { return m.save(m.simState) }
func (m *simMachine) Reuse(string, string) bool { return false }
func (m *simMachine) Clear() error              { return m.save(simState{}) }
func (m *simMachine) Tick() []byte              { return nil }
func (m *simMachine) Close() error              { return nil }

// audit checks what each replica claims, whenever a query could read it.
func (p *process) audit() {
	w := p.store
	for _, g := range p.held() {
		w.noteBearers(g.log)
		s := g.Status()
		if !s.Serving || w.manyHistories || w.reaches != nil { // Until it is told, a ghost serves what it had.
			continue
		}
		has := g.machine.(*simMachine).index
		safe := time.Duration(s.SafeTime-epoch)*time.Millisecond - w.timeMoved - MaxSkew
		w.check(has >= p.owes[g.shard], "%s/%d serves at %d without %d", p.name, g.shard, has, p.owes[g.shard])
		w.check(has >= w.books[g.shard].ackedBefore(safe), "%s/%d lacks a write from before its safe time", p.name, g.shard)
		w.check((time.Duration(g.Now()-epoch)*time.Millisecond-w.time-w.timeMoved).Abs() <= MaxSkew, "%s/%d serves with a wrong clock", p.name, g.shard)
		b := w.books[g.shard]
		b.filled = max(b.filled, w.confirmed(g.shard))
		w.check(has >= b.filled, "%s/%d serves at %d without a backfill at %d", p.name, g.shard, has, b.filled)
	}
}

// confirmed returns the last index for which a backfill would be confirmed now: by a store in every zone, since
// a query node may have any topology, or during a move by all the holders that one of them names.
func (w *world) confirmed(shard int) uint64 {
	var zones [3]uint64
	confirms, named := map[string]uint64{}, []topology.Committed(nil)
	for i, s := range w.stores {
		if s.process == nil || s.process.group(shard) == nil {
			continue
		}
		g := s.process.group(shard)
		status, has := g.Status(), g.machine.(*simMachine).index
		if !status.Serving || status.Unaware != "" || has > status.Applied {
			continue
		}
		if b, born := g.log.births().of(shard); born && w.confirmed(b.parent) < b.Index {
			return 0
		}
		if status.Removing == "" {
			zones[i%3] = max(zones[i%3], has)
		}
		confirms[s.name] = has
		if slices.Contains(status.Holders.Stores(), s.name) {
			named = append(named, status.Holders)
		}
	}
	last := slices.Min(zones[:])
	for _, holders := range named {
		all := uint64(math.MaxUint64)
		for _, name := range holders.Stores() {
			all = min(all, confirms[name])
		}
		last = max(last, all)
	}
	return last
}

// write sends one write to each store that claims to lead a shard.
func (w *world) write(shard int) {
	w.eachReplica(shard, func(p *process, g *Group) {
		if !g.Status().Leader {
			return
		}
		w.serial++
		data := fmt.Sprint(w.serial, strings.Repeat(".", w.rand.IntN(200)))
		g.propose([]byte(data), func(index uint64, result any, err error) {
			fmt.Fprint(&w.trace, w.time, index)
			if err != nil {
				return
			}
			w.check(result == data, "a write got another's result")
			b := w.books[shard]
			b.writes = append(b.writes, data)
			if b.acked++; index > b.lastAcked() {
				b.acks = append(b.acks, ack{index, w.time})
			}
		})
	})
}

// read asks each replica of a shard for a strong read. One that has given it
// may never again serve without what it had then.
func (w *world) read(shard int) {
	want := w.books[shard].lastAcked()
	w.eachReplica(shard, func(p *process, g *Group) {
		waiter := &waiter{ctx: w.Context()}
		waiter.done = func(err error) {
			if err == nil && !w.manyHistories {
				w.check(waiter.index >= want, "a read index on %s/%d stands at %d, before %d", p.name, shard, waiter.index, want)
				w.check(g.machine.(*simMachine).index >= want, "a strong read on %s/%d misses %d", p.name, shard, want)
				p.owes[shard] = max(p.owes[shard], want)
			}
		}
		g.readIndex(waiter)
	})
}

func (w *world) eachReplica(shard int, f func(*process, *Group)) {
	for _, s := range slices.Concat(w.stores, w.ghosts) {
		if p := s.process; p != nil {
			p.do(func() {
				if g := p.group(shard); g != nil {
					f(p, g)
				}
			})
		}
	}
}

// load keeps clients writing and reading.
func (w *world) load() {
	if shard := w.rand.IntN(len(w.shards)); w.chance(0.85) {
		w.write(shard)
	} else {
		w.read(shard)
	}
	w.after(w.upTo(60*time.Millisecond), w.load)
}
