package store

import (
	"fmt"

	"github.com/fanoutdb/fanout/internal/replica/markfile"
)

// openMarks returns the marks that the store's last process has left in shared memory.
// A store that cannot keep marks still runs, but after a restart it must hear from both of its peers.
func (n *Node) openMarks() (marks markfile.Found) {
	if n.config.MarksDir == "" {
		return marks
	}
	var err error
	if n.marks, marks, err = markfile.Open(n.config.MarksDir, n.config.Dir); err != nil {
		n.warnOfNoMarks(err)
	}
	return marks
}

// claimMarks is called once the store has started, and before it hears from any peer.
func (n *Node) claimMarks() {
	if err := markfile.Claim(n.config.Dir, n.marks); err != nil {
		n.warnOfNoMarks(err)
	}
}

func (n *Node) warnOfNoMarks(err error) {
	n.config.Logger.Warn("cannot keep marks, so a restart beside a silent peer will wait for that peer; see --marks-dir", "err", err)
}

func (n *Node) saveMarks(marks []byte) {
	if n.marks == nil {
		return
	}
	if err := n.marks.Save(marks); err != nil {
		panic(fmt.Errorf("the marks can be neither replaced nor erased, so an old disk could pass for current: %w", err))
	}
}

func (n *Node) closeMarks() error {
	if n.marks == nil {
		return nil
	}
	return n.marks.Close()
}
