package shard

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A shard that has been restored or recovered has an old fence. It may also have series again that were
// deleted or had expired, and have since begun on another shard. So in a cluster with rows it first catches up: see catchup.go.

// A Stage says how far a shard has got with that.
type Stage uint8

const (
	Settled   Stage = iota
	Behind          // its rows may be older than the cluster's
	Unchecked       // it has the cluster's rows and settings, but another shard may have kin of its series
)

var errCatchingUp = errors.New("it has gone back to an earlier state, and needs the other shards' leaders to compare its series with theirs")

const whyUnconfirmed = "all its replicas have restarted, so it answers reads only once it has heard from shard 0, and that from every shard"

// doubted is in place of a history once the shard has learned that it may have gone back, though its log does not say so.
const doubted = math.MaxUint64

// isUnconfirmed takes the last entry of a replica. If that serves, the entry is from after this process began.
func (m *Machine) isUnconfirmed(last *shownEntry, serving bool) bool {
	switch {
	case m.confirmed.Load():
		return false
	case serving && last.confirmed:
		m.confirmed.Store(true)
		return false
	case serving && !last.usesRows:
		m.servedWithoutRows.Store(true)
	}
	return last.usesRows && !m.servedWithoutRows.Load()
}

// standing is the part of the fence that says so. Each of its first two fields names a history by its replica.Entry.Recovery.
type standing struct {
	hasRowsIn, checkedIn uint64
	writtenAt            uint64 // the index of the last entry with records that came while the shard was not settled
	endings
}

func (s *standing) stageIn(recovery uint64) Stage {
	switch {
	case s.hasRowsIn != recovery:
		return Behind
	case s.checkedIn != recovery:
		return Unchecked
	}
	return Settled
}

func (a *entryWriter) stage() Stage { return a.fence.stageIn(a.inRecovery) }

func (s *standing) proto() *shardpb.Standing {
	p := &shardpb.Standing{HasRowsIn: s.hasRowsIn, CheckedIn: s.checkedIn, WrittenAt: s.writtenAt, EndedAt: s.endedAt, Telling: s.telling, Told: s.told, Ungraved: s.ungraved}
	for _, shard := range slices.Sorted(maps.Keys(s.heard)) {
		p.Heard = append(p.Heard, s.heard[shard].proto(shard))
	}
	return p
}

func standingOf(p *shardpb.Standing) standing {
	s := standing{p.GetHasRowsIn(), p.GetCheckedIn(), p.GetWrittenAt(), endings{p.GetEndedAt(), p.GetTelling(), p.GetTold(), map[int]progress{}, p.GetUngraved()}}
	for _, heard := range p.GetHeard() {
		s.heard[int(heard.Shard)] = progressOf(heard)
	}
	return s
}

// takeStep applies a step of catching up.
func (a *entryWriter) takeStep(body []byte) error {
	var step shardpb.Step
	if err := wire.Unmarshal(body, &step); err != nil {
		return err
	}
	rows, err := rowsOf(step.Rows)
	if err != nil {
		return err
	}
	if len(rows) > 0 { // They may give series other places than a coming split has found.
		a.awaitFlush()
		a.upper.Store(nil)
	}
	a.hearOfUngraved(step.Ungraved, step.Heard.GetShard() != settings.DecidingShard)
	if !a.fence.takeStep(&step, rows, a.inRecovery, a.index) {
		return nil
	}
	if y := step.Yield; y != nil {
		a.noteEnding()
		a.eraseSeries(y.Series)
		a.fence.dropGraves(y.Graves)
	}
	a.tookStep = true
	return nil
}

// takeStep does all of a step but its Yield, and reports whether the step still holds.
func (f *fence) takeStep(step *shardpb.Step, rows map[placement.ID]*placement.Row, recovery, index uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.epoch = max(f.epoch, step.Epoch)
	if step.Heard != nil {
		f.hear(step.Heard, step.Epoch != 0, index)
	}
	if step.Doubt {
		f.hasRowsIn, f.checkedIn = doubted, doubted
	}
	if step.Recovery != recovery || (step.HasRows || step.Yield != nil) && f.writtenAt > step.ReadAt {
		return false
	}
	for key, row := range rows {
		if !f.rows[key].Extends(row) {
			f.put(row)
		}
	}
	f.telling, f.told = max(f.telling, step.Telling), max(f.told, step.Told)
	if step.HasRows {
		f.hasRowsIn = recovery
	}
	if step.Checked && f.hasRowsIn == recovery {
		f.checkedIn = recovery
	}
	return true
}

// commitStep fails unless the step takes full effect.
func (r *Replica) commitStep(ctx context.Context, hashes topology.Range, step *shardpb.Step) error {
	if err := r.checkV4(); err != nil {
		return err
	}
	result, err := r.propose(ctx, r.machine.commandFor(hashes, kindStep, step))
	if err == nil && !result.tookStep {
		return failure.New(failure.Unavailable, "shard %d has changed meanwhile", r.ID)
	}
	return err
}
