package shard

import "github.com/fanoutdb/fanout/internal/replica"

// A shownEntry is the last entry whose samples are all visible, with the seal as that entry left it. It is never modified.
type shownEntry struct {
	index         uint64
	stamp         int64
	seal, settled int64
	owned         Hashes
	clockTrusted  bool // its leader trusted the clock that stamped it; false after a checkpoint is loaded
}

func (m *Machine) showEntry(clockTrusted bool) {
	m.shown.Store(&shownEntry{m.applied, m.stamp, m.seal.through, m.settling.settled(m.seal.through), m.owned, clockTrusted})
}

// status adds the seal to the status of the machine's group.
//
// The group hears of applied entries only after a whole batch of them, and the seal moves with each. A read that goes
// by the seal is pinned at Applied, so the two must be of one entry. An earlier index would hide sealed samples.
func (m *Machine) status(group replica.Status) Status {
	shown := m.shown.Load()
	if group.Serving && shown.index > group.Applied {
		group.Applied, group.SafeTime = shown.index, shown.stamp
	}
	return Status{Status: group, Seal: shown.seal, Settled: shown.settled, Hashes: shown.owned, Policy: *m.shownPolicy.Load()}
}
