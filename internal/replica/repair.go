package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	excerptBytes = 256 << 10 // small, since reports share the link
	// The wait for an excerpt doubles between these, so that a slow link is not filled with repeats.
	firstWaitTicks = 10
	lastWaitTicks  = 80
)

// A repair is how a replica that has not joined copies the end of a better log,
// one excerpt at a time. It acknowledges nothing, so no commit rests on the copy.
type repair struct {
	matched   uint64 // the index up to which the log is known to equal the source's
	askAt     int    // the tick at which to ask again
	waitTicks int    // 0 while no request is open
}

// An excerptRequest asks for the entries that follow an index.
type excerptRequest struct {
	shard int
	after uint64
}

// An excerpt is a run of entries from a log, and what that log's owner knew at the time.
type excerpt struct {
	excerptRequest
	previous position // of the entry before the run; beyond after, if the log has been cut there
	entries  []*raftpb.Entry
	last     position // of the whole log
	commit   uint64
}

func (x excerptRequest) encode(e *wire.Encoder) {
	e.Int(x.shard)
	e.Uvarint(x.after)
}

func decodeExcerptRequest(d *wire.Decoder) excerptRequest {
	return excerptRequest{d.Int(), d.Uvarint()}
}

func (x excerpt) encode(e *wire.Encoder) {
	x.excerptRequest.encode(e)
	x.previous.encode(e)
	x.last.encode(e)
	e.Uvarint(x.commit)
	e.Count(len(x.entries))
	for _, entry := range x.entries {
		encodeEntry(e, entry)
	}
}

func decodeExcerpt(d *wire.Decoder) excerpt {
	x := excerpt{excerptRequest: decodeExcerptRequest(d), previous: decodePosition(d), last: decodePosition(d), commit: d.Uvarint()}
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		x.entries = append(x.entries, decodeEntry(d))
	}
	if err := checkEntries(x.previous, x.entries, x.last.term); err != nil {
		d.Fail(err)
	}
	return x
}

// askForExcerpt asks the peer in reach that has the best log. A replica with no
// log, or one that the peers' logs no longer reach, must first get their machine's state.
func (g *Group) askForExcerpt() {
	if !g.log.exists() || g.outrunAt > g.log.commit || g.core.ticks < g.askAt {
		return
	}
	var source *peer
	best := g.log.last()
	for _, p := range g.core.peers {
		if r := g.recentReport(p.name); r != nil && best.before(r.last) {
			source, best = p, r.last
		}
	}
	if source == nil {
		return
	}
	g.matched = max(g.matched, g.log.commit)
	g.waitTicks = min(max(firstWaitTicks, 2*g.waitTicks), lastWaitTicks)
	g.askAt = g.core.ticks + g.waitTicks
	source.outbox.requests = append(source.outbox.requests, excerptRequest{g.shard, g.matched})
	source.pressing = true
}

func (g *Group) giveExcerpt(to *peer, request excerptRequest) {
	l := g.log
	if !l.exists() {
		return
	}
	x := excerpt{excerptRequest: request, last: l.last(), commit: l.commit}
	x.previous = l.baseAt(min(max(request.after, l.base.index), x.last.index)).position
	if x.previous.index == request.after && request.after < x.last.index {
		x.entries, _ = l.Entries(request.after+1, x.last.index+1, excerptBytes) // they follow the base
	}
	if l.damage == nil {
		to.outbox.excerpts, to.pressing = append(to.outbox.excerpts, x), true
	}
}

// takeExcerpt overwrites entries as a follower would. A log that ends later than
// ours holds whatever ours has helped to commit, so no such entry is overwritten.
func (g *Group) takeExcerpt(x excerpt) error {
	l := g.log
	if g.joined || g.waitTicks == 0 || x.after != g.matched || !l.last().before(x.last) {
		return nil
	}
	g.repair = repair{}
	if !l.has(x.previous) {
		if x.previous.index > x.after {
			g.outrunAt = x.previous.index
		} else if x.after == l.commit {
			g.askAt = g.core.ticks + lastWaitTicks
			return fmt.Errorf("its log lacks the committed entry %d", x.after)
		}
		return nil
	}
	var fresh []*raftpb.Entry
	if i := slices.IndexFunc(x.entries, func(e *raftpb.Entry) bool { return !l.has(position{e.GetTerm(), e.GetIndex()}) }); i >= 0 {
		if fresh = x.entries[i:]; fresh[0].GetIndex() <= l.commit {
			return fmt.Errorf("its log differs at the committed entry %d", fresh[0].GetIndex())
		}
	}
	l.enterTerm(x.last.term, idOf(g.core.name))
	matched := x.previous.index + uint64(len(x.entries))
	if g.saveEntries(fresh, max(l.commit, min(x.commit, matched))) {
		g.matched = matched
	} else {
		g.askAt = g.core.writeAfter
	}
	return nil
}

// saveEntries writes to the log of a replica whose Raft node is not running.
func (g *Group) saveEntries(entries []*raftpb.Entry, commit uint64) bool {
	state := &raftpb.HardState{Term: new(g.log.term), Vote: new(g.log.vote), Commit: &commit}
	return g.core.save([]ready{{g, raft.Ready{HardState: state, Entries: entries, MustSync: true}}})
}
