package rulefile

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/test/known"
)

// Reads of a second each keep the pool full. In the second case other work holds some of it too, for as long as reads give way.
func TestKnownALargeRuleFileIsLoadedAtOnceBesideReads(t *testing.T) {
	for name, crowdedFor := range map[string]int{"at once": 0, "after a minute": mostClaims + 5} {
		t.Run(name, func(t *testing.T) {
			var set *Set
			bubble.Test(t, func(t *testing.T) {
				f := newFolder(t, 4<<20)
				require.Empty(t, f.load(ordinary(5)).Refused)
				other := f.Pool.Open()
				if crowdedFor > 0 {
					require.NoError(t, other.Reserve(f.Pool.Size()/4))
				}
				end := f.crowd()
				set = f.load(ordinary(5) + "# edited")
				for second := range 2 * crowdedFor {
					time.Sleep(time.Second)
					end()
					if second == crowdedFor {
						other.Close()
					}
					end = f.crowd()
					set = cmp.Or(f.load(), set)
				}
				end()
				require.Empty(t, cmp.Or(f.load(), set).Refused, "once the reads have ended")
			})
			known.Bug(t, "BS3", func(t known.T) { require.Empty(t, set.Refused) })
		})
	}
}
