package importer

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestOnlyCoveredSamplesCountAsNotNeeded(t *testing.T) {
	name := labels.FromStrings("job", "a")
	elected := []sample{{time: 0, value: 1, stored: true}, {time: 15000, value: 1, stored: true}}
	standby := []offer{{replica: "b", samples: []sample{{time: 7000, value: 1}, {time: 22000, value: 1}}}}
	for _, stored := range [][]sample{elected, nil} { // the series as it was, and deleted
		ts := &targets{run: &run{}, byJob: map[[2]string][]*target{jobOf(name): {newTarget(name, standby, elected, false)}}}
		sent := ts.choose(name, standby, stored, span{0, day})
		require.EqualValues(t, len(stored), ts.tally.Duplicates)
		require.EqualValues(t, 2-len(stored)-len(sent), ts.tally.Uncovered)
	}
}

// The import cannot tell a series that was deleted from one that the stored sender never saw.
func TestABriefSeriesOfTheStandbyIsLeftOutWhileItsTargetIsStored(t *testing.T) {
	name := labels.FromStrings("job", "a")
	up := []sample{{time: 0, value: 1, stored: true}, {time: 15000, value: 1, stored: true}}
	standby := []offer{{replica: "b", samples: []sample{{time: 7000, value: 1}, {time: 22000, value: 1}}}}
	ts := &targets{run: &run{}, byJob: map[[2]string][]*target{jobOf(name): {newTarget(name, standby, up, false)}}}
	require.Empty(t, ts.choose(name, standby, nil, span{0, day}))
}
