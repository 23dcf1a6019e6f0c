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
		born := birth{Split{child, t.SplitOf(child).From, b.index}, line[0], xxhash.Sum64(b.bytes()) | 1, b.stamp}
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
