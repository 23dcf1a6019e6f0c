package replica

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// SplitsIn returns the splits that the base of a snapshot records, by child.
func SplitsIn(encoded []byte) (map[int]topology.Split, error) {
	b, err := parseBase(encoded)
	splits := map[int]topology.Split{}
	for _, born := range b.configuration.births {
		splits[born.Child] = topology.Split{Parent: born.parent, From: born.From}
	}
	return splits, err
}

// A Descent says how a shard of a topology is made from a backup, which may be from before some of its splits.
//
// Those are made at the snapshot's own index, in the same way by every store. So each shard has its present hashes from
// the start, and can go back to the backup whether its parent and its children do so too, or run on.
type Descent struct {
	Snapshot int    // the shard whose snapshot has its series
	Steps    []Step // in order
	Base     []byte // for Restore
}

// A Step is a split of which one half is kept.
type Step struct {
	Split
	KeepsChild bool
}

// LineTo returns the shard whose snapshot has another's series, and then its descendants down to that other.
// bases are those of a backup's snapshots by shard, and lack the shards that had yet to split off.
func LineTo(t *topology.Topology, shard int, bases [][]byte) []int {
	if split := t.SplitOf(shard); split != nil && (shard >= len(bases) || bases[shard] == nil) {
		return append(LineTo(t, split.Parent, bases), shard)
	}
	return []int{shard}
}

// DescentOf takes the result of LineTo.
func DescentOf(t *topology.Topology, line []int, bases [][]byte) (Descent, error) {
	d := Descent{Snapshot: line[0], Base: bases[line[0]]}
	b, err := parseBase(d.Base)
	if err != nil {
		return d, err
	}
	for r := &b.configuration; ; d.Base = b.bytes() {
		child, planned := r.births.nextChild(t, line[0])
		if !planned {
			break
		}
		born := birth{Split{child, t.SplitOf(child).From, b.index}, line[0], madeIdentity(b), b.stamp}
		step := Step{born.Split, slices.Contains(line, child)}
		if step.KeepsChild {
			r.births = slices.DeleteFunc(r.births, func(sibling birth) bool { return sibling.parent == born.parent })
			r.ancestors, r.identity, line = r.lineage(), born.identity, line[1:]
		}
		r.births, d.Steps = append(r.births, born), append(d.Steps, step)
	}
	if len(line) > 1 {
		return d, fmt.Errorf("the backup lacks shard %d, which had split off", line[1])
	}
	return d, nil
}

// dividesLike reports whether two births give a child the same hashes. A restore may have made one of them in place of the other.
func (b birth) dividesLike(other birth) bool {
	return b.parent == other.parent && b.Child == other.Child && b.From == other.From
}

// madeIdentity is that of the child which a restore splits off a base. It is even, and a leader draws only odd ones.
func madeIdentity(b base) uint64 { return xxhash.Sum64(b.bytes())&^1 | 2 }

// A restore by release 0.2.0, or with an earlier topology, makes fewer splits. Its stores would never agree with the others. So a
// replica that has made more seconds their seed: it offers that in place of its own, and copies their files once it has forked.

// seedTerm returns the term that a seed offers. Each split that a restore has made adds a step, which beforeSplit can take back.
func seedTerm(b base) uint64 {
	if n := len(b.configuration.births); n > 0 {
		before := b
		before.configuration.births = b.configuration.births[:n-1]
		if last := b.configuration.births[n-1]; last.identity == madeIdentity(before) {
			return forkTerm(seedTerm(before), last.identity)
		}
	}
	return forkTerm(b.term, xxhash.Sum64(b.bytes()))
}

// beginsAt reports whether the restore that left the seed has made a split.
func (s seed) beginsAt(b birth) bool {
	return s.term != 0 && b.identity%2 == 0 && b.Index == s.kept.index
}

// beforeSplit returns a shard's seed without the last split that the restore has made of it.
func (s seed) beforeSplit(shard int) (seed, bool) {
	n := len(s.births) - 1
	if n < 0 || s.births[n].parent != shard || !s.beginsAt(s.births[n]) {
		return seed{}, false
	}
	s.term, s.births = s.term-forkTerm(0, s.births[n].identity), s.births[:n:n]
	return s, true
}

// offer returns the replica's seed, or the one with the fewest splits of which another of the shard's stores has the files.
func (s survey) offer() seed {
	offered := s.log.seed
	for earlier, ok := offered.beforeSplit(s.shard); ok; earlier, ok = earlier.beforeSplit(s.shard) {
		if slices.ContainsFunc(s.peers, func(p *peer) bool {
			r := p.anyReport(s.shard)
			hasFiles := r != nil && (r.sound || r.seed.term != 0 && !slices.Contains(p.seconds, uint32(s.shard)))
			return hasFiles && slices.Contains(s.wanted, p.name) && s.offerOf(p.name) == earlier.fork
		}) {
			offered = earlier
		}
	}
	return offered
}

// awaitsSeconded keeps a replica from forking before a store that has the files. That one would otherwise count as an empty disk.
func (s survey) awaitsSeconded() bool {
	return s.offer().fork != s.log.seed.fork && !slices.ContainsFunc(s.wanted, func(name string) bool {
		r := s.lastWord(name)
		return r != nil && r.sound
	})
}

// seconded returns the shards whose replica offers another seed than its own.
func (c *core) seconded() (shards []uint32) {
	for _, g := range c.held() {
		if g.log.seed.term != 0 && g.survey().offer().fork != g.log.seed.fork {
			shards = append(shards, uint32(g.shard))
		}
	}
	return shards
}
