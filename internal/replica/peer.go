package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// A report is what a replica tells its peers about itself, outside Raft. It is sent at the pace of
// heartbeats, and at once when its summary changes.
type report struct {
	summary
	last          position      // of its log
	found         position      // see Group
	commit        uint64        // of its log
	knownCommit   position      // the latest that it has evidence of, or has been told of
	applied       uint64        // by a machine that it trusts
	configuration configuration // the latest in its log that it knows to be committed
	proposed      configuration // a later one in its log, if any
	seed          fork          // what it offers, if it was restored
	founder       uint64        // see state
	placement     uint64
	listing       int64         // see listingOf
	need          uint64        // see Group.need
	writeRate     uint64        // bytes of entries a second, lately
	clock         time.Duration // the origin of its shardClock
	syncTime      time.Duration // its store's syncTimes.slow
	slowestSync   time.Duration // and syncTimes.slowest
	lateness      time.Duration // its store's; see sluggish.go
	offspring     births        // see core.laterOffspringOf; only while the replica knows of no leader
	trace         []byte        // its machine's, for a store that may give up its own; see trace.go
}

type summary struct {
	term     uint64
	changes  uint64 // the configuration's index; not sent, since the configuration is
	recovers uint64 // the term of its recovery, if it has one, or onlyAsking
	backs    uint64 // the term of the recovery that it backs
	lost     bool   // its log is known to lack entries that it once had, or cannot be read
	gone     bool   // it has moved away or never was there, and only answers those who ask
	phase    phase
	leading  bool
	sound    bool // it can give a snapshot
	rank     rank
	caughtUp bool
	hearsAll bool // its links to and from every other holder work
	current  bool // see Group.isCurrent
	sluggish bool
}

func (r *report) flags() []*bool {
	return []*bool{&r.lost, &r.gone, &r.leading, &r.sound, &r.caughtUp, &r.hearsAll, &r.current, &r.sluggish}
}

func (r *report) encode(e *wire.Encoder) {
	e.Uvarint(r.term)
	e.Byte(byte(r.phase))
	e.Byte(byte(r.rank))
	e.Uvarint(r.recovers)
	e.Uvarint(r.backs)
	r.seed.encode(e)
	e.Uvarint(r.founder)
	for _, flag := range r.flags() {
		e.Bool(*flag)
	}
	r.last.encode(e)
	r.found.encode(e)
	r.knownCommit.encode(e)
	e.Uvarint(r.commit)
	e.Uvarint(r.applied)
	r.configuration.encode(e)
	r.proposed.encode(e)
	e.Uint64(r.placement)
	e.Varint(r.listing)
	e.Uvarint(r.need)
	e.Uvarint(r.writeRate)
	e.Varint(int64(r.clock))
	e.Varint(int64(r.syncTime))
	e.Varint(int64(r.slowestSync))
	e.Varint(int64(r.lateness))
	e.Bytes(r.trace)
	e.Message(r.offspring.message())
}

func decodeReport(d *wire.Decoder) *report {
	r := &report{summary: summary{term: decodeNumber(d), phase: phase(d.Byte()), rank: rank(d.Byte()), recovers: decodeNumber(d), backs: decodeNumber(d)}, seed: decodeFork(d), founder: d.Uvarint()}
	for _, flag := range r.flags() {
		*flag = d.Bool()
	}
	r.last, r.found, r.knownCommit, r.commit, r.applied = decodePosition(d), decodePosition(d), decodePosition(d), d.Uvarint(), d.Uvarint()
	r.configuration, r.proposed, r.placement = decodeConfiguration(d), decodeConfiguration(d), d.Uint64()
	r.listing, r.need, r.writeRate, r.clock = d.Varint(), d.Uvarint(), d.Uvarint(), time.Duration(d.Varint())
	r.syncTime, r.slowestSync = time.Duration(d.Varint()), time.Duration(d.Varint())
	r.lateness = time.Duration(d.Varint())
	r.trace, r.offspring = slices.Clone(d.Bytes()), decodeBirths(d)
	if r.clock < 0 {
		d.Fail(fmt.Errorf("%w: a shard's clock is before 1970", wire.ErrMalformed))
	}
	return r
}

type message struct {
	shard int
	*raftpb.Message
}

// An envelope holds all that one node has to say to another at one moment.
type envelope struct {
	// An incarnation is a random number that a node draws whenever it may have forgotten something.
	// incarnation is the sender's, and echo is the receiver's, as the sender last heard it. If echo is
	// current, the envelope was written after the receiver drew that number.
	incarnation, echo uint64
	hears             bool // the sender has lately heard from the receiver
	clocks            clockReading
	witness           *replicapb.Witness
	reports           map[int]*report // all of them by shard, or none
	messages          []message
}

func (v *envelope) encode() []byte {
	size := 64 + 96*len(v.reports)
	for _, m := range v.messages {
		size += 8 + proto.Size(m.Message)
	}
	e := wire.Encoder{B: make([]byte, 0, size)}
	e.Uint64(v.incarnation)
	e.Uint64(v.echo)
	e.Bool(v.hears)
	e.Varint(0) // Up to 0.3.0 this said how long the sender had been idle.
	v.clocks.encode(&e)
	e.Message(v.witness)
	e.Count(len(v.reports))
	for _, shard := range slices.Sorted(maps.Keys(v.reports)) {
		e.Int(shard)
		v.reports[shard].encode(&e)
	}
	e.Count(len(v.messages))
	for _, m := range v.messages {
		e.Int(m.shard)
		e.Count(proto.Size(m.Message))
		e.B, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(e.B, m.Message) // no field is required or text
	}
	return e.B
}

func decodeEnvelope(b []byte) (*envelope, error) {
	d := wire.NewDecoder(b)
	v := &envelope{incarnation: d.Uint64(), echo: d.Uint64(), hears: d.Bool(), witness: &replicapb.Witness{}}
	d.Varint()
	v.clocks = decodeClockReading(d)
	d.Message(v.witness)
	if n := d.Count(); n > 0 {
		v.reports = map[int]*report{}
		for range n {
			shard := d.Int()
			v.reports[shard] = decodeReport(d)
		}
	}
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		m := message{d.Int(), &raftpb.Message{}}
		if err := proto.Unmarshal(d.Bytes(), m.Message); err != nil {
			d.Fail(err)
		} else if err := checkMessage(m.Message); err != nil {
			d.Fail(err)
		}
		v.messages = append(v.messages, m)
	}
	return v, d.Finish()
}

// A peer is another store, as a core knows it. Times are core.uptime's.
type peer struct {
	name        string
	id          uint64
	incarnation uint64
	clock       peerClock
	former      []formerMarks // the oldest first
	replacedAt  time.Duration // when its marks last were
	heard       uint64        // the digest of its last witness
	acquaintance

	reports     map[int]*report // by shard, all written during this core's incarnation
	foreign     map[int]*report // those that are kept out of reports; see sortReport
	recorded    uint64          // its core's, when it wrote those
	cramped     bool            // the same
	seconds     []uint32        // the same; see core.seconded
	heardAt     time.Duration
	spokeAt     int           // the tick at which it was met, or last sent an envelope that was not empty
	hearsUs     bool          // according to its last envelope
	inTouchAt   time.Duration // when it last said so
	steadySince time.Duration // it has not been silent or slow since
	slowTill    int           // the tick until which a slow round trip is remembered
	lossyTill   int           // the same, for a lost packet
	brokenTill  int           // the same, for a link that has failed
	slowestSync time.Duration // as its reports last said

	outbox     []message
	pressing   bool // the outbox should not wait for the next report
	reportedAt time.Duration
	owed       bool // our reports should be sent to it at once
}

func findPeer(peers []*peer, name string) (int, bool) {
	return slices.BinarySearchFunc(peers, name, func(p *peer, name string) int { return strings.Compare(p.name, name) })
}

func (c *core) peer(name string) *peer {
	i, ok := findPeer(c.peers, name)
	if !ok {
		c.peers = slices.Insert(c.peers, i, &peer{name: name, id: idOf(name), spokeAt: c.ticks, owed: true, acquaintance: c.recall(name)})
	}
	return c.peers[i]
}

// fewPeers cost too little to be worth meeting again.
const fewPeers = 6

// forgetStrangers drops the stores that were met only as witnesses of a founding or a fork. Those are all of the
// cluster's, and every round goes through every peer.
func (c *core) forgetStrangers() {
	if len(c.peers) <= fewPeers {
		return
	}
	var kept []*peer
	for _, p := range c.peers {
		if c.ticks-p.spokeAt > strangerTicks && c.isStranger(p) {
			c.host.hangUp(p.name)
		} else {
			kept = append(kept, p)
		}
	}
	c.peers = kept
}

// isStranger reports whether there is nothing to tell a peer, and it has told nothing of a shard that is or was here.
func (c *core) isStranger(p *peer) bool {
	for shard, r := range p.reports {
		if (c.group(shard) != nil || c.tombstones[shard] != nil) && (!r.gone || r.configuration.index > 0 || r.term > 0) {
			return false
		}
	}
	needs := func(g *Group) bool {
		return g.awaitsWordOf(p) || g.newestConfiguration().needs(p.name) || g.log.configuration().needs(p.name) || g.log.proposedConfiguration().needs(p.name)
	}
	return len(p.foreign)+len(p.outbox) == 0 && !slices.ContainsFunc(c.held(), needs) && len(c.reportsFor(p)) == 0
}

func (c *core) peerByID(id uint64) *peer {
	for _, p := range c.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (p *peer) isHeard(now time.Duration) bool {
	return p.reports != nil && now-p.heardAt < silence
}

func (c *core) hears(p *peer) bool { return p.isHeard(c.host.uptime()) }

// inTouch reports whether the links to and from a store both work.
func (c *core) inTouch(name string) bool { return c.peer(name).hearsUs && c.hears(c.peer(name)) }

// unheardFor returns how long it is since the links to and from a store both worked, or else since this node started.
func (c *core) unheardFor(name string) time.Duration { return c.host.uptime() - c.peer(name).inTouchAt }

func (c *core) lossy(p *peer) bool { return c.ticks < p.lossyTill }

// reportOf returns what another store last said about this shard, if anything.
func (g *Group) reportOf(name string) *report {
	if i, ok := findPeer(g.core.peers, name); ok {
		return g.core.peers[i].reports[g.shard]
	}
	return nil
}

func (g *Group) recentReport(name string) *report {
	if r := g.reportOf(name); r != nil && g.core.hears(g.core.peer(name)) {
		return r
	}
	return nil
}

// receive returns an error for whatever in the envelope no sound peer would have sent, and ignores that part.
func (c *core) receive(from string, v *envelope) (err error) {
	if from == c.name {
		return errors.New("it has this store's name")
	}
	empty := len(v.reports)+len(v.messages) == 0
	if _, met := findPeer(c.peers, from); empty && !met {
		return nil // or two strangers could keep reminding each other
	}
	if c.isSuperseded(from, v) {
		return nil
	}
	p := c.peer(from)
	if p.heard = digestOf(v.witness); c.onlyKnocks(from, v) {
		p.owed = true
		return nil
	}
	c.hearWitness(from, v)
	if !empty {
		p.spokeAt = c.ticks
	}
	if p.incarnation != v.incarnation {
		c.flush() // what was meant for the old incarnation must not reach the new
		p.incarnation, p.clock, p.reports, p.foreign, p.outbox, p.owed = v.incarnation, peerClock{}, nil, nil, nil, true
	}
	now := c.host.uptime()
	p.clock.hear(v.clocks, now)
	if v.echo != c.incarnation {
		c.noteLostVotes(v.messages)
		p.owed = true
		return nil
	}
	p.clock.compare(v.clocks, now)
	// A lossy link is never silent for long, but falls ever further behind. So it shows in the round
	// trip.
	trip := now - v.clocks.echo
	punctual := now-c.tickedAt < 2*tick && trip < now-c.wokeAt // the round trip includes no stall of this process
	if !c.lossy(p) || c.starved() && !punctual {
		trip = 0 // the time went by in a busy process, and another leader would be no less busy
	}
	age := max(0, int(trip/tick))
	if trip > slowTrip && punctual {
		p.slowTill, p.steadySince = c.ticks+2*silenceTicks, now
	}
	if !c.hears(p) || age >= silenceTicks {
		p.steadySince = now
	}
	// A store that is back has its vote again within a round trip. Two that have nothing to say must not answer each other for ever.
	p.owed = p.owed || !c.hears(p) && !empty
	if p.heardAt, p.hearsUs = now, v.hears; v.hears {
		p.inTouchAt, p.absentBefore = now, 0
	}
	if v.reports != nil {
		if p.reports == nil && slices.ContainsFunc(c.held(), func(g *Group) bool { return g.heardOf.has(c.name) && !g.heardOf.votes(c.name) }) {
			c.tellOfMeeting(from) // see mayVote
		}
		p.reports, p.foreign, p.recorded = v.reports, nil, v.witness.GetTopology()
		p.cramped, p.seconds = v.witness.GetCramped(), v.witness.GetSeconds()
		c.hearAcquaintances(p, v.witness)
		for shard, l := range c.tombstones {
			p.sortReport(shard, l, configuration{})
		}
	}
	for _, g := range c.held() {
		err = errors.Join(err, g.receive(p, v, age))
	}
	for _, g := range c.held() {
		if g.awaitsSuccessor && v.reports[g.shard] != nil {
			g.steer() // the report may tell of a fork
			g.retire(from)
		}
	}
	return err
}

// receive takes this shard's part of an envelope that was sent age ticks ago.
func (g *Group) receive(p *peer, v *envelope, age int) (err error) {
	if p.sortReport(g.shard, g.log, g.heardOf); p.reports == nil || p.foreign[g.shard] != nil {
		return nil // it has not said what history it is of, or is of another
	}
	g.noteRestart(p)
	if r := v.reports[g.shard]; r != nil {
		p.slowestSync = r.slowestSync
		g.noteCommit(p, r)
		g.noteLeaderGone(p, r)
		g.removalAcks.note(p, r)
	}
	for _, m := range v.messages {
		if m.shard == g.shard {
			err = errors.Join(err, g.step(p, m.Message, age))
		}
	}
	if err != nil {
		return fmt.Errorf("shard %d: %w", g.shard, err)
	}
	return nil
}

// send writes to each peer that has messages waiting or is due a report.
// Reports ride along with messages when they can, to halve an idle node's traffic.
func (c *core) send() {
	now := c.host.uptime()
	for _, p := range c.peers {
		age := now - p.reportedAt
		if !p.pressing && !p.owed && age <= beat+tick {
			continue
		}
		v := envelope{incarnation: c.incarnation, echo: p.incarnation, hears: c.hears(p), clocks: p.clock.reading(c.host.now(), now), messages: p.outbox}
		if p.owed || age >= beat-tick {
			v.reports, p.reportedAt = c.reportsFor(p), now
		}
		if p.owed || len(v.reports)+len(v.messages) > 0 {
			v.witness = c.witnessFor(p.name)
			if v.witness.Heard = &p.heard; v.reports != nil {
				v.witness.Seconds, v.witness.Acquaintances, v.witness.Predecessor = c.seconded(), c.acquaintancesFor(p, v.reports), p.predecessor()
			}
			c.host.send(p.name, v.encode())
		}
		p.outbox, p.pressing, p.owed = nil, false, false
	}
}

func (c *core) reportsFor(p *peer) map[int]*report {
	reports := map[int]*report{}
	for _, g := range c.held() {
		if r := g.newestConfiguration(); r.has(p.name) || r.isRemoving(p.name) || c.asked(p, g.shard) || slices.Contains(g.wanted, p.name) || g.awaitsWordOf(p) {
			reports[g.shard] = g.report()
			if !g.log.knownConfiguration().has(p.name) || g.mayLackEntries(p) {
				reports[g.shard].trace = g.machine.Trace()
			}
		}
	}
	for shard, l := range c.tombstones {
		if c.asked(p, shard) {
			reports[shard] = &report{summary: summary{term: l.term, lost: true, gone: true}, configuration: l.configuration()}
		}
	}
	for shard, r := range p.reports {
		if reports[shard] == nil && (r.seed.term != 0 || r.configuration.isFounding() || r.recovers != 0 || r.backs != 0) && c.asked(p, shard) { // see awaitsWordOf
			reports[shard] = &report{summary: summary{lost: true, gone: true}}
		}
	}
	for _, g := range c.held() {
		g.askAboutKin(p, reports)
	}
	for shard, r := range reports {
		if g := c.group(shard); g == nil || g.leader == 0 {
			r.offspring = c.laterOffspringOf(shard)
		}
	}
	return reports
}

// awaitsWordOf reports whether the replica must hear from a store even if that has no part in the shard:
// before it founds or forks the shard, to end a pledge, or to learn that a second history is gone.
func (g *Group) awaitsWordOf(p *peer) bool {
	return g.survey().founds() || g.log.seed.term != 0 || g.recovery.term != 0 || g.log.backs.store == p.name || p.foreign[g.shard] != nil
}

func (c *core) asked(p *peer, shard int) bool {
	r := p.anyReport(shard)
	return r != nil && !r.gone && c.hears(p)
}

// report returns the part of a replica's report that a poll counts.
func (l *log) report(p phase) *report {
	return &report{
		summary: summary{term: l.term, lost: l.lacksEntries(), phase: p}, last: l.last(), commit: l.commit,
		configuration: l.knownConfiguration(), proposed: l.proposedConfiguration(), seed: l.seed.fork, founder: l.founder,
	}
}

func (l *log) lacksEntries() bool { return l.lost || l.damage != nil }

func (g *Group) report() *report {
	l := g.log
	r := l.report(g.phase)
	r.summary, r.found, r.knownCommit, r.applied = g.summary(), g.found, later(g.ownCommit(), g.leastCommit()), g.applied
	r.placement, r.need, r.writeRate, r.clock = placementOf(g.wanted), g.need(), uint64(g.writes.perSecond), g.clock.get()
	r.syncTime, r.slowestSync, r.listing = g.core.syncs.slow, g.core.syncs.slowest, g.core.listing
	r.lateness = g.core.lateness
	if l.seed.term != 0 {
		r.seed = g.survey().offer().fork
	}
	if l.machineUnfit() {
		r.applied = 0
	}
	return r
}

func (g *Group) summary() summary {
	h := summary{
		term: g.log.term, changes: g.log.configuration().index, lost: g.log.lacksEntries() || g.fallsShort(), phase: g.phase,
		leading: g.leads(), sound: g.sound(), rank: g.rank(), caughtUp: g.caughtUp(), recovers: g.recovery.reported(),
		hearsAll: g.hearsAll(), current: g.isCurrent(), sluggish: g.sluggish(),
	}
	if !g.log.dirty { // a pledge counts once it is saved
		h.backs = g.log.backs.term
	}
	if g.raft != nil {
		h.term = g.raft.BasicStatus().GetTerm()
	}
	return h
}
