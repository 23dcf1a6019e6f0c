package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachSituationHasItsPhase(t *testing.T) {
	now := time.Unix(1e9, 0)
	soon, longAgo := now.Add(time.Second), now.Add(-time.Hour)
	for name, c := range map[string]struct {
		change func(*situation)
		want   phase
	}{
		"it is due":                    {func(*situation) {}, evaluating},
		"it is not":                    {func(s *situation) { s.due = soon }, current},
		"it is late":                   {func(s *situation) { s.due = longAgo }, catchingUp},
		"it is late, and was idle":     {func(s *situation) { s.due, s.sinceWork = longAgo, time.Minute }, resuming},
		"its node has stood still":     {func(s *situation) { s.awake = false }, paused},
		"one clock is set back":        {func(s *situation) { s.now = longAgo }, clockBehind},
		"both are":                     {func(s *situation) { s.now, s.later = longAgo, longAgo }, restored},
		"it has just been taken over":  {func(s *situation) { s.standby = true }, standingBy},
		"the last owner does not stop": {func(s *situation) { s.standby, s.sincePlaced = true, time.Minute }, resuming},
		"it is new":                    {func(s *situation) { s.due, s.outdated, s.placed = soon, true, false }, resuming},
		"it is new in an outage":       {func(s *situation) { s.outdated, s.horizon, s.why = true, time.Time{}, errStalled }, waiting},
		"a backlog is awaited":         {func(s *situation) { s.horizon, s.why = longAgo, errBacklog }, waiting},
		"its offset has grown":         {func(s *situation) { s.reread = true }, passing},
	} {
		s := situation{awake: true, now: now, later: now, due: now, horizon: soon, interval: time.Minute, placed: true, resumed: true}
		c.change(&s)
		require.Equal(t, c.want, s.phase(), name)
	}
}
