package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// An excerpt is a run of a peer's entries, and what that peer knew at the time. It is the one way in
// which entries are copied outside Raft: a repair puts them into the log, and a catch-up applies
// those up to tip. The zero excerpt is that of a peer with no log.
type excerpt struct {
	history  uint64          // the identity of the peer's, as in its reports
	previous position        // of the entry before the run
	entries  []*raftpb.Entry // from its archive or its log; none if it has none that follow
	start    base            // of its log
	last     position        // of its log
	commit   uint64
	tip      base // where its machine is; at index 0 if that is not sound
}

func (x excerpt) encode() []byte {
	size := 512
	for _, entry := range x.entries {
		size += 24 + len(entry.Data)
	}
	e := wire.Encoder{B: make([]byte, 0, size)}
	e.Uint64(x.history)
	x.previous.encode(&e)
	x.start.encode(&e)
	x.last.encode(&e)
	e.Uvarint(x.commit)
	x.tip.encode(&e)
	e.Count(len(x.entries))
	for _, entry := range x.entries {
		encodeEntry(&e, entry)
	}
	return e.B
}

// decodeExcerpt reads the reply to a request for the entries that follow after.
func decodeExcerpt(reply []byte, after uint64) (excerpt, error) {
	d := wire.NewDecoder(reply)
	x := excerpt{history: d.Uint64(), previous: decodePosition(d), start: decodeBase(d), last: decodePosition(d), commit: decodeNumber(d), tip: decodeBase(d)}
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		x.entries = append(x.entries, decodeEntry(d))
	}
	if len(x.entries) > 0 && x.previous.index != after || x.last.before(x.start.position) || (x.start.index == 0) != (x.start.configuration.index == 0) {
		d.Fail(wire.ErrMalformed)
	} else if err := checkEntries(x.previous, x.entries, x.last.term); err != nil {
		d.Fail(err)
	}
	return x, d.Finish()
}

// fetchExcerpt asks a peer that has reported. It may have started on another folder since, so the answer must be of the reported history.
func (g *Group) fetchExcerpt(from string, after uint64, done func(excerpt, error)) {
	history := g.reportOf(from).configuration.identity
	g.core.host.fetchExcerpt(g.shard, from, after, func(x excerpt, err error) {
		if x.start.index > 0 && x.history != history {
			x, err = excerpt{}, errOtherHistory
		}
		done(x, err)
	})
}

// giveExcerpt answers a peer that has everything up to after.
func (g *Group) giveExcerpt(after uint64, maxBytes int, done func(excerpt)) {
	l := g.log
	if !l.exists() {
		done(excerpt{})
		return
	}
	x := excerpt{history: l.knownConfiguration().identity, start: l.base, last: l.last(), commit: l.commit}
	x.previous = l.baseAt(min(max(after, l.base.index), x.last.index)).position
	// A peer's log will start again at the tip, so it must be an index that a machine can be saved at.
	if index := max(g.machine.Durable(), g.stampedAt.index); g.sound() && index >= l.base.index && index <= g.appliedPrefix() {
		x.tip = l.baseAt(index)
	}
	switch f, archived := g.core.archive.find(g.shard, after+1); {
	case after >= x.last.index:
	case after >= l.base.index:
		if x.entries, _ = l.Entries(after+1, x.last.index+1, uint64(maxBytes)); l.damage != nil {
			x = excerpt{}
		}
	case archived:
		g.core.readArchive(f, after+1, maxBytes, func(old excerpt) {
			x.previous, x.entries = old.previous, old.entries
			done(x)
		})
		return
	}
	done(x)
}
