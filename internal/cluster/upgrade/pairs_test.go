package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyCopiesThatDoNotFitHoldUpAnUpgrade(t *testing.T) {
	deciding := Pairs{Store: "store-0", HasGroups: true, Room: 1000}
	for name, c := range map[string]struct {
		stores  []Pairs
		problem string
	}{
		"they fit":                       {[]Pairs{deciding, {Series: 600, Paired: 400, Room: 1000}}, ""},
		"no HA groups":                   {[]Pairs{{Series: 900, Paired: 900, Room: 1000}}, ""},
		"a full store with a small pair": {[]Pairs{deciding, {Series: 2000, Paired: 50, Room: 1000}}, ""},
		"they do not fit": {
			[]Pairs{deciding, {Store: "store-1", Series: 600, Paired: 401, Room: 1000}, {Store: "store-2", Series: 900, Paired: 900, Room: 1000}},
			"2 of the stores lack the memory for that: store-2 would be written 1800 series in place of 900, and its --memory-limit is meant for 1000",
		},
		"idle series fill a store": {[]Pairs{deciding, {Store: "store-1", Series: 10, Paired: 10, Room: 1000, IndexFull: true}}, "store-1 would have more series, idle ones included"},
	} {
		if err := CheckRoom(c.stores); c.problem == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, c.problem, name)
		}
	}
}
