package shard

import (
	"context"
	"errors"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A shard whose folders are all replaced by older ones, as when snapshots of its machines are put back, cannot tell by itself.
// It may then have a series again that has since begun on another shard. So it leaves a note of its progress with its *keepers*,
// and after all its replicas have restarted, it answers no read until it has asked them: see catcher.check.
//
// An *ending* is an entry that ends a series or a grave. The rule is that a shard promises to lack a series only once its keepers have
// heard of all its endings. So wherever a series has begun again, a note shows any shard that gets it back to have gone back.
//
// A keeper may go back together with the shard. So a note counts as an ending of the keeper's, which confirms it once it has told its own.
// That ends with the deciding shard, whose keepers are all the others.

// endings are part of a shard's state. The first three fields are indexes of its log.
type endings struct {
	endedAt uint64 // the last ending
	// No keeper has heard of a later ending than telling, which the log has before any of them. It moves only once the shard has
	// asked them, so a shard that has gone back cannot hide that by ending more series. All have heard of told.
	telling, told uint64
	heard         map[int]progress // the notes of other shards
	// ungraved is the time of the latest deleted sample whose series has no grave, on this shard or on any that it has heard of, or 0. See graves.go.
	ungraved int64
}

// A progress is what a shard leaves with its keepers.
type progress struct{ recovery, telling uint64 }

func (m *Machine) progress() progress {
	_, telling, _ := m.lastEndings()
	return progress{m.shown.Load().recovery, telling}
}

func progressOf(p *shardpb.Progress) progress { return progress{p.GetRecovery(), p.GetTelling()} }

func (p progress) proto(shard int) *shardpb.Progress {
	return &shardpb.Progress{Shard: uint32(shard), Recovery: p.recovery, Telling: p.telling}
}

// hear takes a note, by the entry at some index. Only a shard that is catching up replaces one by an earlier.
func (e *endings) hear(p *shardpb.Progress, catchingUp bool, index uint64) {
	old, note := e.heard[int(p.Shard)], progressOf(p)
	if note == old || !catchingUp && note.recovery == old.recovery && note.telling < old.telling {
		return
	}
	e.heard[int(p.Shard)] = note
	if p.Shard != settings.DecidingShard {
		e.endedAt = index
	}
}

// noteEnding is called by the entry that is being applied, before any view can miss what it ends.
func (m *Machine) noteEnding() {
	if m.usesRows() {
		m.fence.mu.Lock()
		defer m.fence.mu.Unlock()
		m.fence.endedAt = m.applied + 1
	}
}

// mayEndSeries takes the place of noteEnding for work that seldom ends any, and reports whether it did.
func (m *Machine) mayEndSeries(work func()) (ended bool) {
	m.ending.Lock()
	defer m.ending.Unlock()
	stored := m.db.Count(samples.StoredSeries)
	work()
	if ended = m.db.Count(samples.StoredSeries) < stored; ended {
		m.noteEnding()
	}
	return ended
}

// lastEndings is for any goroutine. It covers all that an earlier view has missed.
func (m *Machine) lastEndings() (endedAt, telling, told uint64) {
	m.ending.Lock()
	defer m.ending.Unlock()
	m.fence.mu.RLock()
	defer m.fence.mu.RUnlock()
	return m.fence.endedAt, m.fence.telling, m.fence.told
}

// tellingTime is how long a call waits for the shard's keepers. That takes some milliseconds, unless a shard has no leader.
const tellingTime = 500 * time.Millisecond

var errUntold = errors.New("it has ended series, and some shard that must hear of that has no leader")

// awaitTold returns nil once the keepers have heard of all endings before the call. The replica leads.
func (r *Replica) awaitTold(ctx context.Context) error {
	endedAt, _, told := r.machine.lastEndings()
	if told >= endedAt {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tellingTime)
	defer cancel()
	err := r.await(ctx, func() bool {
		_, _, told := r.machine.lastEndings()
		return told >= endedAt
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return errUntold
	}
	return err
}

// The deciding shard asks a keeper again within the round, for so long. Among hundreds, some one is often changing its leader.
const retellFor, retellPause = 10 * time.Second, 100 * time.Millisecond

// tell has the keepers hear of the shard's endings.
func (c *catcher) tell(ctx context.Context) error {
	endedAt, telling, told := c.machine.lastEndings()
	if told >= endedAt {
		return nil
	}
	if telling < endedAt {
		if err := c.step(ctx, &shardpb.Step{Telling: endedAt}); err != nil {
			return err
		}
	}
	c.own.telling = max(telling, endedAt)
	question := &shardpb.Call_Tell{Tell: &shardpb.Tell{Ungraved: c.machine.fence.latestUngraved()}}
	giveUp := time.Now().Add(retellFor)
	tell := func(shard int) error {
		for {
			_, err := c.call(ctx, shard, &shardpb.Call{Question: question})
			if err == nil || c.ID != settings.DecidingShard || time.Now().After(giveUp) || !c.group.Status().Leader || !sleep.For(ctx, retellPause) {
				return err
			}
		}
	}
	for _, b := range c.began.owned.Births { // The disks may go back to before the split, and only the parent would then ask.
		if b.Child == c.ID && told < b.Index {
			if err := tell(b.Parent); err != nil {
				return err
			}
		}
	}
	if err := c.everyKeeper(tell); err != nil {
		return err
	}
	return c.step(ctx, &shardpb.Step{Told: endedAt})
}

func (r *Replica) answerTell(ctx context.Context, from *shardpb.Progress, ungraved int64) error {
	if r.ID == settings.DecidingShard {
		if err := r.checkDecides(); err != nil { // It is gathering notes, and would put an older one over this.
			return err
		}
	}
	if err := r.note(ctx, &shardpb.Step{Heard: from, Ungraved: ungraved}); err != nil || from.GetShard() == settings.DecidingShard {
		return err
	}
	return r.awaitTold(ctx)
}
