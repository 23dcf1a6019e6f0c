package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A lineage lets a replica notice that its ids stand for other series than its leader's do.
//
// Entries name series by id, and ids are never sent: each replica numbers new series by itself. If
// one ever numbered them otherwise, whatever the cause, samples would be stored under the wrong labels.
// So each entry with records carries a checksum of the numbering that it was written in. A replica that
// has another stores nothing of it, and is replaced by a copy of one that agrees. It is the author of
// the entry that counts, since the ids in it are its own, and so is the receipt that the client got.
type lineage struct {
	now    numbering
	recent []numbering // after each of the last entries that created a series, oldest first; never empty
}

// A numbering stands for the labels and the id of every series that a shard has created, up to some id.
// The zero value, which is that of an empty shard, agrees with any other.
type numbering struct {
	next samples.ID
	sum  uint64
}

// keptNumberings is more entries than are usually on their way at once. An entry that is older is not checked.
const keptNumberings = 256

func newLineage(next samples.ID) lineage {
	return lineage{numbering{next: next}, []numbering{{next: next}}}
}

func (l *lineage) created(id samples.ID, key []byte) {
	l.now = numbering{id + 1, combine(combine(l.now.sum, uint64(id)), xxhash.Sum64(key))}
}

// commit follows each entry that has been applied.
func (l *lineage) commit() {
	if l.now != l.last() {
		l.recent = append(l.recent[max(len(l.recent)+1-keptNumberings, 0):], l.now)
	}
}

func (l *lineage) last() numbering { return l.recent[len(l.recent)-1] }

// check takes the numbering of an entry's author.
func (l *lineage) check(theirs numbering) error {
	i, found := slices.BinarySearchFunc(l.recent, theirs.next, func(n numbering, next samples.ID) int { return cmp.Compare(n.next, next) })
	if found && l.recent[i] == theirs || !found && i == 0 {
		return nil
	}
	return fmt.Errorf("%w: its first %d series ids do not stand for the same series as its leader's", replica.ErrCorrupt, theirs.next)
}

func (n numbering) proto() *shardpb.Numbering {
	return &shardpb.Numbering{Next: uint32(n.next), Sum: n.sum}
}

func numberingOf(p *shardpb.Numbering) numbering {
	return numbering{samples.ID(p.GetNext()), p.GetSum()}
}

func (l *lineage) proto() *shardpb.Lineage {
	p := &shardpb.Lineage{Now: l.now.proto()}
	for _, n := range l.recent {
		p.Recent = append(p.Recent, n.proto())
	}
	return p
}

func lineageOf(p *shardpb.Lineage) (lineage, error) {
	l := lineage{now: numberingOf(p.GetNow())}
	for _, n := range p.GetRecent() {
		l.recent = append(l.recent, numberingOf(n))
	}
	if len(l.recent) == 0 {
		return l, wire.ErrMalformed
	}
	return l, nil
}
