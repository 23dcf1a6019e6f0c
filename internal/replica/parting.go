package replica

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// A store that stops cleanly beside a silent voter also puts its marks on its disk, where they outlast a reboot. Any copy
// of that disk has them too, so they must pass only once. Each process that takes them up, from the disk or from memory,
// counts as one exchange of marks, and gives them up if a peer has counted more. And each such process must hear the same
// voter, the voucher. So only the first of them can do without the silent one.

// partingSilence is how long a voter must have been silent. The price of parting marks is that the store cannot do without the voucher instead.
const partingSilence = 3 * time.Second

// part returns the marks for the disk, or nil if there are none. The core must do nothing afterwards.
func (c *core) part() []byte {
	for _, g := range c.held() {
		others := without(g.log.configurationAt(g.log.last().index).voters, c.name)
		heard := slices.DeleteFunc(slices.Clone(others), func(name string) bool { return !c.inTouch(name) && c.unheardFor(name) >= partingSilence })
		if g.phase == joined && g.isCurrent() && len(heard) > 0 && len(heard) == len(others)-1 && c.inTouch(heard[0]) {
			g.voucher, c.marks.Parting = heard[0], true
		}
	}
	if !c.marks.Parting {
		return nil
	}
	c.saveMarks()
	vouched := slices.DeleteFunc(slices.Clone(c.marks.Logs), func(m *replicapb.LogMark) bool { return m.Voucher == "" })
	// With no Id, since its counts of its peers' exchanges may be old by the time that it is read.
	return wire.Marshal(&replicapb.Marks{Parting: true, Logs: vouched, Peers: c.marks.Peers})
}

func (c *core) resumeAfterParting() {
	c.marks.Parting, c.marks.Run = false, c.incarnation
	for _, m := range c.marks.Peers {
		m.ChangesAfterParting = m.OwnChanges + 1
	}
	c.saveMarks()
}

func (n *Node) partingFile() string { return filepath.Join(n.cfg.Dir, "parting-marks") }

func withChecksum(marks []byte) []byte {
	var e wire.Encoder
	e.Bytes(marks)
	e.Uint64(xxhash.Sum64(marks))
	return e.B
}

func (n *Node) savePartingMarks() {
	if n.cfg.Peers.Version().Get() < version.V3 { // An earlier build would take up the marks in memory, and ignore their vouchers.
		return
	}
	marks, path := n.core.part(), n.partingFile()
	if marks == nil {
		return
	}
	if err := cmp.Or(os.WriteFile(path, withChecksum(marks), 0o644), fsync.Path(path), fsync.Path(n.cfg.Dir)); err != nil {
		n.cfg.Logger.Warn("cannot save its marks, so after a reboot the store will wait for a silent peer", "err", err)
	}
}

func (n *Node) loadPartingMarks() {
	saved, _ := os.ReadFile(n.partingFile()) // There is seldom one.
	if marks := wire.NewDecoder(saved).Bytes(); len(n.cfg.Marks) == 0 && bytes.Equal(saved, withChecksum(marks)) {
		n.cfg.Marks = marks
	}
}
