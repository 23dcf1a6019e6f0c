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
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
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
	shard  int     // that stands for election, or is to be recovered; or the first that is written to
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
	writeWaits // a query node asks who leads, and some peers answer no ping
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
	start    base               // of its sender's log
	offers   *[2]halvesSnapshot // likewise, in a search of a split
}

// A call asks for an excerpt. Only the process that made it takes the reply.
type call struct {
	caller uint64 // its incarnation
	shard  int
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

	// In a search of a split:
	cut    int        // the number of those that the log no longer has. They are 0
	birth  birth      // in its log or its seed
	halves halves     // as its machine has saved them
	child  *diskImage // the same for shard 1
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
	marked             bool // it polls, and its log has reached its mark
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

	// In a search of a split:
	halves halves // of its machine, if that is of its log's history
	offers [2]halvesSnapshot
	child  *processState // the same for shard 1
}

func (m *processState) String() string {
	return fmt.Sprintf("term %d, entries of %v, %d committed, joined %t, leader %q, %q, %v", m.term, m.disk.terms, m.commit, m.joined, m.leader, m.status.Problem, m.configuration)
}

// started returns the first state of a process. Each incarnation of a store must have its own number.
func started(store, incarnation int, disk *diskImage, layout *topology.Topology) *processState {
	return &processState{
		key: digest(uint64(store), uint64(incarnation), disk.key, uint64(layout.Version)), store: store, incarnation: incarnation, disk: disk, layout: layout,
		child: &processState{store: store, disk: disk.child},
	}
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
	scene       scenario
	transitions map[uint64]transition  // the latest many, by state and stimulus
	running     map[uint64]*searchHost // the latest few, by state: these need no replay
	fields      map[reflect.Type][]int // those that a fingerprint takes in
}

func newRunner(layouts []*topology.Topology, scene scenario) *runner {
	return &runner{layouts, scene, map[uint64]transition{}, map[uint64]*searchHost{}, map[reflect.Type][]int{}}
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
	written, saved := h.written.Load(), h.savedHalves()
	to := &processState{previous: from, cause: s, store: from.store, disk: from.disk, err: h.take(s, r.layouts)}
	if h.written.Load() != written || h.hasMachine != from.disk.machine || h.savedHalves()[0].index != saved[0].index || h.savedHalves()[1].index != saved[1].index {
		to.disk = r.imageWith(h.disk, h.hasMachine, h.savedHalves())
	}
	to.key, to.layout = r.fingerprint(h.core, h.held(), h.asking, h.snapshots, h.family, h.skew, h.mute, h.topology.Version, to.disk.key), h.topology
	to.marks = h.savedMarks
	if h.aside != nil {
		to.aside = r.imageOf(h.aside, true)
	}
	to.observe(from, h.group(0))
	if h.family != nil {
		to.offers, to.child = h.offers(), &processState{store: from.store, disk: to.disk.child}
		if to.aside != nil {
			to.child.aside = to.aside.child
		}
		to.child.observe(from.child, h.group(1))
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
	keeps := func(d *diskImage) bool {
		cut := min(max(d.cut, from.disk.cut), from.commit)
		return len(d.entries) >= from.commit && slices.Equal(from.disk.entries[cut:from.commit], d.entries[cut:from.commit])
	}
	if !keeps(to.disk) && !keeps(cmp.Or(to.aside, to.disk)) {
		return errors.New("it erases committed entries")
	}
	return nil
}

func (m *processState) observe(from *processState, g *Group) {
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
	m.heard = from.heard
	for _, p := range g.core.peers {
		if p.anyReport(g.shard) != nil {
			m.heard |= 1 << storeNamed(p.name)
		}
	}
	m.marked = m.polling && g.current
	m.spared = m.joined && (from.spared || from.marked && len(g.survey().poll().silent) > 0)
	if machine, ok := g.machine.(halvesMachine); ok && g.canReplay() {
		m.halves = machine.live[g.shard]
	}
	m.err = cmp.Or(m.err, checkKept(from, m))
}

func (r *runner) replay(m *processState) *searchHost {
	if m.previous != nil {
		h := r.replay(m.previous)
		_ = h.take(m.cause, r.layouts) // it did not fail the first time
		return h
	}
	h := &searchHost{store: m.store, starts: m.incarnation, skew: m.skew, disk: m.disk.log.Clone(), hasMachine: m.disk.machine, savedMarks: m.marks}
	h.core = &core{name: storeName(m.store), host: h, rand: rand.New(h), logger: slog.New(slog.DiscardHandler)}
	h.archive.disk = &waltest.Disk{}
	if r.scene.childOn != "" {
		saved := [2]halves{m.disk.halves, m.disk.child.halves}
		h.family = &family{live: saved, saved: saved, cutsLogs: r.scene.cutsLogs}
	}
	if err := h.core.start(h.disk, defaultLogBytes, m.marks, m.layout); err != nil {
		panic(err)
	}
	return h
}

// imageOf is for a disk whose machine, if it has one, is in its first state.
func (r *runner) imageOf(disk *waltest.Disk, machine bool) *diskImage {
	var saved [2]halves
	if machine && r.scene.childOn != "" {
		saved[0] = firstHalves
	}
	return r.imageWith(disk, machine, saved)
}

func (r *runner) imageWith(disk *waltest.Disk, machine bool, saved [2]halves) *diskImage {
	disk = disk.Clone()
	_, logs, err := openLogs(disk, defaultLogBytes)
	if err != nil {
		panic(err)
	}
	img := r.imageOfShard(logs[0], saved[0])
	img.log, img.machine, img.key = disk, machine, mix(img.key, uint64(oneIf(machine)))
	if r.scene.childOn != "" {
		img.child = r.imageOfShard(logs[1], saved[1])
		img.key = mix(img.key, img.child.key)
	}
	return img
}

func (r *runner) imageOfShard(l *log, machine halves) *diskImage {
	img := &diskImage{halves: machine}
	var saved state
	if l != nil {
		if saved = l.state; l.exists() && l.configuration().identity != 0 {
			img.commit = int(l.commit) - FoundingIndex
		}
		if l.hasData() {
			img.birth, _ = l.births().of(1)
		}
		img.cut = max(0, int(l.base.index)-FoundingIndex)
		img.entries, img.terms = make([]uint64, img.cut), make([]uint64, img.cut)
		for _, s := range l.slots {
			record, _ := l.file.Read(s.at)
			img.entries, img.terms = append(img.entries, xxhash.Sum64(record)), append(img.terms, s.term)
		}
	}
	img.key = r.fingerprint(saved, img.entries, machine)
	return img
}

// A searchHost is the host of a core that holds shard 0 at most, or else a family.
type searchHost struct {
	*core
	store, starts int
	disk          *waltest.Disk
	aside         *waltest.Disk // the copy that the last stimulus has set aside, if any
	hasMachine    bool
	savedMarks    []byte
	skew          time.Duration
	mute          set              // the stores that answer no ping
	snapshots     [mostStores]base // what each peer would give, if that is not firstBase
	jobs          []func()
	sent          []*packet
	asking        [2]call // by shard: the latest, until it is answered
	answer        [2]func(excerpt, error)
	family        *family // nil unless the shard splits
}

func (h *searchHost) take(s stimulus, layouts []*topology.Topology) (err error) {
	h.sent, h.aside = nil, nil
	if p := s.packet; p != nil && p.start.index > 0 {
		if h.snapshots[p.from] = (base{}); p.start.term != foundingTerm {
			h.snapshots[p.from] = p.start
		}
	}
	if p := s.packet; p != nil && p.offers != nil && p.from != h.store {
		h.family.offered[p.from], h.family.offeredKeys[p.from] = *p.offers, digest(p.offers[0].key(), p.offers[1].key())
	}
	switch g := h.group(s.shard); {
	case s.kind == arrive && s.packet.from == h.store:
		h.jobs, h.family.paused = h.family.paused, nil
	case s.kind == arrive && s.packet.isReply:
		if c := s.packet.call; c == h.asking[c.shard] {
			var x excerpt
			x, err = decodeExcerpt(s.packet.body, c.after)
			h.asking[c.shard] = call{}
			h.answer[c.shard](x, err)
		}
	case s.kind == arrive && s.packet.call != call{}:
		if g := h.group(s.packet.shard); g != nil {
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
	case s.kind == shortTimer:
		h.timeOut(s.stores, silence)
	case s.kind == writeWaits:
		h.doubtLeaders(s.stores)
	case s.kind == longTimer:
		h.timeOut(s.stores, demoteAfter)
		for _, g := range h.held() {
			g.recovery.lapsesAt = 0
			if h.family != nil && g.leadsThisTerm() && g.unconfirmedVoters() > 0 {
				g.stopRaft() // as endTermIfOverdue would. Other searches ask for no progress until the network is whole
			}
			for name, f := range g.removalAcks {
				g.removalAcks[name] = removalAck{f.configuration, -Lease}
			}
		}
	case s.kind == clientWrite:
		for _, g := range h.held() {
			if g.shard >= s.shard {
				g.proposeTick()
			}
		}
	case g == nil:
	case s.kind == recoverCommand:
		g.beginRecovery()
	case s.kind == standTimer && g.raft != nil:
		err = g.raft.Campaign()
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
	for _, g := range h.held() {
		g.meetPeers()
		if h.asking[g.shard] != (call{}) && g.activity == fetching {
			h.answer[g.shard](excerpt{}, context.DeadlineExceeded)
		}
		g.askAt, g.asked, g.fetchAt, g.saveAt, h.asking[g.shard] = 0, "", 0, 0, call{} // a call that is still open has failed
		if h.family != nil {
			h.family.beat(g)
		}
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

func (h *searchHost) timeOut(silent set, d time.Duration) {
	for _, g := range h.held() {
		for _, p := range h.peers {
			if silent.has(storeNamed(p.name)) {
				p.heardAt, p.inTouchAt = min(p.heardAt, -d), min(p.inTouchAt, -d)
				if g.leader == p.id {
					_ = g.raft.ForgetLeader()
				}
			}
		}
	}
}

// doubtLeaders does what CheckLeader would. Time stands still, so a doubt never grows old, and a mute leader stays so.
func (h *searchHost) doubtLeaders(mute set) {
	h.mute = mute
	for _, g := range h.held() {
		if p := g.followed(); p != nil && mute.has(storeNamed(p.name)) {
			h.looksForLeaders = false
			g.checkLeader(&waiter{ctx: context.Background(), done: func(error) {}})
		}
	}
}

func (h *searchHost) muteFor(peer string) time.Duration {
	return time.Duration(oneIf(h.mute.has(storeNamed(peer)))) * mostPatience
}

func (h *searchHost) savedHalves() [2]halves {
	if h.family == nil {
		return [2]halves{}
	}
	return h.family.saved
}

// Uint64 is the core's source of chance. It gives another number only in a new incarnation, or for a new birth.
func (h *searchHost) Uint64() uint64 {
	n := h.incarnation + uint64(h.starts<<8+h.store+1)
	if h.family != nil {
		n += h.family.salt
	}
	return n * 0x9e3779b97f4a7c15
}

func (h *searchHost) send(to string, envelope []byte) {
	h.emit(storeNamed(to), call{}, false, envelope)
}

func (h *searchHost) emit(to int, c call, isReply bool, body []byte) {
	var start base
	if g := h.group(0); g != nil {
		start = g.log.base
	}
	key := digest(uint64(h.store), uint64(to), c.caller, uint64(c.shard), c.after, uint64(oneIf(isReply)), xxhash.Sum64(body), start.term)
	var offers *[2]halvesSnapshot
	if h.family != nil {
		start, offers = base{}, new(h.offers())
		key = digest(key, offers[0].key(), offers[1].key())
	}
	h.sent = append(h.sent, &packet{key, h.store, to, c, isReply, body, start, offers})
}

func (h *searchHost) run(job func() func()) {
	h.jobs = append(h.jobs, func() {
		then := job()
		if f := h.family; f != nil && f.midSplit {
			f.midSplit, f.paused = false, append(f.paused, then)
			h.emit(h.store, call{}, false, nil)
		} else {
			then()
		}
	})
}

// fetchSnapshot succeeds at once, since outside a family every peer's snapshot is the shard's first state, as it was founded or restored.
func (h *searchHost) fetchSnapshot(shard int, sources []string, atLeast uint64, done func(string, string, base, error)) {
	if h.family != nil {
		at, err := h.family.fetch(shard, sources[0], atLeast)
		h.jobs = append(h.jobs, func() { done(sources[0], "", at, err) })
		return
	}
	at := h.snapshots[storeNamed(sources[0])]
	if at.index == 0 {
		at = firstBase
	}
	h.jobs = append(h.jobs, func() { done(sources[0], "", at, nil) })
}

func (h *searchHost) fetchExcerpt(shard int, from string, after uint64, done func(excerpt, error)) {
	if earlier := h.answer[shard]; h.family != nil && h.asking[shard] != (call{}) { // a catch-up would wait for ever
		h.jobs = append(h.jobs, func() { earlier(excerpt{}, context.DeadlineExceeded) })
	}
	h.asking[shard], h.answer[shard] = call{h.incarnation, shard, after}, done
	h.emit(storeNamed(from), h.asking[shard], false, nil)
}

func (h *searchHost) postInRound(ctx context.Context, f func(func(error))) error {
	return h.post(ctx, f)
}

func (h *searchHost) post(context.Context, func(func(error))) error { panic("it has one goroutine") }

func (h *searchHost) now() int64            { return epoch + h.skew.Milliseconds() }
func (h *searchHost) uptime() time.Duration { return 0 }
func (*searchHost) callRoll(topology.Node, func(*replicapb.Roll, error)) {
	panic("so few stores all ask each other")
}

func (h *searchHost) saveMarks(marks []byte) { h.savedMarks = marks }

func (h *searchHost) hangUp(string)                    {}
func (h *searchHost) ping(string)                      {}
func (h *searchHost) after(time.Duration, func())      {}
func (h *searchHost) broke(string) bool                { return false }
func (h *searchHost) lossy(string) bool                { return false }
func (h *searchHost) recoveryAsked(int) bool           { return false }
func (h *searchHost) recoveryAwaited(int) bool         { return true }
func (h *searchHost) answerRecovery(int, error)        {}
func (h *searchHost) copyOf(int) (transfer.Copy, bool) { return transfer.Copy{}, false }
func (h *searchHost) discard(int)                      {}
func (h *searchHost) diskSpace() (free, total int64)   { return 0, 0 }

func (h *searchHost) open(shard int) (Machine, error) {
	if h.family != nil {
		return halvesMachine{family: h.family, shard: shard}, nil
	}
	return searchMachine{present: &h.hasMachine}, nil
}

func (h *searchHost) setAside(_ int, fill func(wal.Disk, string) error) (string, error) {
	h.aside = cmp.Or(h.aside, &waltest.Disk{})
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
	"syncs", "strain", "pause", "ledSince", // how long writes and jobs took, which is no time here
	"offered",   // whose digests count
	"logged",    // only what the operator is told depends on it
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
