package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// This file has rare stories in which the judge has found flaws.

// flaws tells the story with the usual targets.
func (s *story) flaws(t *testing.T) map[string][]string {
	t.Parallel()
	s.addFleet()
	return s.judge(s.tell(t, newQuickStage(t)))
}

// A pod's phase passes for a stuck queue's series at 480 s. A queue gets stuck indeed at 619 s, and for longer than that first wait lasts.
func TestAStuckQueueIsAwaitedAfterAFalseAlarm(t *testing.T) {
	require.Empty(t, newStory(23, 30*second, 2, "stuck queue").flaws(t))
}

// One sender sees a flapping state in its last scrape in turn, and in its next. The other never sees it.
func TestKnownABriefStateThatSpansAHandoverCountsOnce(t *testing.T) {
	flaws := newStory(22, minute, 2, "restart").flaws(t)
	known.Bug(t, "JL2", func(t known.T) { require.Empty(t, flaws) })
}

// One of the west's first series is listed as the east's. It ends in a takeover at 334 s, whose sweep spares it for that.
func TestKnownASweepEndsASeriesThatWasFirstTakenForAnotherTargets(t *testing.T) {
	flaws := newStory(23, 2*second, 2, "restart").flaws(t)
	known.Bug(t, "JL3", func(t known.T) { require.Empty(t, flaws) })
}
