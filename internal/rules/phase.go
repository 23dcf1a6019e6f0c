package rules

import (
	"errors"
	"time"
)

// A phase is what a group does next. The rules API shows it.
type phase string

const (
	paused      phase = "paused"                // its node has just stood still, and says nothing until it has heard from the others
	restored    phase = "restored"              // the stores have been restored with their clocks set back, so it goes back too
	clockBehind phase = "waiting for the clock" // its last evaluation lies ahead of the wall clock; see meanwhile.go
	standingBy  phase = "standing by"           // it has the state, and gives the earlier owner time to stop
	resuming    phase = "resuming"              // it reads the stored state, since another node may have evaluated it
	current     phase = "current"               // no evaluation is due, so it may fill a hole
	waiting     phase = "waiting"               // one is due, but what it reads is not all there
	passing     phase = "passing"               // one is due, for a sample time that it has read already; see offset.go
	evaluating  phase = "evaluating"
	catchingUp  phase = "catching up" // the same, but it is late, and may have to skip; see catchup.go
)

// A situation is all that decides a group's phase.
type situation struct {
	awake      bool
	now, later time.Time // the earlier and the later of the wall clock and the shards' clock

	due      time.Time
	interval time.Duration
	horizon  time.Time // the latest evaluation that it may make
	why      error     // it may make no later one
	reread   bool      // see wouldReadAgain

	placed, resumed, outdated, standby bool // as for a group
	sincePlaced, sinceWork             time.Duration
}

// phase returns the first phase whose guard holds.
func (s situation) phase() phase {
	switch {
	case !s.awake:
		return paused
	case s.wentBack(s.later):
		return restored
	case s.wentBack(s.now):
		return clockBehind
	// The earlier owner stops once it hears that this node has the state. If it does not, both go on, and marks say which counts.
	case s.standby && s.resumed && s.sincePlaced < 2*deadAfter:
		return standingBy
	case s.isOutdated() && (s.mayEvaluate() || s.resumesEarly()):
		return resuming
	}
	return s.phaseWithState()
}

// phaseWithState is the phase of a group that has as much of its state as it can get.
func (s situation) phaseWithState() phase {
	switch {
	case s.now.Before(s.due):
		return current
	case !s.mayEvaluate():
		return waiting
	case s.reread:
		return passing
	case s.now.Sub(s.due) > max(s.interval, deadAfter):
		return catchingUp
	}
	return evaluating
}

func (s situation) wentBack(clock time.Time) bool {
	return s.due.Sub(clock) > s.interval+clockTolerance
}

func (s situation) mayEvaluate() bool { return !s.now.Before(s.due) && !s.due.After(s.horizon) }

// isOutdated reports whether another node may have evaluated the group since this one did.
func (s situation) isOutdated() bool {
	return s.outdated || s.standby || s.mayEvaluate() && (s.idle() > deadAfter/2 || !s.resumed)
}

// idle returns for how long the group has done nothing though an evaluation was due.
func (s situation) idle() time.Duration { return min(s.now.Sub(s.due), s.sinceWork) }

// resumesEarly reports whether it is worth reading the state before an evaluation needs it.
func (s situation) resumesEarly() bool {
	stalled := errors.Is(s.why, errStalled) && s.horizon.Before(s.now) || errors.Is(s.why, errUnconfirmed)
	return !stalled && (!s.standby || !s.placed)
}
