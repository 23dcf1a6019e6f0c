package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica/transfer"
	"github.com/fanoutdb/fanout/internal/replica/wal"
	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

// This file runs the real core for the exhaustive search, one store at a time.
//
// A core is a function of its disk and the events since its start. So the search
// never copies one: it remembers where each event led from each state, and to try
// a new event it replays the events that first led to that state. Time stands
// still, and the timers that matter are events.

// A stimulus is one event in the life of a process.
type stimulus struct {
	kind   stimulusKind
	packet *packet // that arrives
	stores set     // that time out
	layout int     // which of the runner's is new
}

type stimulusKind int

const (
	arrive      stimulusKind = iota
	beatTimer                // reports, heartbeats and whatever is retried
	shortTimer               // some peers have been silent for long enough to elect another leader
	longTimer                // and for long enough to be demoted
	standTimer               // it stands for election
	clientWrite              // if it leads
	newTopology
	recoverCommand
)

// firstBase is the shard's first state, which every snapshot has, and the search's one backup.
var firstBase = foundingBase([]string{"a", "b", "c"})

// A set has a bit for each of the stores a, b, c...
type set uint8

func (s set) has(store int) bool { return s>>store&1 != 0 }

func (s set) String() string {
	var names []string
	for i := range mostStores {
		if s.has(i) {
			names = append(names, storeName(i))
		}
	}
	return fmt.Sprint(names)
}

func storeName(store int) string { return string(rune('a' + store)) }
func storeNamed(name string) int { return int(name[0] - 'a') }

type packet struct {
	key      uint64 // its digest
	from, to int
	call     // zero if the packet is an envelope
	isReply  bool
	body     []byte
	start    base // of its sender's log
}

// A call asks for an excerpt. Only the process that made it takes the reply.
type call struct {
	caller uint64 // its incarnation
	after  uint64
}

// A diskImage is the contents of a disk. Two have the same key if a start would find the same on them.
type diskImage struct {
	key     uint64
	log     *waltest.Disk
	machine bool     // it has the shard's first state. No later one is ever saved
	entries []uint64 // a digest of each, from the one after FoundingIndex
	terms   []uint64 // of the same
	commit  int      // the number of those that it has saved as committed, if its history has an identity
}

// A processState is one state of one process, with what the invariants need to know of it. It never changes.
type processState struct {
	key uint64 // its fingerprint

	// How it was reached: by a stimulus, or else by starting on disk.
	previous    *processState
	cause       stimulus
	store       int
	incarnation int
	layout      *topology.Topology
	skew        time.Duration // of its wall clock

	disk               *diskImage
	marks              []byte
	spared             bool // it has joined by its mark, while a store was silent
	held               bool // it has a replica
	dropped            bool // which it knows to have been replaced
	polling, repairing bool
	rejoinAt           position
	mayFound, mayFork  bool // the shard, if its witnesses let it
	heard              set  // the stores that have reported on the shard to this process
	joined             bool
	leads              bool
	term, vote         uint64
	commit             int // the number of disk.entries that are committed
	status             Status
	configuration      configuration
	leader             string     // as far as Raft knows
	err                error      // from the stimulus
	aside              *diskImage // likewise
}

// started returns the first state of a process. Each incarnation of a store must have its own number.
func started(store, incarnation int, disk *diskImage, layout *topology.Topology) *processState {
	return &processState{key: digest(uint64(store), uint64(incarnation), disk.key, uint64(layout.Version)), store: store, incarnation: incarnation, disk: disk, layout: layout}
}

// withMarks returns the first state of a process that finds some marks.
func (m *processState) withMarks(marks []byte) *processState {
	m.key, m.marks = mix(m.key, xxhash.Sum64(marks)), marks
	return m
}

type transition struct {
	to   *processState
	sent []*packet
}

// A runner finds where stimuli lead, for one goroutine.
type runner struct {
	layouts     []*topology.Topology // what newTopology brings
	bystanders  int
	transitions map[uint64]transition  // the latest many, by state and stimulus
	running     map[uint64]*searchHost // the latest few, by state: these need no replay
	fields      map[reflect.Type][]int // those that a fingerprint takes in
}

func newRunner(layouts []*topology.Topology, bystanders int) *runner {
	return &runner{layouts, bystanders, map[uint64]transition{}, map[uint64]*searchHost{}, map[reflect.Type][]int{}}
}

func (r *runner) after(from *processState, s stimulus) transition {
	step := digest(from.key, uint64(s.kind), uint64(s.stores), uint64(s.layout))
	if s.packet != nil {
		step = mix(step, s.packet.key)
	}
	if t, ok := r.transitions[step]; ok {
		return t
	}
	h := r.running[from.key]
	if delete(r.running, from.key); h == nil {
		h = r.replay(from)
	}
	written := h.written.Load()
	to := &processState{previous: from, cause: s, store: from.store, disk: from.disk, err: h.take(s, r.layouts)}
	if h.written.Load() != written || h.hasMachine != from.disk.machine {
		to.disk = r.imageOf(h.disk, h.hasMachine)
	}
	to.key, to.layout = r.fingerprint(h.core, h.held(), h.asking, h.snapshots, h.skew, h.topology.Version, to.disk.key), h.topology
	to.heard = from.heard
	to.observe(h.group(0))
	to.marks, to.spared = h.savedMarks, to.joined && (from.spared || from.polling && len(h.group(0).survey().poll().silent) > 0)
	if h.aside != nil {
		to.aside = r.imageOf(h.aside, true)
	}
	if to.err == nil && to.held {
		to.err = checkKept(from, to)
	}
	if len(r.running) >= 200 {
		clear(r.running)
	}
	if len(r.transitions) >= 200_000 {
		clear(r.transitions)
	}
	r.running[to.key], r.transitions[step] = h, transition{to, h.sent}
	return transition{to, h.sent}
}

// checkKept fails if a replica has dropped an entry that it knew to be committed, and has not set it aside.
// Until a history has an identity, it has no client's entry.
func checkKept(from, to *processState) error {
	if from.configuration.identity == 0 || !to.configuration.needs(storeName(from.store)) && to.configuration.index > 0 { // or it has moved away
		return nil
	}
	kept := cmp.Or(to.aside, to.disk)
	if committed := from.disk.entries[:from.commit]; len(kept.entries) < len(committed) || !slices.Equal(committed, kept.entries[:len(committed)]) {
		return errors.New("it erases committed entries")
	}
	return nil
}

func (m *processState) observe(g *Group) {
	if g == nil {
		return
	}
	m.dropped = g.heardOf.index > 0 && !g.heardOf.needs(g.core.name) && !slices.Contains(g.wanted, g.core.name)
	m.polling, m.repairing, m.rejoinAt = g.phase == polling, g.phase == repairing, g.rejoinAt
	m.held, m.joined, m.leads, m.term, m.vote = true, g.phase == joined, g.leads(), g.log.term, g.log.vote
	m.commit, m.status, m.configuration = max(0, int(g.log.commit)-FoundingIndex), g.Status(), g.log.configuration()
	if p := g.core.peerByID(g.leader); p != nil {
		m.leader = p.name
	}
	m.mayFork = g.log.seed.term != 0 || g.recovery.term != 0
	m.mayFound = m.polling && g.log.exists() && g.log.history(g.heardOf).isFounding()
	for _, p := range g.core.peers {
		if p.anyReport(g.shard) != nil {
			m.heard |= 1 << storeNamed(p.name)
		}
	}
}

func (r *runner) replay(m *processState) *searchHost {
	if m.previous != nil {
		h := r.replay(m.previous)
		_ = h.take(m.cause, r.layouts) // it did not fail the first time
		return h
	}
	h := &searchHost{store: m.store, starts: m.incarnation, skew: m.skew, disk: m.disk.log.Clone(), hasMachine: m.disk.machine, savedMarks: m.marks}
	h.core = &core{name: storeName(m.store), host: h, rand: rand.New(h), bystanders: r.bystanders, logger: slog.New(slog.DiscardHandler)}
	h.archive.disk = &waltest.Disk{}
	if err := h.core.start(h.disk, defaultLogBytes, m.marks, m.layout); err != nil {
		panic(err)
	}
	return h
}

func (r *runner) imageOf(disk *waltest.Disk, machine bool) *diskImage {
	img := &diskImage{log: disk.Clone(), machine: machine}
	_, logs, err := openLogs(img.log, defaultLogBytes)
	if err != nil {
		panic(err)
	}
	var saved state
	if l := logs[0]; l != nil {
		if saved = l.state; l.exists() && l.configuration().identity != 0 {
			img.commit = int(l.commit) - FoundingIndex
		}
		for _, s := range l.slots {
			record, _ := l.file.Read(s.at)
			img.entries, img.terms = append(img.entries, xxhash.Sum64(record)), append(img.terms, s.term)
		}
	}
	img.key = r.fingerprint(saved, img.entries, machine)
	return img
}

// A searchHost is the host of a core that holds shard 0 at most, and is that shard's machine.
type searchHost struct {
	*core
	store, starts int
	disk          *waltest.Disk
	aside         *waltest.Disk // the copy that the last stimulus has set aside, if any
	hasMachine    bool
	savedMarks    []byte
	skew          time.Duration
	snapshots     [mostStores]base // what each peer would give, if that is not firstBase
	jobs          []func()
	sent          []*packet
	asking        call // the latest, until it is answered
	answer        func(excerpt, error)
}

func (h *searchHost) take(s stimulus, layouts []*topology.Topology) (err error) {
	h.sent, h.aside = nil, nil
	if p := s.packet; p != nil && p.start.index > 0 {
		if h.snapshots[p.from] = (base{}); p.start.term != foundingTerm {
			h.snapshots[p.from] = p.start
		}
	}
	switch g := h.group(0); {
	case s.kind == arrive && s.packet.isReply:
		if s.packet.call == h.asking {
			var x excerpt
			x, err = decodeExcerpt(s.packet.body, h.asking.after)
			h.asking = call{}
			h.answer(x, err)
		}
	case s.kind == arrive && s.packet.call != call{}:
		if g != nil {
			g.giveExcerpt(s.packet.after, applyBytes, func(x excerpt) { h.emit(s.packet.from, s.packet.call, true, x.encode()) })
		}
	case s.kind == arrive:
		var v *envelope
		if v, err = decodeEnvelope(s.packet.body); err == nil {
			err = h.receive(storeName(s.packet.from), v)
		}
	case s.kind == newTopology:
		err = h.place(layouts[s.layout])
	case s.kind == beatTimer:
		h.beat()
	case g == nil:
	case s.kind == recoverCommand:
		g.beginRecovery()
	case s.kind == shortTimer:
		h.timeOut(g, s.stores, silence)
	case s.kind == longTimer:
		h.timeOut(g, s.stores, demoteAfter)
		g.recovery.lapsesAt = 0
		for name, f := range g.removalAcks {
			g.removalAcks[name] = removalAck{f.configuration, -Lease}
		}
	case s.kind == standTimer && g.raft != nil:
		err = g.raft.Campaign()
	case s.kind == clientWrite:
		g.proposeTick()
	}
	for h.flush(); len(h.jobs) > 0; h.flush() {
		job := h.jobs[0]
		h.jobs = h.jobs[1:]
		job()
	}
	return err
}

// beat does what core.tick would in one beat, but for elections and stepping down.
func (h *searchHost) beat() {
	if h.missesAny() {
		h.replace(h.topology)
	}
	if g := h.group(0); g != nil {
		g.meetPeers()
		g.askAt, g.asked, g.fetchAt, h.asking = 0, "", 0, call{} // a call that is still open has failed
		if g.leadsThisTerm() {
			for range heartbeatTicks {
				g.raft.Tick()
			}
			g.raft.TransferLeader(idOf(h.name)) // calls off the last handover
			g.commitAtHeartbeat, g.handOverAt = g.log.commit, 0
			g.handOver()
		}
		g.retire("")
	}
	for _, p := range h.peers {
		p.owed = true
	}
}

func (h *searchHost) timeOut(g *Group, silent set, d time.Duration) {
	for _, p := range h.peers {
		if silent.has(storeNamed(p.name)) {
			p.heardAt, p.inTouchAt = min(p.heardAt, -d), min(p.inTouchAt, -d)
			if g.leader == p.id {
				_ = g.raft.ForgetLeader()
			}
		}
	}
}

// Uint64 is the core's source of chance. It gives another number only in a new incarnation.
func (h *searchHost) Uint64() uint64 {
	return (h.incarnation + uint64(h.starts<<8+h.store+1)) * 0x9e3779b97f4a7c15
}

func (h *searchHost) send(to string, envelope []byte) {
	h.emit(storeNamed(to), call{}, false, envelope)
}

func (h *searchHost) emit(to int, c call, isReply bool, body []byte) {
	var start base
	if g := h.group(0); g != nil {
		start = g.log.base
	}
	key := digest(uint64(h.store), uint64(to), c.caller, c.after, uint64(oneIf(isReply)), xxhash.Sum64(body), start.term)
	h.sent = append(h.sent, &packet{key, h.store, to, c, isReply, body, start})
}

func (h *searchHost) run(job func() func()) { h.jobs = append(h.jobs, func() { job()() }) }

// fetchSnapshot succeeds at once, since every peer's snapshot is the shard's first state, as it was founded or restored.
func (h *searchHost) fetchSnapshot(_ int, sources []string, _ uint64, done func(string, string, base, error)) {
	at := h.snapshots[storeNamed(sources[0])]
	if at.index == 0 {
		at = firstBase
	}
	h.jobs = append(h.jobs, func() { done(sources[0], "", at, nil) })
}

func (h *searchHost) fetchExcerpt(_ int, from string, after uint64, done func(excerpt, error)) {
	h.asking, h.answer = call{h.incarnation, after}, done
	h.emit(storeNamed(from), h.asking, false, nil)
}

func (h *searchHost) post(context.Context, func(func(error))) error { panic("it has one goroutine") }

func (h *searchHost) now() int64                       { return epoch + h.skew.Milliseconds() }
func (h *searchHost) uptime() time.Duration            { return 0 }
func (h *searchHost) saveMarks(marks []byte)           { h.savedMarks = marks }
func (h *searchHost) hangUp(string)                    {}
func (h *searchHost) muteFor(string) time.Duration     { return 0 }
func (h *searchHost) broke(string) bool                { return false }
func (h *searchHost) lossy(string) bool                { return false }
func (h *searchHost) recoveryAsked(int) bool           { return false }
func (h *searchHost) recoveryAwaited(int) bool         { return true }
func (h *searchHost) answerRecovery(int, error)        {}
func (h *searchHost) copyOf(int) (transfer.Copy, bool) { return transfer.Copy{}, false }
func (h *searchHost) discard(int)                      {}
func (h *searchHost) diskSpace() (free, total int64)   { return 0, 0 }
func (h *searchHost) open(int) (Machine, error)        { return searchMachine{present: &h.hasMachine}, nil }

func (h *searchHost) setAside(_ int, fill func(wal.Disk, string) error) (string, error) {
	h.aside = &waltest.Disk{}
	return "", fill(h.aside, "")
}

// A searchMachine keeps nothing, since the invariants are about the logs.
type searchMachine struct {
	Machine // for the methods that are never called
	present *bool
}

func (searchMachine) Apply(Entry) (any, error)          { return nil, nil }
func (searchMachine) Trace() []byte                     { return nil }
func (searchMachine) LeadsTo([]byte) bool               { return true }
func (searchMachine) TraceOf(string) []byte             { return nil }
func (searchMachine) Shows([]byte, uint64, uint64) bool { return true }
func (searchMachine) Unloaded() bool                    { return false }
func (searchMachine) Tick() []byte                      { return nil }
func (m searchMachine) Restore(string) error            { *m.present = true; return nil }
func (m searchMachine) Snapshot(string) (uint64, error) { return m.Durable(), nil }
func (m searchMachine) Clear() error                    { return m.Wipe() }
func (m searchMachine) Wipe() error                     { *m.present = false; return nil }

func (m searchMachine) Durable() uint64 {
	if *m.present {
		return FoundingIndex
	}
	return 0
}

// unseen lists the fields that a fingerprint leaves out. Every other field counts,
// down into Raft's own, so a new one cannot make two states pass for the same.
var unseen = []string{
	"core", "host", "rand", "logger", "traceLogger", "machine", "storage", "topology", // the surroundings
	"file", "archive", "at", "written", "speedMeter", // where the log's bytes lie, and how many there were; the image has the entries
	"campaignAt", "electionElapsed", "randomizedElectionTimeout", // timers that are events here
	"syncs",     // how long writes took, which is no time here
	"sizeCache", // protobuf's
}

// fingerprint digests values by reflection.
func (r *runner) fingerprint(values ...any) uint64 { return r.add(0, reflect.ValueOf(values)) }

func digest(numbers ...uint64) (sum uint64) {
	for _, n := range numbers {
		sum = mix(sum, n)
	}
	return sum
}

func mix(sum, n uint64) uint64 {
	sum = (sum ^ n + 1) * 0x9e3779b97f4a7c15
	sum = (sum ^ sum>>32) * 0xbf58476d1ce4e5b9
	return sum ^ sum>>29
}

func (r *runner) add(sum uint64, v reflect.Value) uint64 {
	switch kind := v.Kind(); {
	case v.CanUint():
		return mix(sum, v.Uint())
	case v.CanInt():
		return mix(sum, uint64(v.Int()))
	case kind == reflect.Bool:
		return mix(sum, uint64(oneIf(v.Bool())))
	case kind == reflect.String:
		return mix(sum, xxhash.Sum64String(v.String()))
	case kind == reflect.Pointer || kind == reflect.Interface:
		if v.IsNil() {
			return mix(sum, 0)
		}
		return r.add(mix(sum, 1), v.Elem())
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			sum = r.add(sum, v.Index(i))
		}
		return mix(sum, uint64(v.Len()))
	case kind == reflect.Map:
		var pairs uint64
		for pair := v.MapRange(); pair.Next(); {
			pairs += r.add(r.add(0, pair.Key()), pair.Value())
		}
		return mix(sum, pairs)
	case kind == reflect.Struct:
		for _, i := range r.fieldsOf(v.Type()) {
			sum = r.add(sum, v.Field(i))
		}
		return sum
	case kind == reflect.Func || kind == reflect.UnsafePointer: // Raft's follow from its role, and an atomic.Pointer's from the rest
		return sum
	}
	panic(fmt.Sprint("cannot fingerprint a ", v.Type()))
}

func (r *runner) fieldsOf(t reflect.Type) []int {
	seen, ok := r.fields[t]
	if ok {
		return seen
	}
	for field := range t.Fields() {
		if !slices.Contains(unseen, field.Name) && field.Type.Name() != "MessageState" { // protobuf's again
			seen = append(seen, field.Index[0])
		}
	}
	r.fields[t] = seen
	return seen
}
