package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// This file is what a shard does about the series whose retention is not the longest (see package retention). It refuses their
// expired samples, and obeys the cuts in the settings. The deciding shard also tells which cut is due.

const (
	// cutStep is a block's length, so that a cut takes whole series out of a block.
	cutStep = 24 * time.Hour
	// mostGraces bounds the horizons that wait for their day to pass. Beyond it the newest waits longer.
	mostGraces = 8
)

// shorter is the state of that.
type shorter struct {
	graces []grace // of the deciding shard, the oldest first

	// The rest is derived from the state, whenever its basis changes.
	basis   shorterBasis
	refused *retention.Floors  // earlier samples have expired, or been retired
	floorOf func([]byte) int64 // gives a key's time in refused
	raised  bool               // retention may reach back to retired samples again
	due     retention.EncodedHorizons
}

// A grace says that the samples before a horizon have been hidden since the shard's uptime had some value.
type grace struct {
	retention.Horizon
	since int64
}

type shorterBasis struct {
	version uint64
	minute  int64
	retired *retention.Floors
}

// obeyCuts deletes what the cuts of some settings add to those in force. It comes before those settings can raise a retention.
func (m *Machine) obeyCuts(offered settings.Settings) error {
	added := offered.Retentions.CutsBeyond(m.settings.Retentions)
	if len(added) == 0 {
		return nil
	}
	floors, err := m.db.Retired().Horizons().With(added...).After(m.db.Deleted()).Compile()
	if err != nil {
		return err
	}
	if m.mayEndSeries(func() { err = m.db.Retire(floors) }) {
		m.recount()
	}
	return err
}

// ageShorter follows expiry.age. After a recovery all samples count as just hidden, since a raise may be among the entries that were lost.
func (m *Machine) ageShorter(recovered bool) error {
	if m.settings.Retentions == (settings.Retentions{}) {
		m.shorter = shorter{}
		return nil
	}
	s, now := &m.shorter, m.expiry.now()
	basis := shorterBasis{m.settings.Version, now - now%time.Minute.Milliseconds(), m.db.Retired()}
	if recovered {
		s.graces = nil
	} else if basis == s.basis {
		return nil
	}
	expired, retired := retention.Horizons{m.settings.Horizon(basis.minute, time.Minute)}, basis.retired.Horizons()
	refused, err := retired.With(expired...).Compile()
	if err != nil {
		return err
	}
	s.refused, s.raised = refused, retired.Beyond(expired).Latest() > m.expiry.hidden()
	s.floorOf = samples.FloorOfKey(refused)
	if m.config.Shard == settings.DecidingShard {
		s.hide(m.settings.Horizon(basis.minute, cutStep), m.expiry.uptime)
		s.due = s.dueAt(m.expiry.uptime).Beyond(m.settings.Retentions.CutSoFar()).Encode()
	}
	s.basis = basis
	return nil
}

// hide notes the present horizon. Samples that stay hidden keep their place in the queue, unless the filters have changed.
func (s *shorter) hide(now retention.Horizon, uptime int64) {
	s.graces = slices.DeleteFunc(s.graces, func(g grace) bool { return !g.IsLike(now) })
	var waiting retention.Horizons
	for i := range s.graces {
		s.graces[i].Horizon = s.graces[i].Earlier(now)
		waiting = waiting.With(s.graces[i].Horizon)
	}
	if len(retention.Horizons{now}.Beyond(waiting)) == 0 {
		return
	}
	for len(s.graces) > 1 && uptime-s.graces[1].since >= deletionDelayMillis { // It includes the first.
		s.graces = s.graces[1:]
	}
	s.graces = append(s.graces[:min(len(s.graces), mostGraces-1)], grace{now, uptime})
}

// dueAt returns the horizon before which samples have been hidden for a whole day, if there is any.
func (s *shorter) dueAt(uptime int64) (due retention.Horizons) {
	for _, g := range s.graces {
		if uptime-g.since >= deletionDelayMillis {
			due = due.With(g.Horizon)
		}
	}
	return due
}

// hasExpired reports whether a time is outside the retention of the current record's series, given that it is inside the longest.
func (a *entryWriter) hasExpired(t int64) bool {
	if t >= a.shorter.refused.Latest() {
		return false
	}
	if a.key != nil {
		return t < a.shorter.floorOf(a.key)
	}
	if a.floor.of != a.id+1 {
		a.floor.of, a.floor.t = a.id+1, a.shorter.floorOf(a.seriesKey())
	}
	return t < a.floor.t
}

// A seriesFloor is the time before which one series has expired.
type seriesFloor struct {
	of samples.ID // 1 + its id
	t  int64
}

// shorterPart has the graces, and the floors of the samples that the shard has retired.
type shorterPart struct {
	hasNoLabels
	outlivesBackups
	sameInBothHalves
}

func (shorterPart) reset(m *Machine) { m.shorter = shorter{} }

func (shorterPart) save(m *Machine, s *shardpb.State) {
	s.Retired = []byte(m.db.Retired().Horizons().Encode())
	for _, g := range m.shorter.graces {
		s.Graces = append(s.Graces, &shardpb.Grace{Horizon: []byte(retention.Horizons{g.Horizon}.Encode()), Since: g.since})
	}
}

func (shorterPart) load(m *Machine, s *shardpb.State) error {
	m.shorter = shorter{}
	for _, g := range s.Graces {
		h, err := retention.EncodedHorizons(g.Horizon).Decode()
		if err != nil || len(h) != 1 {
			return fmt.Errorf("a horizon of retention is malformed: %w", err)
		}
		if m.config.Shard == settings.DecidingShard {
			m.shorter.graces = append(m.shorter.graces, grace{h[0], g.Since})
		}
	}
	retired, err := retention.EncodedHorizons(s.Retired).Decode()
	if err != nil {
		return err
	}
	floors, err := retired.Compile()
	m.db.ResumeRetired(floors)
	return err
}
