package query

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhoIsToBlameForFailedReads(t *testing.T) {
	const now = 1_000_000
	others := func(horizons ...int64) map[string]int64 {
		all := map[string]int64{}
		for i, horizon := range horizons {
			all[string(rune('a'+i))] = horizon
		}
		return all
	}
	for name, c := range map[string]struct {
		survey
		ready bool
	}{
		"only it has lost a shard":            {survey{horizon: noHorizon, storesReached: 3, horizons: others(noHorizon, noHorizon, now)}, false},
		"only it is behind":                   {survey{horizon: now - 9000, storesReached: 4, horizons: others(now)}, false},
		"all have lost a shard":               {survey{horizon: noHorizon, storesReached: 3, horizons: others(noHorizon)}, true},
		"all are behind":                      {survey{horizon: now - 9000, storesReached: 2, horizons: others(now - 8000)}, true},
		"all stores and a query node are out": {survey{horizon: noHorizon, horizons: others(noHorizon), silent: 1}, true},
		"a shard and its only peer are out":   {survey{horizon: noHorizon, storesReached: 3, silent: 1}, true},
		"the only one has lost all stores":    {survey{horizon: noHorizon}, true},
		"it is cut off alone":                 {survey{horizon: noHorizon, silent: 1}, false},
		"it is cut off with its zone":         {survey{horizon: now - 9000, storesReached: 2, horizons: others(now - 9000), silent: 4}, false},
		"the only one has a wrong clock":      {survey{horizon: noHorizon, storesReached: 6, clockIsOff: true}, false},
		"the stores have wrong clocks":        {survey{horizon: noHorizon, storesReached: 6, clockIsOff: true, horizons: others(noHorizon)}, true},
	} {
		c.stores, c.trouble = 6, errors.New("reads fail")
		require.Equal(t, c.ready, c.blame() == nil, name)
	}
}
