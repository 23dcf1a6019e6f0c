package replica

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// A mark (marks.go) also shows when a disk has gone back. One such disk is repaired from its peers. But if two go back beside a
// third that lagged, their marks may be the only trace of the writes between. So a store keeps each shard's last mark, also
// once the shard has left it, and a poll is held to it:
//
//   - The entry that the mark knew to be committed must be in some polled log, as with any other report of a commit.
//   - Later entries were acknowledged only if a second store had them. So a replica counts as a lost disk while no
//     polled log ends as late as its mark, and two lost disks stop the shard.
//
// A mark that is out of date, or of another folder, can do no harm here, since it only says what the shard's log once had.

func (c *core) findLastMark(shard int) (int, bool) {
	return slices.BinarySearchFunc(c.lastMarks, shard, func(m *replicapb.LogMark, shard int) int { return int(m.Shard) - shard })
}

func (c *core) noteLastMarks(marks []*replicapb.LogMark) {
	for _, m := range marks {
		if i, found := c.findLastMark(int(m.Shard)); found {
			c.lastMarks[i] = m
		} else {
			c.lastMarks = slices.Insert(c.lastMarks, i, m)
		}
	}
}

// dropLastMark is for a log that has been set aside, and that the shard is to do without.
func (c *core) dropLastMark(shard int) {
	if i, found := c.findLastMark(shard); found {
		c.lastMarks = slices.Delete(c.lastMarks, i, i+1)
	}
}

// heedOthersMarks takes in the marks of a folder that this one has replaced. They prove no log current.
func (c *core) heedOthersMarks(saved []byte) {
	var marks replicapb.Marks
	if len(saved) == 0 || wire.Unmarshal(saved, &marks) != nil {
		return
	}
	all := slices.Concat(marks.Earlier, marks.Logs)
	c.noteLastMarks(all)
	for _, m := range all {
		if g := c.group(int(m.Shard)); g != nil && !g.log.reaches(m) {
			g.current = false // It may have been so by parting marks, which a copy has too.
		}
	}
}

// marked returns where the log ended by its last mark, and how far it was committed. Both are zero once the replica has
// joined, if an operator has since begun another history, and while the shard has a leader, since to wait would then save nothing.
func (g *Group) marked() (last, commit position) {
	if g.phase == joined {
		return last, commit
	}
	i, found := g.core.findLastMark(g.shard)
	if !found || g.core.lastMarks[i].History != g.newestConfiguration().identity || g.reports().hearsLeader() {
		return last, commit
	}
	m := g.core.lastMarks[i]
	return position{m.LastTerm, m.LastIndex}, position{m.CommitTerm, m.CommitIndex}
}

// leastCommit returns an entry that some voter's log must reach, unless two disks have lost it.
func (g *Group) leastCommit() position {
	_, commit := g.marked()
	return later(g.knownCommit, commit)
}

// fallsShort reports whether the log once had entries that no polled log has.
func (g *Group) fallsShort() bool {
	last, _ := g.marked()
	return g.log.last().before(last) && g.survey().poll().best.before(last)
}
