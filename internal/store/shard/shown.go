package shard

import (
	"cmp"

	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A shownEntry is the last entry whose samples are all visible, with the seal as that entry left it. It is never modified.
type shownEntry struct {
	index        uint64
	stamp        int64
	recovery     uint64
	seal, final  int64 // see feed.Progress
	settled      int64
	owned        Hashes
	stage        Stage
	usesRows     bool
	closed       bool // it is not settled, and uses rows
	confirmed    bool // its leader was
	clockTrusted bool // its leader trusted the clock that stamped it; false after a checkpoint is loaded

	// While the DB has these contents, the entry before is shown in this one's place: see showEntryWith.
	until  *samples.Contents
	before *shownEntry
}

func (m *Machine) lastEntry(clockTrusted bool) *shownEntry {
	reach, stage := m.reachBack.Load(), m.fence.stageIn(m.recovery)
	return &shownEntry{
		index: m.applied, stamp: m.stamp, recovery: m.recovery, owned: m.owned, clockTrusted: clockTrusted,
		stage: stage, usesRows: m.usesRows(), closed: stage != Settled && m.usesRows(), confirmed: m.heardConfirmed,
		seal: m.seal.Through, final: reach.Final(m.seal.Through), settled: reach.Final(m.settling.Settled(m.seal.Through)),
	}
}

func (m *Machine) showEntry(clockTrusted bool) { m.shown.Store(m.lastEntry(clockTrusted)) }

// showEntryWith shows an entry at the very moment at which change gives the DB other Contents. So no reader
// takes the series from before a split for those of the range after it, or the reverse.
func (m *Machine) showEntryWith(change func()) {
	before := m.shown.Load()
	next := m.lastEntry(before.clockTrusted)
	next.until, next.before = m.db.Contents(), before
	m.shown.Store(next)
	change()
	m.showEntry(before.clockTrusted)
}

// status adds the seal to the status of the machine's group.
//
// The group hears of applied entries only after a whole batch of them, and the seal moves with each. A read that goes
// by the seal is pinned at Applied, so the two must be of one entry. An earlier index would hide sealed samples.
func (m *Machine) status(group replica.Status) Status {
	shown := m.shown.Load()
	if shown.until != nil && shown.until == m.db.Contents() {
		shown = shown.before
	}
	if group.Serving && shown.index > group.Applied {
		group.Applied, group.SafeTime = shown.index, shown.stamp
	}
	closed, unconfirmed := group.Serving && shown.closed, m.isUnconfirmed(shown, group.Serving)
	switch {
	case closed && group.Leader && m.bucketFails.Load():
		group.Serving, group.Problem = false, cmp.Or(group.Problem, whyBucketFails)
	case closed:
		group.Serving, group.Problem = false, cmp.Or(group.Problem, errCatchingUp.Error())
	case group.Serving && unconfirmed:
		group.Risk = cmp.Or(group.Risk, whyUnconfirmed)
	}
	return Status{Status: group, CatchingUp: closed, Unconfirmed: unconfirmed, GoneBack: shown.stage != Settled, Seal: shown.seal, Hindsight: shown.seal - shown.final, Settled: shown.settled, Hashes: shown.owned, Policy: *m.shownPolicy.Load()}
}
